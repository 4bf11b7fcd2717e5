package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestRowThatItsShardHasDeletedBlocksNoWrite(t *testing.T) {
	movedAccount, account := findShardKey(0, 0), findShardKey(1, 0)
	s := newSplit(t, "parcels", "account_id", fmt.Sprintf(`CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL, ticket text);
		CREATE UNIQUE INDEX ON parcels (lower(ticket));
		CREATE FUNCTION trim_ticket() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.ticket = trim(NEW.ticket); RETURN NEW; END';
		CREATE TRIGGER trim_ticket BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION trim_ticket();
		INSERT INTO parcels SELECT id, %d, 'T' || id FROM generate_series(1, 4) id; INSERT INTO parcels VALUES (5, %d)`, movedAccount, account))
	ctx, cancel := context.WithCancel(s.ctx)
	var jobs sync.WaitGroup
	defer jobs.Wait()
	defer cancel()
	jobs.Go(func() { s.total.AnswerCatchUpTicketsContinuously(ctx) })
	s.start().runCutover(handoff.Request{ToShards: true, Shards: []int{0}, RelaxConstraints: true})
	s.stopStreams()
	s.exec(s.shards[0], "DELETE FROM parcels WHERE id < 4")

	insert := fmt.Sprintf("INSERT INTO parcels VALUES (1, %d) ON CONFLICT DO NOTHING", account)
	put := s.newPut(2, columnValues{"account_id": account})
	if _, err := s.total.Write(s.ctx, put); !failure.IsTransient(err) {
		t.Errorf("a put behind a stopped stream returned error %v, expected Unavailable", err)
	}
	const update = "UPDATE parcels SET ticket = ' t3 ' WHERE id = 5"
	s.assertSQLState(s.source, insert, pgroute.CodeFenced)
	s.assertSQLState(s.source, update, pgroute.CodeFenced)
	s.startStreams()
	for _, statement := range []string{insert, update} {
		if code := s.execUntilDefinite(statement); code != "" {
			t.Fatalf("%s failed with SQLSTATE %s, expected no error", statement, code)
		}
	}
	s.assertOutcome(s.total, put, change.OutcomeCreated)

	s.assertRejected(s.total, s.newPut(4, columnValues{"account_id": account}))
	if code := s.execUntilDefinite(fmt.Sprintf("INSERT INTO parcels VALUES (4, %d)", account)); code != "23505" {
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
	update := fmt.Sprintf("UPDATE parcels SET code = %%d WHERE id = %d;", id)
	s.assertSQLState(s.source, fmt.Sprintf(update+update, 3, 1), "40P01")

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

// execUntilDefinite runs statement on the source until it needs no retry, and returns its SQLSTATE, or "" if it succeeds.
func (s *split) execUntilDefinite(statement string) (code string) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := s.source.Exec(s.ctx, statement)
		if serverError, _ := errors.AsType[*pgconn.PgError](err); serverError != nil && serverError.Code != pgroute.CodeFenced {
			code, err = serverError.Code, nil
		}
		return err
	})
	return code
}
