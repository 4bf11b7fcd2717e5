package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/pgroute"
)

// createBackup leaves a copy of the server with its slots, as a disk snapshot would. The streams must be stopped.
func (s *twoServerSplit) createBackup(server *testServer) {
	s.Helper()
	s.createStandby(server)
	requireNoError(s.T, os.Remove(filepath.Join(server.Directory+".old", "standby.signal")))
	s.archiveWAL(server)
}

// archiveWAL extends the backup to the server's last commit, and back to the WAL that the slots need.
func (s *twoServerSplit) archiveWAL(server *testServer) {
	s.Helper()
	backup := server.Directory + ".old"
	// The server is running, and cp fails if it removes a file meanwhile, such as the temporary slot of pg_basebackup.
	s.waitUntil(func() error {
		s.runCommand("rm", "-rf", filepath.Join(backup, "pg_replslot"), filepath.Join(backup, "pg_wal"))
		command := exec.CommandContext(s.ctx, "cp", "-a", filepath.Join(server.Directory, "pg_replslot"), filepath.Join(server.Directory, "pg_wal"), backup)
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("cp: %w: %s", err, output)
		}
		return nil
	})
}

func buildRowUpdate(id int, note string) string {
	return fmt.Sprintf("UPDATE shipments SET note = '%s' WHERE shipment_id = %d", note, id)
}

func (s *split) waitForNote(target database, id int, expected string) {
	s.Helper()
	s.waitUntil(func() error {
		if actual := s.queryText(target, fmt.Sprint("SELECT note FROM shipments WHERE shipment_id = ", id)); actual != expected {
			return fmt.Errorf("row %d has the note %q, expected %q", id, actual, expected)
		}
		return nil
	})
}

func TestRestoreThatLosesOneChangeIsRepaired(t *testing.T) {
	t.Parallel()
	for name, pausesShards := range map[string]bool{"every sink has the change": false, "only the combined copy has the change": true} {
		t.Run(name, func(t *testing.T) {
			s := newTwoServerSplit(t)
			s.stopStreams()
			s.createBackup(s.sourceServer)
			s.exec(s.source, buildRowUpdate(1, "kept"))
			s.archiveWAL(s.sourceServer)
			s.exec(s.source, buildRowUpdate(2, "lost"))
			s.isPaused = func(name string) bool { return pausesShards && strings.HasPrefix(name, "shard/") }
			s.startStreams()
			s.waitForNote(s.combinedCopy, 2, "lost")
			if s.isPaused = nil; pausesShards {
				s.stopStreams()
			}
			if s.startOldCopy(s.sourceServer); pausesShards {
				s.startStreams()
			}
			s.waitForSQLState(s.source, buildRowUpdate(3, "after restore"), "")
			s.assertConverged()
		})
	}
}

func TestBackupRestoredTwiceIsRepaired(t *testing.T) {
	s := newTwoServerSplit(t)
	s.stopStreams()
	s.createBackup(s.sourceServer)
	s.startStreams()
	backup := s.sourceServer.Directory + ".old"
	s.runCommand("mv", backup, backup+".kept")
	for round := range 2 {
		s.waitForSQLState(s.source, fmt.Sprintf("UPDATE shipments SET note = 'lost in round %d'", round), "")
		s.assertConverged()
		s.runCommand("cp", "-a", backup+".kept", backup)
		s.startOldCopy(s.sourceServer)
	}
	s.waitForSQLState(s.source, buildRowUpdate(1, "after restore"), "")
	s.assertConverged()
}

func TestCrashWithoutLossCostsNoRepair(t *testing.T) {
	s := newTwoServerSplit(t)
	s.exec(s.source, buildRowUpdate(1, "before crash"))
	s.waitForNote(s.combinedCopy, 1, "before crash")
	before := s.readers[change.TotalLog].GetStatus()
	requireNoError(t, errors.Join(s.sourceServer.stop(syscall.SIGQUIT), s.sourceServer.start()))
	s.waitForSQLState(s.source, buildRowUpdate(1, "after crash"), "")
	s.assertConverged()
	for i, sink := range s.readers[change.TotalLog].GetStatus().Sinks {
		if sink.RejoinCount != before.Sinks[i].RejoinCount {
			t.Errorf("%s has rejoined the log", sink.Name)
		}
	}
}

// The postmaster outlives a killed backend, so the log does not jump, although the asynchronous commits are lost.
func TestKilledBackendCostsNoRepair(t *testing.T) {
	s := newTwoServerSplit(t)
	s.exec(s.source, "ALTER SYSTEM SET wal_writer_delay = '10s'")
	s.exec(s.source, "SELECT pg_reload_conf()")
	before := s.readers[change.TotalLog].GetStatus()
	for round := range 3 {
		victim, err := pgx.Connect(s.ctx, s.sourceURL)
		requireNoError(t, err)
		note := fmt.Sprint("before crash ", round)
		s.exec(s.source, buildRowUpdate(1, note))
		s.waitForNote(s.combinedCopy, 1, note)
		requireNoError(t, syscall.Kill(int(victim.PgConn().PID()), syscall.SIGKILL))
		s.waitUntil(func() error {
			const isRecovered = "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)"
			return s.source.QueryRow(s.ctx, isRecovered, victim.PgConn().PID()).Scan()
		})
		s.waitForSQLState(s.source, buildRowUpdate(1, "after crash"), "")
		s.assertConverged()
	}
	for i, sink := range s.readers[change.TotalLog].GetStatus().Sinks {
		if sink.RejoinCount != before.Sinks[i].RejoinCount {
			t.Errorf("%s has rejoined the log", sink.Name)
		}
	}
}

func TestHandoffThatBothServersLoseIsRepaired(t *testing.T) {
	t.Parallel()
	for name, rollsBack := range map[string]bool{"cutover": false, "cutover and rollback": true} {
		t.Run(name, func(t *testing.T) {
			s := newTwoServerSplit(t)
			s.createStandby(s.sourceServer)
			s.createStandby(s.shardServer)
			s.handOff(true)
			s.exec(s.shards[0], buildUpdate(0, "lost"))
			if rollsBack {
				s.handOff(false)
			}
			s.assertConverged()
			s.startOldCopy(s.sourceServer)
			s.failOver(s.shardServer)
			requireNoError(t, s.sourceServer.Exec(s.ctx, "postgres", "SELECT pg_promote()"))
			s.waitForSQLState(s.source, buildRowUpdate(1, "after failover"), "")
			s.assertConverged()
			s.assertSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
			s.handOff(true)
			s.exec(s.shards[1], buildUpdate(1, "after cutover"))
			s.assertConverged()
		})
	}
}

func TestSinkRefusesReadsUntilItHasWhatItShowed(t *testing.T) {
	t.Parallel()
	for name, losesLog := range map[string]bool{"from the log": false, "by a repair": true} {
		t.Run(name, func(t *testing.T) {
			s := newTwoServerSplit(t)
			id, sink := findShardKey(0, 1), s.stores[1]
			key, value := s.encodeRow(map[string]any{"shipment_id": id, "account_id": id, "note": "shown"})
			s.stopStreams()
			s.createBackup(s.shardServer)
			s.exec(s.source, buildRowUpdate(id, "shown"))
			s.startStreams()
			s.assertConverged()
			s.stopStreams()
			if losesLog {
				s.exec(s.source, "SELECT "+s.getMetadata()+".drop_slot()")
			}
			s.startOldCopy(s.shardServer)
			// read fails the test on an answer other than the one that was shown.
			read := func() error {
				result, readErr := sink.Read(s.ctx, &change.Read{Key: key})
				if readErr == nil && string(result.Value) != string(value) {
					t.Fatalf("the read returned %q, expected %q", result.Value, value)
				}
				_, exportErr := sink.Export(s.ctx, &change.Scan{Range: change.KeyRange{Start: key, End: append(key[:len(key):len(key)], 0)}}, func(rows []change.Row) error {
					if string(rows[0].Value) != string(value) {
						t.Errorf("the export returned %q, expected %q", rows[0].Value, value)
					}
					return nil
				})
				return errors.Join(readErr, exportErr)
			}
			s.waitUntil(func() error {
				if err := read(); !failure.Is(err, failure.NotReady) {
					return fmt.Errorf("the read returned error %w, expected NotReady", err)
				}
				return nil
			})
			if losesLog {
				state, err := s.total.GetState(s.ctx)
				requireNoError(t, err)
				stored, err := sink.GetState(s.ctx)
				requireNoError(t, err)
				_, err = sink.Join(s.ctx, &change.Join{Log: change.TotalLog, ReaderTerm: s.term, Previous: stored.Cursors[0].Position, Position: state.Head, Owners: state.ListOwners()})
				if requireNoError(t, err); read() == nil {
					t.Fatal("the sink answered before its repair")
				}
			}
			s.startStreams()
			s.waitUntil(read)
		})
	}
}

// newSplitWithRestoredSource dumps the source, cuts over, and restores the dump. The streams are then stopped.
// pg_restore needs no restart of the server, and gives the database another OID.
func newSplitWithRestoredSource(t *testing.T, dumpsBeforeStart bool) *split {
	t.Parallel()
	server, dump := newPrivateServer(t), filepath.Join(t.TempDir(), "dump")
	s := newSource(t, server, shipmentsSetup).openStores(server, "shipments", "account_id")
	if !dumpsBeforeStart {
		requireNoError(t, s.start().total.PrepareHandoff(s.ctx))
	}
	s.runCommand("pg_dump", "--dbname", s.sourceURL, "--format", "custom", "--file", dump)
	if dumpsBeforeStart {
		s.start()
	}
	s.handOff(true)
	s.exec(s.shards[0], buildUpdate(0, "after cutover"))
	s.assertConverged()
	s.stopStreams()
	drop := "DROP DATABASE " + s.queryText(s.source, "SELECT current_database()") + " WITH (FORCE)"
	s.waitUntil(func() error { return server.Exec(s.ctx, "postgres", drop) })
	s.runCommand("pg_restore", "--dbname", server.GetURL("postgres"), "--create", dump)
	return s
}

func TestRestoredDumpFromBeforeStartLeavesOneWriteSide(t *testing.T) {
	s := newSplitWithRestoredSource(t, true).replaceStores()
	key, value := s.encodeRow(map[string]any{"shipment_id": 1000, "account_id": findShardKey(0, 0)})
	s.waitUntil(func() error {
		_, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
		if err == nil {
			t.Fatal("the source accepted a write, expected WrongOwner")
		} else if failure.Is(err, failure.WrongOwner) {
			return nil
		}
		return err
	})
	s.startStreams()
	s.assertConverged()
	s.assertNote(s.source, 0, "after cutover")
	s.handOff(false)
	s.exec(s.source, buildUpdate(1, "after rollback"))
	s.assertConverged()
}

func TestRestoredDumpFromBeforeCutoverLeavesOneWriteSide(t *testing.T) {
	s := newSplitWithRestoredSource(t, false)
	// An unrouted write gets TS004 if any shard is closed, so only a routed one shows that shard 0 is.
	routedUpdate := s.buildKeyCheck(0) + "; " + buildUpdate(0, "second write side")
	s.assertSQLState(s.source, routedUpdate, pgroute.CodeFenced, pgroute.CodeWrongSide)
	s.assertSQLState(s.source, buildUpdate(0, "second write side"),
		pgroute.CodeFenced, pgroute.CodeUnrouted, pgroute.CodeWrongSide)

	resume := "SELECT " + s.getMetadata() + ".resume_stream()"
	s.exec(s.source, resume)
	s.replaceStores().startStreams()
	s.waitForSQLState(s.source, routedUpdate, pgroute.CodeWrongSide)
	s.waitForSQLState(s.source, buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
	s.assertConverged()
	s.assertNote(s.source, 0, "after cutover")

	// The restored functions have to find the slot of the new database.
	s.handOff(false)
	s.exec(s.source, "TRUNCATE shipments")
	s.waitForMessage(change.TotalLog, "was truncated")
	s.exec(s.source, resume)
	s.assertConverged()
}

func TestSourceWithoutAFenceClosesAShardWhenItJoinsTheNewOwner(t *testing.T) {
	s := newShipmentsSplit(t)
	s.waitUntil(func() error {
		_, err := s.total.Join(s.ctx, &change.Join{Log: 0, ReaderTerm: 1, Position: 2, Owners: []change.Ownership{{Shard: 0, Epoch: 2}}})
		return err
	})
	s.assertSQLState(s.source, s.buildKeyCheck(0)+"; "+buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
}

func TestTotalTableTakesOverFromAnEmptyShard(t *testing.T) {
	t.Parallel()
	for name, isFinished := range map[string]bool{"running split": false, "finished split": true} {
		t.Run(name, func(t *testing.T) {
			s := newShipmentsSplit(t).start()
			s.handOff(true)
			s.exec(s.shards[0], buildUpdate(0, "after cutover"))
			s.assertConverged()
			s.stopStreams()
			for _, store := range s.stores {
				if isFinished {
					requireNoError(t, store.Reset(s.ctx, &change.Reset{Action: change.ActionFinish, Generation: 1}))
				}
				store.Close()
			}
			s.shardURLs[0] = requireServer(t, getSharedServer).createDatabase(t)
			s.shards[0] = s.connect(s.shardURLs[0])
			s.replaceStores().waitUntil(func() error { return s.stores[1].Prepare(s.ctx, nil) })
			s.startStreams()
			isOwner := "SELECT is_owner FROM " + s.getMetadata() + ".route WHERE shard = 0"
			if isFinished {
				// The shard's first database would serve at once if it came back.
				time.Sleep(2 * time.Second)
				s.assertQuery(s.source, isOwner, "false")
				s.exec(s.shards[0], "SELECT "+s.getMetadata()+".abandon_shard()")
			}
			s.waitForQuery(s.source, isOwner, "true")
			s.assertConverged()
			s.assertNote(s.shards[0], 0, "after cutover")
		})
	}
}

// slowStateSink takes batches at once, and needs over 2 s to report its state while isSlow is set.
type slowStateSink struct {
	change.Sink
	isSlow *atomic.Bool
}

func (s slowStateSink) GetState(ctx context.Context) (*change.State, error) {
	if s.isSlow.Load() && !wait.Sleep(ctx, 2100*time.Millisecond) {
		return nil, ctx.Err()
	}
	return s.Sink.GetState(ctx)
}

func TestSlowSinkIsRepairedAfterBothServersLoseAHandoff(t *testing.T) {
	s, isSlow := newTwoServerSplit(t), &atomic.Bool{}
	s.createBackup(s.sourceServer)
	s.createBackup(s.shardServer)
	s.handOff(true)
	s.exec(s.shards[0], buildUpdate(0, "lost"))
	s.assertConverged()
	s.stopStreams()
	combined := &s.topology.Targets[len(s.topology.Targets)-1]
	combined.Sink = slowStateSink{combined.Sink, isSlow}
	isSlow.Store(true)
	requireNoError(t, s.shardServer.stop(syscall.SIGQUIT))
	s.startOldCopy(s.sourceServer)
	directory := s.shardServer.Directory
	requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".old", directory), s.shardServer.start()))
	s.startStreams()
	s.waitForQuery(s.source, "SELECT min(epoch) FROM "+s.getMetadata()+".route", "3")
	isSlow.Store(false)
	s.assertConverged()
}
