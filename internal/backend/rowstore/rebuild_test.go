package rowstore

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// scheduleDonor is a replication.Donor that splits ranges and summaries at random, and sometimes fails.
type scheduleDonor struct {
	replication.Export
	schedule *schedule
	mutex    sync.Mutex
	random   *rand.Rand
}

func (d *scheduleDonor) drawNumber(limit int) int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.random.IntN(limit)
}

func (d *scheduleDonor) NodeName() string { return "donor" }

func (d *scheduleDonor) RoundDuration() time.Duration {
	return time.Duration(d.drawNumber(2)) * time.Hour
}

func (d *scheduleDonor) Fetch(ctx context.Context, request []byte, receive func([]byte) error) error {
	if plan := new(planRequest); request[0] == byte(exportPlan) && wire.Unmarshal(request[1:], plan) == nil {
		// The schedule has too few rows for the sample to split them.
		end := newKey(0, int64(d.drawNumber(scheduleKeyCount)))
		if plan.Contains(end) && !bytes.Equal(end, plan.Start) {
			return receive(wire.Marshal(&rangeList{{Start: plan.Start, End: end}}))
		}
	}
	return d.Serve(ctx, request, func(item []byte) error {
		if d.drawNumber(30) == 0 {
			return failure.New(failure.Unavailable, "the donor has restarted")
		}
		return receive(bytes.Clone(item))
	})
}

func (d *scheduleDonor) ReadSummary(_ context.Context, after uint64) ([]byte, uint64, error) {
	if d.drawNumber(12) == 0 {
		return nil, 0, failure.New(failure.Truncated, "the summary is deleted")
	}
	through := min(after+1+uint64(d.drawNumber(40)), d.Index())
	var commands []replication.Command
	for _, entry := range d.schedule.entries[after:through] {
		commands = append(commands, replication.Command{Data: entry.command})
	}
	return d.schedule.reference.SummarizeCommands(slices.Values(commands)), through, nil
}

// runRebuildRound advances donor to at least index, and runs one round of replica's rebuild from it.
// It reports whether that was the last round.
func runRebuildRound(t *testing.T, s *schedule, replica, donor *testReplica, random *rand.Rand, index int) bool {
	applied := int(donor.AppliedIndex())
	if index = min(max(index, applied+random.IntN(8)), len(s.entries)); applied < index {
		donor.applyEntries(s.entries[applied:index]...)
	}
	if random.IntN(2) == 0 {
		donor.flush()
		requireNoError(t, donor.engine.collectGarbage(t.Context()))
	}
	opened, err := donor.OpenExport()
	requireNoError(t, err)
	defer closeQuietly(opened)
	err = replica.RunRestoreRound(t.Context(), &scheduleDonor{Export: opened, schedule: s, random: random})
	if !failure.Is(err, failure.Unavailable) {
		requireNoError(t, err)
	}
	if replica.IsPartial() {
		if _, _, err := replica.readRow(newKey(0, 0)); !failure.Is(err, failure.Unavailable) {
			t.Fatalf("a read of the partial table returned error %v, expected Unavailable", err)
		}
	}
	return err == nil && !replica.IsPartial()
}

const (
	rebuildRowCount = 8000
	rebuildRowBytes = 1024
	// rebuildLogBytes is the most Raft log that a node keeps for a replica that is catching up.
	rebuildLogBytes = 512 << 10
)

// rebuildCluster is a testCluster with a full total table and a short Raft log.
type rebuildCluster struct {
	*testCluster
	writtenBytes atomic.Int64
	registries   []*prometheus.Registry
	// rangeCount counts the ranges that rebuilds have started to store. Each waits for writes while isPaced is set.
	rangeCount atomic.Int64
	isPaced    atomic.Bool
	// pacedBytes is writtenBytes, but stands still while isRestarting is set, and the rebuild with it.
	pacedBytes   atomic.Int64
	isRestarting atomic.Bool
}

func generateValue(random *rand.Rand) []byte { return generateValueOfSize(random, rebuildRowBytes) }

func generateValueOfSize(random *rand.Rand, byteCount int) []byte {
	var text strings.Builder
	for text.Len() < byteCount {
		fmt.Fprintf(&text, "%016x", random.Uint64())
	}
	return newValue(text.String())
}

func startRebuildCluster(t *testing.T) *rebuildCluster {
	c := &rebuildCluster{}
	var pacing sync.Mutex
	paceRanges := func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "range-") {
			pacing.Lock()
			defer pacing.Unlock()
			target := c.pacedBytes.Load() + rebuildLogBytes/4
			for c.isPaced.Load() && c.pacedBytes.Load() < target {
				time.Sleep(time.Millisecond)
			}
			c.rangeCount.Add(1)
		}
		return nil
	}
	c.testCluster = startCluster(t, func(options *Options) {
		options.FS, options.rebuildRangeBytes = errorfs.Wrap(options.FS, errorfs.InjectorFunc(paceRanges)), 3*sampleBytes
	}, func(_ *replicationtest.Node, options *replication.Options) {
		options.SegmentBytes, options.FlushLogBytes, options.RetainLogBytes = 16<<10, 64<<10, rebuildLogBytes/4
		c.registries = append(c.registries, prometheus.NewRegistry())
		options.RestoreRoundDuration, options.Metrics = 16*time.Millisecond, c.registries[len(c.registries)-1]
	})
	random := rand.New(rand.NewPCG(1, 1))
	for first := int64(0); first < rebuildRowCount; first += 200 {
		var batch change.WriteBatch
		for id := first; id < first+200; id++ {
			batch.Rows = append(batch.Rows, change.Row{Key: newKey(0, id), Value: generateValue(random)})
		}
		requireNoError(t, c.call(c.ctx, change.TotalLog, change.MethodWriteBatch, &batch, nil))
	}
	c.WaitUntilHealthy()
	return c
}

// writeRandomRow puts, patches or deletes one of the first keyCount rows.
func (c *rebuildCluster) writeRandomRow(ctx context.Context, random *rand.Rand, keyCount int64) {
	write := &change.Write{
		Operation: change.OperationPut,
		Key:       newKey(0, random.Int64N(keyCount)),
		Value:     generateValue(random),
	}
	if choice := random.IntN(10); choice == 0 {
		write.Operation, write.Value = change.OperationDelete, nil
	} else if choice == 1 {
		write.Operation, write.Value = change.OperationUpdate, newPatch("status", fmt.Sprint(random.Uint32()))
	} else if choice < 5 {
		// One large row fills the log in few writes.
		write.Key, write.Value = newKey(0, 0), generateValueOfSize(random, 48*rebuildRowBytes)
	}
	if _, err := c.write(ctx, change.TotalLog, write); err == nil {
		if c.writtenBytes.Add(int64(len(write.Value))); !c.isRestarting.Load() {
			c.pacedBytes.Add(int64(len(write.Value)))
		}
	}
}

// waitWhileCopying waits for isDone, with a new timeout after each range.
func (c *rebuildCluster) waitWhileCopying(isDone func() bool) {
	c.t.Helper()
	for !isDone() {
		previousCount := c.rangeCount.Load()
		c.WaitUntil("the rebuild advances", func() bool { return isDone() || c.rangeCount.Load() > previousCount })
	}
}

func (c *rebuildCluster) countRestoredBytes() (byteCount int64) {
	for _, registry := range c.registries {
		families, err := registry.Gather()
		requireNoError(c.t, err)
		for _, family := range families {
			if family.GetName() == "tablesplit_replication_restored_bytes_total" {
				byteCount += int64(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	return byteCount
}

func (c *testCluster) getTotalStatus(node *replicationtest.Node) replication.GroupStatus {
	statuses := node.Host().Status()
	return statuses[slices.IndexFunc(statuses, func(s replication.GroupStatus) bool { return s.Group == routing.TotalGroup })]
}

func (c *rebuildCluster) assertEqualTotalTables() {
	c.WaitUntilHealthy()
	var contents []map[string]change.Row
	for _, node := range c.Nodes {
		replica := &testReplica{table: c.getTable(node, change.TotalLog), t: c.t}
		c.WaitUntil(node.Name+" is current", func() bool { return replica.group.ConfirmRead(c.ctx) == nil })
		contents = append(contents, replica.listRows())
		assertEqualRows(c.t, contents[len(contents)-1], contents[0])
	}
}

// The test is not parallel, because under the race detector it needs most of a core to end within the cluster's timeout.
func TestRebuildOutlastsTheLogAndResumesAfterRestarts(t *testing.T) {
	c := startRebuildCluster(t)
	var isStopping atomic.Bool
	var writers sync.WaitGroup
	stopWriters := func() {
		c.isPaced.Store(false)
		isStopping.Store(true)
		writers.Wait()
	}
	defer stopWriters()
	for writer := range uint64(8) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(writer, 2)); !isStopping.Load(); time.Sleep(50 * time.Millisecond) {
				c.writeRandomRow(c.ctx, random, rebuildRowCount+1000)
			}
		})
	}
	receiver := c.Nodes[2]
	c.stopNode(receiver)
	receiver.Wipe()
	c.isPaced.Store(true)
	c.rangeCount.Store(0)
	receiver.Start()
	startBytes := c.writtenBytes.Load()
	// The table has about 55 ranges. The donor, the leader and the receiver each restart after 14 more.
	for i, node := range []*replicationtest.Node{c.Nodes[1], c.Nodes[0], receiver} {
		c.waitWhileCopying(func() bool { return c.rangeCount.Load() >= int64(14*(i+1)) })
		if status := c.getTotalStatus(receiver); !status.Partial || !status.Recovering {
			t.Fatalf("the receiver has status %+v before restart %d", status, i)
		}
		// The receiver can stop only when its ranges have ended.
		c.isRestarting.Store(node != receiver)
		c.stopNode(node)
		node.Start()
		c.WaitUntil(node.Name+" follows a leader", func() bool { return c.getTotalStatus(node).Leader != "" })
		c.isRestarting.Store(false)
	}
	c.waitWhileCopying(func() bool { return !c.getTotalStatus(receiver).Recovering })
	writtenBytes, rangeCount := c.writtenBytes.Load()-startBytes, c.rangeCount.Load()
	stopWriters()
	c.assertEqualTotalTables()
	t.Logf("copied %d ranges during %d bytes of writes", rangeCount, writtenBytes)
	if writtenBytes < 10*rebuildLogBytes {
		t.Fatalf("the rebuild lasted for %d bytes of writes, expected ten times the log's %d", writtenBytes,
			rebuildLogBytes)
	}
	if limit := int64(70 + 3*rebuildWorkerCount); rangeCount > limit {
		t.Fatalf("the rebuild copied %d ranges, expected at most %d if it resumes", rangeCount, limit)
	}
}

func TestAbsenceBeyondTheLogCostsOnlyTheChangedRows(t *testing.T) {
	t.Parallel()
	c := startRebuildCluster(t)
	c.assertEqualTotalTables()
	absent, random := c.Nodes[2], rand.New(rand.NewPCG(3, 3))
	lastIndex, startBytes := c.getTotalStatus(absent).LastIndex, c.countRestoredBytes()
	c.stopNode(absent)
	const changedCount = 200
	for c.writtenBytes.Load() < 3*rebuildLogBytes ||
		min(c.getTotalStatus(c.Nodes[0]).FirstIndex, c.getTotalStatus(c.Nodes[1]).FirstIndex) <= lastIndex+1 {
		c.writeRandomRow(c.ctx, random, changedCount)
		requireNoError(t, c.ctx.Err())
	}
	c.rangeCount.Store(0)
	absent.Start()
	c.assertEqualTotalTables()
	byteCount, rangeCount := c.countRestoredBytes()-startBytes, c.rangeCount.Load()
	if byteCount == 0 || byteCount > c.writtenBytes.Load() || rangeCount > 0 {
		t.Fatalf("the replica received %d bytes and %d ranges, expected no range and at most the %d bytes that it missed",
			byteCount, rangeCount, c.writtenBytes.Load())
	}
}

// steadyDonor is a replication.Donor without summaries.
type steadyDonor struct {
	replication.Export
	roundDuration time.Duration
}

func (steadyDonor) NodeName() string { return "donor" }

func (d steadyDonor) RoundDuration() time.Duration { return d.roundDuration }

func (d steadyDonor) Fetch(ctx context.Context, request []byte, receive func([]byte) error) error {
	return d.Serve(ctx, request, func(item []byte) error { return receive(bytes.Clone(item)) })
}

func (steadyDonor) ReadSummary(context.Context, uint64) ([]byte, uint64, error) {
	return nil, 0, failure.New(failure.Truncated, "the summary is deleted")
}

func (r *testReplica) measureDiskBytes() (byteCount int64) {
	for _, file := range r.engine.listLayerFiles() {
		byteCount += file.info.Size()
	}
	return byteCount
}

func TestRebuildFreesTheOutdatedRowsAtItsStart(t *testing.T) {
	t.Parallel()
	replica, donor := startReplica(t, change.TotalLog), startReplica(t, change.TotalLog)
	random := rand.New(rand.NewPCG(4, 4))
	for id := range int64(rebuildRowCount) {
		entry := newWriteEntry(0,
			&change.Write{Operation: change.OperationPut, Key: newKey(0, id), Value: generateValue(random)})
		if donor.mustApply(entry); id < rebuildRowCount-1 {
			replica.mustApply(entry)
		}
	}
	replica.flush()
	replica.engine.options.rebuildRangeBytes = sampleBytes
	fullBytes := replica.measureDiskBytes()
	opened, err := donor.OpenExport()
	requireNoError(t, err)
	defer closeQuietly(opened)
	requireNoError(t, replica.RunRestoreRound(t.Context(), steadyDonor{opened, 0}))
	for deadline := time.Now().Add(time.Minute); replica.measureDiskBytes() > fullBytes/4; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the replica has %d bytes after one range, and had %d when it was complete",
				replica.measureDiskBytes(), fullBytes)
		}
	}
	requireNoError(t, replica.RunRestoreRound(t.Context(), steadyDonor{opened, time.Hour}))
	assertEqualRows(t, replica.listRows(), donor.listRows())
}

func TestExportSendsOnlyOnTheGoroutineOfItsRequest(t *testing.T) {
	t.Parallel()
	donor, random := startReplica(t, change.TotalLog), rand.New(rand.NewPCG(5, 5))
	for id := range int64(1000) {
		write := &change.Write{Operation: change.OperationPut, Key: newKey(0, id), Value: generateValue(random)}
		donor.mustApply(newWriteEntry(0, write))
	}
	opened, err := donor.OpenExport()
	requireNoError(t, err)
	defer closeQuietly(opened)
	request := encodeExportRequest(exportRange, &change.KeyRange{})
	requireNoError(t, opened.Serve(t.Context(), request, func([]byte) error {
		if stack := string(debug.Stack()); !strings.Contains(stack, "testing.tRunner") {
			t.Errorf("an item is sent by another goroutine:\n%s", stack)
		}
		return nil
	}))
}
