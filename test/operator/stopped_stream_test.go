package operator

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// dropSlotAndBlockCreation leaves the database without a replication slot until unblock is called.
func (d sqlDatabase) dropSlotAndBlockCreation() (unblock func()) {
	const ownSlots = " FROM pg_replication_slots WHERE database = current_database() AND NOT temporary"
	blocker := must(pgx.Connect(d.Context(), d.url))
	must(blocker.Exec(d.Context(), "BEGIN; SELECT pg_current_xact_id()"))
	d.waitUntil("the slot is dropped", func() bool {
		_, _ = d.trySQL("SELECT pg_terminate_backend(active_pid, 1000)" + ownSlots +
			"; SELECT pg_drop_replication_slot(slot_name)" + ownSlots) // The reader can take the slot in between.
		return d.runSQL("SELECT count(confirmed_flush_lsn)"+ownSlots) == "0"
	})
	return func() { d.requireNoError(blocker.Close(context.Background())) }
}

func (s *session) getSearchLag(connection *client.Client) time.Duration {
	result, err := connection.Search(s.Context(), client.Query{})
	s.requireNoError(err)
	return result.Lag
}

func TestHandoffNeedsTheSlotOfTheNewWriteSide(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until ready", "cutover --shards 1")
	connection := s.connect(s.cluster.Config)
	for _, step := range []struct {
		newOwner sqlDatabase
		command  string
	}{{shards[0], "cutover"}, {source, "rollback"}} {
		unblock := step.newOwner.dropSlotAndBlockCreation()
		s.run(1, "", step.command)
		s.waitUntil("status and a search show a lag", func() bool {
			return s.getStatus().MaxLagSeconds > 6 && s.getSearchLag(connection) > 6*time.Second
		})
		if step.command == "cutover" {
			s.run(1, "", "wait --until ready --timeout 2s")
		}
		unblock()
		s.runCommands("wait --until ready", step.command)
	}
}

func TestRollbackNeedsTheStreamToTheShards(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("start", "wait --until ready", "cutover", "pause shard/1")
	s.run(1, "tablesplit: the shards cannot be moved now; the reverse stream from total to shard/1 is not running",
		"rollback")
	s.runCommands("resume shard/1", "rollback")
}

func TestLagIncludesAnOutageOfTheWriteSideAndTheController(t *testing.T) {
	const outage = 6 * time.Second
	s := startSmallSession(t, 1, false)
	s.runCommands("start", "wait --until ready")
	connection := s.connect(s.cluster.Config)
	s.killRole(config.RoleSource)
	killTime := time.Now()
	s.waitUntil("a search shows the outage", func() bool { return s.getSearchLag(connection) > 0 })

	restartSplitter, restartController := s.killRole(config.RoleSplitter), s.killRole(config.RoleController)
	time.Sleep(outage)
	restartController()
	restartSplitter()
	s.waitUntil("a reader runs", func() bool { return len(s.getStatus().Nodes) > 0 })
	if minLag, lag := time.Since(killTime)-3*time.Second, s.getSearchLag(connection); lag < minLag {
		t.Fatalf("the lag is %s, expected at least %s", lag, minLag)
	}
}
