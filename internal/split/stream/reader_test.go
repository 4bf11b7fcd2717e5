package stream

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestOneTailFeedsAllSinksInPacedBatches(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		reader, stop := f.startReader(change.TotalLog, Options{SpoolBytes: 1 << 20})
		f.writeRows(1000, 1000, 100)
		f.requireCurrent(healthyLag, allSinks...)
		if tailCount := f.probes["total"].tailCount.Load(); tailCount != 1 {
			f.Errorf("the log served %d tails", tailCount)
		}
		if applyCount, limit := f.probes["search/0"].applyCount.Load(), int64(time.Second/healthyLag)+1; applyCount > limit {
			f.Errorf("one second of writes took %d batches, expected at most %d", applyCount, limit)
		}
		if status := reader.GetStatus(); status.Head != 1000 || status.MemoryBytes != 0 || status.SpoolBytes != 0 || status.Sinks[0].Lag != 0 {
			f.Errorf("unexpected status of an idle reader: %+v", status)
		}
		if err := stop(); !errors.Is(err, context.Canceled) {
			f.Errorf("Run returned %v", err)
		}
	})
}

func TestIdleReaderOnlyChecksCursors(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		f.startReader(change.TotalLog, Options{})
		f.writeRows(10, 10, 10)
		time.Sleep(3 * retainInterval)
		for _, probe := range f.probes {
			probe.callCount.Store(0)
			probe.stateReadCount.Store(0)
		}
		time.Sleep(time.Hour)
		for name, probe := range f.probes {
			callCount, readCount := probe.callCount.Load(), probe.stateReadCount.Load()
			interval := cursorCheckInterval
			if name == change.TotalLog.String() {
				interval = probeInterval
			}
			if callCount != readCount || readCount > int64(time.Hour/interval) {
				f.Errorf("%s got %d calls, of which %d read its state", name, callCount, readCount)
			}
		}
	})
}

func TestSinkWithoutChangesAdvancesAndReleasesTheLog(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		f.startReader(change.TotalLog, Options{})
		f.writeRows(1, 1, 10)
		f.requireCurrent(healthyLag, allSinks...)
		time.Sleep(2 * retainInterval)
		f.cluster.Total.ExpireLog()
		if recordCount, start := f.probes["shard/1"].recordCount.Load(), f.getStatistics("total").LogStart; recordCount != 0 || start != 1 {
			f.Errorf("shard/1 got %d records, and the log starts after %d", recordCount, start)
		}
	})
}

func TestLogIsHeldAtTheLowestCursor(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		f.startReader(change.TotalLog, Options{})
		f.writeRows(10, 10, 10)
		f.requireCurrent(healthyLag, allSinks...)
		f.probes["shard/1"].isPaused.Store(true)
		f.writeRows(10, 10, 10)
		time.Sleep(3 * retainInterval)
		f.cluster.Total.ExpireLog()
		if start := f.getStatistics("total").LogStart; start != 10 {
			f.Errorf("the log starts after %d, expected 10", start)
		}
	})
}

func TestFilteredLogIsReleased(t *testing.T) {
	runWithFixture(t, memorystore.Options{LogsReplicatedChanges: true}, func(f *fixture) {
		f.startReader(change.TotalLog, Options{})
		f.startReader(0, Options{})
		f.writeRows(20, 20, 10)
		time.Sleep(3 * retainInterval)
		f.cluster.Shards[0].ExpireLog()
		if recordCount, start := f.probes["total"].recordCount.Load(), f.getStatistics("shard/0").LogStart; recordCount != 0 || start != 10 {
			f.Errorf("the total table got %d records, and the shard's log starts after %d", recordCount, start)
		}
	})
}

func TestLoopEndsWithoutTheOriginFilter(t *testing.T) {
	runWithFixture(t, memorystore.Options{LogsReplicatedChanges: true}, func(f *fixture) {
		for _, log := range []change.LogID{change.TotalLog, 0, 1} {
			f.startReader(log, Options{DisableOriginFilter: true})
		}
		f.writeRows(100, 100, 10)
		f.requireCurrent(time.Hour, allSinks...)
		total := f.getState("total")
		if total.EchoedChangeCount != 100 {
			f.Errorf("%d changes came back, expected each of the 100 exactly once", total.EchoedChangeCount)
		}
		if shardHeads := f.getState("shard/0").Head + f.getState("shard/1").Head; total.Head != 100 || shardHeads != 100 {
			f.Errorf("the total table logged %d changes and the shards %d, expected 100 each", total.Head, shardHeads)
		}
	})
}

func TestHandoffRecordIsSentAtOnce(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		f.startReader(change.TotalLog, Options{})
		f.writeRows(5, 5, 10)
		owners, err := f.cluster.Total.Handoff(f.Context(), []change.Handoff{{Kind: change.RecordFence, Ownership: change.Ownership{Shard: 0, Epoch: 1}}})
		f.require(err)
		f.requireCurrent(0, "shard/0")
		if actual := f.getState("shard/0").Shards[0].Ownership; actual != owners[0] {
			f.Errorf("the shard has %+v, expected %+v", actual, owners[0])
		}
	})
}

func TestHigherTermEndsTheReader(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		_, stopOld := f.startReader(change.TotalLog, Options{Term: 1})
		f.startReader(change.TotalLog, Options{Term: 2})
		f.writeRows(200, 200, 10)
		f.requireCurrent(time.Second, allSinks...)
		_, stopLate := f.startReader(change.TotalLog, Options{Term: 1})
		for _, stop := range []func() error{stopOld, stopLate} {
			if err := stop(); !failure.Is(err, failure.Superseded) {
				f.Errorf("Run returned %v, expected Superseded", err)
			}
		}
	})
}

func TestHaltedSinkIsShownAndLosesNothing(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		reader, _ := f.startReader(change.TotalLog, Options{})
		var halted error = failure.New(failure.Halted, "duplicate key")
		f.probes["shard/0"].applyError.Store(&halted)
		f.writeRows(10, 10, 10)
		f.requireCurrent(time.Minute, "shard/1", "search/0")
		if status := getSinkStatus(reader, "shard/0"); !strings.Contains(status.LastError, "duplicate key") || status.Cursor != 0 || status.Lag < time.Minute {
			f.Errorf("unexpected status of the halted sink: %+v", status)
		}
		f.probes["shard/0"].applyError.Store(nil)
		f.requireCurrent(maxRetryDelay+healthyLag, "shard/0")
		if status := getSinkStatus(reader, "shard/0"); status.LastError != "" || status.Lag != 0 {
			f.Errorf("unexpected status of the resumed sink: %+v", status)
		}
	})
}

func TestReadersShareARegistry(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		registry := prometheus.NewPedanticRegistry()
		_, stop := f.startReader(change.TotalLog, Options{Metrics: registry})
		f.startReader(0, Options{Metrics: registry})
		for _, expected := range []int{5, 2} {
			families, err := registry.Gather()
			f.require(err)
			seriesCounts := map[string]int{}
			for _, family := range families {
				seriesCounts[family.GetName()] = len(family.GetMetric())
			}
			if actual := seriesCounts["tablesplit_stream_lag_seconds"]; actual != expected {
				f.Errorf("lag has %d series, expected %d", actual, expected)
			}
			_ = stop()
			synctest.Wait()
		}
	})
}
