package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestRowThatItsShardHasDeletedBlocksNoWrite(t *testing.T) {
	movedAccount, account := findShardKey(0, 0), findShardKey(1, 0)
	s := newSplit(t, "parcels", "account_id", fmt.Sprintf(`CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL, ticket text);
		CREATE UNIQUE INDEX ON parcels (lower(ticket));
		CREATE FUNCTION trim_ticket() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.ticket = trim(NEW.ticket); RETURN NEW; END';
		CREATE TRIGGER trim_ticket BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION trim_ticket();
		INSERT INTO parcels SELECT id, %d, 'T' || id FROM generate_series(1, 4) id; INSERT INTO parcels VALUES (5, %d)`, movedAccount, account))
	s.startDivided()
	s.stopStreams()
	s.exec(s.shards[0], "DELETE FROM parcels WHERE id < 4")

	insert := s.route(fmt.Sprintf("INSERT INTO parcels VALUES (1, %d) ON CONFLICT DO NOTHING", account))
	put := s.newPut(2, columnValues{"account_id": account})
	if _, err := s.total.Write(s.ctx, put); !failure.IsTransient(err) {
		t.Errorf("a put behind a stopped stream returned error %v, expected Unavailable", err)
	}
	update := s.route("UPDATE parcels SET ticket = ' t3 ' WHERE id = 5")
	s.assertSQLState(s.source, insert, pgroute.CodeFenced)
	s.assertSQLState(s.source, update, pgroute.CodeFenced)
	s.startStreams()
	for _, statement := range []string{insert, update} {
		if code := s.execUntilDefinite(s.source, statement); code != "" {
			t.Fatalf("%s failed with SQLSTATE %s, expected no error", statement, code)
		}
	}
	s.assertOutcome(s.total, put, change.OutcomeCreated)

	s.assertRejected(s.total, s.newPut(4, columnValues{"account_id": account}))
	insert = s.route(fmt.Sprintf("INSERT INTO parcels VALUES (4, %d)", account))
	if code := s.execUntilDefinite(s.source, insert); code != "23505" {
		t.Fatalf("an insert with the id of a live row had SQLSTATE %q, expected 23505", code)
	}
	s.assertQuery(s.source, fmt.Sprintf("SELECT array_agg(id ORDER BY id) FROM parcels WHERE account_id = %d", account), "{1,2,5}")
	s.assertConverged()
}

// With a deferrable constraint, the stream waits for the source's open writers.
func TestWriterAndStreamDoNotWaitForEachOther(t *testing.T) {
	movedID, id := findShardKey(0, 0), findShardKey(1, 0)
	s := newSplit(t, "parcels", "id", fmt.Sprintf(`CREATE TABLE parcels (id int PRIMARY KEY, code int UNIQUE DEFERRABLE);
		INSERT INTO parcels VALUES (%d, 1), (%d, NULL)`, movedID, id))
	s.start().runCutover(handoff.Request{ToShards: true, Shards: []int{0}, RelaxConstraints: true})
	s.stopStreams()
	s.exec(s.shards[0], "UPDATE parcels SET code = 2")
	update := s.route(fmt.Sprintf("UPDATE parcels SET code = %%d WHERE id = %d;", id))
	s.assertSQLState(s.source, fmt.Sprintf(update+update, 3, 1), pgroute.CodeFenced)

	// The transaction keeps its lock on the table through all its attempts.
	tx := s.begin(s.source, "LOCK parcels IN ROW EXCLUSIVE MODE; SAVEPOINT attempt")
	s.startStreams()
	s.waitUntil(func() error {
		_, err := tx.Exec(s.ctx, "ROLLBACK TO attempt; "+fmt.Sprintf(update, 1))
		return err
	})
	requireNoError(t, tx.Commit(s.ctx))
	s.assertConverged()
}

func TestStreamPassesAWriterThatWaitsForIt(t *testing.T) {
	movedAccount, account := findShardKey(0, 0), findShardKey(1, 0)
	s := newSplit(t, "parcels", "account_id", fmt.Sprintf(`CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL,
			rank int UNIQUE DEFERRABLE, note text);
		INSERT INTO parcels SELECT id, %d, id FROM generate_series(1, 3) id`, movedAccount))
	s.startDivided()
	s.stopStreams()
	s.exec(s.shards[0], fmt.Sprintf(`UPDATE parcels SET note = 'changed' WHERE id = 1; DELETE FROM parcels WHERE id = 2;
		UPDATE parcels SET rank = 30 WHERE id = 3; INSERT INTO parcels VALUES (4, %d, 10)`, movedAccount))
	insert := s.route(fmt.Sprintf("INSERT INTO parcels VALUES (%%d, %d, %%d) ON CONFLICT (id) DO NOTHING", account))
	// The snapshot has none of the rows that the stream holds.
	tx := s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "+fmt.Sprintf(insert, 10, 10))
	s.startStreams()
	for index, expected := range []string{"23505", "", "40P01"} {
		rank := index + 1
		s.exec(tx, "SAVEPOINT attempt")
		if code := s.execUntilDefinite(tx, "ROLLBACK TO attempt; "+fmt.Sprintf(insert, 10+rank, rank)); code != expected {
			t.Fatalf("an insert with rank %d had SQLSTATE %q, expected %q", rank, code, expected)
		}
		s.exec(tx, "ROLLBACK TO attempt")
	}
	requireNoError(t, tx.Commit(s.ctx))
	s.waitForQuery(s.source, "SELECT array_agg(id || ':' || rank ORDER BY id) FROM parcels", "{1:1,3:30,10:10}")
	s.exec(s.source, s.route("DELETE FROM parcels WHERE id = 10"))
	s.assertConverged()
}

func TestConflictWaitContinuesWhileTheSplitterMakesProgress(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", fmt.Sprintf(`CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL,
			rank int UNIQUE DEFERRABLE, note text);
		INSERT INTO parcels SELECT id, %d, id FROM generate_series(1, 3) id`, findShardKey(0, 0)))
	s.startDivided()
	s.stopStreams()
	s.exec(s.shards[0], "UPDATE parcels SET rank = 30 WHERE id = 3; DELETE FROM parcels WHERE id = 2")
	insert := s.route(fmt.Sprintf("INSERT INTO parcels VALUES (%%d, %d, %%d)", findShardKey(1, 0)))
	// The creation of a slot waits for the waiter's transaction, which is no deadlock.
	waiter := s.begin(s.source, "SELECT pg_current_xact_id(); SAVEPOINT attempt")
	var updates sync.WaitGroup
	defer updates.Wait()
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	updates.Go(func() {
		// The test cancels the statement, which drops the slot.
		_, _ = s.source.Exec(ctx, "SELECT pg_create_logical_replication_slot('unrelated', 'pgoutput', temporary => true)")
	})
	s.waitForQuery(waiter, `SELECT count(*) > 0 FROM pg_replication_slots
		WHERE slot_name = 'unrelated' AND pg_backend_pid() = ANY(pg_blocking_pids(active_pid))`, "true")
	// Row 3 is held until this transaction ends.
	tx := s.begin(s.source, fmt.Sprintf(insert, 10, 10)+"; SAVEPOINT attempt")
	s.startStreams()
	if code := s.execUntilDefinite(tx, "ROLLBACK TO attempt; "+fmt.Sprintf(insert, 12, 2)); code != "" {
		t.Fatalf("an insert with the rank of a deleted row had SQLSTATE %s, expected no error", code)
	}
	updates.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) {
			if _, err := s.shards[0].Exec(s.ctx, "UPDATE parcels SET note = now() WHERE id = 1"); err != nil {
				t.Error(err)
			}
		}
	})
	const queryCanceled = "57014"
	code := s.execUntilDefinite(waiter, "ROLLBACK TO attempt; SET LOCAL statement_timeout = '6s'; "+fmt.Sprintf(insert, 13, 3))
	requireNoError(t, waiter.Rollback(s.ctx))
	if code != queryCanceled {
		t.Fatalf("the waiting insert ended with SQLSTATE %q, expected %s", code, queryCanceled)
	}
	cancel()
	updates.Wait()
	requireNoError(t, tx.Commit(s.ctx))
	s.waitForQuery(s.source, "SELECT rank FROM parcels WHERE id = 3", "30")
	s.exec(s.source, fmt.Sprintf(insert, 13, 3))
}

func TestSerializableWritersOfDistinctRowsCommitAfterAPartialCutover(t *testing.T) {
	t.Parallel()
	const countingTrigger = `; CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.call_count = NEW.call_count + 1;
		PERFORM pg_advisory_lock_shared(7) WHERE NEW.call_count > 1; RETURN NEW; END';
		CREATE TRIGGER count_call BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION count_call()`
	for name, suffix := range map[string]string{"immediate": "", "deferred": " INITIALLY DEFERRED", "trigger": countingTrigger} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "account_id", fmt.Sprintf(`
				CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL, code int, call_count int DEFAULT 0);
				INSERT INTO parcels SELECT id, %d, id FROM generate_series(1, 2) id;
				ALTER TABLE parcels ADD UNIQUE (code)`, findShardKey(0, 0))+suffix)
			s.startDivided()
			const serializable = "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"
			insert := s.route(fmt.Sprintf("INSERT INTO parcels VALUES (%%d, %d, %%d)", findShardKey(1, 0)))
			transactions := []pgx.Tx{s.begin(s.source, serializable), s.begin(s.source, serializable)}
			for id := 10; id < 14; id++ {
				s.exec(transactions[id%2], fmt.Sprintf(insert, id, id))
			}
			for _, tx := range transactions {
				requireNoError(t, tx.Commit(s.ctx))
			}
			s.exec(s.source, serializable+s.route("UPDATE parcels SET code = 20 WHERE id = 10"))
			s.assertQuery(s.source, "SELECT array_agg(code ORDER BY id) FROM parcels", "{1,2,20,11,12,13}")
			// The trigger takes this lock if it fires twice for a row, and no rollback releases it.
			s.assertQuery(s.source, `SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database
				WHERE datname = current_database() AND (locktype, classid, objid) = ('advisory', 0, 7)`, "0")
			s.assertConverged()

			s.stopStreams()
			s.exec(s.shards[0], "DELETE FROM parcels")
			s.assertSQLState(s.source, serializable+fmt.Sprintf(insert, 14, 1), pgroute.CodeFenced)
		})
	}
}

// startDivided starts the split, answers its catch-up tickets, and cuts over shard 0.
func (s *split) startDivided() {
	ctx, cancel := context.WithCancel(s.ctx)
	var jobs sync.WaitGroup
	s.Cleanup(jobs.Wait)
	s.Cleanup(cancel)
	jobs.Go(func() { s.total.AnswerCatchUpTicketsContinuously(ctx) })
	s.start().runCutover(handoff.Request{ToShards: true, Shards: []int{0}, RelaxConstraints: true})
}

// execUntilDefinite runs statement until it needs no retry, and returns its SQLSTATE, or "" if it succeeds.
func (s *split) execUntilDefinite(target database, statement string) (code string) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := target.Exec(s.ctx, statement)
		if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError != nil && serverError.Code != pgroute.CodeFenced {
			code, err = serverError.Code, nil
		}
		return err
	})
	return code
}

func TestRollbackAfterAnUpgradeDoesNotWaitForAVacuum(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	s.exec(s.source, `DROP TRIGGER "~tablesplit_wait" ON shipments`)
	s.begin(s.source, "LOCK shipments IN SHARE UPDATE EXCLUSIVE MODE")
	requireNoError(t, s.total.PrepareHandoff(s.ctx, change.Ownership{Epoch: change.InitialEpoch + 1}))
	s.handOff(false)
}
