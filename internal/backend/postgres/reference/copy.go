package reference

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/apply"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// rowsPerStatement bounds the size of a statement's argument.
const rowsPerStatement = 4096

// mergeRows updates a row in place, because on a write side a concurrent check of a foreign key would miss a row
// that is deleted and inserted again.
const mergeRows = `MERGE INTO {table} stored USING {rows} ON {match} WHEN MATCHED THEN {replicated_update}
	WHEN NOT MATCHED THEN INSERT ({columns}) OVERRIDING SYSTEM VALUE VALUES ({given})`

// Copy is the reference tables of a shard or a combined copy.
type Copy struct {
	store  *meta.Store
	views  *snapshot.ViewReader
	source *Source
}

// NewCopy returns the Copy of store.
func NewCopy(store *meta.Store, views *snapshot.ViewReader, source *Source) *Copy {
	c := &Copy{store: store, views: views, source: source}
	if store.Options.Log >= 0 {
		source.shards[store.Options.Log].Store(c)
	}
	return c
}

// PrepareJoin reads the source for a Join of the total log at position. The result makes the copy equal to that read,
// and must run in the transaction that moves the cursor. The read may be newer than position. The records in between
// then take some rows back to an earlier value, and forward again.
func (c *Copy) PrepareJoin(ctx context.Context, position uint64) (func(*meta.Transaction) error, error) {
	state, err := c.store.States.ReadState(ctx, c.store.Shards[:1])
	if err != nil {
		return nil, err
	}
	jumps, err := apply.ReadJumps(ctx, c.source.store)
	if err != nil {
		return nil, fmt.Errorf("read the source's log for %s: %w", c.store.Name, err)
	}
	if apply.HasLostTotalCursor(state, jumps) {
		return c.prepareJoinAfterLoss(ctx, state, position)
	}
	// An abandoned or rebuilt shard has nothing to restore.
	if len(meta.ListOwnedShards(state)) == 0 {
		if err := c.allowSourceInserts(ctx); err != nil {
			return nil, err
		}
	}
	expected, err := c.source.readShared(ctx, position)
	if err != nil {
		return nil, fmt.Errorf("read the reference tables for %s: %w", c.store.Name, err)
	}
	return func(t *meta.Transaction) error { return c.replaceRows(ctx, t, expected.Values, true) }, nil
}

// replaceRows writes each row of expected that differs, and with deletesOthers, deletes the rows that expected lacks.
func (c *Copy) replaceRows(
	ctx context.Context, t *meta.Transaction, expected map[string][]byte, deletesOthers bool,
) error {
	stored, err := snapshot.ReadReferenceValues(ctx, t.Connection, t.Binding, nil)
	if err != nil {
		return err
	}
	return c.writeRows(ctx, t, listDifferences(stored, expected, deletesOthers))
}

func listDifferences(stored, expected map[string][]byte, deletesOthers bool) (rows []change.Row) {
	for key := range stored {
		if deletesOthers && expected[key] == nil {
			rows = append(rows, change.Row{Key: []byte(key), Deleted: true})
		}
	}
	for key, value := range expected {
		if !bytes.Equal(stored[key], value) {
			rows = append(rows, change.Row{Key: []byte(key), Value: value})
		}
	}
	return rows
}

// RepairReferences implements change.ReferenceSink. The state's lock keeps the stream out.
func (c *Copy) RepairReferences(ctx context.Context, generation uint64, repairs []change.ReferenceRepair) error {
	keys := make([][]byte, len(repairs))
	for i := range repairs {
		keys[i] = repairs[i].Key
	}
	return c.store.States.Update(ctx, c.store.Shards, func(t *meta.Transaction) error {
		if err := t.State.CheckGeneration(generation); err != nil {
			return err
		}
		stored, err := snapshot.ReadReferenceValues(ctx, t.Connection, t.Binding, keys)
		if err != nil {
			return err
		}
		var rows []change.Row
		for _, repair := range repairs {
			if bytes.Equal(stored[string(repair.Key)], repair.Stored) {
				rows = append(rows, change.Row{Key: repair.Key, Value: repair.Expected, Deleted: repair.Expected == nil})
			}
		}
		return c.writeRows(ctx, t, rows)
	})
}

// writeRows stores rows and tombstones with distinct keys. No log has a sink's reference tables.
func (c *Copy) writeRows(ctx context.Context, t *meta.Transaction, rows []change.Row) error {
	slices.SortFunc(rows, func(a, b change.Row) int { return bytes.Compare(a.Key, b.Key) })
	for table, tableRows := range t.PartitionByTable(rows) {
		// An update cannot set a column that is GENERATED ALWAYS AS IDENTITY.
		deletesFirst := slices.ContainsFunc(table.Table.Columns, func(column pgtable.Column) bool {
			return column.Identity == "a" && !slices.Contains(table.Table.PrimaryKey, column.Name)
		})
		write := func() error { return c.writeTableRows(ctx, t, table, tableRows, deletesFirst) }
		err := meta.RunInSavepoint(ctx, t, write)
		if conn.HasSQLState(err, conn.UniqueViolation, conn.ExclusionViolation) {
			deletesFirst = true // Rows have exchanged their values.
			err = write()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Copy) writeTableRows(
	ctx context.Context, t *meta.Transaction, table *meta.Binding, rows []change.Row, deletesFirst bool,
) error {
	deleted, live := meta.PartitionRows(rows, func(row *change.Row) bool { return row.Deleted })
	if deletesFirst {
		deleted = rows
	}
	for part := range slices.Chunk(deleted, rowsPerStatement) {
		if err := table.QueueKeys(t.Batch, table.DeleteRows, meta.ListKeys(part)); err != nil {
			return err
		}
	}
	for part := range slices.Chunk(live, rowsPerStatement) {
		if err := meta.QueueRowArray(t.Batch, table.ExpandFragments(mergeRows), table.NewCodec(), part); err != nil {
			return err
		}
		if err := t.Flush(ctx); err != nil {
			return err
		}
	}
	c.store.Binder.QueueBindingCheck(t.Batch, table)
	return t.Flush(ctx)
}

// ReadReferences implements change.ReferenceReader.
func (c *Copy) ReadReferences(ctx context.Context, keys [][]byte, position uint64) (change.ReferenceRows, error) {
	if err := c.WaitUntilCurrent(ctx, position); err != nil {
		return change.ReferenceRows{}, err
	}
	return c.views.ReadReferenceRows(ctx, keys)
}

// WaitUntilCurrent implements change.ReferenceSink.
func (c *Copy) WaitUntilCurrent(ctx context.Context, position uint64) error {
	const maxPollInterval = 50 * time.Millisecond
	for start := time.Now(); ; {
		if cursor, err := readTotalCursor(ctx, c.store); err != nil || cursor >= position {
			return err
		}
		if err := wait.SleepOrFail(ctx, min(max(time.Since(start)/3, pollInterval), maxPollInterval)); err != nil {
			return fmt.Errorf("wait for the reference tables of %s: %w", c.store.Name, err)
		}
	}
}

// readTotalCursor returns 0 for a store that has not joined the total log.
func readTotalCursor(ctx context.Context, store *meta.Store) (uint64, error) {
	state, err := store.States.ReadState(ctx, store.Shards[:1]) // The first shard's row has that cursor.
	if err != nil {
		return 0, err
	}
	if cursor := state.FindCursor(change.TotalLog); cursor != nil {
		return cursor.Position, nil
	}
	return 0, nil
}
