package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

const (
	// pageInterval is how long records are collected into one page. A handoff record does not wait.
	pageInterval      = 10 * time.Millisecond
	slotPollInterval  = 250 * time.Millisecond
	heartbeatInterval = time.Second
	silenceTimeout    = 20 * time.Second
	maxAnchorCount    = 4096
)

// Tail implements change.Log.
func (s *Store) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	for {
		hasSlot, err := s.ensureSlotIfNeeded(ctx)
		if err != nil {
			return err
		} else if hasSlot {
			break
		}
		if err := sleep(ctx, slotPollInterval); err != nil {
			return err
		}
	}
	bound, err := s.bind(ctx, true)
	if err != nil {
		return err
	}
	if err := s.checkDescription(ctx); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	var receiveErr error
	session := &tailSession{store: s, decoder: newDecoder(s, bound, after, func(page change.Page) error {
		receiveErr = receive(page)
		return receiveErr
	})}
	group.Go(func() error { return session.run(groupContext, bound) })
	group.Go(func() error { return s.runHeartbeat(groupContext) })
	if err = group.Wait(); receiveErr != nil {
		return receiveErr
	}
	return s.classify(ctx, err)
}

// checkDescription returns Halted if the table was altered. Logical decoding does not report DDL.
func (s *Store) checkDescription(ctx context.Context) error {
	return s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
		var alteration *string
		err := connection.QueryRow(ctx, s.expand("SELECT {meta}.find_alteration()")).Scan(&alteration)
		if alteration != nil {
			s.dropBinding()
			return failure.New(failure.Halted, "table %s of %s %s. To resume, %s", bound.Table.QuotedName(), s.name, *alteration, s.getResumeAdvice())
		}
		return err
	})
}

// runHeartbeat adds markers. The slot is confirmed only at a marker, so even a quiet table gets one every few intervals.
func (s *Store) runHeartbeat(ctx context.Context) error {
	const quietIntervalCount = 5
	for count := 0; ; count++ {
		err := s.checkDescription(ctx)
		if err == nil {
			err = s.abortExpiredFences(ctx)
		}
		if err == nil {
			err = s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
				mark := bound.markHead
				if count%quietIntervalCount == 0 {
					mark = bound.appendEmptyMarker
				}
				_, err := mark(ctx, connection)
				return err
			})
		}
		// The replication connection notices an unreachable server by itself.
		if err != nil && !failure.IsTransient(err) {
			return err
		}
		if err := sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}

// anchor is a point from which decoding can start: a marker's commit, and the position before its records.
type anchor struct {
	lsn      pglogrepl.LSN
	position uint64
}

// tailSession is one replication connection.
type tailSession struct {
	store      *Store
	decoder    *decoder
	connection *pgconn.PgConn
	// anchors are in log order. The first is confirmed once the retained position has reached it.
	anchors                  []anchor
	lastStatus, lastReceived time.Time
	// requestCount counts requests for the status that came in quick succession.
	requestCount int
}

func (t *tailSession) run(ctx context.Context, bound *binding) (err error) {
	// A deposed reader may be paused, and would then never give up the slot.
	err = t.store.connect(ctx, t.store.sinkPool, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, terminateSlotUser, bound.slotName)
		return err
	})
	if err != nil {
		return err
	}
	config := t.store.applicationPool.Config().ConnConfig.Config
	config.RuntimeParams["replication"], config.RuntimeParams["idle_in_transaction_session_timeout"], config.RuntimeParams["lock_timeout"] = "database", "0", "0"
	if t.connection, err = pgconn.ConnectConfig(ctx, &config); err != nil {
		return err
	}
	defer t.connection.Conn().Close()
	startContext, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	err = pglogrepl.StartReplication(startContext, t.connection, bound.slotName, 0, pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication,
		PluginArgs: []string{"proto_version '1'", "binary 'true'", "messages 'true'", fmt.Sprintf("publication_names '%s'", t.store.metadata)}})
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = t.connection.Conn().Close() })()
	for t.lastReceived = time.Now(); err == nil; {
		if err = t.receiveBatch(); err == nil {
			err = t.decoder.flush()
		}
		if err == nil && time.Since(t.lastStatus) >= heartbeatInterval {
			err = t.sendStatus()
		}
	}
	return err
}

// receiveBatch waits for a message, and handles those that arrive within pageInterval of it.
func (t *tailSession) receiveBatch() error {
	if err := t.connection.Conn().SetReadDeadline(time.Now().Add(heartbeatInterval)); err != nil {
		return err
	}
	for isFirst := true; ; isFirst = false {
		// A context without Done spares pgconn a watcher per message. The deadline ends the read instead.
		message, err := t.connection.ReceiveMessage(context.Background())
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
		case !isFirst:
			t.lastReceived = time.Now()
			return nil
		case time.Since(t.lastReceived) > silenceTimeout:
			return failure.New(failure.Unavailable, "the server of %s sent nothing for %s", t.store.name, silenceTimeout)
		default:
			return nil
		}
		if err == nil && isFirst {
			err = t.connection.Conn().SetReadDeadline(time.Now().Add(pageInterval))
		}
		if err == nil {
			err = t.handle(message)
		}
		if err != nil {
			return err
		}
	}
}

func (t *tailSession) handle(message pgproto3.BackendMessage) error {
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		return pgconn.ErrorResponseToPgError(message)
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return failure.New(failure.Unavailable, "the server of %s is shutting down", t.store.name)
	case *pgproto3.CopyData:
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
			data, err := pglogrepl.ParseXLogData(message.Data[1:])
			if err != nil {
				return err
			}
			return t.decoder.decode(data.WALData, t.addAnchor)
		}
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			return t.handleKeepalive(message.Data[1:])
		}
	}
	return nil
}

// handleKeepalive answers a request for the status. A server that is shutting down repeats the request without pause
// until its whole WAL is confirmed, which the retained position forbids, so the session ends to let it stop.
func (t *tailSession) handleKeepalive(data []byte) error {
	const maxRepeatedRequests = 100
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data)
	if err != nil || !keepalive.ReplyRequested {
		return err
	}
	if t.requestCount++; time.Since(t.lastStatus) > heartbeatInterval/2 {
		t.requestCount = 0
	}
	if t.requestCount > maxRepeatedRequests {
		return failure.New(failure.Unavailable, "the server of %s is shutting down", t.store.name)
	}
	return t.sendStatus()
}

// addAnchor keeps the anchors bounded by dropping every other one.
func (t *tailSession) addAnchor(added anchor) {
	if len(t.anchors) == maxAnchorCount {
		for i := range maxAnchorCount / 2 {
			t.anchors[i] = t.anchors[2*i]
		}
		t.anchors = t.anchors[:maxAnchorCount/2]
	}
	t.anchors = append(t.anchors, added)
}

// sendStatus confirms the last anchor at or below the retained position. The server replays from that marker's commit.
func (t *tailSession) sendStatus() error {
	retained := t.store.retained.Load()
	count := slices.IndexFunc(t.anchors, func(candidate anchor) bool { return candidate.position > retained })
	if count < 0 {
		count = len(t.anchors)
	}
	status := pglogrepl.StandbyStatusUpdate{ReplyRequested: time.Since(t.lastReceived) > heartbeatInterval}
	if count > 0 {
		t.anchors = slices.Delete(t.anchors, 0, count-1)
		status.WALWritePosition = t.anchors[0].lsn
	}
	t.lastStatus = time.Now()
	return pglogrepl.SendStandbyStatusUpdate(context.Background(), t.connection, status)
}
