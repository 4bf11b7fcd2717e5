package snapshot

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// storedHashes gives the rows of a comparison the result of pgtable.Mapping.BuildStoredHash.
//
// The copy and a comparison decode rows with the same code, so a value or a row that this code loses is lost in both.
// The server computes these keys and hashes without that code, and includes the stored generated columns. They cover
// the whole row, so a scan returns them in place of the columns, and reads each row once.
//
// A nil *storedHashes hashes the decoded rows.
type storedHashes struct {
	store      *meta.Store
	comparison *change.Comparison
	// latest is the revision of the schema whose projection the comparison hashes.
	latest *schema.Schema
	// isIncluded is indexed by shard. hasOpaqueColumn is indexed by table number: the text of such a column can be
	// inexact, so the decoded row is hashed too.
	isIncluded, hasOpaqueColumn []bool
	// untaken has the hashes that the server has sent and takeHash has not returned, by the server's key.
	untaken map[string]uint64
}

// openStoredHashes reads the hashes of the rows that v will look up by key. It returns nil for a copy of the built-in
// store, whose fingerprints have no such hash.
func openStoredHashes(
	ctx context.Context, v *view, comparison *change.Comparison, latest *schema.Schema,
) (*storedHashes, error) {
	s := v.store
	if hasPostgreSQLSource := s.Options.Log == change.TotalLog || s.Options.Source != nil; v.Binding == nil || !hasPostgreSQLSource {
		return nil, nil
	}
	h := &storedHashes{
		store: s, comparison: comparison, latest: latest, untaken: map[string]uint64{},
		isIncluded: make([]bool, s.Options.ShardCount), hasOpaqueColumn: make([]bool, len(s.Group.Tables)),
	}
	for _, expected := range comparison.Expected {
		h.isIncluded[expected.Shard] = true
	}
	for _, number := range v.tableNumbers {
		h.hasOpaqueColumn[number] = len(v.Tables[number].ListOpaqueColumns()) > 0
	}
	for table, keys := range v.PartitionKeysByTable(comparison.Keys) {
		if err := h.readKeys(ctx, v.selectTable(table), keys); err != nil {
			return nil, err
		}
	}
	if len(comparison.Keys) > 0 {
		return h, nil
	}
	return h, v.visitTables(comparison.Range, func(table *view, part change.KeyRange) error {
		if !table.usesKeyDirectory {
			return nil
		}
		return v.keys.visitKeys(ctx, table, part, func(keys [][]byte) error { return h.readKeys(ctx, table, keys) })
	})
}

// readKeys adds the rows of the view's own table that have keys.
func (h *storedHashes) readKeys(ctx context.Context, v *view, keys [][]byte) error {
	arguments, err := v.BuildKeyArguments(keys)
	if err != nil || len(keys) == 0 {
		return err
	}
	query := fmt.Sprintf("SELECT found.* FROM %s, LATERAL (SELECT %s, %s FROM %s stored WHERE %s OFFSET 0) found",
		v.BuildKeySource(), v.BuildKeyExpression("stored"), v.BuildStoredHash(), v.Table.QuotedName(),
		v.BuildMatchCondition("stored", "given"))
	var key, digest []byte
	rows, _ := v.connection.Query(ctx, query, arguments...) // ForEachRow returns the error.
	_, err = pgx.ForEachRow(rows, []any{&key, &digest}, func() error { return h.addRow(v, key, digest) })
	return err
}

// buildSelectList returns the select list for a scan of the view's own table, and makes writer add each row's hash
// before it decodes the row.
func (h *storedHashes) buildSelectList(v *view, writer *copyWriter) string {
	isProjected := h.comparison.WithProjection && v.TableNumber == 0
	selectList, omittedBytes := v.BuildPartialSelectList(func(index int) bool {
		return h.hasOpaqueColumn[v.TableNumber] ||
			isProjected && index < len(h.latest.Columns()) && h.latest.IsProjected(index)
	})
	prefix := fmt.Sprintf("int8send(%s) || %s || %s",
		omittedBytes, v.BuildStoredHash(), v.BuildKeyExpression(v.Table.QuotedName()))
	return writer.prependField(prefix, selectList, func(prefix []byte) error {
		v.omittedBytes, prefix = int(binary.BigEndian.Uint64(prefix)), prefix[8:]
		return h.addRow(v, prefix[pgtable.StoredHashBytes:], prefix[:pgtable.StoredHashBytes])
	})
}

// addRow adds a row if it belongs to the comparison. It returns Halted for a row that the store must not have.
func (h *storedHashes) addRow(v *view, key, digest []byte) error {
	s, shard := h.store, v.ComputeShard(key)
	if s.Options.Log >= 0 && shard != int(s.Options.Log) {
		foreign := &change.ForeignRowError{Key: bytes.Clone(key), Shard: shard, Log: s.Options.Log}
		return fmt.Errorf("%w: %w", foreign, failure.New(failure.Halted,
			"the table of %s has row %s, which belongs to shard %d. Move the row to that shard's write side",
			s.Name, v.Schema.FormatKey(key), shard))
	}
	if h.isIncluded[shard] && (len(h.comparison.Keys) > 0 || h.comparison.Range.Contains(key)) {
		h.untaken[string(key)] = change.HashRow(key, digest)
	}
	return nil
}

// takeHash removes and returns the hash of a row that the comparison has decoded.
func (h *storedHashes) takeHash(row *change.Row) (uint64, error) {
	if h == nil {
		return change.HashRow(row.Key, row.Value), nil
	}
	hash, isListed := h.untaken[string(row.Key)]
	if !isListed {
		return 0, failure.New(failure.Halted, "row %s was read from %s, but the server computes no such key",
			h.store.FormatKey(row.Key), h.store.Name)
	}
	delete(h.untaken, string(row.Key))
	if h.hasOpaqueColumn[h.store.Group.FindTable(row.Key)] {
		hash ^= change.HashRow(row.Key, row.Value)
	}
	return hash, nil
}

// requireAllTaken returns Halted if the server has a row that the comparison has not decoded.
func (h *storedHashes) requireAllTaken() error {
	if h == nil {
		return nil
	}
	for key := range h.untaken {
		return failure.New(failure.Halted, "%s has %d rows that cannot be read, such as %s",
			h.store.Name, len(h.untaken), h.store.FormatKey([]byte(key)))
	}
	return nil
}
