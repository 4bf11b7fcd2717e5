package postgres

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/failure"
)

const (
	// pageInterval is how long records are collected into one page. A handoff record does not wait.
	// Each page costs a commit in every shard, and each commit wakes every WAL sender of its server.
	pageInterval = 100 * time.Millisecond
	// copyPageInterval applies while most shards are being copied, and leaves the CPU of those commits to the copy.
	// It would otherwise take most of the time within which a handoff needs the new owner to catch up.
	copyPageInterval = 300 * time.Millisecond
	silenceTimeout   = 20 * time.Second
	maxAnchorCount   = 4096
)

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
	confirmed  pglogrepl.LSN
	// anchors are after confirmed, in log order.
	anchors                  []anchor
	lastStatus, lastReceived time.Time
	// requestCount counts requests for the status that came in quick succession.
	requestCount int
}

func (t *tailSession) run(ctx context.Context, bound *binding) (err error) {
	// A deposed reader may be paused, and would then never give up the slot.
	err = t.store.connect(ctx, t.store.sinkPool, func(connection *pgx.Conn) error {
		if _, err := connection.Exec(ctx, terminateSlotUser, bound.slotName); err != nil {
			return err
		}
		return connection.QueryRow(ctx, "SELECT coalesce(max(confirmed_flush_lsn), '0/1')::text FROM pg_replication_slots WHERE slot_name = $1", bound.slotName).Scan(&t.confirmed)
	})
	if err != nil {
		return err
	}
	config := t.store.applicationPool.Config().ConnConfig.Config
	config.RuntimeParams["replication"], config.RuntimeParams["idle_in_transaction_session_timeout"], config.RuntimeParams["lock_timeout"] = "database", "0", "0"
	// While it skips a large transaction on other tables, the server answers only once per half of this timeout.
	config.RuntimeParams["wal_sender_timeout"] = silenceTimeout.String()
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

func (s *Store) getPageInterval() time.Duration {
	incompleteCount := 0
	for i := range s.shardStores {
		if shard := s.shardStores[i].Load(); shard != nil && shard.isIncomplete.Load() {
			incompleteCount++
		}
	}
	if 2*incompleteCount > len(s.shardStores) {
		return copyPageInterval
	}
	return pageInterval
}

// receiveBatch waits for a message, and handles those that arrive within the page interval of it.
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
			err = t.connection.Conn().SetReadDeadline(time.Now().Add(t.store.getPageInterval()))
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
	if count > 0 {
		t.confirmed = t.anchors[count-1].lsn
		t.anchors = slices.Delete(t.anchors, 0, count)
	}
	// Only the flush position moves the slot. While the write position is behind, the server sends a keepalive after every commit.
	// pglogrepl replaces a flush position of 0 with the write position, so confirmed is never 0.
	status := pglogrepl.StandbyStatusUpdate{WALWritePosition: math.MaxInt64, WALFlushPosition: t.confirmed, WALApplyPosition: t.confirmed,
		ReplyRequested: time.Since(t.lastReceived) > silenceTimeout/4}
	t.lastStatus = time.Now()
	return pglogrepl.SendStandbyStatusUpdate(context.Background(), t.connection, status)
}
