package postgres_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// newSeatsSplit returns a started split in which row N has code N, the period [10 N, 10 N + 10), and is in shard N % 2.
func newSeatsSplit(t *testing.T) *split {
	return newSplit(t, "seats", "account_id", fmt.Sprintf(`
		CREATE TABLE seats (id int PRIMARY KEY, account_id int NOT NULL, code int, period int4range, note text,
			doubled int GENERATED ALWAYS AS (2 * code) STORED);
		INSERT INTO seats SELECT n, CASE n %% 2 WHEN 0 THEN %d ELSE %d END, n, int4range(10 * n, 10 * n + 10)
			FROM generate_series(0, 9) n`, findShardKey(0, 0), findShardKey(1, 0))).start()
}

const uniqueCode = "ALTER TABLE seats ADD CONSTRAINT one_code UNIQUE (code)"

// uniqueCodeForms has the ways to forbid two rows with one code.
var uniqueCodeForms = map[string]string{
	"unique":             uniqueCode,
	"deferrable":         uniqueCode + " DEFERRABLE",
	"initially deferred": uniqueCode + " INITIALLY DEFERRED",
	"partial expression": "CREATE UNIQUE INDEX one_code ON seats (lower(code::text) text_pattern_ops) WHERE code >= 0",
	"nulls not distinct": "CREATE UNIQUE INDEX one_code ON seats (nullif(id, id), code) NULLS NOT DISTINCT",
	"generated column":   "ALTER TABLE seats ADD CONSTRAINT one_code UNIQUE (doubled)",
	"exclusion":          "ALTER TABLE seats ADD CONSTRAINT one_code EXCLUDE (code WITH =)",
	"deferrable exclusion": `ALTER TABLE seats ADD CONSTRAINT one_code
		EXCLUDE USING gist (int4range(code, code + 1) WITH &&) WHERE (code IS NOT NULL) DEFERRABLE`,
}

func (s *split) setCode(id int, code string) {
	s.Helper()
	s.exec(s.shards[id%2], fmt.Sprintf("UPDATE seats SET code = %s WHERE id = %d", code, id))
}

func (s *split) insertSeat(target database, id, code int) {
	s.Helper()
	s.exec(target, "INSERT INTO seats (id, account_id, code) VALUES ($1, $2, $3)", id, findShardKey(id%2, 0), code)
}

func (s *split) encodeSeatKey(id int) []byte {
	key, _ := s.encodeRow(map[string]any{"id": id, "account_id": findShardKey(id%2, 0)})
	return key
}

func (s *split) waitForResult(target database, query, expected string) {
	s.Helper()
	s.waitUntil(func() error {
		if actual := s.queryText(target, query); actual != expected {
			return fmt.Errorf("%s returns %q, expected %q", query, actual, expected)
		}
		return nil
	})
}

// waitUntilTotalPasses waits until the total table has a new change of an unrelated row of shard.
func (s *split) waitUntilTotalPasses(shard int) {
	s.Helper()
	query := fmt.Sprint("SELECT note FROM seats WHERE id = ", 8+shard)
	s.exec(s.shards[shard], "UPDATE seats SET note = concat(note, '.') WHERE id = $1", 8+shard)
	s.waitForResult(s.source, query, s.queryText(s.shards[shard], query))
}

// waitForConflicts waits until store holds exactly the first row of each pair of ids, because of the second.
func (s *split) waitForConflicts(store postgres.Table, pairs ...[2]int) {
	s.Helper()
	var expected []string
	for _, pair := range pairs {
		expected = append(expected, fmt.Sprintf(`row %s of shard %d conflicts with row %s on constraint "one_code"`,
			s.schema.FormatKey(s.encodeSeatKey(pair[0])), pair[0]%2, s.schema.FormatKey(s.encodeSeatKey(pair[1]))))
	}
	slices.Sort(expected)
	s.waitUntil(func() error {
		statistics, err := store.GetStatistics(s.ctx)
		var actual []string
		for _, row := range statistics.HeldRows {
			actual = append(actual, row.String())
		}
		slices.Sort(actual)
		if err == nil && (!slices.Equal(actual, expected) || int(statistics.HeldRowCount) != len(pairs)) {
			return fmt.Errorf("%d rows are held: %q, expected %q", statistics.HeldRowCount, actual, expected)
		}
		return err
	})
}

func TestShardsExchangeUniqueValues(t *testing.T) {
	t.Parallel()
	for name, constraint := range uniqueCodeForms {
		t.Run(name, func(t *testing.T) {
			s := newSeatsSplit(t)
			s.handOff(true)
			s.addToEveryTable(constraint)
			s.stopStreams()
			s.setCode(0, "NULL")
			s.setCode(1, "0")
			s.setCode(0, "1")
			// The lock delays the log of shard 0.
			delay := s.begin(s.source, "SELECT FROM seats WHERE id = 0 FOR UPDATE")
			s.startStreams()
			s.waitUntilTotalPasses(1)
			s.assertQuery(s.source, "SELECT array_agg(code ORDER BY id) FROM seats WHERE id < 2", "{0,1}")
			s.waitForConflicts(s.total, [2]int{1, 0})
			requireNoError(t, delay.Rollback(s.ctx))
			s.assertConverged()
			s.handOff(false)
		})
	}
}

// addToEveryTable runs a migration on the source and the shards.
func (s *split) addToEveryTable(statement string) {
	s.Helper()
	for _, pool := range append(slices.Clone(s.shards), s.source) {
		s.exec(pool, statement)
	}
}

func TestCoalescingKeepsExclusionConstraint(t *testing.T) {
	s := newSeatsSplit(t)
	s.addToEveryTable("ALTER TABLE seats ADD EXCLUDE USING gist (period WITH &&)")
	s.exec(s.source, `UPDATE seats SET period = NULL WHERE id = 1; UPDATE seats SET period = '[25,30)' WHERE id = 2;
		UPDATE seats SET period = '[0,25)' WHERE id = 0; UPDATE seats SET note = 'again' WHERE id = 2`)
	s.assertConverged()
}

func TestConflictHoldsOnlyItsRowUntilCorrected(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"unique", "deferrable", "deferrable exclusion"} {
		t.Run(name, func(t *testing.T) {
			s := newSeatsSplit(t)
			s.handOff(true)
			s.addToEveryTable(uniqueCodeForms[name])
			for i, correct := range []func(stored, held int){
				func(_, held int) { s.exec(s.shards[1], "DELETE FROM seats WHERE id = $1", held) },
				func(stored, _ int) { s.exec(s.shards[0], "DELETE FROM seats WHERE id = $1", stored) },
				func(_, held int) { s.setCode(held, "id") },
				func(stored, _ int) { s.setCode(stored, "NULL") },
				func(_, _ int) { s.exec(s.source, "ALTER TABLE seats DROP CONSTRAINT one_code") },
			} {
				stored, held := 100+2*i, 101+2*i
				s.insertSeat(s.shards[0], stored, stored)
				s.waitUntilTotalPasses(0)
				s.insertSeat(s.shards[1], held, stored)
				s.waitUntilTotalPasses(1)
				s.assertQuery(s.source, fmt.Sprint("SELECT sum(id) FROM seats WHERE code = ", stored), fmt.Sprint(stored))
				s.waitForConflicts(s.total, [2]int{held, stored})
				correct(stored, held)
				s.waitForConflicts(s.total)
				s.waitUntilShardsEqualSource()
			}
			s.assertConverged()
		})
	}
}

// newConflictSplit returns a split after its cutover, in which the total table holds row 1, with the code of row 0.
func newConflictSplit(t *testing.T) *split {
	s := newSeatsSplit(t)
	s.handOff(true)
	s.addToEveryTable(uniqueCode)
	s.setCode(1, "0")
	s.waitUntilTotalPasses(1)
	return s
}

func TestHeldRowSurvivesRestartAndRefusesRollback(t *testing.T) {
	s := newConflictSplit(t)
	s.stopStreams()
	s.total.Close()
	s.replaceStores().startStreams()
	s.waitForConflicts(s.total, [2]int{1, 0})

	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{Shards: []int{1}})
		if !failure.Is(err, failure.Refused) {
			t.Fatalf("the rollback of shard 1 returned error %v, expected Refused", err)
		}
		if !strings.Contains(err.Error(), "one_code") {
			return err // A busy machine can also refuse it for its lag.
		}
		return nil
	})
	if _, err := s.total.Read(s.ctx, &change.Read{Key: s.encodeSeatKey(1)}); !failure.Is(err, failure.NotReady) {
		t.Fatalf("a read of the held row returned error %v, expected NotReady", err)
	}
	_, err := s.total.Read(s.ctx, &change.Read{Key: s.encodeSeatKey(3)})
	requireNoError(t, err)
	_, err = s.total.Export(s.ctx, &change.Scan{}, func([]change.Row) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "one_code") {
		t.Fatalf("an export returned error %v, expected the conflict", err)
	}

	// The other shard can move, and its row is then corrected without a stream to the total table.
	s.rollBackShard(0)
	s.exec(s.source, s.buildKeyCheck(0)+"; UPDATE seats SET code = NULL WHERE id = 0")
	s.assertConverged()
	s.handOff(false)
}

func (s *split) rollBackShard(shard int) {
	s.Helper()
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, s.topology, handoff.Request{Shards: []int{shard}})
		return err
	})
}

// fenceObserver calls beforeFence before the first handoff step.
type fenceObserver struct {
	postgres.Store
	beforeFence func()
}

func (o fenceObserver) Handoff(ctx context.Context, steps []change.Handoff) ([]change.Ownership, error) {
	o.beforeFence()
	return o.Store.Handoff(ctx, steps)
}

func TestConflictAfterPrecheckAbortsRollback(t *testing.T) {
	s := newSeatsSplit(t)
	s.handOff(true)
	s.addToEveryTable(uniqueCode)
	hasFenced := false
	var writeErr error
	observer := fenceObserver{s.stores[2], sync.OnceFunc(func() {
		hasFenced = true
		_, writeErr = s.shards[1].Exec(s.ctx, "UPDATE seats SET code = 0 WHERE id = 1")
	})}
	topology := change.NewTopology(s.total, []change.Store{s.stores[1], observer}, nil)
	s.waitUntil(func() error {
		_, err := handoff.Run(s.ctx, topology, handoff.Request{Shards: []int{1}})
		requireNoError(t, writeErr)
		if err == nil {
			t.Fatal("the total table took over a shard of which it holds a row")
		}
		if hasFenced {
			return nil
		}
		return err
	})
	s.waitForSQLState(s.shards[1], "UPDATE seats SET code = 1 WHERE id = 1", "")
	s.assertConverged()
}

// The stored version of a held row stays, so a row that takes its value waits too.
func TestHeldRowsFormChains(t *testing.T) {
	s := newConflictSplit(t)
	s.setCode(3, "1")
	s.setCode(2, "3")
	s.waitForConflicts(s.total, [2]int{1, 0}, [2]int{3, 1}, [2]int{2, 3})
	s.assertQuery(s.source, "SELECT array_agg(code ORDER BY id) FROM seats WHERE id < 4", "{0,1,2,3}")
	s.setCode(0, "NULL")
	s.assertConverged()
}

func TestChunksAndPatchesHoldConflicts(t *testing.T) {
	s := newConflictSplit(t)
	for _, discard := range []bool{true, false} {
		requireNoError(t, s.total.Reset(s.ctx, &change.Reset{Discard: discard}))
		s.waitUntilComplete()
		s.assertQuery(s.source, "SELECT array_agg(code ORDER BY code) FROM seats WHERE code <> 1", "{0,2,3,4,5,6,7,8,9}")
		s.assertQuery(s.source, "SELECT count(*) FROM "+s.getMetadata()+".held_row", "1")
	}
	s.setCode(0, "NULL")
	s.assertConverged()
}

func TestHeldRowThatWasDeletedInAGapStaysDeleted(t *testing.T) {
	s := newConflictSplit(t)
	s.insertSeat(s.shards[1], 11, 2)
	s.waitForConflicts(s.total, [2]int{1, 0}, [2]int{11, 2})
	s.stopStreams()
	requireNoError(t, s.stores[2].ReleaseLog(s.ctx))
	s.exec(s.shards[1], "DELETE FROM seats WHERE id = 11")
	requireNoError(t, s.stores[2].Retain(s.ctx, 0))
	s.startStreams()
	s.waitUntilCaughtUp()
	s.waitUntilComplete()
	s.waitForConflicts(s.total, [2]int{1, 0})
	s.exec(s.shards[0], "UPDATE seats SET code = NULL")
	s.assertConverged()
}

func TestCombinedCopyHoldsConflicts(t *testing.T) {
	s := newSeatsSplit(t)
	s.stopStreams()
	url := requireServer(t, getSharedServer).createDatabase(t)
	options := postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}
	store, pool := openCopy(t, options, s.total), s.connect(url)
	s.topology.AddCombinedCopy("bi", store)
	s.start().exec(pool, uniqueCode)
	s.exec(s.source, "UPDATE seats SET code = 0 WHERE id = 1; UPDATE seats SET code = 5 - code WHERE id IN (2, 3)")
	const codes = "SELECT array_agg(code ORDER BY id) FROM seats WHERE id < 4"
	s.waitForResult(pool, codes, "{0,1,3,2}")
	s.waitForConflicts(store, [2]int{1, 0})
	s.handOff(true)
	s.setCode(0, "1")
	s.waitForResult(pool, codes, "{1,0,3,2}")
	s.assertConverged()
}

// Each row takes the code of the next, and the transaction is larger than a batch and than a page of held rows.
func TestRotationOfAllValuesArrivesInParts(t *testing.T) {
	const rowCount = 20000
	s := newSplit(t, "seats", "account_id", fmt.Sprintf(`
		CREATE TABLE seats (id int, account_id int, code int, note text, PRIMARY KEY (id, account_id),
			UNIQUE (account_id, code) DEFERRABLE);
		INSERT INTO seats SELECT n, 0, n, repeat(md5(n::text), 16) FROM generate_series(1, %d) n`, rowCount)).start()
	s.exec(s.source, "UPDATE seats SET code = code % $1 + 1", rowCount)
	shard := s.shards[min(1, findShardKey(0, 0))]
	s.waitUntil(func() error {
		s.assertQuery(shard, "SELECT count(DISTINCT code) FROM seats", fmt.Sprint(rowCount))
		if count := s.queryText(shard, "SELECT count(*) FROM seats WHERE code = id"); count != "0" {
			return fmt.Errorf("%s rows have their old code", count)
		}
		return nil
	})
	s.assertConverged()
}

func TestDeferrableCheckWaitsForUncommittedRows(t *testing.T) {
	s := newSeatsSplit(t)
	s.handOff(true)
	s.addToEveryTable(uniqueCode + " INITIALLY DEFERRED")
	s.rollBackShard(0)
	open := s.begin(s.source, s.buildKeyCheck(0))
	s.insertSeat(open, 100, 100)
	s.insertSeat(s.shards[1], 101, 100)
	s.waitForMessage(1, "cannot check a deferrable constraint", s.queryText(open, "SELECT pg_backend_pid()"))
	requireNoError(t, open.Commit(s.ctx))
	s.waitUntilTotalPasses(1)
	s.assertQuery(s.source, "SELECT array_agg(id) FROM seats WHERE code = 100", "{100}")
	s.waitForConflicts(s.total, [2]int{101, 100})
}

func TestDeferrableCheckOrdersConcurrentLogs(t *testing.T) {
	s := newSeatsSplit(t)
	s.handOff(true)
	s.addToEveryTable(uniqueCode + " DEFERRABLE")
	s.stopStreams()
	// The trigger delays each commit until after the other log's write.
	s.exec(s.source, fmt.Sprintf(`CREATE SEQUENCE delay_count;
		CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
			AS $$BEGIN PERFORM nextval('public.delay_count'), pg_sleep(1); RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON %[1]s.streamed_batch INITIALLY DEFERRED
			FOR EACH ROW EXECUTE FUNCTION delay_commit();
		ALTER TABLE %[1]s.streamed_batch ENABLE REPLICA TRIGGER delay_commit`, s.getMetadata()))
	s.insertSeat(s.shards[0], 100, 100)
	s.insertSeat(s.shards[1], 101, 100)
	s.startStreams()
	s.waitUntilTotalPasses(0)
	s.waitUntilTotalPasses(1)
	s.assertQuery(s.source, "SELECT count(*) FROM seats WHERE code = 100", "1")
	s.assertQuery(s.source, "SELECT is_called FROM delay_count", "true")
}

func TestCheckViolationHoldsOnlyItsRow(t *testing.T) {
	s := newSeatsSplit(t)
	s.handOff(true)
	s.exec(s.source, "ALTER TABLE seats ADD CONSTRAINT small_code CHECK (code < 100), ALTER code SET NOT NULL")
	s.exec(s.shards[1], "UPDATE seats SET code = CASE id WHEN 1 THEN 100 END WHERE id IN (1, 3)")
	s.waitUntilTotalPasses(1)
	rows, err := s.total.ListHeldRows(s.ctx)
	requireNoError(t, err)
	for _, expected := range []string{`violates constraint "small_code"`, `violates NOT NULL of column "code"`} {
		if !strings.Contains(fmt.Sprint(rows), expected) {
			t.Fatalf("the held rows are %v, expected one that %s", rows, expected)
		}
	}
	s.exec(s.shards[1], "UPDATE seats SET code = id")
	s.assertConverged()
}

func TestRejectedRowIsReplacedByItsCorrection(t *testing.T) {
	s := newSeatsSplit(t)
	s.exec(s.shards[0], "CREATE INDEX ON seats ((note::int))")
	s.exec(s.source, "UPDATE seats SET note = 'text' WHERE id = 0")
	s.waitForMessage(change.TotalLog, "rejects a row")
	s.exec(s.source, "UPDATE seats SET note = '7' WHERE id = 0")
	s.assertConverged()
}

// The chain is held while a retry, which has planned without it, waits for the state's lock.
func TestChainThatIsHeldDuringARetryCostsNoRoundPerRow(t *testing.T) {
	const chainLength = 200
	s := newSeatsSplit(t)
	s.exec(s.source, "INSERT INTO seats SELECT n, $1, n FROM generate_series(1000, 1000 + $2) n", findShardKey(1, 0), chainLength)
	s.insertSeat(s.source, 100, 999)
	s.handOff(true)
	s.addToEveryTable(uniqueCode + " DEFERRABLE")
	s.exec(s.shards[1], "UPDATE seats SET code = code - 1 WHERE id >= 1000")
	s.setCode(1, "0")
	held := s.getMetadata() + ".held_row"
	s.waitForResult(s.source, "SELECT count(*) FROM "+held, fmt.Sprint(chainLength+2))
	lockState := "SELECT FROM " + s.getMetadata() + ".state ORDER BY shard FOR UPDATE"
	s.exec(s.source, lockState+fmt.Sprintf(`; CREATE TABLE chain AS SELECT * FROM %[1]s ORDER BY key OFFSET 1;
		DELETE FROM %[1]s WHERE key IN (SELECT key FROM chain); CREATE SEQUENCE round_count;
		CREATE FUNCTION count_round() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM nextval('round_count'); RETURN NULL; END$$;
		CREATE TRIGGER count_round AFTER DELETE ON %[1]s EXECUTE FUNCTION count_round();
		ALTER TABLE %[1]s ENABLE ALWAYS TRIGGER count_round`, held))
	s.stopStreams()
	lock := s.begin(s.source, lockState)
	s.exec(s.source, "UPDATE "+held+" SET violated_constraint = 'outdated'")
	s.waitForResult(s.source,
		"SELECT count(*) > 0 FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'transactionid'", "true")
	s.exec(lock, "INSERT INTO "+held+" TABLE chain")
	requireNoError(t, lock.Commit(s.ctx))
	s.waitForResult(s.source, "SELECT count(*) FROM "+held+" WHERE violated_constraint = 'outdated'", "0")
	s.assertQuery(s.source, fmt.Sprintf("SELECT last_value < %d FROM round_count", chainLength/10), "true")
}
