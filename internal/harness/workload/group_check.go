package workload

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/pgroute"
)

//go:embed group_invariants.sql
var invariantsQuery string

// The pause after a check grows with the rows of a shard, which bounds the load of checking large tables.
const minCheckPause, checkPausePerRow = 100 * time.Millisecond, 100 * time.Microsecond

var errIncomplete = errors.New("its copy or repair is not complete")

// groupChecker tests the invariants of groupWriter in snapshots of each store, without the proxy.
type groupChecker struct {
	// stores has the source, the shards and then the combined copies.
	stores    sqlSides
	anomalies *history.Anomalies
	// sinkSnapshotCount is the number of checks during the load in which the store was a sink of some shard.
	sinkSnapshotCount atomic.Int64
	// reported keeps a lasting violation from filling the examples.
	reported sync.Map
}

// readStoreState returns what `status` would show of store in the snapshot of tx. R20 exempts an incomplete sink, and a
// short repair can begin and end between two calls of `status`.
func readStoreState(ctx context.Context, tx pgx.Tx, store *sqlSide) (isOwner, isSink bool, err error) {
	table := pgx.Identifier{pgroute.GetMetadataSchema(store.schema, "shipments"), "state"}
	rows, _ := tx.Query(ctx, "SELECT encoded FROM "+table.Sanitize()) // ForEachRow returns the error.
	var encoded []byte
	_, err = pgx.ForEachRow(rows, []any{&encoded}, func() error {
		var state change.State
		if err := wire.Unmarshal(encoded, &state); err != nil {
			return err
		} else if !state.IsComplete() {
			return errIncomplete
		}
		ownsShard := state.Owns(&state.Shards[0])
		isOwner, isSink = isOwner || ownsShard, isSink || !ownsShard
		return nil
	})
	return isOwner, isSink, err
}

// checkStore records the invariants that store breaks. moment is for the messages.
func (c *groupChecker) checkStore(ctx context.Context, store *sqlSide, moment string) (isSink bool, err error) {
	options := pgx.TxOptions{IsoLevel: pgx.RepeatableRead, AccessMode: pgx.ReadOnly}
	err = pgx.BeginTxFunc(ctx, store.pool, options, func(tx pgx.Tx) (err error) {
		var isOwner bool
		if isOwner, isSink, err = readStoreState(ctx, tx, store); err != nil {
			return err
		}
		// Each execution is planned anew, because a plan for the empty tables of a new sink would take quadratic time.
		rows, _ := tx.Query(ctx, expandGroupSQL(invariantsQuery, store.schema), pgx.QueryExecModeExec,
			isOwner || store == c.stores[0], pgx.Identifier{store.schema}.Sanitize())
		var kind, description, key string
		_, err = pgx.ForEachRow(rows, []any{&kind, &description, &key}, func() error {
			message := fmt.Sprintf("%s, %s has %s", moment, store.name, description)
			if _, isReported := c.reported.LoadOrStore(message, true); !isReported {
				c.anomalies.Add(history.AnomalyKind(kind), "%s: %s", message, key)
			}
			return nil
		})
		return err
	})
	return isSink, err
}

// startGroupLoad starts the writes of the reference table, and the checks of one store after another.
func (g *Generator) startGroupLoad(ctx context.Context) {
	repeat := func(pause time.Duration, step func(context.Context)) {
		g.running.Go(func() {
			for !g.isStopping() {
				ctx, cancel := context.WithTimeout(ctx, g.spec.ClientTimeout+minTransactionTime)
				step(ctx)
				cancel()
				select {
				case <-time.After(pause):
				case <-g.stopping:
				}
			}
		})
	}
	repeat(carrierInterval, func(ctx context.Context) { g.classifyError(history.Insert, g.sql.group.writeCarrier(ctx)) })
	checker, checkCount := g.sql.checker, 0
	repeat(max(minCheckPause, checkPausePerRow*time.Duration(g.spec.Rows/g.spec.Shards)), func(ctx context.Context) {
		store := checker.stores[checkCount%len(checker.stores)]
		checkCount++
		// A store that is down, incomplete or not yet installed is checked in a later round.
		if isSink, err := checker.checkStore(ctx, store, "during the load"); isSink && err == nil {
			checker.sinkSnapshotCount.Add(1)
		}
	})
}

// CheckSourceGroup checks the source's invariants and foreign keys now. moment is for the messages.
func (g *Generator) CheckSourceGroup(ctx context.Context, moment string) error {
	_, err := g.sql.checker.checkStore(ctx, g.sql.checker.stores[0], moment)
	return err
}

// CheckFinalGroup checks every store, and compares its tables with the source's. The sinks must have caught up.
// It returns the number of sinks' snapshots that were checked during the load.
func (g *Generator) CheckFinalGroup(ctx context.Context) (sinkSnapshotCount int64, err error) {
	c := g.sql.checker
	for _, store := range c.stores {
		store.pool.Reset() // A fault may have ended its idle connections.
		if _, err := c.checkStore(ctx, store, "at the end"); err != nil {
			return 0, fmt.Errorf("check the group in %s: %w", store.name, err)
		}
	}
	shards, copies := c.stores[1:1+g.spec.Shards], c.stores[1+g.spec.Shards:]
	// Each element of these has every row of a table once.
	colocatedCopies := append([]sqlSides{shards}, slices.Collect(slices.Chunk(copies, 1))...)
	referenceCopies := slices.Collect(slices.Chunk(c.stores[1:], 1))
	for _, table := range append([]config.ColocatedTable{{Table: "shipments"}}, ColocatedTables...) {
		err = errors.Join(err, c.compareTable(ctx, table.Table, colocatedCopies))
	}
	err = errors.Join(err, c.compareTable(ctx, ReferenceTables[0], referenceCopies), c.checkCarriers(ctx, g.sql.group))
	return c.sinkSnapshotCount.Load(), err
}

// tableDigest does not depend on the order of the rows, or on how they are divided among stores.
type tableDigest struct{ rowCount, hash int64 }

func computeTableDigest(ctx context.Context, tableName string, stores sqlSides) (digest tableDigest, err error) {
	const query = "SELECT count(*), coalesce(bit_xor(hashtextextended(to_jsonb(stored)::text, 0)), 0) FROM %s stored"
	for _, store := range stores {
		var part tableDigest
		row := store.pool.QueryRow(ctx, fmt.Sprintf(query, pgx.Identifier{store.schema, tableName}.Sanitize()))
		if err := row.Scan(&part.rowCount, &part.hash); err != nil {
			return digest, fmt.Errorf("read %s in %s: %w", tableName, store.name, err)
		}
		digest = tableDigest{digest.rowCount + part.rowCount, digest.hash ^ part.hash}
	}
	return digest, nil
}

func (c *groupChecker) compareTable(ctx context.Context, tableName string, copies []sqlSides) error {
	expected, err := computeTableDigest(ctx, tableName, c.stores[:1])
	if err != nil {
		return err
	}
	for _, stores := range copies {
		actual, err := computeTableDigest(ctx, tableName, stores)
		if err != nil {
			return err
		}
		name := stores[0].name
		if len(stores) > 1 {
			name = "the shards"
		}
		if actual != expected {
			c.anomalies.Add(history.LostWrite, "the %d rows of %s in %s differ from the source's %d",
				actual.rowCount, tableName, name, expected.rowCount)
		}
	}
	return nil
}

func (c *groupChecker) checkCarriers(ctx context.Context, writer *groupWriter) error {
	source, expectedCount := c.stores[0], writer.newestCarrierID.Load()
	query := expandGroupSQL("SELECT count(*) FROM {schema}.carriers WHERE id BETWEEN 1 AND $1", source.schema)
	var count int64
	if err := source.pool.QueryRow(ctx, query, expectedCount).Scan(&count); err != nil {
		return err
	}
	if count != expectedCount {
		c.anomalies.Add(history.LostWrite, "the source has %d of %d acknowledged carriers", count, expectedCount)
	}
	return nil
}
