package postgres_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// startSynchronizedStandby returns the server's standby, which failOver promotes after stopStandby.
func (s *twoServerSplit) startSynchronizedStandby(primary *testServer) (standby *testServer, stopStandby func()) {
	s.Helper()
	requireNoError(s.T, primary.Exec(s.ctx, "postgres", "SELECT pg_create_physical_replication_slot('standby', true)"))
	s.createStandby(primary)
	standby = &testServer{Server: primary.Server}
	standby.Directory += ".old"
	var err error
	standby.Port, err = primary.ports.AllocatePort()
	requireNoError(s.T, err)
	settingsPath := filepath.Join(standby.Directory, "postgresql.auto.conf")
	settings := fmt.Sprintf("port = %d\nprimary_conninfo = '%s'\nprimary_slot_name = standby\nhot_standby_feedback = on\n"+
		"wal_receiver_status_interval = 1\ncluster_name = standby\n", standby.Port, primary.GetURL("postgres"))
	requireNoError(s.T, os.WriteFile(settingsPath, []byte(settings), 0o600))
	requireNoError(s.T, standby.start())
	s.Cleanup(func() { _ = standby.stop(syscall.SIGQUIT) })
	return standby, func() {
		requireNoError(s.T, standby.stop(syscall.SIGINT))
		requireNoError(s.T, os.WriteFile(settingsPath, nil, 0o600))
	}
}

// Before version 17 a standby has no logical slot, and the sinks are repaired.
func TestFailoverWithASynchronizedSlotCostsNoRepair(t *testing.T) {
	s := newTwoServerSplit(t)
	hasFailoverSlots := s.queryText(s.source, "current_setting('server_version_num')::int >= 170000") == "true"
	standby, stopStandby := s.startSynchronizedStandby(s.sourceServer)
	replica := s.connect(standby.GetURL("postgres"))
	if hasFailoverSlots {
		s.exec(replica, "ALTER SYSTEM SET sync_replication_slots = on")
		s.exec(replica, "SELECT pg_reload_conf()")
		s.waitUntil(func() error {
			// The copy is ready once the slot has passed a record of the running transactions from after its creation.
			s.exec(s.source, "SELECT pg_log_standby_snapshot()")
			if s.queryText(replica, "SELECT count(*) FROM pg_replication_slots WHERE synced AND NOT temporary") != "1" {
				return fmt.Errorf("the standby in %s has no synchronized slot", standby.Directory)
			}
			return nil
		})
	}
	s.exec(s.source, buildRowUpdate(1, "streamed"))
	s.assertConverged()
	s.stopStreams()
	s.exec(s.source, buildRowUpdate(2, "only in the WAL"))
	lsn := s.queryText(s.source, "SELECT pg_current_wal_flush_lsn()")
	s.waitForQuery(replica, "SELECT pg_last_wal_replay_lsn() >= '"+lsn+"'", "true")
	stopStandby()
	s.failOver(s.sourceServer)
	s.startStreams()
	s.waitForSQLState(s.source, buildRowUpdate(3, "after the failover"), "")
	s.assertConverged()
	for _, sink := range s.readers[change.TotalLog].GetStatus().Sinks {
		if hasRejoined := sink.RejoinCount > 0; hasRejoined == hasFailoverSlots {
			t.Errorf("%s has rejoined %d times, with failover slots: %t", sink.Name, sink.RejoinCount, hasFailoverSlots)
		}
	}
	s.handOff(true)
}
