package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

// twoServerSplit has the source on one server and the shards on another.
type twoServerSplit struct {
	*split
	sourceServer, shardServer *testServer
	// combinedCopy is a sink on a third server, which loses nothing.
	combinedCopy *pgxpool.Pool
}

func newTwoServerSplit(t *testing.T) *twoServerSplit {
	t.Parallel()
	s := &twoServerSplit{sourceServer: newPrivateServer(t), shardServer: newPrivateServer(t)}
	s.split = newSource(t, s.sourceServer, shipmentsSetup).openStores(s.shardServer, "shipments", "account_id")
	url := requireServer(t, getSharedServer).createDatabase(t)
	s.topology.AddCombinedCopy("bi", openCopy(t, postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}, s.total))
	s.combinedCopy = s.connect(url)
	s.start()
	return s
}

// assertConverged also waits for the combined copy.
func (s *twoServerSplit) assertConverged() {
	s.Helper()
	const digest = "SELECT string_agg(concat_ws(' ', shipment_id, account_id, note), ', ' ORDER BY shipment_id) FROM shipments"
	s.waitUntilShardsEqualSource()
	s.waitUntil(func() error {
		if s.queryText(s.combinedCopy, digest) != s.queryText(s.source, digest) {
			return errors.New("the combined copy differs from the source")
		}
		return nil
	})
	s.split.assertConverged()
}

func (s *split) runCommand(name string, arguments ...string) {
	s.Helper()
	if output, err := exec.CommandContext(s.ctx, name, arguments...).CombinedOutput(); err != nil {
		s.Fatalf("%s: %v: %s", name, err, output)
	}
}

// createStandby leaves a standby that has everything until now, and receives nothing more.
func (s *twoServerSplit) createStandby(server *testServer) {
	s.Helper()
	s.runCommand("pg_basebackup", "--dbname", server.GetURL("postgres"), "--pgdata", server.Directory+".old", "--checkpoint", "fast", "--no-sync")
	requireNoError(s.T, os.WriteFile(filepath.Join(server.Directory+".old", "standby.signal"), nil, 0o600))
	s.runCommand("chown", "-R", "--reference", server.Directory, server.Directory+".old")
}

// startOldCopy replaces the server with its standby or its backup.
func (s *twoServerSplit) startOldCopy(server *testServer) {
	s.Helper()
	requireNoError(s.T, errors.Join(server.stop(syscall.SIGQUIT), os.RemoveAll(server.Directory), os.Rename(server.Directory+".old", server.Directory)))
	requireNoError(s.T, server.start())
}

func (s *twoServerSplit) failOver(server *testServer) {
	s.Helper()
	s.startOldCopy(server)
	requireNoError(s.T, server.Exec(s.ctx, "postgres", "SELECT pg_promote()"))
}

// waitForSQLState repeats a statement while it is fenced, and expects it to end with code, which is empty for success.
func (s *split) waitForSQLState(target database, statement, code string) {
	s.Helper()
	var actual string
	s.waitUntil(func() error {
		_, err := target.Exec(s.ctx, statement)
		serverError, isServerError := errors.AsType[*pgconn.PgError](err)
		if !isServerError || serverError.Code == pgroute.CodeFenced {
			return err
		}
		// A restored source closes its shards one at a time.
		if serverError.Code == pgroute.CodeUnrouted && code == pgroute.CodeWrongSide {
			return err
		}
		actual = serverError.Code
		return nil
	})
	if actual != code {
		s.Fatalf("%s ended with SQLSTATE %q, expected %q", statement, actual, code)
	}
}

func buildUpdate(shard int, note string) string {
	return fmt.Sprintf("UPDATE shipments SET note = '%s' WHERE account_id = %d", note, findShardKey(shard, 0))
}

func (s *split) assertNote(target database, shard int, expected string) {
	s.Helper()
	s.assertQuery(target, fmt.Sprint("SELECT string_agg(DISTINCT note, ' ') FROM shipments WHERE account_id = ", findShardKey(shard, 0)), expected)
}

func TestFailoverThatLosesCutoverLeavesOneWriteSide(t *testing.T) {
	s := newTwoServerSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.createStandby(s.sourceServer)
	s.handOff(true)
	s.exec(s.shards[0], buildUpdate(0, "after cutover"))
	s.assertConverged()
	s.startOldCopy(s.sourceServer)
	key, _ := s.encodeRow(map[string]any{"shipment_id": findShardKey(0, 1), "account_id": findShardKey(0, 1)})
	if result, err := s.total.Read(s.ctx, &change.Read{Key: key}); err == nil {
		t.Fatalf("a standby answered a read with %+v", result)
	}
	requireNoError(t, s.sourceServer.Exec(s.ctx, "postgres", "SELECT pg_promote()"))
	// An unrouted write gets TS004 if any shard is closed, so only a routed one shows that shard 0 is.
	s.waitForSQLState(s.source, s.buildKeyCheck(0)+"; "+buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
	s.waitForSQLState(s.source, buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
	s.assertConverged()
	s.assertNote(s.source, 0, "after cutover")
	s.handOff(false)
	s.exec(s.source, buildUpdate(1, "after rollback"))
	s.assertConverged()
}

func TestFailoverOfNewOwnerReturnsTheShard(t *testing.T) {
	t.Parallel()
	for name, abortsFirstFence := range map[string]bool{"without a fence": false, "with an aborted fence": true} {
		t.Run(name, func(t *testing.T) {
			s := newTwoServerSplit(t)
			if abortsFirstFence {
				fenced := s.fenceShard(0)
				s.stopStreams()
				s.createStandby(s.shardServer)
				s.commitStep(change.RecordAbort, fenced)
				s.startStreams()
			} else {
				s.createStandby(s.shardServer)
			}
			s.exec(s.source, buildUpdate(0, "before cutover"))
			s.handOff(true)
			s.failOver(s.shardServer)
			s.waitUntil(func() error { _, err := s.source.Exec(s.ctx, buildUpdate(1, "after failover")); return err })
			s.assertConverged()
			s.assertSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
			s.assertNote(s.shards[0], 0, "before cutover")
			s.handOff(true)
			s.exec(s.shards[0], buildUpdate(0, "after cutover"))
			s.assertConverged()
		})
	}
}

func (s *split) commitStep(kind change.RecordKind, owner change.Ownership) change.Ownership {
	s.Helper()
	owners, err := s.total.Handoff(s.ctx, []change.Handoff{{Kind: kind, Ownership: owner}})
	requireNoError(s.T, err)
	return owners[0]
}

// fenceShard commits a fence that does not expire, and waits until the shard has it.
func (s *split) fenceShard(shard int) change.Ownership {
	s.Helper()
	s.exec(s.source, fmt.Sprintf(`CREATE FUNCTION extend_fence() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.fence_expires_at := 'infinity'; RETURN NEW; END $$;
		CREATE TRIGGER extend BEFORE UPDATE ON %[1]s.ownership FOR EACH ROW EXECUTE FUNCTION extend_fence();
		ALTER TABLE %[1]s.ownership ENABLE ALWAYS TRIGGER extend`, s.getMetadata()))
	fenced := s.commitStep(change.RecordFence, change.Ownership{Shard: shard, Epoch: change.InitialEpoch})
	s.exec(s.source, "DROP FUNCTION extend_fence CASCADE")
	_, err := s.stores[1+shard].WaitState(s.ctx, []change.ShardVersion{{Shard: shard, Version: change.Version{Epoch: fenced.Epoch, Position: fenced.Fence}}})
	requireNoError(s.T, err)
	return fenced
}

func TestLostReleaseInFlightIsRejected(t *testing.T) {
	s := newTwoServerSplit(t)
	fenced := s.fenceShard(0)
	s.stopStreams()
	s.createStandby(s.sourceServer)
	released := s.commitStep(change.RecordRelease, fenced)
	records, _ := s.tail(fenced.Fence, 1)
	s.failOver(s.sourceServer)
	s.waitUntil(func() error { _, err := s.total.GetState(s.ctx); return err })
	s.exec(s.source, buildUpdate(0, "after failover"))

	requireNoError(t, s.stores[1].DeliverRelease(s.ctx, []change.Ownership{released}))
	batch := &change.Batch{Log: change.TotalLog, ReaderTerm: s.term, Page: change.Page{After: fenced.Fence, Through: records[0].Position, Records: records}}
	if _, err := s.stores[1].Apply(s.ctx, batch); !failure.Is(err, failure.Gap) {
		t.Fatalf("the batch with the lost release returned error %v, expected Gap", err)
	}
	s.assertSQLState(s.shards[0], buildUpdate(0, "second write side"), pgroute.CodeWrongSide)
	if owner := s.commitStep(change.RecordRelease, fenced); owner.Epoch != fenced.Epoch {
		t.Fatalf("a repeated release moved the shard to %+v", owner)
	}
	s.startStreams()
	s.assertConverged()
}

func TestSinkThatLosesChangesCatchesUpWhileTheLogIsIdle(t *testing.T) {
	s := newTwoServerSplit(t)
	s.createStandby(s.shardServer)
	s.exec(s.source, "UPDATE shipments SET note = 'last write'")
	s.assertConverged()
	s.failOver(s.shardServer)
	s.assertConverged()
}

func TestStoresShareConnectionAttemptsDuringAnOutage(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	var attemptCount atomic.Int64
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			attemptCount.Add(1)
			_ = connection.Close()
		}
	}()
	const storeCount, callCount = 16, 10
	var calls sync.WaitGroup
	start := time.Now()
	for shard := range storeCount {
		store := openShard(t, shard, postgres.Options{URL: fmt.Sprintf("postgresql://%s/shard_%d?sslmode=disable", listener.Addr(), shard), Schema: schema.Default(), ShardCount: storeCount}, nil)
		calls.Go(func() {
			for range callCount {
				if _, err := store.GetState(t.Context()); !failure.Is(err, failure.Unavailable) {
					t.Errorf("GetState returned error %v, expected Unavailable", err)
				}
			}
		})
	}
	calls.Wait()
	if limit := storeCount + 1 + int64(time.Since(start)/(100*time.Millisecond)); attemptCount.Load() > limit {
		t.Fatalf("the server got %d connection attempts, expected at most %d", attemptCount.Load(), limit)
	}
}

func TestRestartedOwnerWaitsForTheOtherTable(t *testing.T) {
	s := newTwoServerSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	requireNoError(t, errors.Join(s.shardServer.stop(syscall.SIGQUIT), s.sourceServer.stop(syscall.SIGQUIT), s.sourceServer.start()))
	key, value := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1})
	write := &change.Write{Operation: change.OperationPut, Key: key, Value: value}
	ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	for range 2 { // The first attempt may meet a connection from before the restart.
		_, writeErr := s.total.Write(ctx, write)
		if _, readErr := s.total.Read(ctx, &change.Read{Key: key, OwnerOnly: true}); !failure.Is(writeErr, failure.Unavailable) || !failure.Is(readErr, failure.Unavailable) {
			t.Fatalf("the write returned error %v and the read %v, expected Unavailable", writeErr, readErr)
		}
	}
	s.assertSQLState(s.source, buildUpdate(0, "unconfirmed"), pgroute.CodeFenced)
	s.exec(s.source, "SELECT "+s.getMetadata()+".confirm_ownership()")
	s.exec(s.source, buildUpdate(0, "confirmed by the operator"))
	requireNoError(t, s.shardServer.start())
	s.assertConverged()
}
