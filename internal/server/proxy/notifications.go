package proxy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// A client listens on the source, but a trigger of a co-located table notifies in a shard's database. So the proxy
// listens there on each channel that a client has named, and passes the notifications on.

const (
	// subscriptionTimeout is how long a LISTEN waits for the shards' databases.
	subscriptionTimeout = 2 * time.Second
	// maxQueuedNotificationBytes limits what waits for a session's transaction to end.
	maxQueuedNotificationBytes = 16 << 20
)

// subscriptions has, for each channel, the sessions that may listen on it.
type subscriptions struct {
	mutex    sync.Mutex
	sessions map[string]map[*session]bool
}

// listenerState is a session's part of the relay.
type listenerState struct {
	// requested has the channels of its LISTENs. channels has those that the last probe has confirmed.
	requested, channels []string
	queue               []*pgconn.Notification
	queuedBytes         int
	// isWriting means that notifications are being written, during which the session sends nothing to a server.
	isWriting bool
}

// subscribe precedes a LISTEN.
func (s *session) subscribe(channel string) error {
	listener, p := &s.routing.listener, s.proxy
	if slices.Contains(listener.requested, channel) {
		return nil
	}
	listener.requested = append(listener.requested, channel)
	p.updateSubscriptions(s, []string{channel}, true)
	return s.runUnlocked(func() error {
		ctx, cancel := context.WithTimeout(p.lifetime, subscriptionTimeout)
		defer cancel()
		for _, shards := range p.databases[1:] {
			shards.listener.AwaitChannel(ctx, channel)
		}
		return nil
	})
}

func (p *Proxy) updateSubscriptions(s *session, channels []string, isAdded bool) {
	if len(channels) == 0 {
		return
	}
	all := &p.subscriptions
	all.mutex.Lock()
	defer all.mutex.Unlock()
	for _, channel := range channels {
		if all.sessions[channel] == nil {
			all.sessions[channel] = map[*session]bool{}
		}
		if all.sessions[channel][s] = true; !isAdded {
			delete(all.sessions[channel], s)
		}
		if len(all.sessions[channel]) == 0 {
			delete(all.sessions, channel)
		}
	}
	current := slices.Collect(maps.Keys(all.sessions))
	for _, shards := range p.databases[1:] {
		shards.listener.SetChannels(current)
	}
}

// confirmChannels follows a probe of the connection to the source.
func (s *session) confirmChannels(channels []string) {
	listener := &s.routing.listener
	listener.channels = channels
	if s.isProcessing {
		// A later LISTEN may be on its way.
		return
	}
	ended := slices.DeleteFunc(listener.requested,
		func(channel string) bool { return slices.Contains(channels, channel) })
	s.proxy.updateSubscriptions(s, ended, false)
	// A routine can have run a LISTEN.
	s.proxy.updateSubscriptions(s, channels, true)
	listener.requested = slices.Clone(channels)
}

// relayNotification takes a notification from a shards' database.
func (p *Proxy) relayNotification(notification *pgconn.Notification) {
	p.subscriptions.mutex.Lock()
	sessions := slices.Collect(maps.Keys(p.subscriptions.sessions[notification.Channel]))
	p.subscriptions.mutex.Unlock()
	for _, s := range sessions {
		s.mutex.Lock()
		listener := &s.routing.listener
		listener.queue = append(listener.queue, notification)
		listener.queuedBytes += len(notification.Payload) + clientStatementOverheadBytes
		if listener.queuedBytes > maxQueuedNotificationBytes {
			s.fail(pgwire.NewError(pgwire.ProgramLimitExceeded,
				"the session's unread notifications exceed the proxy's limit of %d bytes", maxQueuedNotificationBytes))
		}
		s.releaseIfIdle()
		s.mutex.Unlock()
	}
}

// endListeningSessions tells the listeners that they may have missed notifications, as a lost connection to one server does.
func (p *Proxy) endListeningSessions() {
	if !p.source.Ownership.PeekLast().IsDivided {
		return
	}
	var sessions []*session
	p.subscriptions.mutex.Lock()
	for _, listeners := range p.subscriptions.sessions {
		sessions = slices.AppendSeq(sessions, maps.Keys(listeners))
	}
	p.subscriptions.mutex.Unlock()
	for _, s := range sessions {
		s.mutex.Lock()
		s.fail(pgwire.NewError(pgwire.ConnectionFailure,
			"the proxy was disconnected from a shard's database, so the session may have missed notifications"))
		s.mutex.Unlock()
	}
}

// deliverNotifications is for a session that is outside a transaction, and whose channels are known.
func (s *session) deliverNotifications() {
	listener := &s.routing.listener
	if len(listener.queue) == 0 || listener.isWriting {
		return
	}
	var output []byte
	for _, queued := range listener.queue {
		// A session that is pinned for life has no probes.
		if slices.Contains(listener.channels, queued.Channel) || s.server != nil && s.server.needsProbe {
			output = pgwire.AppendEncoded(output, (*pgproto3.NotificationResponse)(queued))
		}
	}
	listener.queue, listener.queuedBytes, listener.isWriting = nil, 0, true
	go func() {
		err := s.socket.Write(output)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		listener.isWriting = false
		if err != nil {
			s.fail(err)
		}
		s.changed.Broadcast()
		s.releaseIfIdle()
	}()
}
