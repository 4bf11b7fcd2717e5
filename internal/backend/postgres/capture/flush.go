package capture

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// flushPollInterval applies while a log is between two sessions.
const flushPollInterval = 10 * time.Millisecond

// selectBarrier returns an LSN that follows every earlier commit. The server sends only WAL that is flushed, and an
// asynchronous commit is visible before that, so it commits a message if there is any other.
const selectBarrier = `SELECT CASE WHEN pg_current_wal_insert_lsn() <= flush_lsn THEN flush_lsn
		ELSE pg_logical_emit_message(true, 'tablesplit_barrier', '') END::text,
	set_config('synchronous_commit', 'local', true), ` + serverStartColumn + `, ` + storageVersionColumn + `
	FROM pg_current_wal_flush_lsn() flush_lsn`

// storageVersionColumn changes with the DDL that can change a database's rows without its logs having them: that of
// partitions and publications, and a rewrite of a published table.
const storageVersionColumn = `concat_ws(' ',
	(SELECT count(*) || ' ' || sum(i.xmin::text::int8 + relfilenode::int8) FROM pg_inherits i
		JOIN pg_class ON oid = inhrelid WHERE relkind IN ('r', 'p') AND relpersistence <> 't'),
	(SELECT count(*) || ' ' || sum(xmin::text::int8) FROM pg_publication),
	(SELECT count(*) || ' ' || sum(r.xmin::text::int8 + relfilenode::int8) FROM pg_publication_rel r
		JOIN pg_class c ON c.oid = prrelid))`

// barrier is the result of selectBarrier.
type barrier struct {
	lsn            pglogrepl.LSN
	storageVersion string
}

var errSessionEnded = errors.New("the session has ended")

// flushProgress is how far a feed's session has delivered its pages. The multiplexer's mutex guards it.
type flushProgress struct {
	// deliveredLSN follows every commit that the session has delivered, the last record of which is at position.
	// It is 0 until the session has found its position.
	deliveredLSN pglogrepl.LSN
	position     uint64
	// requestedLSN, unless 0, makes the session end its page once it has decoded the commits before it.
	requestedLSN pglogrepl.LSN
	// reported, unless nil, is closed at the next change.
	reported chan struct{}
}

func (p *flushProgress) notifyWaiters() {
	if p.reported != nil {
		close(p.reported)
		p.reported = nil
	}
}

// recordPosition follows the end of the last whole transaction with a record. A quiet log's markers leave it alone.
type recordPosition struct {
	position  uint64
	isPartial bool
}

func (p *recordPosition) addPage(page *change.Page) {
	if !page.IsPartial && (p.isPartial || len(page.Records) > 0) {
		p.position = page.Through
	}
	p.isPartial = page.IsPartial
}

// FlushTail implements change.FlushableLog. The logs of a database share one statement, and a log that has no change
// to deliver costs nothing more.
func (l *LogTailer) FlushTail(ctx context.Context, commitTime time.Time) (position uint64, err error) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, flushPollInterval) {
		if session := l.session.Load(); session != nil {
			position, err := session.flushCommits(ctx, commitTime)
			if !errors.Is(err, errSessionEnded) {
				return position, err
			}
		} else if position := l.dormantPosition.Load(); position != nil {
			user, err := l.Slot.observeLog(ctx, commitTime)
			if err != nil || user.isDormant(*position) {
				return *position, err
			}
		}
	}
	return 0, ctx.Err()
}

func (t *tailSession) flushCommits(ctx context.Context, commitTime time.Time) (position uint64, err error) {
	m := t.multiplexer
	passed, err := m.barriers.GetResult(ctx, commitTime, m.passBarrier)
	if m.lifetime.Err() != nil {
		return 0, errSessionEnded
	} else if err != nil {
		return 0, err
	}
	// The heartbeat would notice such DDL only seconds later.
	if passed.storageVersion != *t.storageVersion.Load() {
		if err := t.tailer.Alterations.CheckDescription(ctx); err != nil {
			return 0, err
		}
		if err := t.progress.requireCurrent(ctx); err != nil {
			return 0, err
		}
		t.storageVersion.Store(&passed.storageVersion)
	}
	return m.flushFeed(ctx, t.feed, passed.lsn)
}

func (l *LogTailer) readStorageVersion(ctx context.Context) (version string, err error) {
	err = l.Slot.getHead().Connect(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, "SELECT "+storageVersionColumn).Scan(&version)
	})
	return version, err
}

func (m *multiplexer) flushFeed(ctx context.Context, feed *logFeed, barrierLSN pglogrepl.LSN) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for flush := &feed.flush; feed.isSubscribed && feed.err == nil; {
		hasAll := feed.getCompleteLSN() >= barrierLSN && feed.lastEntryLSN < flush.deliveredLSN
		if hasAll || flush.deliveredLSN >= barrierLSN {
			return flush.position, nil
		}
		if flush.requestedLSN == 0 || barrierLSN < flush.requestedLSN {
			flush.requestedLSN = barrierLSN
			feed.wakeup.Notify()
		}
		if flush.reported == nil {
			flush.reported = make(chan struct{})
		}
		reported := flush.reported
		m.mutex.Unlock()
		wait.Signal(reported).Wait(ctx)
		m.mutex.Lock()
		if ctx.Err() != nil {
			return 0, ctx.Err()
		}
	}
	return 0, errSessionEnded
}

// passBarrier returns an LSN that follows every commit from before the call, once the main sender has routed them.
// If that takes long, it returns earlier, and each feed is then waited for by itself.
func (m *multiplexer) passBarrier() (result barrier, err error) {
	ctx, cancel := context.WithTimeout(m.lifetime, conn.LostHostTimeout)
	defer cancel()
	m.hasBarrier.Store(true)
	defer m.hasBarrier.Store(false)
	var serverStart string
	err = m.connect(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, selectBarrier).Scan(&result.lsn, nil, &serverStart, &result.storageVersion)
	})
	if err != nil {
		return result, err
	} else if serverStart != m.format.serverStart {
		return result, m.newRestartError()
	}
	passed := wait.NewSignal()
	m.mutex.Lock()
	sender := m.main
	isPending := sender != nil && sender.completeLSN < result.lsn
	if isPending {
		sender.barrierLSN, sender.barrierPassed = result.lsn, passed
	}
	m.mutex.Unlock()
	if isPending {
		sender.endPause()
		passed.WaitAtMost(ctx, heartbeatInterval)
	}
	return result, nil
}

// reportDelivery records that the session of feed has delivered every commit before lsn.
func (m *multiplexer) reportDelivery(feed *logFeed, lsn pglogrepl.LSN, position uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	feed.flush.deliveredLSN, feed.flush.position = lsn, position
	feed.flush.notifyWaiters()
}
