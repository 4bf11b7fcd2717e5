package postgres_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func (s *split) countScannedRows(keyRange change.KeyRange) (rowCount int) {
	s.Helper()
	_, err := s.total.Scan(s.ctx, &change.Scan{Range: keyRange}, func(rows []change.Row) error {
		rowCount += len(rows)
		return nil
	})
	requireNoError(s.T, err)
	return rowCount
}

func TestRangeOfALinguisticKeyCostsNoTableScan(t *testing.T) {
	const rowCount = 30000
	const insert = "INSERT INTO parcels SELECT (ARRAY['a', 'B', 'é', '-'])[n %% 4 + 1] || n FROM generate_series(%d, %d) n"
	skipWithoutICU(t, "en-x-icu")
	s := newSplit(t, "parcels", "code",
		fmt.Sprintf(`CREATE TABLE parcels (code text COLLATE "en-x-icu" PRIMARY KEY);`+insert, 1, rowCount-100))
	requireNoError(t, s.total.Retain(s.ctx, 0))
	s.startTail(s.getHead())
	ranges, err := s.total.SplitRanges(s.ctx, 32<<10)
	requireNoError(t, err)
	s.countScannedRows(ranges[0])

	s.exec(s.source, fmt.Sprintf(insert, rowCount-99, rowCount)+"; DELETE FROM parcels WHERE code = 'B1'")
	s.exec(s.source, "UPDATE parcels SET code = 'moved' WHERE code = 'B5'")
	key, value := s.encodeRow(map[string]any{"code": "from the row API"})
	_, err = s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
	requireNoError(t, err)
	scannedCount := 0
	for _, keyRange := range append(ranges, change.KeyRange{End: key}, change.KeyRange{Start: key}) {
		scannedCount += s.countScannedRows(keyRange)
	}
	if scannedCount != 2*rowCount || len(ranges) < 20 {
		t.Fatalf("two passes found %d rows in %d ranges, expected %d in at least 20", scannedCount, len(ranges), 2*rowCount)
	}
	// A session reports its counters when it ends.
	s.exec(s.source, `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = $1`, s.getMetadata())
	s.assertQuery(s.source, fmt.Sprint("SELECT sum(pg_stat_get_tuples_returned(oid)) < ", 8*rowCount,
		" FROM pg_class WHERE relname IN ('parcels', 'parcels_pkey')"), "true")
}

// startStandby returns a streaming standby of primary.
func (s *twoServerSplit) startStandby(primary *testServer) *testServer {
	standby := &testServer{Server: primary.Server}
	standby.Directory = filepath.Join(filepath.Dir(primary.Directory), "standby", "data")
	var err error
	standby.Port, err = standby.ports.AllocatePort()
	requireNoError(s.T, err)
	s.runCommand("pg_basebackup", "--dbname", primary.GetURL("postgres"), "--pgdata", standby.Directory,
		"--checkpoint", "fast", "--no-sync", "--write-recovery-conf")
	s.runCommand("sh", "-c", `echo "port = $1" >>"$0/postgresql.auto.conf"`, standby.Directory, fmt.Sprint(standby.Port))
	s.runCommand("chown", "-R", "--reference", primary.Directory, filepath.Dir(standby.Directory))
	requireNoError(s.T, standby.start())
	s.Cleanup(standby.remove)
	return standby
}

// startSplitWithStandby starts a split whose source's URL lists a standby. The statements in settings precede its backup.
func startSplitWithStandby(t *testing.T, settings ...string) (*twoServerSplit, *testServer, database) {
	t.Parallel()
	primary := newPrivateServer(t)
	s := &twoServerSplit{split: newSource(t, primary, shipmentsSetup)}
	for _, setting := range settings {
		s.exec(s.source, setting)
	}
	standby := s.startStandby(primary)
	primaryPort := fmt.Sprint(":", primary.Port, "/")
	onStandby := s.connect(strings.Replace(s.sourceURL, primaryPort, fmt.Sprint(":", standby.Port, "/"), 1))
	s.sourceURL = strings.Replace(s.sourceURL, primaryPort, fmt.Sprint(":", standby.Port, ",127.0.0.1", primaryPort), 1)
	s.openStores(requireServer(t, getSharedServer), "shipments", "account_id").start().assertConverged()
	return s, standby, onStandby
}

const enableFeedback = "ALTER SYSTEM SET hot_standby_feedback = on"

func TestScansAvoidAStandbyOnWhichTheyWouldConflictWithTheReplay(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string][]string{
		"no feedback":  nil,
		"remote_apply": {enableFeedback, "ALTER ROLE ALL SET synchronous_commit = remote_apply"},
	} {
		t.Run(name, func(t *testing.T) {
			s, _, onStandby := startSplitWithStandby(t, settings...)
			// A session reports its statistics at the latest when it ends.
			s.stopStreams()
			s.waitForQuery(onStandby, `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
				WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()`, "0")
			s.assertQuery(onStandby, "SELECT pg_stat_get_tuples_returned('shipments_pkey'::regclass)", "0")
		})
	}
}

func TestScansReadAStandbyOnlyWhileItIsCurrent(t *testing.T) {
	s, standby, onStandby := startSplitWithStandby(t, enableFeedback)
	s.waitForQuery(onStandby, "SELECT pg_stat_get_tuples_returned('shipments_pkey'::regclass) >= 400", "true")

	s.exec(onStandby, "SELECT pg_wal_replay_pause()")
	s.waitForQuery(onStandby, "SELECT pg_get_wal_replay_pause_state()", "paused")
	s.exec(s.source, "DELETE FROM shipments WHERE shipment_id > 150")
	if rowCount := s.countScannedRows(change.KeyRange{}); rowCount != 150 {
		t.Fatalf("the scan beside a standby that is behind found %d rows, expected 150", rowCount)
	}
	requireNoError(t, standby.stop(syscall.SIGQUIT))
	s.split.assertConverged()
}
