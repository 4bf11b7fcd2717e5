package capture

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const silenceTimeout = 20 * time.Second

// serverStartColumn identifies a run of the server.
const serverStartColumn = "extract(epoch FROM pg_postmaster_start_time())::text"

// walSender is one replication connection, which fills the feeds that are attached to it.
type walSender struct {
	multiplexer *multiplexer
	// isReplay means that it reads a temporary copy of the slot, for feeds that the main sender has passed.
	isReplay bool
	// feeds are those whose publications it streams. The two fields are immutable.
	feeds         []*logFeed
	feedsByPrefix map[string]*logFeed
	// stop ends run with its argument.
	stop context.CancelCauseFunc

	// The multiplexer's mutex guards this group.
	// completeLSN follows each commit that has been routed. Within a transaction it is that transaction's commit.
	completeLSN pglogrepl.LSN
	// begin is the current transaction's Begin message, and is empty between transactions.
	begin        []byte
	touchedFeeds []*logFeed
	// barrierPassed, unless nil, is notified when completeLSN reaches barrierLSN.
	barrierLSN    pglogrepl.LSN
	barrierPassed wait.Signal

	// Only receiveMessages uses this group.
	relations map[uint32]*relationMessage
	batcher   senderBatcher

	connection *pgconn.PgConn
	// isSilent means that the server has sent nothing for a quarter of silenceTimeout.
	isSilent atomic.Bool
	// statusMutex guards the writes to connection, and the fields below.
	statusMutex sync.Mutex
	// receivedLSN is the end of the WAL that the server has sent.
	receivedLSN pglogrepl.LSN
	// pause is the last one, or nil.
	pause *pausingWriter
}

func (s *walSender) publishes(feed *logFeed) bool { return s.feedsByPrefix[feed.messagePrefix] == feed }

// getUnreadLSN returns the LSN from which no message of any transaction has been routed.
func (s *walSender) getUnreadLSN() pglogrepl.LSN {
	if len(s.begin) > 0 {
		return s.completeLSN + 1
	}
	return s.completeLSN
}

// advanceTo takes an LSN before which the server has sent every commit. The caller holds the multiplexer's mutex.
func (s *walSender) advanceTo(lsn pglogrepl.LSN) {
	if len(s.begin) > 0 {
		return
	}
	s.completeLSN = max(s.completeLSN, lsn)
	if s.barrierPassed != nil && s.completeLSN >= s.barrierLSN {
		s.barrierPassed.Notify()
		s.barrierPassed = nil
	}
	if s.isReplay {
		s.multiplexer.mergeReplay(s)
	}
}

// run streams from startLSN until an error or the end of ctx.
func (s *walSender) run(ctx context.Context, startLSN pglogrepl.LSN) (err error) {
	pools := s.multiplexer.store.Pools
	config := pools.Application.Config().ConnConfig.Config
	pools.Outages.Hosts.PreferPrimary(&config)
	config.RuntimeParams["replication"] = "database"
	config.RuntimeParams["idle_in_transaction_session_timeout"], config.RuntimeParams["lock_timeout"] = "0", "0"
	// While it skips a large transaction on other tables, the server answers only once per half of this timeout.
	config.RuntimeParams["wal_sender_timeout"] = silenceTimeout.String()
	maps.Copy(config.RuntimeParams, pgtable.TextSettings)
	maps.Copy(config.RuntimeParams, pausedSenderSettings)
	if s.connection, err = pgconn.ConnectConfig(ctx, &config); err != nil {
		return err
	}
	defer s.connection.Conn().Close()
	if err := s.startReplication(ctx, startLSN); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { _ = s.connection.Conn().Close() })()
	group.Go(func() error { return s.receiveMessages(ctx) })
	group.Go(func() error { return s.reportStatus(ctx) })
	return group.Wait()
}

func (s *walSender) startReplication(ctx context.Context, startLSN pglogrepl.LSN) error {
	m := s.multiplexer
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	slotName, err := s.acquireSlot(ctx)
	if err != nil {
		return err
	}
	var publications []string
	for _, feed := range s.feeds {
		publications = append(publications, feed.store.Metadata)
		if m.format.hasLeafPublications {
			publications = append(publications, feed.store.Metadata+leafPublicationSuffix)
		}
	}
	options := pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: []string{
		"proto_version '1'", fmt.Sprintf("binary '%t'", !m.format.isText), "messages 'true'",
		fmt.Sprintf("publication_names '%s'", strings.Join(publications, ", ")),
	}}
	if err := pglogrepl.StartReplication(ctx, s.connection, slotName, startLSN, options); err != nil {
		return err
	}
	// The server starts no earlier than the slot's position, without an error.
	const query = "SELECT confirmed_flush_lsn::text FROM pg_replication_slots WHERE slot_name = $1"
	var confirmedLSN pglogrepl.LSN
	err = m.connect(ctx, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, query, slotName).Scan(&confirmedLSN)
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return m.newRestartError()
	} else if err != nil {
		return err
	}
	m.confirmStart(s, confirmedLSN)
	return nil
}

// acquireSlot returns the name of the slot to stream from.
func (s *walSender) acquireSlot(ctx context.Context) (slotName string, err error) {
	m := s.multiplexer
	query := m.group.expandName("SELECT {group_slot}, " + serverStartColumn)
	results, err := s.connection.Exec(ctx, query).ReadAll()
	if err != nil {
		return "", err
	}
	row := results[0].Rows[0]
	if slotName = string(row[0]); string(row[1]) != m.format.serverStart {
		return "", m.newRestartError()
	}
	if !s.isReplay {
		return slotName, s.takeOverSlot(ctx, slotName)
	}
	// The server may not have dropped the previous copy yet.
	copyName := "tablesplit_replay_" + strings.ToLower(rand.Text())
	query = fmt.Sprintf("SELECT pg_copy_logical_replication_slot('%s', '%s', true)", slotName, copyName)
	_, err = s.connection.Exec(ctx, query).ReadAll()
	return copyName, err
}

// takeOverSlot also lets the standbys synchronize the slot, so that a failover costs no repair. A copy of a slot lacks
// that property, as does the slot of an earlier release, and only a replication connection can add it.
func (s *walSender) takeOverSlot(ctx context.Context, slotName string) error {
	// The column exists from version 17.
	const query = `SELECT EXISTS (SELECT FROM pg_replication_slots slot
		WHERE slot_name = $1 AND to_jsonb(slot) ->> 'failover' = 'false')`
	var lacksFailover bool
	batch := &pgx.Batch{}
	// A deposed reader may be paused, and would then never give up the slot.
	batch.Queue(terminateSlotUser, slotName)
	batch.Queue(query, slotName).QueryRow(func(row pgx.Row) error { return row.Scan(&lacksFailover) })
	err := s.multiplexer.connect(ctx, func(connection *pgx.Conn) error { return connection.SendBatch(ctx, batch).Close() })
	if err != nil || !lacksFailover {
		return err
	}
	return s.connection.Exec(ctx, "ALTER_REPLICATION_SLOT "+slotName+" (FAILOVER true)").Close()
}

func (s *walSender) receiveMessages(ctx context.Context) error {
	const readInterval, silentIntervalCount = silenceTimeout / 4, 4
	for silentCount := 0; silentCount < silentIntervalCount; silentCount++ {
		s.isSilent.Store(silentCount > 0)
		if err := s.connection.Conn().SetReadDeadline(time.Now().Add(readInterval)); err != nil {
			return err
		}
		for {
			// A context without Done spares pgconn a watcher per message. The deadline ends the read instead.
			message, err := s.connection.ReceiveMessage(context.Background())
			if errors.Is(err, os.ErrDeadlineExceeded) {
				break
			} else if err != nil {
				return err
			}
			silentCount = -1
			if err := s.handleMessage(ctx, message); err != nil {
				return err
			}
		}
	}
	return failure.New(failure.Unavailable, "the server of %s sent nothing for %s", s.multiplexer.store.Name, silenceTimeout)
}

func (s *walSender) handleMessage(ctx context.Context, message pgproto3.BackendMessage) error {
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		return pgconn.ErrorResponseToPgError(message)
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return failure.New(failure.Unavailable, "the server of %s is shutting down", s.multiplexer.store.Name)
	case *pgproto3.CopyData:
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
			data, err := pglogrepl.ParseXLogData(message.Data[1:])
			if err != nil {
				return err
			}
			return s.routeMessage(ctx, data.WALData)
		}
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			return s.handleKeepalive(message.Data[1:])
		}
	}
	return nil
}

// handleKeepalive answers a request for the status. A server that is shutting down waits for that answer.
func (s *walSender) handleKeepalive(data []byte) error {
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data)
	if err != nil {
		return err
	}
	s.multiplexer.mutex.Lock()
	s.advanceTo(keepalive.ServerWALEnd)
	s.multiplexer.mutex.Unlock()
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	s.receivedLSN = max(s.receivedLSN, keepalive.ServerWALEnd)
	var socket io.Writer = s.connection.Conn()
	if !keepalive.ReplyRequested {
		// A replay has to overtake the main sender, so it never pauses.
		if s.isReplay || s.multiplexer.hasBarrier.Load() || !s.batcher.addKeepalive(keepalive.ServerTime) {
			return nil
		}
		s.pause = &pausingWriter{s.connection.Conn()}
		socket = s.pause
	}
	return sendStatus(socket, s.receivedLSN, 0, false)
}

// endPause lets the server continue at once if it is paused.
func (s *walSender) endPause() {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	if s.pause != nil {
		s.pause.release()
	}
}

// reportStatus keeps the connection alive. The main sender also confirms the slot.
func (s *walSender) reportStatus(ctx context.Context) error {
	m := s.multiplexer
	for ctx.Err() == nil {
		var confirmedLSN pglogrepl.LSN
		if !s.isReplay && m.needsConfirmation.Swap(false) {
			var err error
			if confirmedLSN, err = m.findConfirmableLSN(ctx, s); err != nil {
				return err
			}
		}
		s.statusMutex.Lock()
		err := sendStatus(s.connection.Conn(), s.receivedLSN, confirmedLSN, s.isSilent.Load())
		s.statusMutex.Unlock()
		if err != nil {
			return err
		}
		wait.Sleep(ctx, heartbeatInterval)
	}
	return ctx.Err()
}
