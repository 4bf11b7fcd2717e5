package fence

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestPollsInspectShardsInTurnAndRepeatAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log inspectionLog
		var peers []*meta.Store
		for shard := range 5 {
			peers = append(peers, &meta.Store{Options: meta.Options{Log: change.LogID(shard)}})
		}
		assertPoll := func(digest string, hasPassed bool, expected ...*meta.Store) {
			t.Helper()
			due := log.selectDue(peers, digest)
			if !slices.Equal(due, expected) {
				t.Fatalf("the poll inspects %p, expected %p", due, expected)
			}
			for _, peer := range due {
				time.Sleep(time.Second)
				log.record(peer, digest, hasPassed)
			}
		}
		assertPoll("first", true, peers...)
		assertPoll("first", true, peers[0])
		assertPoll("first", false, peers[1])
		assertPoll("first", true, peers[1])
		assertPoll("first", true, peers[2])
		assertPoll("second", true, peers...)
		time.Sleep(maxInspectionAge)
		assertPoll("second", true, peers...)
	})
}
