package opensearch

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// runningSplit feeds one partition from tables in memory.
type runningSplit struct {
	*testing.T
	stores      *memorystore.Cluster
	partition   *Partition
	totalReader *stream.Reader
	isPaused    atomic.Bool
}

func startSplit(t *testing.T) *runningSplit {
	table, logger := schema.Default(), slog.New(slog.DiscardHandler)
	index := newClient(t, newOptions(t, table, 1))
	s := &runningSplit{T: t, partition: index.GetPartition(0)}
	s.stores = memorystore.NewCluster(1, 0, memorystore.Options{AppendProjection: table.AppendProjection})
	topology := change.NewTopology(s.stores.Total, s.stores.Topology.Shards, index.ListSinks())
	var jobs sync.WaitGroup
	t.Cleanup(jobs.Wait)
	isPaused := func(string) bool { return s.isPaused.Load() }
	s.totalReader = stream.NewReader(stream.Options{Topology: topology, Log: change.TotalLog, IsPaused: isPaused})
	jobs.Go(func() { _ = s.totalReader.Run(t.Context()) })
	jobs.Go(func() { _ = stream.NewReader(stream.Options{Topology: topology}).Run(t.Context()) })
	jobs.Go(func() {
		_ = backfill.NewCoordinator(backfill.Options{Topology: topology, Logger: logger}).Run(t.Context())
	})
	supervisor := recovery.Supervisor{Topology: topology, Logger: logger}
	supervisor.VoidVerify = func(context.Context, string) error { return nil }
	jobs.Go(func() { supervisor.Run(t.Context()) })
	s.waitUntilShown(change.Version{})
	return s
}

func (s *runningSplit) waitUntil(description string, isDone func() bool) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	for !isDone() {
		if !wait.Sleep(ctx, 20*time.Millisecond) {
			s.Fatalf("timeout waiting until %s", description)
		}
	}
}

func (s *runningSplit) waitUntilShown(expected change.Version) {
	s.Helper()
	s.waitUntil("the index shows version "+expected.String(), func() bool {
		result, err := s.partition.Read(s.Context(), &change.Read{Key: newShipment(s.T, 0).Key})
		return err == nil && result.Version == expected
	})
}

// putRow returns the row's new version once the index shows it.
func (s *runningSplit) putRow() change.Version {
	s.Helper()
	row := newShipment(s.T, 0)
	result, err := s.stores.Write(s.Context(), &change.Write{Operation: change.OperationPut, Key: row.Key, Value: row.Value})
	require(s.T, err)
	s.waitUntilShown(result.Version)
	return result.Version
}

func TestServerThatIsRestoredWholeIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	s := startSplit(t)
	s.putRow()
	// The server would take long to open the indexes of the earlier tests.
	client := s.partition.client
	require(t, client.call(t.Context(), http.MethodDelete, "/test*,-"+client.options.IndexPrefix+"-*", nil, nil))
	dataDirectory := filepath.Join(serverDirectory, "data")
	runningServer.Kill()
	require(t, exec.Command("cp", "-a", dataDirectory, dataDirectory+".backup").Run())
	require(t, runningServer.Restart(t.Context()))
	latest := s.putRow()

	s.isPaused.Store(true)
	runningServer.Kill()
	require(t, os.RemoveAll(dataDirectory))
	require(t, os.Rename(dataDirectory+".backup", dataDirectory))
	require(t, runningServer.Restart(t.Context()))
	requireNotReady := func() {
		t.Helper()
		for _, name := range []string{"read", "search", "export"} {
			var version change.Version
			var err error
			s.waitUntil("the server answers", func() bool {
				version, err = readers[name](t.Context(), s.partition, newShipment(t, 0).Key)
				return !failure.IsTransient(err)
			})
			if !failure.Is(err, failure.NotReady) {
				t.Fatalf("the %s got version %s and error %v after version %s, expected NotReady", name, version, err, latest)
			}
		}
	}
	requireNotReady()
	s.waitUntil("the reader reports the lag", func() bool { return s.totalReader.GetStatus().Sinks[1].Lag > time.Second })
	requireNotReady()
	s.isPaused.Store(false)
	s.waitUntilShown(latest)
}

func TestIndexIsRepairedAfterTheTableLosesCommits(t *testing.T) {
	s := startSplit(t)
	kept, image := s.putRow(), s.stores.Total.TakeImage()
	for range 2 {
		s.putRow()
		s.stores.Total.RestoreImage(image, change.NewRestart(true))
		s.waitUntil("the table is confirmed", func() bool {
			return recovery.ConfirmTable(t.Context(), s.stores.Topology, change.TotalLog) == nil
		})
		s.waitUntilShown(kept)
	}
}

func TestUnfinishedBatchThatTheLogHasLostIsRepaired(t *testing.T) {
	for _, hasLostRow := range []bool{false, true} {
		partition, options := newCopiedPartition(t, schema.Default())
		if hasLostRow {
			startPausedApply(t, options, newBatch(newShipment(t, 2)), true)
		}
		jump := change.Record{Position: 1 + change.MinJump, Kind: change.RecordJump, Version: change.Version{Position: 1}}
		page := change.Page{After: 1, Through: jump.Position, Records: []change.Record{jump}}
		_, err := partition.Apply(t.Context(), &change.Batch{Log: change.TotalLog, Page: page})
		require(t, err)
		if isStale := requireRecord(t, partition).state.Shards[0].Stale; isStale != hasLostRow {
			t.Errorf("Stale is %t, expected %t", isStale, hasLostRow)
		}
	}
}

// A partition without cursors may have been restored from before its first Join. A delayed Join then replays old rows.
func TestRestartedPartitionWithoutCursorsIsUnconfirmed(t *testing.T) {
	partition := newClient(t, newOptions(t, schema.Default(), 1)).GetPartition(0)
	_, err := partition.updateRecord(t.Context(), func(next *record) error {
		next.Processes = []string{"terminated-process"}
		return nil
	})
	require(t, err)
	state, err := partition.GetState(t.Context())
	require(t, err)
	if len(state.Cursors) != 0 || !state.HasUnconfirmedShard() {
		t.Fatalf("the state is %+v, expected no cursors and an unconfirmed shard", state)
	}
}
