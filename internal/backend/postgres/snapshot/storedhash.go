package snapshot

import (
	"bytes"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// storedHashes has the result of pgtable.Mapping.BuildStoredHash for each row of a comparison, by key.
//
// The copy and a comparison decode rows with the same code, so a value or a row that this code loses is lost in both.
// The server computes these keys and hashes in a query of its own, and includes the stored generated columns.
type storedHashes map[string]uint64

// readStoredHashes returns nil for a copy of the built-in store, whose fingerprints have no such hash.
func readStoredHashes(ctx context.Context, v *view, comparison *change.Comparison) (storedHashes, error) {
	hasPostgreSQLSource := v.store.Options.Log == change.TotalLog || v.store.Options.Source != nil
	if v.Binding == nil || !hasPostgreSQLSource {
		return nil, nil
	}
	hashes := storedHashes{}
	for table, keys := range v.PartitionKeysByTable(comparison.Keys) {
		if err := hashes.readTable(ctx, v.selectTable(table), comparison, keys, change.KeyRange{}); err != nil {
			return nil, err
		}
	}
	if len(comparison.Keys) > 0 {
		return hashes, nil
	}
	return hashes, v.visitTables(comparison.Range, func(table *view, part change.KeyRange) error {
		return hashes.readTable(ctx, table, comparison, nil, part)
	})
}

// readTable adds the rows of the view's own table that have keys, or else are in keyRange.
func (h storedHashes) readTable(
	ctx context.Context, v *view, comparison *change.Comparison, keys [][]byte, keyRange change.KeyRange,
) error {
	query := fmt.Sprintf("SELECT %s, %s FROM %s stored WHERE ", v.BuildKeyExpression("stored"), v.BuildStoredHash(), v.Table.QuotedName())
	readKeys := func(keys [][]byte) error {
		arguments, err := v.BuildKeyArguments(keys)
		if err != nil {
			return err
		}
		return h.addRows(ctx, v, comparison, fmt.Sprintf("SELECT found.* FROM %s, LATERAL (%s%s OFFSET 0) found",
			v.BuildKeySource(), query, v.BuildMatchCondition("stored", "given")), arguments...)
	}
	switch {
	case len(keys) > 0:
		return readKeys(keys)
	case v.usesKeyDirectory:
		return v.keys.visitKeys(ctx, v, keyRange, readKeys)
	default:
		// The bounds are in the text, so the statement must not enter the connection's cache.
		query += v.BuildRangeCondition(keyRange.Start, keyRange.End)
		return h.addRows(ctx, v, comparison, query, pgx.QueryExecModeDescribeExec)
	}
}

// addRows adds the rows of query that belong to comparison. It returns Halted for a row that the store must not have.
func (h storedHashes) addRows(ctx context.Context, v *view, comparison *change.Comparison, query string, arguments ...any) error {
	s := v.store
	isIncluded := make([]bool, s.Options.ShardCount)
	for _, expected := range comparison.Expected {
		isIncluded[expected.Shard] = true
	}
	var key, digest []byte
	rows, _ := v.connection.Query(ctx, query, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, []any{&key, &digest}, func() error {
		shard := v.ComputeShard(key)
		if s.Options.Log >= 0 && shard != int(s.Options.Log) {
			foreign := &change.ForeignRowError{Key: bytes.Clone(key), Shard: shard, Log: s.Options.Log}
			return fmt.Errorf("%w: %w", foreign, failure.New(failure.Halted,
				"the table of %s has row %s, which belongs to shard %d. Move the row to that shard's write side",
				s.Name, v.Schema.FormatKey(key), shard))
		}
		if isIncluded[shard] && (len(comparison.Keys) > 0 || comparison.Range.Contains(key)) {
			h[string(key)] = change.HashRow(key, digest)
		}
		return nil
	})
	return err
}

// takeHash removes and returns the hash of a row that the comparison has decoded.
func (h storedHashes) takeHash(s *meta.Store, key []byte) (uint64, error) {
	hash, isListed := h[string(key)]
	if h != nil && !isListed {
		return 0, failure.New(failure.Halted, "row %s was read from %s, but the server computes no such key",
			s.FormatKey(key), s.Name)
	}
	delete(h, string(key))
	return hash, nil
}

// requireAllTaken returns Halted if the server has a row that the comparison has not decoded.
func (h storedHashes) requireAllTaken(s *meta.Store) error {
	for key := range h {
		return failure.New(failure.Halted, "%s has %d rows that cannot be read, such as %s",
			s.Name, len(h), s.FormatKey([]byte(key)))
	}
	return nil
}
