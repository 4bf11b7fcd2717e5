package capture

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const (
	// pageInterval is how long records are collected into one page. A handoff record does not wait.
	// Each page costs a commit in every shard, and each commit wakes every WAL sender of its server.
	pageInterval = 100 * time.Millisecond
	// copyPageInterval applies while most shards are being copied, and leaves the CPU of those commits to the copy.
	// It would otherwise take most of the time within which a handoff needs the new owner to catch up.
	copyPageInterval = 300 * time.Millisecond
	silenceTimeout   = 20 * time.Second
)

const (
	// streamedPublications includes the one that exists only if needs_leaf_publication() holds.
	streamedPublications = "{meta}, {meta}_leaves"
	// AllPublications also includes that of guard_partitions().
	AllPublications = streamedPublications + ", {meta}_logged"
)

// tailSession is one replication connection.
type tailSession struct {
	decoder
	connection               *pgconn.PgConn
	lastStatus, lastReceived time.Time
	batcher                  senderBatcher
	// startLSN is the end of the WAL when the session began, and 0 once it has decoded a later commit.
	startLSN pglogrepl.LSN
}

// NewTailSession returns a session that passes the pages after a position to receive, each once it is reserved.
func NewTailSession(ctx context.Context, tailer *LogTailer, bound *meta.Binding, after uint64, receive func(change.Page) error) (*tailSession, error) {
	store := tailer.Store
	// Scans can occupy the sink's pool for seconds.
	head := meta.LogHead{Store: store, Pool: store.Pools.Application}
	current, err := readNumbering(ctx, head)
	if err != nil {
		return nil, err
	}
	progress := newProgressReporter(head, current)
	pages := &pager{log: store.Options.Log, jumps: current.jumps, page: change.Page{After: after, Through: after}}
	provisional := &provisionalQueue{head: head}
	pages.emit = func(page change.Page) error { return provisional.addPage(ctx, page) }
	keys := snapshot.NewKeyRecorder(head, bound)
	tables, err := newTableSet(ctx, store, bound)
	if err != nil {
		return nil, err
	}
	provisional.emit = func(page change.Page) error {
		if err := keys.FlushKeys(ctx); err != nil {
			return err
		}
		if page.Through > pages.marked || pages.displaced > page.After {
			if err := progress.writeProgress(ctx, readerProgress{reserved: page.Through, displaced: pages.displaced}); err != nil {
				return err
			}
		} else if err := requirePublication(ctx, head); err != nil {
			return err
		}
		return receive(page)
	}
	return &tailSession{decoder: decoder{store: store, tailer: tailer, bound: bound, tables: tables, pages: pages,
		partitions: partitionChecker{store, map[uint32]bool{}}, provisional: provisional,
		keys: keys, lookups: &lookupBudget{}, startPosition: after,
		progress: progress, feedback: &slotFeedback{progress: progress}, Epochs: make([]uint32, store.Options.ShardCount)}}, nil
}

func (t *tailSession) run(ctx context.Context) (err error) {
	defer t.uncommitted.Reset()
	// A deposed reader may be paused, and would then never give up the slot.
	err = t.store.Pools.Connect(ctx, t.store.Pools.Sink, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, TerminateSlotUser, t.bound.SlotName)
		return err
	})
	if err != nil {
		return err
	}
	config := t.store.Pools.Application.Config().ConnConfig.Config
	t.store.Pools.Outages.Hosts.PreferPrimary(&config)
	config.RuntimeParams["replication"] = "database"
	config.RuntimeParams["idle_in_transaction_session_timeout"], config.RuntimeParams["lock_timeout"] = "0", "0"
	// While it skips a large transaction on other tables, the server answers only once per half of this timeout.
	config.RuntimeParams["wal_sender_timeout"] = silenceTimeout.String()
	maps.Copy(config.RuntimeParams, pgtable.TextSettings)
	maps.Copy(config.RuntimeParams, pausedSenderSettings)
	if t.connection, err = pgconn.ConnectConfig(ctx, &config); err != nil {
		return err
	}
	defer t.connection.Conn().Close()
	if err := t.startReplication(ctx); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = t.connection.Conn().Close() })()
	err = t.pages.checkStart()
	for t.lastReceived = time.Now(); err == nil; {
		if err = t.receiveBatch(ctx); err == nil {
			err = t.flushPage()
		}
		if err == nil && len(t.provisional.pages) == 0 {
			t.tailer.backlog.advanceTo(max(t.decodedLSN, t.feedback.received))
		}
		if err == nil {
			err = t.provisional.requestCommit(ctx)
		}
		if err == nil && time.Since(t.lastStatus) >= heartbeatInterval {
			err = t.confirmSlot(ctx)
		}
	}
	return err
}

// flushPage emits even an empty page once the session has passed whatever stopped its predecessor.
func (t *tailSession) flushPage() error {
	if t.startLSN == 0 || t.decodedLSN < t.startLSN || t.pages.isPartial {
		return t.pages.flush()
	}
	t.startLSN = 0
	return t.pages.emitCommitted()
}

func (t *tailSession) startReplication(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	system, err := pglogrepl.IdentifySystem(ctx, t.connection)
	if t.startLSN = system.XLogPos; err != nil {
		return err
	}
	publications := t.store.Metadata
	if t.tables.needsLeafPublication() {
		publications = t.store.Expand(streamedPublications)
	}
	arguments := []string{
		"proto_version '1'", fmt.Sprintf("binary '%t'", !t.bound.HasTextLog()), "messages 'true'",
		fmt.Sprintf("publication_names '%s'", publications),
	}
	options := pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: arguments}
	if err := pglogrepl.StartReplication(ctx, t.connection, t.bound.SlotName, 0, options); err != nil {
		return err
	}
	// The server or the slot may have been restarted since the numbering was read.
	current, err := readNumbering(ctx, t.progress.head)
	if err == nil && current.id != t.progress.numberingID {
		return newRenumberedError(t.progress.head)
	}
	return err
}

// receiveBatch waits for a message, and handles those that arrive within the page interval of it.
func (t *tailSession) receiveBatch(ctx context.Context) error {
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
			return failure.New(failure.Unavailable, "the server of %s sent nothing for %s", t.store.Name, silenceTimeout)
		default:
			return nil
		}
		if err == nil && isFirst {
			err = t.connection.Conn().SetReadDeadline(time.Now().Add(t.tailer.getPageInterval()))
		}
		if err == nil {
			err = t.handleMessage(ctx, message)
		}
		if err != nil {
			return err
		}
	}
}

func (t *tailSession) handleMessage(ctx context.Context, message pgproto3.BackendMessage) error {
	switch message := message.(type) {
	case *pgproto3.ErrorResponse:
		err := pgconn.ErrorResponseToPgError(message)
		// The text stays in the WAL after its row is corrected, so every replay would fail.
		const untranslatableCharacter, characterNotInRepertoire = "22P05", "22021"
		if conn.HasSQLState(err, untranslatableCharacter, characterNotInRepertoire) {
			t.store.Options.Logger.Warn("a change has text that UTF-8 cannot represent; the sinks will be repaired "+
				"once no row has such text", "store", t.store.Name, "error", err)
			return t.dropSlot(ctx, "text that UTF-8 cannot represent")
		}
		return err
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return failure.New(failure.Unavailable, "the server of %s is shutting down", t.store.Name)
	case *pgproto3.CopyData:
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
			data, err := pglogrepl.ParseXLogData(message.Data[1:])
			if err != nil {
				return err
			}
			return t.decode(ctx, data.WALData)
		}
		if len(message.Data) > 0 && message.Data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
			return t.handleKeepalive(message.Data[1:])
		}
	}
	return nil
}

// handleKeepalive answers a request for the status. A server that is shutting down waits for that answer.
func (t *tailSession) handleKeepalive(data []byte) error {
	keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data)
	t.feedback.received = max(t.feedback.received, keepalive.ServerWALEnd)
	switch {
	case err != nil:
		return err
	case keepalive.ReplyRequested:
		return t.feedback.sendStatus(t.connection.Conn(), 0, false)
	case t.batcher.addKeepalive(keepalive.ServerTime):
		return t.feedback.sendStatus(pausingWriter{t.connection.Conn()}, 0, false)
	default:
		return nil
	}
}

func (t *tailSession) confirmSlot(ctx context.Context) error {
	confirmed, err := t.feedback.takeAnchor(ctx, t.tailer.Slot.retained.Load())
	if err != nil {
		return err
	}
	t.lastStatus = time.Now()
	return t.feedback.sendStatus(t.connection.Conn(), confirmed, time.Since(t.lastReceived) > silenceTimeout/4)
}

func (l *LogTailer) getPageInterval() time.Duration {
	if l.Loads.IsMostlyIncomplete() {
		return copyPageInterval
	}
	return pageInterval
}
