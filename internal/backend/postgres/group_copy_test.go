package postgres_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// delayedCopy refuses the total log's batches while isDelayed is set.
type delayedCopy struct {
	*postgres.Copy
	isDelayed atomic.Bool
}

func (c *delayedCopy) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	if batch.Log == change.TotalLog && c.isDelayed.Load() {
		return change.BatchResult{}, failure.New(failure.Unavailable, "the test delays the total log")
	}
	return c.Copy.Apply(ctx, batch)
}

func TestCombinedCopyHasAReferenceRowBeforeTheShardsRowThatUsesIt(t *testing.T) {
	s := newOrderSplit(t, ticketsSetup, "tickets:account_id venues")
	url := requireServer(t, getSharedServer).createDatabase(t)
	members := []schema.Member{{Name: "tickets", ShardKey: "account_id"}, {Name: "venues"}}
	options := postgres.Options{URL: url, Schema: s.schema, Members: members, ShardCount: shardCount}
	delayed, combined := &delayedCopy{Copy: openCopy(t, options, s.total)}, s.connect(url)
	s.topology.AddCombinedCopy("bi", delayed)
	s.total.DescribeGroup(s.topology)
	s.start().handOff(true)
	// The copy has the Release of shard 0 once it has a row from that shard.
	s.exec(s.shards[0], "INSERT INTO tickets VALUES (1, $1, 1)", findShardKey(0, 0))
	s.waitForResult(combined, "SELECT count(*) FROM tickets", "1")

	delayed.isDelayed.Store(true)
	s.exec(s.source, "INSERT INTO venues VALUES (3, 'c')")
	s.waitForResult(s.shards[0], listVenues, "1a 2b 3c")
	s.exec(s.shards[0], "INSERT INTO tickets VALUES (2, $1, 3)", findShardKey(0, 0))
	s.waitForResult(combined, "SELECT count(*) FROM tickets", "2")
	s.assertQuery(combined, listVenues, "1a 2b 3c")

	s.exec(s.source, "UPDATE venues SET code = 'd' WHERE id = 3")
	delayed.isDelayed.Store(false)
	s.waitForResult(combined, listVenues, "1a 2b 3d")
}
