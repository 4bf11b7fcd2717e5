package postgres_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

// flushStreams implements Cluster.FlushStreams without a splitter.
func (s *split) flushStreams(ctx context.Context, shards []int) ([]change.Cursor, error) {
	var heads []change.ShardVersion
	for _, shard := range shards {
		state, err := s.topology.GetStore(change.LogID(shard)).GetState(ctx)
		if err != nil {
			return nil, err
		}
		heads = append(heads, change.ShardVersion{Shard: shard, Version: state.GetCheckpoint(state.FindShard(shard))})
	}
	_, err := s.topology.Total.WaitState(ctx, heads)
	return nil, err
}

func TestMigrationThatDependsOnRowsSeesEveryWrite(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup+"; CREATE TABLE archive (note text)")
	s.handOff(true)
	key := findShardKey(0, 1)
	// Each catch-up is followed by a write, unless the shard refuses it.
	writeCount := 0
	cluster.FlushStreams = func(ctx context.Context, shards []int) ([]change.Cursor, error) {
		cursors, err := s.flushStreams(ctx, shards)
		if _, err := s.shards[0].Exec(ctx, buildRowUpdate(key, fmt.Sprint("write ", writeCount+1))); err == nil {
			writeCount++
		}
		return cursors, err
	}
	const archive = "INSERT INTO archive SELECT note FROM shipments WHERE note ^@ 'write'; ALTER TABLE shipments ALTER note SET NOT NULL"
	requireNoError(t, s.runStep(func() error {
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), archive, acceptStep)
		return err
	}))
	s.assertQuery(s.source, "SELECT DISTINCT note FROM archive", fmt.Sprint("write ", writeCount))
	s.assertSQLState(s.shards[0], buildRowUpdate(key, "between the steps"), pgroute.CodeFenced)
	requireNoError(t, s.runStep(func() error { return cluster.NewMigrator().AlterCopies(s.ctx, s.schema.GetLatest(), acceptStep) }))
	s.assertSQLState(s.shards[0], "UPDATE shipments SET note = NULL", "23502")
	s.exec(s.shards[0], buildRowUpdate(key, "after the alteration"))

	s.assertMigrationIsRefused(cluster, "ALTER TABLE shipments ADD CHECK (note !~ 'write')", "is violated by some row")
	s.exec(s.shards[0], buildRowUpdate(key, "after the refusal"))

	// A change that no row can violate pauses nothing.
	requireNoError(t, s.runStep(func() error {
		const script = "ALTER TABLE shipments ADD priority int NOT NULL DEFAULT 3 CHECK (priority > 0)"
		_, err := cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), script, acceptStep)
		return err
	}))
	s.exec(s.shards[0], buildRowUpdate(key, "beside a new column"))
}

// Expected to fail: see journal/bugs/copy-reader-in-migrate-stops-all-streams.md. The test passes while a new column keeps
// the writes of one shard from the total table until another shard has it, and so for as long as a late reader lasts.
func TestKnownBugReaderThatBeginsDuringAMigrationStopsTheStreams(t *testing.T) {
	s, cluster := newMigratableSplit(t, shipmentsSetup)
	s.handOff(true)
	var migration schema.Migration
	requireNoError(t, s.runStep(func() (err error) {
		migration, err = cluster.NewMigrator().AlterSource(s.ctx, s.schema.GetLatest(), "ALTER TABLE shipments ADD priority int", acceptStep)
		return err
	}))
	next, err := s.schema.GetLatest().ApplyMigration(migration)
	requireNoError(t, err)
	report := s.begin(s.shards[1], "SELECT count(*) FROM shipments")
	s.exec(s.shards[0], buildRowUpdate(findShardKey(0, 1), "delayed"))
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	if cluster.NewMigrator().AlterCopies(ctx, next, acceptStep) == nil {
		t.Fatal("the migration has passed the reader: make this a regular test, and remove the known issue")
	}
	s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'delayed'", "0")
	requireNoError(t, report.Commit(s.ctx))
}
