package source

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const reconnectDelay = 200 * time.Millisecond

// Listener receives the notifications of one database. It has a connection only while it has channels.
type Listener struct {
	source  *Source
	deliver func(*pgconn.Notification)
	// reportGap is called when the Listener listens again after it may have missed notifications.
	reportGap func()
	hasGap    atomic.Bool

	mutex sync.Mutex
	// confirmed has those of channels on which the connection listens.
	channels, confirmed []string
	isRunning           bool
	// interrupt ends the wait for a notification.
	interrupt context.CancelFunc
	// changed is closed and replaced when confirmed changes.
	changed chan struct{}
}

// NewListener returns a Listener that calls deliver and reportGap from one goroutine.
func (s *Source) NewListener(deliver func(*pgconn.Notification), reportGap func()) *Listener {
	return &Listener{source: s, deliver: deliver, reportGap: reportGap, interrupt: func() {}, changed: make(chan struct{})}
}

// SetChannels replaces the channels without waiting.
func (l *Listener) SetChannels(channels []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	channels = slices.Sorted(slices.Values(channels))
	if slices.Equal(channels, l.channels) {
		return
	}
	l.channels = channels
	l.confirmed = slices.DeleteFunc(slices.Clone(l.confirmed),
		func(old string) bool { return !slices.Contains(channels, old) })
	l.interrupt()
	if !l.isRunning {
		l.isRunning = true
		go l.run()
	}
}

// AwaitChannel returns once the Listener listens on channel, or ctx has ended.
func (l *Listener) AwaitChannel(ctx context.Context, channel string) {
	for {
		l.mutex.Lock()
		isConfirmed, changed := slices.Contains(l.confirmed, channel), l.changed
		l.mutex.Unlock()
		if isConfirmed {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			l.hasGap.Store(true)
			return
		}
	}
}

func (l *Listener) confirm(channels []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	close(l.changed)
	l.confirmed, l.changed = channels, make(chan struct{})
}

func (l *Listener) run() {
	for {
		if isDone := l.serveConnection(); isDone {
			return
		}
		l.confirm(nil)
		l.hasGap.Store(true)
		wait.Sleep(l.source.lifetime, reconnectDelay)
	}
}

// takeChannels returns the channels, and a context that ends when they change. The Listener stops if there are none.
func (l *Listener) takeChannels() ([]string, context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.interrupt()
	ctx, cancel := context.WithCancel(l.source.lifetime)
	l.interrupt, l.isRunning = cancel, len(l.channels) > 0 && ctx.Err() == nil
	if !l.isRunning {
		l.hasGap.Store(false)
		return nil, ctx
	}
	return l.channels, ctx
}

// serveConnection returns false if the connection has failed.
func (l *Listener) serveConnection() (isDone bool) {
	channels, current := l.takeChannels()
	if channels == nil {
		return true
	}
	lifetime, config := l.source.lifetime, l.source.pool.Config().ConnConfig.Config.Copy()
	config.OnNotification = func(_ *pgconn.PgConn, notification *pgconn.Notification) { l.deliver(notification) }
	// An ended context must interrupt only the read.
	config.BuildContextWatcherHandler = newDeadlineHandler
	connection, err := pgconn.ConnectConfig(lifetime, config)
	if err != nil {
		return false
	}
	defer connection.Close(lifetime)
	for ; channels != nil; channels, current = l.takeChannels() {
		// One transaction replaces the channels, so none that stays has a gap.
		command := "UNLISTEN *"
		for _, channel := range channels {
			command += "; LISTEN " + pgx.Identifier{channel}.Sanitize()
		}
		if _, err := connection.Exec(lifetime, command).ReadAll(); err != nil {
			return false
		}
		if l.confirm(channels); l.hasGap.Swap(false) {
			l.reportGap()
		}
		for current.Err() == nil {
			if connection.WaitForNotification(current) != nil && current.Err() == nil {
				return false
			}
		}
	}
	return true
}

func newDeadlineHandler(connection *pgconn.PgConn) ctxwatch.Handler {
	return &pgconn.DeadlineContextWatcherHandler{Conn: connection.Conn()}
}
