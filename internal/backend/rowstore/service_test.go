package rowstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

func (c *testCluster) mustWrite(write *change.Write) change.WriteResult {
	c.t.Helper()
	result, err := c.write(c.ctx, change.TotalLog, write)
	requireNoError(c.t, err)
	return result
}

// copyTable runs the source's reader until the test ends, and the copy until every shard is complete.
func (c *testCluster) copyTable() {
	ctx, cancel := context.WithCancel(c.ctx)
	var jobs sync.WaitGroup
	c.t.Cleanup(func() {
		cancel()
		jobs.Wait()
	})
	logger := slog.New(slog.DiscardHandler)
	jobs.Go(func() {
		_ = stream.NewReader(stream.Options{Topology: c.topology, Log: change.TotalLog, Term: 1, Logger: logger}).Run(ctx)
	})
	jobs.Go(func() { _ = backfill.NewCoordinator(backfill.Options{Topology: c.topology, Logger: logger}).Run(ctx) })
	for _, shard := range c.topology.Shards {
		c.WaitUntil("the shard is complete", func() bool {
			state, err := shard.GetState(ctx)
			return err == nil && state.IsComplete()
		})
	}
}

func (c *testCluster) fenceShard() change.Ownership {
	owners, err := c.topology.Total.Handoff(c.ctx, []change.Handoff{{Kind: change.RecordFence, Ownership: change.Ownership{Epoch: 1}}})
	if requireNoError(c.t, err); owners[0].Fence == 0 {
		c.t.Fatal("the shard is not fenced")
	}
	return owners[0]
}

func TestVerifyFindsRowsPlantedInOneReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	var versions [10]change.Version
	for id := range versions {
		versions[id] = c.mustWrite(newPut(int64(id), "first")).Version
	}
	c.copyTable()
	c.mustWrite(newPut(1, "second"))
	last := c.mustWrite(&change.Write{Operation: change.OperationDelete, Key: newKey(0, 3)})
	node := c.Nodes[2]
	replica := c.getTable(node, 0)
	_, err := replica.waitForView(c.ctx, []change.ShardVersion{{Version: last.Version}})
	requireNoError(t, err)
	replica.commitApplied()

	// Losing a live key uncovers the copied row: an old version of row 1, and the deleted row 3.
	live, base := replica.engine.live, replica.engine.base
	requireNoError(t, errors.Join(
		live.Delete(appendLiveKey(nil, rowSpace, replica.id, newKey(0, 1)), pebble.NoSync),
		live.Delete(appendLiveKey(nil, rowSpace, replica.id, newKey(0, 3)), pebble.NoSync),
		base.Delete(appendBaseKey(nil, replica.id, 0, newKey(0, 2)), pebble.NoSync),
		base.Set(appendBaseKey(nil, replica.id, 0, newKey(0, 50)), appendStoredRow(nil, &change.Row{Value: newValue("extra"), Version: versions[0]}), pebble.NoSync),
	))
	expected := map[string]verify.Kind{
		string(newKey(0, 1)): verify.KindStale, string(newKey(0, 2)): verify.KindMissing,
		string(newKey(0, 3)): verify.KindExtra, string(newKey(0, 50)): verify.KindExtra,
	}
	for _, repairs := range []bool{false, true, false} {
		report, err := verify.Run(c.ctx, verify.Options{Topology: c.topology, Repair: repairs})
		requireNoError(t, err)
		found := map[string]verify.Kind{}
		for _, difference := range report.Differences {
			if found[string(difference.Key)] = difference.Kind; difference.Replica != node.Name || difference.IsRepaired != repairs {
				t.Fatalf("unexpected difference %+v", difference)
			}
		}
		if !maps.Equal(found, expected) {
			t.Fatalf("verify found %q, expected %q", found, expected)
		}
		if repairs {
			clear(expected)
		}
	}
}

func TestInvalidWritesChangeNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	for name, test := range map[string]struct {
		write    change.Write
		expected failure.Code
	}{
		"short key":         {change.Write{Operation: change.OperationPut, Key: []byte{1}, Value: newValue("")}, failure.Invalid},
		"malformed value":   {change.Write{Operation: change.OperationInsert, Key: newKey(0, 1), Value: []byte{9}}, failure.Invalid},
		"malformed patch":   {change.Write{Operation: change.OperationUpdate, Key: newKey(0, 1), Value: []byte{200}}, failure.Invalid},
		"unknown operation": {change.Write{Operation: 9, Key: newKey(0, 1)}, failure.Invalid},
		"oversized row":     {*newPut(1, strings.Repeat("x", 2<<20)), failure.TooLarge},
	} {
		if _, err := c.write(c.ctx, change.TotalLog, &test.write); !failure.Is(err, test.expected) {
			t.Errorf("%s: got error %v, expected code %d", name, err, test.expected)
		}
	}
	batch := &change.WriteBatch{Rows: []change.Row{{Key: newKey(0, 1), Value: newValue("valid")}, {Key: []byte{1}}}}
	if err := c.call(c.ctx, change.TotalLog, change.MethodWriteBatch, batch, nil); !failure.Is(err, failure.Invalid) {
		t.Errorf("a batch with a short key returned %v", err)
	}
	if state, err := c.topology.Total.GetState(c.ctx); err != nil || state.Head != 0 {
		t.Fatalf("the state is %+v with error %v, expected an empty log", state, err)
	}
}

// The test is not parallel, because the abort must commit in the 500 ms between change.FenceTimeout and holdTimeout.
func TestFencedWriteIsHeldUntilTheFenceResolves(t *testing.T) {
	c := startCluster(t, nil, nil)
	leader, _ := c.WaitForLeader(routing.TotalGroup)
	// The write makes one attempt, so that it cannot succeed through a retry.
	writeOnce := func() (result change.WriteResult, err error) {
		body, err := c.Pool.Call(c.ctx, leader.Address, routing.TotalGroup, change.MethodWrite, wire.Marshal(newPut(1, "held")))
		if err == nil {
			err = wire.Unmarshal(body, &result)
		}
		return result, err
	}
	fenced := c.fenceShard()
	if result, err := writeOnce(); err != nil || result.Version.Position != fenced.Fence+2 {
		t.Fatalf("the write returned %+v and error %v, expected the position after the abort of fence %d", result, err, fenced.Fence)
	}

	failed, fences := make(chan error, 1), &c.getTable(leader, change.TotalLog).fences
	for {
		fenced = c.fenceShard()
		go func() {
			_, err := writeOnce()
			failed <- err
		}()
		c.WaitUntil("the write is held", func() bool {
			fences.mutex.Lock()
			defer fences.mutex.Unlock()
			return len(fences.held) == 1 || len(failed) == 1
		})
		owners, err := c.topology.Total.Handoff(c.ctx, []change.Handoff{{Kind: change.RecordRelease, Ownership: fenced}})
		if requireNoError(t, err); owners[0].Epoch > fenced.Epoch {
			break
		}
		// On a busy machine the fence can expire before the release, and the write then succeeds.
		requireNoError(t, <-failed)
	}
	if err := <-failed; !failure.Is(err, failure.WrongOwner) || failure.From(err).Epoch != 2 {
		t.Fatalf("the held write returned %v, expected WrongOwner in epoch 2", err)
	}
}

func TestNewLeaderAbortsAFenceAndTailFollowsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	records := make(chan change.Record, 100)
	go func() {
		_ = c.topology.Total.Tail(c.ctx, 0, func(page change.Page) error {
			for _, record := range page.Records {
				records <- record
			}
			return nil
		})
	}()
	leader, _ := c.WaitForLeader(routing.TotalGroup)
	c.mustWrite(newPut(1, "before"))
	c.fenceShard()
	c.Isolate(leader)
	c.mustWrite(newPut(2, "after"))
	for i, expected := range []change.RecordKind{change.RecordPut, change.RecordFence, change.RecordAbort, change.RecordPut} {
		select {
		case record := <-records:
			if record.Kind != expected || record.Position != uint64(i+1) {
				t.Fatalf("record %d is %+v, expected kind %d", i+1, record, expected)
			}
		case <-c.ctx.Done():
			t.Fatalf("the tail did not deliver record %d", i+1)
		}
	}
	if _, err := c.Pool.Call(c.ctx, leader.Address, routing.TotalGroup, change.MethodRead, wire.Marshal(&change.Read{Key: newKey(0, 2)})); !failure.IsTransient(err) {
		t.Fatalf("the isolated replica answered a read with error %v", err)
	}
}

func TestWipedReplicaIsRestoredWithTheHeldLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, func(_ *replicationtest.Node, options *replication.Options) {
		options.SegmentBytes, options.FlushLogBytes, options.RetainLogBytes = 16<<10, 32<<10, 128<<10
	})
	requireNoError(t, c.topology.Total.Retain(c.ctx, 100))
	for id := range int64(600) {
		c.mustWrite(newPut(id%400, strings.Repeat(fmt.Sprint(id), 600)))
	}
	// With the whole Raft log, the wiped replica would replay it instead of being restored.
	const maxBootstrapIndex = 10 // A log that was never truncated starts at or below this index.
	c.WaitUntil("the other replicas have truncated their Raft logs", func() bool {
		return min(c.getTotalStatus(c.Nodes[1]).FirstIndex, c.getTotalStatus(c.Nodes[2]).FirstIndex) > maxBootstrapIndex
	})
	node := c.Nodes[0]
	c.stopNode(node)
	node.Wipe()
	node.Start()
	c.WaitUntilHealthy()
	restored := &testReplica{table: c.getTable(node, change.TotalLog), t: t}
	assertEqualRows(t, restored.listRows(), (&testReplica{table: c.getTable(c.Nodes[1], change.TotalLog), t: t}).listRows())
	if start, _ := restored.view.Load().log.GetExtent(); start != 100 || len(restored.listRecords(100)) != 500 {
		t.Fatalf("the restored log starts after %d, expected the hold at 100", start)
	}
	// The restored replica leads again, so the records before the hold must come from another one.
	errDone := errors.New("done")
	if err := c.topology.Total.Tail(c.ctx, 0, func(page change.Page) error {
		if page.Through == 600 {
			return errDone
		}
		return nil
	}); !errors.Is(err, errDone) {
		t.Fatalf("a tail from the start returned %v", err)
	}
}

func TestTimersBoundTombstonesReceiptsAndTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, func(options *Options) {
		options.TombstoneAge, options.LogRetention, options.receiptWindow = 200*time.Millisecond, 200*time.Millisecond, 200*time.Millisecond
	}, nil)
	requireNoError(t, c.topology.Total.Retain(c.ctx, 0))
	for id := range int64(100) {
		write := newPut(id, "row")
		write.Request = change.RequestID{Session: [16]byte{byte(id)}, Sequence: 1}
		c.mustWrite(write)
	}
	for id := range int64(30) {
		c.mustWrite(&change.Write{Operation: change.OperationDelete, Key: newKey(0, id)})
	}
	getStatistics := func() change.Statistics {
		statistics, err := c.topology.Total.GetStatistics(c.ctx)
		requireNoError(t, err)
		return statistics
	}
	if s := getStatistics(); s.RowCount != 70 || s.WriteLatencyP99 <= 0 || s.WritesPerSecond <= 0 || len(s.HotShardKeys) != 1 || s.HotShardKeys[0].Value != fmt.Sprint(shardAccounts[0]) {
		t.Fatalf("the statistics are %+v", s)
	}
	c.WaitUntil("the tombstones and receipts are gone", func() bool { return getStatistics().TombstoneCount+getStatistics().ReceiptCount == 0 })
	if start := getStatistics().LogStart; start != 0 {
		t.Fatalf("the held log starts after %d", start)
	}
	requireNoError(t, c.topology.Total.ReleaseLog(c.ctx))
	for _, node := range c.Nodes {
		c.WaitUntil("the log has expired", func() bool {
			start, _ := c.getTable(node, change.TotalLog).view.Load().log.GetExtent()
			return start == 130
		})
	}
	if err := c.topology.Total.Tail(c.ctx, 0, func(change.Page) error { return nil }); !failure.Is(err, failure.Truncated) {
		t.Fatalf("a tail of the expired log returned %v", err)
	}
}

func TestIsolatedReplicaRefusesAComparison(t *testing.T) {
	t.Parallel()
	c := startCluster(t, nil, nil)
	c.mustWrite(newPut(1, "first"))
	isolated := c.Nodes[2]
	c.Isolate(isolated)
	replicas := c.topology.Total.ListReplicas()
	index := slices.IndexFunc(replicas, func(replica change.Replica) bool { return replica.Name() == isolated.Name })
	c.mustWrite(newPut(2, "unseen"))
	// Without After, only the read confirmation keeps the replica from showing that row 2 is missing.
	comparison := &change.Comparison{Expected: []change.ShardBuckets{{Shard: 0}}}
	_, err := replicas[index].Compare(c.ctx, comparison, func([]change.Fingerprint) error { return nil })
	if !failure.IsTransient(err) {
		t.Fatalf("the comparison returned %v, expected a transient error", err)
	}
}
