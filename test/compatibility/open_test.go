package compatibility

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// rowLimit is the throttle in each archive.
const rowLimit = 123456

func TestSplitContinuesOnStoredCluster(t *testing.T) {
	for _, path := range listArchives(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, expected := extractArchive(t, path)
			cluster := must(config.Load(filepath.Join(directory, config.FileName)))
			cluster.TombstoneAge = 2 * time.Second
			requireNoError(cluster.Save())
			s := startSession(t, localcluster.Options{GenerateOptions: config.GenerateOptions{Directory: directory}}, expected)
			s.requireOperatorState()
			s.requireReceipts()
			s.requireChangeLogs()
			requireNoError(s.admin.Resume(s.ctx, "search"))
			s.requireAllCopies()
			// A sink that could not continue from its cursor would have been repaired, and hold the same rows.
			status := must(s.admin.GetStatus(s.ctx))
			if status.Copy.CopiedRowCount+status.Copy.RecopiedRowCount > 0 || slices.ContainsFunc(status.Sinks, func(sink admin.SinkStatus) bool { return sink.RejoinCount > 0 }) {
				t.Errorf("a sink was copied or repaired: %+v, %+v", status.Copy, status.Sinks)
			}

			s.changeRows(150, 180, 3)
			s.requireVerify()
			requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
			must(s.admin.Cutover(s.ctx, admin.HandoffRequest{}))
			s.changeRows(180, 210, 4)
			requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
			must(s.admin.Rollback(s.ctx, admin.HandoffRequest{}))
			s.changeRows(210, 240, 5)
			// Only their collection reads the stored index of the tombstones.
			waitUntil(t, "every tombstone is collected", time.Minute, func() bool {
				return !slices.ContainsFunc(must(s.admin.GetStatus(s.ctx)).Sinks, func(sink admin.SinkStatus) bool { return sink.Statistics.TombstoneCount > 0 })
			})
			s.requireVerify()
			s.requireAllCopies()
		})
	}
}

func (s *session) requireAllCopies() {
	s.Helper()
	requireNoError(s.admin.Wait(s.ctx, admin.UntilCaughtUp))
	s.requireRows(client.Total, client.Shards, client.Search)
	s.requireSearchCounts()
}

func (s *session) requireOperatorState() {
	status := must(s.admin.GetStatus(s.ctx))
	var writeSides, paused []string
	for _, shard := range status.Shards {
		writeSides = append(writeSides, shard.WriteSide)
	}
	for _, sink := range status.Sinks {
		if sink.IsPaused {
			paused = append(paused, sink.Name)
		}
	}
	actual := fmt.Sprint(writeSides, paused, status.Copy.RowsPerSecondLimit)
	if expected := fmt.Sprint("[shard shard total total] [search/0 search/1] ", rowLimit); actual != expected {
		s.Errorf("the write sides, paused sinks and throttle are %s, expected %s", actual, expected)
	}
	if events := must(s.admin.ListEvents(s.ctx)); !slices.ContainsFunc(events, func(event admin.Event) bool { return event.Action == "start" }) {
		s.Errorf("the audit log lacks the start: %+v", events)
	}
}

func (s *session) requireReceipts() {
	for id, expected := range s.expected.Receipts {
		// On PostgreSQL an earlier release has shown the version that is now within an opaque ETag.
		version := s.insertOnce(id)
		if must(change.ParseETag(version.String())) != must(change.ParseETag(expected.String())) {
			s.Errorf("the repeated insert of row %d returned version %s, expected %s", id, version, expected)
		}
	}
}

// requireChangeLogs reads every record of the logs of both kinds of write side.
func (s *session) requireChangeLogs() {
	errAtHead := errors.New("at the head")
	for _, log := range []change.LogID{change.TotalLog, 0, 1} {
		store := s.connectStore(log)
		head, position := must(store.GetState(s.ctx)).Head, uint64(0)
		err := store.Tail(s.ctx, 0, func(page change.Page) error {
			for _, record := range page.Records {
				if record.GetPreviousPosition() != position {
					return fmt.Errorf("the next record is at %d", record.Position)
				}
				position = record.Position
			}
			if page.Through >= head {
				return errAtHead
			}
			return nil
		})
		if !errors.Is(err, errAtHead) || position < head {
			s.Errorf("log %s is readable through position %d, expected %d: %v", log, position, head, err)
		}
	}
}
