package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/pgroute"
)

func (s *split) handOffShard(shard int, toShards bool) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := handoff.Run(
			s.ctx,
			s.topology,
			handoff.Request{ToShards: toShards, Shards: []int{shard}, RelaxConstraints: true},
		)
		return err
	})
}

// Each statement would change a row on the shard, and matches none in the total table's lagging copy.
func TestStatementThatMissesItsRowOnTheWrongSideFails(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{"partial cutover": pgroute.CodeUnrouted, "full cutover": pgroute.CodeWrongSide} {
		t.Run(name, func(t *testing.T) {
			s, account := newShipmentsSplit(t).start(), findShardKey(0, 1)
			if s.handOffShard(0, true); expected == pgroute.CodeWrongSide {
				s.handOff(true)
			}
			s.stopStreams()
			s.exec(
				s.shards[0],
				fmt.Sprintf(
					"INSERT INTO shipments VALUES (1000, %d); DELETE FROM shipments WHERE shipment_id = %[1]d",
					account,
				),
			)
			for _, statement := range []string{
				"DELETE FROM shipments WHERE shipment_id = 1000",
				buildUpdate(1, "an earlier statement with rows") + "; " + buildRowUpdate(1000, "missed"),
				"MERGE INTO shipments USING (VALUES (1000)) given(id) ON shipment_id = id WHEN MATCHED THEN DELETE",
			} {
				s.assertSQLState(s.source, statement, expected)
			}
			s.assertSQLState(s.source, fmt.Sprintf("INSERT INTO shipments VALUES (%d, %[1]d) ON CONFLICT DO NOTHING", account), expected)
		})
	}
}

func TestStatementWithoutRowsSucceedsOnTheWriteSide(t *testing.T) {
	const noRows = "DELETE FROM shipments WHERE shipment_id = 1000"
	s := newShipmentsSplit(t).start()
	router := pgroute.New(
		"shipments",
		pgroute.Table{Database: s.source},
		[]pgroute.Table{{Database: s.shards[0]}, {Database: s.shards[1]}},
	)
	s.handOffShard(0, true)
	for shard := range shardCount {
		requireNoError(t, router.RunTransaction(s.ctx, findShardKey(shard, 0), func(tx pgx.Tx) error {
			_, err := tx.Exec(s.ctx, noRows)
			return err
		}))
	}
	s.exec(s.shards[0], noRows)
	s.handOff(false)
	s.exec(s.source, noRows)
	s.assertSQLState(s.shards[0], noRows, pgroute.CodeWrongSide)
}

const lockWaiterQuery = "SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = "

func TestStatementWhoseSnapshotPredatesTheHandoffFails(t *testing.T) {
	s, account := newShipmentsSplit(t).start(), findShardKey(0, 1)
	s.handOffShard(0, true)
	blocker := s.begin(s.source, "SELECT pg_advisory_xact_lock(1)")
	finished := make(chan error, 1)
	go func() {
		// The snapshot is taken before the wait, and the delete and its trigger start after it.
		_, err := s.source.Exec(s.ctx, fmt.Sprintf(`WITH gone AS (DELETE FROM shipments WHERE account_id = %d)
			SELECT pg_advisory_xact_lock(1)`, account))
		finished <- err
	}()
	s.waitForQuery(s.source, lockWaiterQuery+"'advisory' AND query LIKE 'WITH gone%'", "true")
	s.exec(s.shards[0], "INSERT INTO shipments VALUES (1000, $1)", account)
	s.handOff(false)
	requireNoError(t, blocker.Commit(s.ctx))
	s.assertErrorContains(<-finished, pgroute.CodeFenced)
}

func TestOpenTransactionDelaysOnlyItsOwnShard(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	s.handOff(false)
	open := s.begin(s.source, s.route(buildUpdate(1, "open")))
	fence := change.Handoff{Kind: change.RecordFence, Ownership: change.Ownership{Shard: 1, Epoch: 3}}
	if _, err := s.total.Handoff(s.ctx, []change.Handoff{fence}); !failure.Is(err, failure.Unavailable) {
		t.Fatalf("the fence of the transaction's shard returned error %v, expected Unavailable", err)
	}
	s.handOffShard(0, true)
	requireNoError(t, open.Commit(s.ctx))
	s.assertConverged()
}

func TestOwnerReopensAfterARestart(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string]string{
		"beside a prepared transaction": "BEGIN ISOLATION LEVEL REPEATABLE READ; " + buildRowUpdate(11, "prepared") + "; PREPARE TRANSACTION 'open'",
		"with an added column":          "ALTER TABLE shipments ADD extra int",
	} {
		t.Run(name, func(t *testing.T) {
			s := newTwoServerSplit(t)
			s.handOff(true)
			s.handOff(false)
			s.stopStreams()
			for _, store := range s.stores {
				store.Close()
			}
			s.exec(s.source, statements)
			requireNoError(t, errors.Join(s.sourceServer.stop(syscall.SIGQUIT), s.sourceServer.start()))
			s.assertSQLState(s.source, buildRowUpdate(1, "unconfirmed"), pgroute.CodeFenced)
			s.replaceStores().startStreams()
			s.waitForSQLState(s.source, buildRowUpdate(1, "after restart"), "")
		})
	}
}

func (s *split) putNote(ctx context.Context, id int, note string) (change.WriteResult, error) {
	key, value := s.encodeRow(map[string]any{"shipment_id": id, "account_id": id % 10, "note": note})
	return s.total.Write(ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
}

func TestLockedRowDelaysOnlyItsOwnWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		statement string
		id        int
	}{
		"updated row":  {buildRowUpdate(1, "open"), 1},
		"inserted row": {"INSERT INTO shipments VALUES (1001, 1)", 1001},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShipmentsSplit(t).start()
			open := s.begin(s.source, test.statement)
			// The writes have one shard key, and so share a lane. The first one starts it, and the others form a group.
			results := map[int]chan error{}
			for _, id := range []int{11, test.id, 21, 2001} {
				result := make(chan error, 1)
				results[id] = result
				key, value := s.encodeRow(map[string]any{"shipment_id": id, "account_id": 1, "note": "api"})
				s.total.WriteAsync(
					&change.Write{Operation: change.OperationPut, Key: key, Value: value},
					func(_ change.WriteResult, err error) { result <- err },
				)
			}
			for id, result := range results {
				if err := <-result; id != test.id && err != nil ||
					id == test.id && !failure.Is(err, failure.Unavailable) {
					t.Fatalf(
						"the write of row %d returned error %v, expected Unavailable for row %d alone",
						id,
						err,
						test.id,
					)
				}
			}
			requireNoError(t, open.Commit(s.ctx))
			if result, err := s.putNote(s.ctx, test.id, "api"); err != nil || result.Outcome != change.OutcomeUpdated {
				t.Fatalf("the write of the unlocked row returned %+v and error %v, expected an update", result, err)
			}
			s.assertConverged()
		})
	}
}

func TestRowAPIFindsARowThatPlainSQLReplaces(t *testing.T) {
	s := newShipmentsSplit(t).start()
	key, _ := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1})
	for _, operation := range []change.Operation{change.OperationUpdate, change.OperationDelete} {
		replacement := s.begin(
			s.source,
			"DELETE FROM shipments WHERE shipment_id = 1; INSERT INTO shipments VALUES (1, 1, 'replaced')",
		)
		outcomes := make(chan change.Outcome, 1)
		go func() {
			for {
				if result, err := s.total.Write(s.ctx, &change.Write{Operation: operation, Key: key}); !failure.Is(
					err,
					failure.Unavailable,
				) {
					outcomes <- result.Outcome
					return
				}
			}
		}()
		s.waitForQuery(s.source, lockWaiterQuery+"'transactionid' AND query LIKE '%FOR NO KEY UPDATE%'", "true")
		requireNoError(t, replacement.Commit(s.ctx))
		if outcome := <-outcomes; !outcome.IsApplied() {
			t.Fatalf("operation %d had outcome %d, expected it to change the row", operation, outcome)
		}
	}
	s.assertConverged()
}
