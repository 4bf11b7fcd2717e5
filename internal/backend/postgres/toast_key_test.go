package postgres_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// The WAL record of changeParcelKey lacks the body, and the table no longer has its row after updateChangedParcel.
const (
	changeParcelKey     = "UPDATE parcels SET id = 101 WHERE id = 1"
	updateChangedParcel = "UPDATE parcels SET status = 'sent' WHERE id = 101"
)

// newParcelKeySplit has parcel 1 in shard 0.
func newParcelKeySplit(t *testing.T) *split {
	setup := fmt.Sprintf("%s; UPDATE parcels SET account_id = %d WHERE id = 1", narrowParcelsSetup, findShardKey(0, 0))
	return newSplit(t, "parcels", "account_id", setup)
}

func TestReplayFromWithinAKeyChangeContinuesThroughTheWholeRow(t *testing.T) {
	s := newParcelKeySplit(t)
	requireNoError(t, s.total.Retain(s.ctx, 0))
	start := s.getHead()
	s.exec(s.source, changeParcelKey+"; DELETE FROM parcels WHERE id = 2")
	s.exec(s.source, updateChangedParcel)
	s.exec(s.source, "DELETE FROM parcels WHERE id = 3")
	records, _ := s.tail(start, 5)
	if !records[1].IsPartialUpdate() {
		t.Fatalf("the new key has a record of kind %d, expected a partial update", records[1].Kind)
	}
	replayed, _ := s.tail(records[1].Position, 3)
	first, whole, later := replayed[0].Transaction, replayed[1].Transaction, replayed[2].Transaction
	if first != whole || whole == later {
		t.Fatalf("the replay has the transactions %d, %d and %d, expected only the first two to be equal",
			first, whole, later)
	}
}

// The paused copy gets the key change from a replay, whose lookup follows the row's second change.
func TestKeyChangeCostsARepairOnlyIfItsRowFollowsAHandoff(t *testing.T) {
	t.Parallel()
	for name, isHandoffBetween := range map[string]bool{"handoff between": true, "handoff after": false} {
		t.Run(name, func(t *testing.T) {
			s := newParcelKeySplit(t)
			url := requireServer(t, getSharedServer).createDatabase(t)
			options := postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}
			s.topology.AddCombinedCopy("bi", openCopy(t, options, s.total))
			var isPaused atomic.Bool
			s.isPaused = func(sink string) bool { return sink == "copy/bi" && isPaused.Load() }
			s.start().waitUntilCaughtUp()
			s.stopStreams()
			isPaused.Store(true)
			s.exec(s.source, changeParcelKey)
			if !isHandoffBetween {
				s.exec(s.source, updateChangedParcel)
			}
			s.startStreams()
			s.waitUntil(func() error {
				_, err := handoff.Run(s.ctx, s.topology, handoff.Request{Shards: []int{1}, ToShards: true})
				return err
			})
			s.stopStreams()
			s.assertQuery(s.connect(url), "SELECT count(*) FROM parcels WHERE id = 1", "1")
			if isHandoffBetween {
				s.exec(s.source, fmt.Sprintf("SELECT %s.check_key('%d'); %s",
					s.getMetadata(), findShardKey(0, 0), updateChangedParcel))
			}
			isPaused.Store(false)
			s.startStreams()
			s.assertConverged()
			if rejoinCount := s.countRejoins(); (rejoinCount > 0) != isHandoffBetween {
				t.Fatalf("the sinks rejoined the log %d times; expected a repair: %t", rejoinCount, isHandoffBetween)
			}
		})
	}
}
