package generated

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/system/wait"
	"github.com/tablesplit/tablesplit/pgroute"
)

// application is the writers of a table, and a reader of each of its copies.
type application struct {
	*deployment
	table   *table
	writers []*writer
	// archives are the accounts of the partitions that come and go.
	archives []*account
}

// newApplication inserts the first rows into the source's table.
func newApplication(d *deployment, t *table, seed uint64) *application {
	a := &application{deployment: d, table: t}
	var shards []pgroute.Table
	for _, shard := range d.shards {
		shards = append(shards, pgroute.Table{Database: shard.Pool, Schema: shard.Schema})
	}
	for index := range writerCount {
		w := &writer{index: index, table: t, random: rand.New(rand.NewPCG(seed, uint64(1+index)))}
		w.router = pgroute.New(t.name, pgroute.Table{Database: d.source.Pool}, shards)
		for i := range accountsPerWriter {
			number := index*accountsPerWriter + i
			owned := a.newAccount(number)
			d.executeSQL(d.source, t.expandName(t.buildInsert(w.random, quoteLiteral(owned.key), number, "NULL")))
			w.accounts = append(w.accounts, owned)
		}
		for offset := range numbersPerWriter * 9 / 10 {
			key, number := pickElement(w.random, w.accounts).key, permanentRowCount+index*numbersPerWriter+offset
			d.executeSQL(d.source, t.expandName(t.buildInsert(w.random, quoteLiteral(key), number, "NULL")))
		}
		a.writers = append(a.writers, w)
	}
	for i := range accountsPerWriter {
		a.archives = append(a.archives, a.newAccount(permanentRowCount+i))
	}
	return a
}

func (a *application) newAccount(number int) *account {
	created, query := &account{}, "SELECT "+a.table.shardKey.buildValue(fmt.Sprint(number))+"::text"
	requireNoError(a.T, a.source.QueryRow(a.Context(), query).Scan(&created.key))
	return created
}

func (a *application) listAccounts() []*account {
	accounts := slices.Clone(a.archives)
	for _, w := range a.writers {
		accounts = append(accounts, w.accounts...)
	}
	return accounts
}

// readInitialRows takes the source's rows as the committed ones.
func (a *application) readInitialRows() {
	for _, owned := range a.listAccounts() {
		var err error
		owned.rows, err = owned.readRows(a.Context(), a.source, a.table)
		requireNoError(a.T, err)
	}
}

// loadOptions say what is valid during a step.
type loadOptions struct {
	// movesRows means that the total table is the write side of every shard throughout.
	movesRows bool
	// isFilling means that a copy may lack rows.
	isFilling bool
}

// runUnderLoad calls step while the writers run, with some commits before and after it. It then compares the copies.
func (a *application) runUnderLoad(options loadOptions, step func(waitForCommits func())) {
	a.Helper()
	const commitsPerWait = 60
	var clients sync.WaitGroup
	var commitCount atomic.Int64
	running, stop := context.WithCancel(a.Context())
	repeat := func(interval time.Duration, action func(context.Context) error) {
		clients.Go(func() {
			for wait.Sleep(running, interval) {
				// Cancelling a commit would leave its outcome unknown.
				ctx, cancel := context.WithTimeout(a.Context(), *stepTimeout)
				if err := action(ctx); err != nil {
					a.Error(err)
					stop()
				}
				cancel()
			}
		})
	}
	defer clients.Wait()
	defer stop()
	for _, w := range a.writers {
		repeat(10*time.Millisecond, func(ctx context.Context) error {
			isCommitted, err := w.runTransaction(ctx, options.movesRows)
			if isCommitted {
				commitCount.Add(1)
			}
			return err
		})
	}
	for _, observed := range a.listCopies() {
		if revisions := map[int]int{}; !options.isFilling {
			repeat(25*time.Millisecond, func(ctx context.Context) error { return a.observeCopy(ctx, observed, revisions) })
		}
	}
	waitForCommits := func() {
		target := commitCount.Load() + commitsPerWait
		requireNoError(a.T, retryUntilTimeout(func() error {
			if count := commitCount.Load(); count < target && running.Err() == nil {
				return fmt.Errorf("the writers have committed %d transactions, expected %d", count, target)
			}
			return nil
		}))
	}
	waitForCommits()
	step(waitForCommits)
	waitForCommits()
	stop()
	if clients.Wait(); a.Failed() {
		a.FailNow()
	}
	a.compareCopies()
}

// observeCopy checks that a copy satisfies its constraint, and that no permanent row is missing or older than
// in revisions, which it updates.
func (a *application) observeCopy(ctx context.Context, observed *tableCopy, revisions map[int]int) error {
	var duplicateCount int
	var current map[int]int
	err := observed.QueryRow(ctx, a.table.expandName(`SELECT count(code) - count(DISTINCT code),
		json_object_agg(number, revision) FILTER (WHERE number < $1) FROM @`), permanentRowCount).
		Scan(&duplicateCount, &current)
	if err != nil {
		return fmt.Errorf("%s: %w", observed.name, err)
	}
	if duplicateCount > 0 && a.table.hasUniqueCodes && observed != a.combined {
		return fmt.Errorf("%s has %d duplicate codes, which its constraint forbids", observed.name, duplicateCount)
	}
	for number, previous := range revisions {
		if revision, exists := current[number]; !exists || revision < previous {
			return fmt.Errorf("%s showed revision %d of row %d, and now has the revisions %v",
				observed.name, previous, number, current)
		}
	}
	for number, revision := range current {
		revisions[number] = revision
	}
	return nil
}

// compareCopies checks that every copy has exactly the committed rows once it has caught up.
func (a *application) compareCopies() {
	a.Helper()
	a.runCommand("wait --until caught-up")
	expectedCounts := map[*tableCopy]int{}
	for _, owned := range a.listAccounts() {
		for _, compared := range []*tableCopy{a.source, a.combined, a.shards[pgroute.ComputeShard(owned.key, shardCount)]} {
			expectedCounts[compared] += len(owned.rows)
			if err := owned.checkRows(a.Context(), compared, a.table); err != nil {
				if difference, isDifference := errors.AsType[*differenceError](err); isDifference {
					a.logRow(difference.number)
				}
				a.Fatalf("%s: %v", compared.name, err)
			}
		}
	}
	for _, compared := range a.listCopies() {
		var count int
		requireNoError(a.T, compared.QueryRow(a.Context(), a.table.expandName("SELECT count(*) FROM @")).Scan(&count))
		if count != expectedCounts[compared] {
			a.Fatalf("%s has %d rows, expected %d", compared.name, count, expectedCounts[compared])
		}
	}
}

func (a *application) logRow(number int) {
	query := a.table.expandName(`SELECT regexp_replace(ROW(whole.*)::text, '([0-9a-f]{40})[0-9a-f]+', '\1...', 'g')
		FROM @ whole WHERE number = $1`)
	for _, logged := range a.listCopies() {
		rows, _ := logged.Query(a.Context(), query, number)
		texts, err := pgx.CollectRows(rows, pgx.RowTo[string])
		a.Logf("%s has %q, error %v", logged.name, texts, err)
	}
}
