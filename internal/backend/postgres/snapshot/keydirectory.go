package snapshot

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// KeyDirectoryScript is idempotent. A crash empties the tables, and also ends the numbering that they are valid for.
const KeyDirectoryScript = `
CREATE UNLOGGED TABLE IF NOT EXISTS {meta}.key_directory (numbering uuid NOT NULL);
CREATE UNLOGGED TABLE IF NOT EXISTS {meta}.key_block (last_key bytea PRIMARY KEY, keys bytea[] NOT NULL);
CREATE UNLOGGED TABLE IF NOT EXISTS {meta}.written_key (key bytea PRIMARY KEY);
`

const (
	canUseKeyDirectory = "(SELECT has_had_slot FROM {meta}.store)"
	hasKeyDirectory    = "EXISTS (SELECT FROM {meta}.key_directory JOIN {meta}.log_progress USING (numbering))"

	// fillKeyDirectory needs the commits through position $2 to be visible, because the reader may have skipped those.
	fillKeyDirectory = `WITH directory AS (INSERT INTO {meta}.key_directory SELECT numbering FROM {meta}.log_progress
			WHERE numbering::text = $1 AND visible_position >= $2 RETURNING true)
		INSERT INTO {meta}.key_block SELECT keys[cardinality(keys)], keys FROM (
			SELECT array_agg(key ORDER BY key) FROM (
				SELECT key, (row_number() OVER (ORDER BY key) - 1) / 1024 FROM ({keys}) encoded(key)
			) numbered(key, block) GROUP BY block) blocks(keys) WHERE EXISTS (SELECT FROM directory)`

	// Five blocks have at least keyPageLength keys from any key of the first on.
	keyPageLength = 4096
	selectKeyPage = `SELECT key FROM (
			SELECT unnest(keys) FROM (SELECT keys FROM {meta}.key_block WHERE last_key >= $1 ORDER BY last_key LIMIT 5) blocks
			UNION (SELECT key FROM {meta}.written_key WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3)
			UNION (SELECT key FROM {meta}.row_version WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3)
		) listed(key) WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3`
)

// keyDirectory lists the keys of the total tables whose primary keys do not sort by bytes. A range then costs a lookup
// per row instead of a table scan, and the application's transactions maintain no further index.
//
// One scan sorts the keys into blocks. The reader adds those that plain SQL writes before it reports their position as
// visible, and every other write leaves a version entry. So a snapshot's list has each key that existed at its Low.
// It may also have deleted ones. A new slot or a server start can hide changes from the reader, and needs a new scan.
type keyDirectory struct {
	store *meta.Store
	build meta.BackgroundTask
}

// KeepsKeyDirectory must not depend on the table's indexes, because the processes can disagree on those.
func KeepsKeyDirectory(s *meta.Store, bound *meta.Binding) bool {
	return s.Options.Log == change.TotalLog && !bound.HasOrderedPrimaryKey() && !bound.IsReference()
}

// needsKeyDirectory reports whether a range of table is read through the directory.
func needsKeyDirectory(s *meta.Store, table *meta.Binding) bool {
	return KeepsKeyDirectory(s, table) && !table.HasRangeIndex()
}

// ensureBuilt builds the directory unless it is valid. If the log does not allow that yet, scans do without it.
func (d *keyDirectory) ensureBuilt(ctx context.Context, bound *meta.Binding) error {
	s := d.store
	return d.build.Run(ctx, func() error {
		ctx, head := s.Lifetime, meta.LogHead{Store: s, Pool: s.Pools.Application}
		return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
			var isNeeded bool
			isNeededQuery := s.Expand("SELECT " + canUseKeyDirectory + " AND NOT " + hasKeyDirectory)
			if err := connection.QueryRow(ctx, isNeededQuery).Scan(&isNeeded); !isNeeded {
				return err
			}
			numberingID, position, err := findReaderPosition(ctx, head)
			if err == nil {
				_, err = connection.Exec(ctx, s.Expand(`BEGIN; SET LOCAL lock_timeout = 0; SET LOCAL enable_seqscan = on;
					SET LOCAL enable_sort = on; SET LOCAL work_mem = '256MB'; LOCK {meta}.key_directory IN EXCLUSIVE MODE`))
			}
			if err != nil {
				return err
			}
			if err := connection.QueryRow(ctx, isNeededQuery).Scan(&isNeeded); err != nil || !isNeeded {
				return err
			}
			keyQuery, err := d.buildKeyQuery(ctx, connection, bound)
			if err != nil {
				return err
			}
			batch := &pgx.Batch{}
			batch.Queue(s.Expand("WITH removed AS (DELETE FROM {meta}.key_directory) DELETE FROM {meta}.key_block"))
			batch.Queue(s.Expand(fillKeyDirectory, "{keys}", keyQuery), numberingID, position)
			batch.Queue("COMMIT")
			return connection.SendBatch(ctx, batch).Close()
		})
	})
}

// buildKeyQuery returns a query for the keys of every table in the directory, after requireReadableKeys.
func (d *keyDirectory) buildKeyQuery(ctx context.Context, connection *pgx.Conn, bound *meta.Binding) (string, error) {
	var queries []string
	for _, table := range bound.Tables {
		if !KeepsKeyDirectory(d.store, table) {
			continue
		}
		if err := d.requireReadableKeys(ctx, connection, table); err != nil {
			return "", err
		}
		queries = append(queries, "SELECT "+table.BuildKeyExpression("stored")+" FROM "+table.Table.QuotedName()+" stored")
	}
	return strings.Join(queries, " UNION ALL "), nil
}

// requireReadableKeys returns Halted if a lookup by key misses a row, which visitRows would take for a deleted one.
func (d *keyDirectory) requireReadableKeys(ctx context.Context, connection *pgx.Conn, bound *meta.Binding) error {
	keys, err := pgtable.QueryValues[[]byte](ctx, connection, fmt.Sprintf("SELECT %s FROM %s stored WHERE NOT %s LIMIT 1",
		bound.BuildKeyExpression("stored"), bound.Table.QuotedName(), bound.BuildLookupCheck()))
	if len(keys) == 0 {
		return err
	}
	return failure.New(failure.Halted, "a lookup by key does not find row %s of %s. Run REINDEX TABLE CONCURRENTLY %s; "+
		"if that does not help, the key's text format is inexact", bound.Schema.FormatKey(keys[0]), d.store.Name, bound.Table.QuotedName())
}

// findReaderPosition returns a position of 0 if the log can have no plain SQL change that the reader has yet to see.
func findReaderPosition(ctx context.Context, head meta.LogHead) (numberingID string, position uint64, err error) {
	status, err := head.ReadStatus(ctx)
	if err != nil || status.IsExact {
		return status.Numbering, 0, err
	}
	emitted, err := head.EmitProbe(ctx, status)
	if err == nil {
		position, err = head.AwaitProbe(ctx, emitted)
	}
	return status.Numbering, position, err
}

// visitKeys passes pages of sorted keys to visit. They include every row in keyRange as of the view's Low.
func (d *keyDirectory) visitKeys(ctx context.Context, v *view, keyRange change.KeyRange, visit func([][]byte) error) error {
	for start, end := meta.GetBounds(keyRange); ; {
		keys, err := pgtable.QueryValues[[]byte](ctx, v.connection, d.store.Expand(selectKeyPage), start, end, keyPageLength)
		if err == nil && len(keys) > 0 {
			err = visit(keys)
		}
		if err != nil || len(keys) < keyPageLength {
			return err
		}
		start = append(slices.Clip(keys[len(keys)-1]), 0)
	}
}

// visitRows is visitKeys for the keys that have a row.
func (d *keyDirectory) visitRows(
	ctx context.Context, v *view, keyRange change.KeyRange, visit func(key, value []byte) error,
) error {
	return d.visitKeys(ctx, v, keyRange, func(keys [][]byte) error {
		batch := &pgx.Batch{}
		values, err := v.QueueRowRead(batch, v.SelectRows, keys)
		if err == nil {
			err = v.connection.SendBatch(ctx, batch).Close()
		}
		for _, key := range keys {
			if value, isLive := values[string(key)]; isLive && err == nil {
				err = visit(key, value)
			}
		}
		return err
	})
}

// KeyRecorder is the reader's part in a keyDirectory.
type KeyRecorder struct {
	Head meta.LogHead
	// isEnabled is indexed by table number.
	isEnabled []bool
	keys      [][]byte
}

// NewKeyRecorder returns the recorder for the tables of bound.
func NewKeyRecorder(head meta.LogHead, bound *meta.Binding) *KeyRecorder {
	r := &KeyRecorder{Head: head}
	for _, table := range bound.Tables {
		r.isEnabled = append(r.isEnabled, KeepsKeyDirectory(head.Store, table))
	}
	return r
}

func (r *KeyRecorder) AddChange(plain pgtable.Change) {
	if !plain.IsDelete && r.isEnabled[r.Head.Store.Group.FindTable(plain.Key)] {
		r.keys = append(r.keys, slices.Clone(plain.Key))
	}
}

// FlushKeys must precede the delivery of the changes, and the answer to a later probe.
func (r *KeyRecorder) FlushKeys(ctx context.Context) error {
	if len(r.keys) == 0 {
		return nil
	}
	keys := r.keys
	r.keys = nil
	return r.Head.Execute(ctx, "INSERT INTO {meta}.written_key SELECT unnest($1::bytea[]) ON CONFLICT DO NOTHING", keys)
}
