package capture

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	leafPublicationSuffix = "_leaves"
	// AllPublications includes those of needs_leaf_publication() and guard_partitions().
	AllPublications = "{meta}, {meta}" + leafPublicationSuffix + ", {meta}_logged"

	// terminationDelay lets whoever has terminated the WAL sender drop the slot. pg_terminate_backend polls for 100 ms.
	terminationDelay = 250 * time.Millisecond
	adminShutdown    = "57P01"
)

// streamFormat is what the sessions of one multiplexer have in common.
type streamFormat struct {
	// serverStart is the result of serverStartColumn.
	serverStart                 string
	isText, hasLeafPublications bool
}

// multiplexer decodes a database's WAL once, for all its logs (R21). See journal/one-slot-per-database.md.
//
// The main sender fills a feed for each log. If a session needs a transaction that its feed lacks and the main sender
// has passed, a second sender replays it from a temporary copy of the slot, until the feed can return to the main one.
// So no log waits for another's backlog. The multiplexer ends with its last session, or with an error of the main
// sender, after which the feeds may have commits that the server has lost.
type multiplexer struct {
	group *slotGroup
	// store is that of the first session. Any store of the group reaches the database.
	store     *meta.Store
	format    streamFormat
	startTime time.Time
	// lifetime's cause is the error of every session.
	lifetime context.Context
	stop     context.CancelCauseFunc
	senders  sync.WaitGroup

	replayNeeded wait.Signal
	// needsConfirmation is set when a log's start_lsn has moved.
	needsConfirmation atomic.Bool
	barriers          wait.SharedCall[barrier]
	// hasBarrier keeps the main sender from pausing.
	hasBarrier atomic.Bool

	// mutex guards the fields below, and each feed. It is never held during I/O.
	mutex sync.Mutex
	feeds map[*meta.Store]*logFeed
	// main is nil while it is being replaced.
	main         *walSender
	sessionCount int
}

// subscribe returns the feed of store from startLSN on. The caller must pass it to unsubscribe.
func (g *slotGroup) subscribe(
	store *meta.Store, messagePrefix string, startLSN pglogrepl.LSN, format streamFormat,
) (*multiplexer, *logFeed) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	m := g.multiplexer
	if m != nil && m.format != format {
		m.stop(failure.New(failure.Unavailable, "the server or a column type of %s has changed", store.Name))
	}
	if m != nil && m.lifetime.Err() == nil {
		return m, m.addSession(store, messagePrefix, startLSN)
	}
	next := &multiplexer{
		group: g, store: store, format: format, startTime: time.Now(), replayNeeded: wait.NewSignal(),
		feeds: map[*meta.Store]*logFeed{},
	}
	next.lifetime, next.stop = context.WithCancelCause(store.Lifetime)
	feed := next.addSession(store, messagePrefix, startLSN)
	next.senders.Go(func() {
		if m != nil {
			m.senders.Wait()
			if conn.HasSQLState(context.Cause(m.lifetime), adminShutdown) {
				wait.Sleep(next.lifetime, terminationDelay)
			}
		}
		next.stop(next.runMainSender(next.lifetime))
	})
	next.senders.Go(func() { next.runReplaySender(next.lifetime) })
	g.multiplexer = next
	return next, feed
}

func (m *multiplexer) addSession(store *meta.Store, messagePrefix string, startLSN pglogrepl.LSN) *logFeed {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sessionCount++
	feed := m.feeds[store]
	if feed == nil || feed.messagePrefix != messagePrefix || feed.isSubscribed {
		m.removeFeed(feed, m.newRestartError())
		feed = newLogFeed(store, messagePrefix, startLSN)
		m.feeds[store] = feed
	} else if startLSN < feed.firstLSN {
		feed.reset(startLSN)
	}
	feed.skipTo(startLSN)
	feed.isSubscribed, feed.isIdle = true, true
	feed.wakeup.Notify()
	if feed.sender == nil && !m.attachToMain(feed) {
		m.replayNeeded.Notify()
	}
	return feed
}

// unsubscribe ends a session. If it was the last, the senders have ended when it returns.
func (m *multiplexer) unsubscribe(feed *logFeed) {
	m.group.mutex.Lock()
	m.mutex.Lock()
	feed.isSubscribed, feed.readCount, feed.unreadBytes = false, 0, feed.byteCount
	feed.flush.notifyWaiters()
	feed.flush = flushProgress{}
	if sender := feed.sender; sender != nil && sender.isReplay {
		feed.detach()
		m.mergeReplay(sender)
	}
	m.sessionCount--
	isLast := m.sessionCount == 0
	if isLast {
		m.stop(context.Canceled)
		clear(m.feeds)
	}
	m.mutex.Unlock()
	m.group.mutex.Unlock()
	if isLast {
		m.senders.Wait()
	}
}

// removeFeed fails the session of feed, which may be nil, with err.
func (m *multiplexer) removeFeed(feed *logFeed, err error) {
	if feed == nil || m.feeds[feed.store] != feed {
		return
	}
	feed.detach()
	feed.err = err
	feed.wakeup.Notify()
	delete(m.feeds, feed.store)
}

// feedRead is the result of readFeed.
type feedRead struct {
	entries []feedEntry
	// completeLSN follows every commit that the session has had.
	completeLSN pglogrepl.LSN
	// endsPage means that the session must now deliver its page. The next entry wakes it.
	endsPage bool
}

// readFeed returns the unread entries. isDue means that the session's page interval has ended.
func (m *multiplexer) readFeed(feed *logFeed, isDue bool) (feedRead, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	read := feedRead{entries: feed.takeUnread(), completeLSN: feed.getCompleteLSN(), endsPage: isDue}
	if requested := feed.flush.requestedLSN; requested != 0 && requested <= read.completeLSN {
		feed.flush.requestedLSN, read.endsPage = 0, true
	}
	isEmpty := len(read.entries) == 0
	feed.isIdle = read.endsPage || feed.isIdle && isEmpty
	if len(m.group.members) == 1 {
		feed.dropEntries(feed.readCount) // No later session can read them, because the multiplexer ends with this one.
	}
	if !isEmpty {
		return read, nil
	}
	return read, cmp.Or(feed.err, context.Cause(m.lifetime))
}

// listFeeds returns the feeds in the order of their logs. The caller holds the mutex.
func (m *multiplexer) listFeeds() []*logFeed {
	return slices.SortedFunc(maps.Values(m.feeds), func(a, b *logFeed) int {
		return int(a.store.Options.Log - b.store.Options.Log)
	})
}

func (m *multiplexer) connect(ctx context.Context, use func(*pgx.Conn) error) error {
	return m.group.members[0].getHead().Connect(ctx, use)
}

func (m *multiplexer) newRestartError() error {
	return newRenumberedError(meta.LogHead{Store: m.store})
}

var errPublicationsChanged = errors.New("the main sender needs other publications")
