package migrate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// DDL runs on the total table, which lags the write sides, and whose locks do not hold their writers. So a migration that
// depends on the rows first pauses the write sides, and waits for the total table. While a shard has an unexpired row in
// write_pause, check_shard() raises TS002, as it does during a handoff.
//
// Invariant: a pause that has expired is never renewed. So if prepareCommit succeeds, no shard has taken a write since
// pauseWrites. The shard's alteration ends the pause in its own transaction. That of a lost process expires.

const (
	pauseRenewalInterval, pauseLifetime = time.Second, 10 * time.Second
	// committedPauseLifetime lets a splitter take over the migration of a process that ends right after the commit.
	committedPauseLifetime = 20 * time.Second
	// unneededPauseTimeout is for one statement of a client, or for the time between two.
	unneededPauseTimeout = 3 * time.Second
	// catchUpTimeout precedes a pause. pausedCatchUpTimeout is for the rest of the lag, while the application waits.
	catchUpTimeout, pausedCatchUpTimeout = 10 * time.Second, 5 * time.Second

	// The update replaces the sessions' proofs, and fails the transactions whose snapshot lacks the pause.
	insertPause = `BEGIN; SET LOCAL lock_timeout = '500ms'; SELECT {meta}.drain_writers(NULL);
		DELETE FROM {meta}.write_pause WHERE expires_at < clock_timestamp();
		INSERT INTO {meta}.write_pause VALUES ('%s', clock_timestamp() + interval '%s');
		UPDATE {meta}.ownership SET epoch = epoch; COMMIT`
	// The margin covers the time until the commit.
	renewPause = `UPDATE {meta}.write_pause SET expires_at = greatest(expires_at, clock_timestamp() + $2),
		transaction_id = coalesce(nullif($3, '')::xid8, transaction_id) WHERE id = $1 AND expires_at > clock_timestamp() + interval '1s'`
	// endedPauses has those whose transactions had ended in the source's snapshot $1.
	endedPauses = "{meta}.write_pause WHERE pg_visible_in_snapshot(transaction_id, $1::text::pg_snapshot)"
)

// ErrStaleRows means that a migration depends on rows that the total table may lack.
var ErrStaleRows = errors.New("the migration reads or constrains rows, and the total table may lack a write of a shard")

// AwaitTotalFunc returns once the total table has every commit of the shards, apart from the rows of heldTables.
type AwaitTotalFunc = func(context.Context) (heldTables []string, err error)

// writePause is the pause of every write side. The total table had all their rows when pauseWrites returned it.
type writePause struct {
	id          string
	stores      []*meta.Store
	stopRenewal context.CancelFunc
	// idleTimer releases a pause that nothing is known to need. It is nil otherwise.
	idleTimer *time.Timer
}

// relax makes the pause, which may be nil, end after unneededPauseTimeout unless retain precedes that.
func (p *writePause) relax() {
	if p != nil && p.idleTimer == nil {
		p.idleTimer = time.AfterFunc(unneededPauseTimeout, p.release)
	}
}

// retain reverses relax. It returns nil if the pause has ended, and otherwise p.
func (p *writePause) retain() *writePause {
	if p == nil || p.idleTimer != nil && !p.idleTimer.Stop() {
		return nil
	}
	p.idleTimer = nil
	return p
}

// catchUpTotal returns ErrStaleRows unless the total table gets every earlier commit within timeout.
func (m Migrator) catchUpTotal(ctx context.Context, timeout time.Duration) error {
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for backoff := (wait.Backoff{MinDelay: 5 * time.Millisecond, MaxDelay: 100 * time.Millisecond}); ; {
		heldTables, err := m.awaitTotal(attemptContext)
		switch {
		case err == nil && len(heldTables) > 0:
			return fmt.Errorf("%w: it holds back a row of table %q, which `tablesplit status` shows", ErrStaleRows, heldTables[0])
		case err == nil:
			return nil
		case backoff.Sleep(attemptContext):
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			return fmt.Errorf("%w: it has not caught up within %s, and `tablesplit status` shows its lag", ErrStaleRows, timeout)
		}
	}
}

// pauseWrites pauses all of stores, or none. Like a table lock, it waits for the transactions that use them.
func (m Migrator) pauseWrites(ctx context.Context, stores []*meta.Store) (p *writePause, err error) {
	err = conn.RetryWhileLocked(ctx, func() error {
		renewalContext, stopRenewal := context.WithCancel(m.cluster.Total.Lifetime)
		p = &writePause{id: rand.Text(), stores: stores, stopRenewal: stopRenewal}
		go p.renewContinuously(renewalContext)
		err := p.execute(ctx, fmt.Sprintf(insertPause, p.id, pauseLifetime), nil)
		if err == nil {
			err = m.catchUpTotal(ctx, pausedCatchUpTimeout)
		}
		if err != nil {
			p.release()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return p, nil
}

// execute runs statement on each store. It returns errNoRow, unless that is nil, if the statement changes nothing in one.
func (p *writePause) execute(ctx context.Context, statement string, errNoRow error, arguments ...any) error {
	return forEachByDatabase(p.stores, func(_ int, store *meta.Store) error {
		return connectInDatabase(ctx, store, func(connection *pgx.Conn) error {
			result, err := connection.Exec(ctx, store.Expand(statement), arguments...)
			if err == nil && result.RowsAffected() == 0 {
				return errNoRow
			}
			return err
		})
	})
}

func (p *writePause) renewContinuously(ctx context.Context) {
	for wait.Sleep(ctx, pauseRenewalInterval) {
		// A canceled query would cost its connection.
		attemptContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), pauseLifetime)
		_ = p.execute(attemptContext, renewPause, nil, p.id, pauseLifetime, "") // prepareCommit notices an expiry.
		cancel()
	}
}

// prepareCommit precedes the commit of the source's transaction. sides has the present write sides.
func (p *writePause) prepareCommit(ctx context.Context, transactionID string, sides []writeSide) error {
	if slices.ContainsFunc(sides, func(side writeSide) bool { return !slices.Contains(p.stores, side.Store) }) {
		return fmt.Errorf("%w: a shard was cut over meanwhile", ErrStaleRows)
	}
	errExpired := fmt.Errorf("%w: the pause of its writes has expired", ErrStaleRows)
	return p.execute(ctx, renewPause, errExpired, p.id, committedPauseLifetime, transactionID)
}

// release ends the pause, which may be nil.
func (p *writePause) release() {
	if p == nil {
		return
	}
	p.stopRenewal()
	ctx, cancel := context.WithTimeout(context.Background(), pauseLifetime)
	defer cancel()
	_ = p.execute(ctx, "DELETE FROM {meta}.write_pause WHERE id = $1", nil, p.id) // It expires otherwise.
}

// readSourceSnapshot precedes the read of a blueprint, which then has the changes of each transaction that is visible in
// the result. It returns "" if the source is the built-in store.
func (m Migrator) readSourceSnapshot(ctx context.Context) (snapshot string, err error) {
	if source := m.cluster.Total; source != nil {
		err = source.Pools.Connect(ctx, source.Pools.Sink, func(connection *pgx.Conn) error {
			return connection.QueryRow(ctx, "SELECT pg_current_snapshot()::text").Scan(&snapshot)
		})
	}
	return snapshot, err
}

// endPauses gives a paused write side the constraints that read every row, and lets it take writes from the commit on.
func (a *copyAlteration) endPauses(ctx context.Context) error {
	if a.sourceSnapshot == "" {
		return nil
	}
	var isPaused bool
	query := a.store.Expand("SELECT EXISTS (SELECT FROM " + endedPauses + " AND expires_at > clock_timestamp())")
	if err := a.connection.QueryRow(ctx, query, a.sourceSnapshot).Scan(&isPaused); !isPaused {
		return err
	}
	if _, err := a.connection.Exec(ctx, "SET LOCAL statement_timeout = 0"); err != nil {
		return err
	}
	if err := a.installer.ApplyConstraints(ctx); err != nil {
		return err
	}
	_, err := a.connection.Exec(ctx, a.store.Expand("DELETE FROM "+endedPauses), a.sourceSnapshot)
	return err
}
