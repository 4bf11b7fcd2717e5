package postgres_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

// ledgerRowCount rows of one account are larger than a page, a batch and half of the reader's memory.
const ledgerRowCount = 5000

// ledgerSplit has one account in each shard, and a combined copy. Each transaction keeps the sum of balance in each
// account, and the sum of credit in the whole table.
type ledgerSplit struct {
	*split
	combined *pgxpool.Pool
}

func newLedgerSplit(t *testing.T, alterations string) ledgerSplit {
	s := newSplit(t, "ledger", "account_id", fmt.Sprintf(`
		CREATE TABLE ledger (account_id int, id int, balance int NOT NULL, credit int NOT NULL, note text,
			PRIMARY KEY (account_id, id));
		INSERT INTO ledger SELECT account_id, id, 0, 0, repeat(md5(id::text), 32)
			FROM unnest(ARRAY[%d, %d]) account_id, generate_series(1, %d) id; %s`,
		findShardKey(0, 0), findShardKey(1, 0), ledgerRowCount, alterations))
	url := requireServer(t, getSharedServer).createDatabase(t)
	options := postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}
	s.topology.AddCombinedCopy("bi", openCopy(t, options, s.total))
	return ledgerSplit{s.start(), s.connect(url)}
}

// checkSums reads every table until stop is called, and fails the test at a sum that no commit has left.
func (s ledgerSplit) checkSums() (stop func()) {
	const balances = "SELECT coalesce(max(abs(sum)), 0) FROM (SELECT sum(balance) FROM ledger GROUP BY account_id) sums"
	ctx, cancel := context.WithCancel(s.ctx)
	var readers sync.WaitGroup
	for name, pool := range map[string]*pgxpool.Pool{
		"total": s.source, "shard/0": s.shards[0], "shard/1": s.shards[1], "copy": s.combined,
	} {
		query := "SELECT (" + balances + "), 0"
		if !strings.HasPrefix(name, "shard") {
			query = "SELECT (" + balances + "), sum(credit) FROM ledger"
		}
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				var balance, credit int
				err := pool.QueryRow(s.ctx, query).Scan(&balance, &credit)
				if err != nil || balance != 0 || credit != 0 {
					s.Errorf("%s has the sums %d of balance and %d of credit, and error %v; expected 0",
						name, balance, credit, err)
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		readers.Wait()
	}
	s.Cleanup(stop)
	return stop
}

// transfer commits one random transaction on the write side, unless a handoff refuses it.
func (s ledgerSplit) transfer(random *rand.Rand) (isCommitted bool) {
	shard, rowCount := random.IntN(shardCount), []int{1, 1, 1, 3, 3, 40, 40, 400, ledgerRowCount / 2}[random.IntN(9)]
	first := 1 + random.IntN(ledgerRowCount-2*rowCount+1)
	update := func(column string, shard, amount, first int) string {
		return fmt.Sprintf("UPDATE ledger SET %[1]s = %[1]s + %d WHERE account_id = %d AND id >= %d AND id < %d;",
			column, amount, findShardKey(shard, 0), first, first+rowCount)
	}
	amount := 1 + random.IntN(100)
	withinAccount := update("balance", shard, amount, first) + update("balance", shard, -amount, first+rowCount)
	acrossAccounts := update("credit", shard, amount, first) + update("credit", 1-shard, -amount, first)
	commit := func(pool *pgxpool.Pool, statements string) bool {
		return pgx.BeginFunc(s.ctx, pool, func(tx pgx.Tx) error {
			_, err := tx.Exec(s.ctx, statements)
			return err
		}) == nil
	}
	return commit(s.source, withinAccount+acrossAccounts) || commit(s.shards[shard], withinAccount)
}

// terminateSinkSessions ends the open transactions of tablesplit in the database of pool.
func (s *split) terminateSinkSessions(pool *pgxpool.Pool) {
	s.exec(pool, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE datname = current_database() AND application_name = $1 AND backend_xid IS NOT NULL`, s.getMetadata())
}

func TestSumsAreInvariantUnderReaderRestartsAndHandoffs(t *testing.T) {
	const seed = 20
	s := newLedgerSplit(t, "")
	stopChecking := s.checkSums()
	transfers, faults := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	// runBesideTransfers calls action while count transfers commit.
	runBesideTransfers := func(count int, action func()) {
		var writer sync.WaitGroup
		var isStarted atomic.Bool
		writer.Go(func() {
			for count > 0 && s.ctx.Err() == nil {
				if s.transfer(transfers) {
					count--
					isStarted.Store(true)
				}
			}
		})
		defer writer.Wait()
		for !isStarted.Load() && s.ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Duration(faults.IntN(400)) * time.Millisecond)
		action()
	}
	for round := range 4 {
		runBesideTransfers(12, func() {
			s.stopStreams()
			s.startStreams()
		})
		runBesideTransfers(12, func() {
			for _, pool := range []*pgxpool.Pool{s.source, s.shards[0], s.shards[1], s.combined} {
				s.terminateSinkSessions(pool)
			}
		})
		runBesideTransfers(12, func() { s.handOff(round%2 == 0) })
	}
	s.assertConverged()
	stopChecking()
	if rejoinCount := s.countRejoins(); rejoinCount > 0 {
		t.Fatalf("the sinks rejoined the log %d times, expected no repair", rejoinCount)
	}
}

// The first parts conflict with the old values of the last, so the sink holds their rows within its transaction.
func TestLargeTransactionThatExchangesUniqueValuesIsAppliedInOneCommit(t *testing.T) {
	s := newLedgerSplit(t, `ALTER TABLE ledger ADD code int; UPDATE ledger SET code = id;
		ALTER TABLE ledger ADD UNIQUE (account_id, code) DEFERRABLE`)
	stopChecking := s.checkSums()
	// Only the rows from 3000 on get other codes, so the first violation is in a later part.
	s.exec(s.source, `UPDATE ledger SET balance = CASE WHEN id <= $1 / 2 THEN 1 ELSE -1 END,
		code = CASE WHEN id < 3000 THEN id ELSE 3000 + $1 - id END`, ledgerRowCount)
	s.assertConverged()
	stopChecking()
}

// The statistics say that the metadata tables are empty, so a join of them seems to need no index.
func TestStoringHeldRowsReadsEachOfThemAFewTimes(t *testing.T) {
	const rowCount = 2000
	s := newSplit(t, "codes", "account", fmt.Sprintf(`
		CREATE TABLE codes (account int, id int, code int, note text, PRIMARY KEY (account, id),
			UNIQUE (account, code) DEFERRABLE);
		INSERT INTO codes SELECT %d, id, id, repeat(md5(id::text), 60) FROM generate_series(1, %d) id`,
		findShardKey(0, 0), 2*rowCount)).start()
	s.handOff(true)
	for _, table := range []string{"held_row", "held_plain_version"} {
		s.exec(s.source, fmt.Sprintf("ALTER TABLE %[1]s.%[2]s SET (autovacuum_enabled = false); ANALYZE %[1]s.%[2]s",
			s.getMetadata(), table))
	}
	s.exec(s.shards[0], "UPDATE codes SET code = $1 + 1 - id", 2*rowCount)
	s.waitUntilShardsEqualSource()
	s.flushStatistics()
	const tables = " FROM pg_stat_user_tables WHERE relname IN ('held_row', 'held_plain_version')"
	s.assertQuery(s.source, fmt.Sprintf("SELECT min(n_tup_ins) >= %d", rowCount/5)+tables, "true")
	s.assertQuery(s.source, "SELECT sum(seq_tup_read + idx_tup_fetch) < 50 * sum(n_tup_ins)"+tables, "true")
}

// A shard's pool has three connections, of which large transactions get one.
func TestLargeTransactionWaitsWithoutAConnectionWhileOthersHaveHalfOfThePool(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.stopStreams()
	sink := s.stores[1].(change.AtomicSink)
	state, err := s.stores[1].GetState(s.ctx)
	requireNoError(t, err)
	applyFirstPart := func(ctx context.Context, readNextPart func() error) error {
		after := state.Cursors[0].Position
		version := change.Version{Epoch: change.InitialEpoch, Position: after + 1}
		record := change.Record{
			Kind: change.RecordReceipt, Position: after + 1, Origin: change.TotalLog, Version: version, Transaction: 1,
		}
		page := change.Page{After: after, Through: after + 1, Records: []change.Record{record}, IsPartial: true}
		_, err := sink.ApplyParts(ctx, &change.Batch{Log: change.TotalLog, ReaderTerm: s.term, Page: page}, readNextPart)
		return err
	}
	// The second round needs the permit that the first has released.
	for range 2 {
		var secondErr error
		_ = applyFirstPart(s.ctx, func() error {
			ctx, cancel := context.WithTimeout(s.ctx, 100*time.Millisecond)
			defer cancel()
			secondErr = applyFirstPart(ctx, func() error { return errEnough })
			return errEnough
		})
		if secondErr == nil || !strings.Contains(secondErr.Error(), "wait for the large transactions") {
			t.Fatalf("the second transaction returned error %v, expected a timeout before it took a connection", secondErr)
		}
	}
}

// truncatedSource has a log of which a reader gets only the first transactions.
type truncatedSource struct {
	*postgres.Source
	// transactionCount is the number of transactions with changes that Tail delivers.
	transactionCount int
}

func (s truncatedSource) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	remainingCount := s.transactionCount
	return s.Source.Tail(ctx, after, func(page change.Page) error {
		end := 0
		for ; remainingCount > 0 && end < len(page.Records); remainingCount-- {
			end += change.FindTransactionEnd(page.Records[end:])
		}
		if remainingCount > 0 {
			return receive(page)
		}
		page.Records, page.Through = page.Records[:end], page.Records[end-1].Position
		if err := receive(page); err != nil {
			return err
		}
		<-ctx.Done()
		return ctx.Err()
	})
}

// The reader finds the later transaction's row when it looks up the body that the first update of parcel 1 kept.
func TestTransactionIsWholeAlthoughItsTOASTValuesWereReplaced(t *testing.T) {
	t.Parallel()
	const summary = `SELECT array_agg(concat_ws(' ', id, status, md5(body)) ORDER BY id)
		FROM parcels WHERE account_id = 1`
	for name, test := range map[string]struct {
		first, later string
		// isMerged means that the two transactions arrive as one.
		isMerged bool
	}{
		"updated": {first: "status = 'held'",
			later: "UPDATE parcels SET status = 'sent', body = build_body(0) WHERE id = 1"},
		"new body": {first: "status = 'held'", later: "UPDATE parcels SET body = build_body(0) WHERE id = 1"},
		"deleted":  {first: "status = 'held'", later: "DELETE FROM parcels WHERE id = 1"},
		"changed key": {first: "id = id + 100",
			later: "UPDATE parcels SET status = 'sent' WHERE id = 101", isMerged: true},
	} {
		t.Run(name, func(t *testing.T) {
			const setup = narrowParcelsSetup + "; UPDATE parcels SET account_id = 1 WHERE id < 4"
			s := newSplit(t, "parcels", "account_id", setup).start()
			s.waitUntilCaughtUp()
			s.stopStreams()
			shard := s.shards[pgroute.ComputeShard("1", shardCount)]
			before := s.queryText(shard, summary)
			s.exec(s.source, "UPDATE parcels SET "+test.first+" WHERE account_id = 1")
			expected := s.queryText(s.source, summary)
			s.exec(s.source, test.later)
			if test.isMerged {
				expected = s.queryText(s.source, summary)
			}
			s.topology.Total = truncatedSource{s.total, 1}
			s.startStreams()
			s.waitForQuery(shard, "("+summary+")::text <> '"+before+"'", "true")
			s.assertQuery(shard, summary, expected)
			s.stopStreams()
			s.topology.Total = s.total
			s.startStreams()
			s.assertConverged()
		})
	}
}
