package postgres_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func TestSessionsFollowAReloadedCommitLevelExceptOff(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	const setup = "CREATE TABLE parcels (id int PRIMARY KEY, level text DEFAULT current_setting('synchronous_commit'))"
	s := newSource(t, server, setup).openStores(server, "parcels", "id")
	key, value := s.encodeRow(map[string]any{"id": 1})
	readWriteLevel := func() string {
		_, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value, OmittedColumns: []int{1}})
		requireNoError(t, err)
		return s.queryText(s.source, "SELECT level FROM parcels")
	}
	for _, step := range [][2]string{{"local", "local"}, {"off", "on"}, {"remote_apply", "remote_apply"}} {
		configured, expected := step[0], step[1]
		readWriteLevel()
		requireNoError(t, server.Exec(s.ctx, "postgres", "ALTER SYSTEM SET synchronous_commit = "+configured, "SELECT pg_reload_conf()"))
		s.waitUntil(func() error {
			if level := readWriteLevel(); level == "off" {
				t.Fatal("a write committed with synchronous_commit = off")
			} else if level != expected {
				return fmt.Errorf("a write has commit level %s, expected %s", level, expected)
			}
			return nil
		})
	}
}

func TestCutoverRefusesAShardThatCommitsAsynchronouslyUnlikeTheSource(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup).start()
	s.setCommitLevel(s.source, "on")
	s.setCommitLevel(s.shards[0], "false")
	s.setCommitLevel(s.shards[1], "on")
	s.waitForCutoverRefusal("SET synchronous_commit = 'on'")
	s.setCommitLevel(s.source, "off")
	s.handOff(true)
}

func TestCutoverRefusesAShardThatDoesNotWaitForItsStandbyUnlikeTheSource(t *testing.T) {
	t.Parallel()
	shardServer := newPrivateServer(t)
	requireNoError(t, shardServer.Exec(t.Context(), "postgres", "ALTER ROLE ALL SET synchronous_commit = local",
		"ALTER SYSTEM SET synchronous_standby_names = absent"))
	requireNoError(t, errors.Join(shardServer.stop(syscall.SIGINT), shardServer.start()))
	s := newSource(t, requireServer(t, getSharedServer), shipmentsSetup).openStores(shardServer, "shipments", "shipment_id").start()
	s.setCommitLevel(s.source, "on")
	s.waitForCutoverRefusal(`has synchronous_commit "local", and the source has "on"`)
	s.setCommitLevel(s.source, "local")
	s.handOff(true)
}

func TestCutoverAcceptsLocalCommitsOnAShardWithoutAStandby(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup).start()
	s.setCommitLevel(s.source, "on")
	s.setCommitLevel(s.shards[0], "local")
	s.handOff(true)
}

func (s *split) setCommitLevel(target database, level string) {
	s.exec(target, "ALTER DATABASE "+s.queryText(target, "SELECT current_database()")+" SET synchronous_commit = "+level)
}
