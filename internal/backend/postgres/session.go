package postgres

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

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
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
	// allPublications also includes that of guard_partitions().
	allPublications = streamedPublications + ", {meta}_logged"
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

// newTailSession returns a session that passes the pages after a position to receive, each once it is reserved.
func newTailSession(ctx context.Context, store *Store, bound *binding, after uint64, receive func(change.Page) error) (*tailSession, error) {
	// Scans can occupy the sink's pool for seconds.
	head := logHead{store, store.pools.application}
	current, err := head.readNumbering(ctx)
	if err != nil {
		return nil, err
	}
	progress := newProgressReporter(head, current)
	pages := &pager{log: store.options.Log, jumps: current.jumps, page: change.Page{After: after, Through: after}}
	pages.emitsJumpRecords = store.options.Version.IsActive(clusterversion.V3)
	provisional := &provisionalQueue{head: head}
	pages.emit = func(page change.Page) error { return provisional.addPage(ctx, page) }
	keys := &keyRecorder{head: head, isEnabled: store.keys.isKeptFor(bound)}
	provisional.emit = func(page change.Page) error {
		if err := keys.flushKeys(ctx); err != nil {
			return err
		}
		if page.Through > pages.marked || pages.displaced > page.After {
			if err := progress.writeProgress(ctx, readerProgress{reserved: page.Through, displaced: pages.displaced}); err != nil {
				return err
			}
		} else if err := head.requirePublication(ctx); err != nil {
			return err
		}
		return receive(page)
	}
	return &tailSession{decoder: decoder{store: store, bound: bound, changes: bound.NewChangeParser(), pages: pages,
		partitions: partitionChecker{store, bound, map[uint32]bool{}}, provisional: provisional,
		keys: keys, lookups: &lookupBudget{},
		progress: progress, feedback: &slotFeedback{progress: progress}, epochs: make([]uint32, store.options.ShardCount)}}, nil
}

func (t *tailSession) run(ctx context.Context) (err error) {
	defer t.uncommitted.Reset()
	// A deposed reader may be paused, and would then never give up the slot.
	err = t.store.pools.connect(ctx, t.store.pools.sink, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, terminateSlotUser, t.bound.slotName)
		return err
	})
	if err != nil {
		return err
	}
	config := t.store.pools.application.Config().ConnConfig.Config
	t.store.pools.outages.hosts.preferPrimary(&config)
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
			t.store.tailer.backlog.advanceTo(max(t.decodedLSN, t.feedback.received))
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
	if t.startLSN == 0 || t.commitLSN < t.startLSN {
		return t.pages.flush()
	}
	t.startLSN = 0
	return t.pages.emitPage()
}

func (t *tailSession) startReplication(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	system, err := pglogrepl.IdentifySystem(ctx, t.connection)
	if t.startLSN = system.XLogPos; err != nil {
		return err
	}
	publications := t.store.metadata
	if table := t.bound.Table; table.PartitionKey != "" && table.HasDeferrableKey() {
		publications = t.store.expand(streamedPublications)
	}
	arguments := []string{
		"proto_version '1'", fmt.Sprintf("binary '%t'", !t.bound.IsText), "messages 'true'",
		fmt.Sprintf("publication_names '%s'", publications),
	}
	options := pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: arguments}
	if err := pglogrepl.StartReplication(ctx, t.connection, t.bound.slotName, 0, options); err != nil {
		return err
	}
	// The server or the slot may have been restarted since the numbering was read.
	current, err := t.progress.head.readNumbering(ctx)
	if err == nil && current.id != t.progress.numberingID {
		return t.progress.head.newRenumberedError()
	}
	return err
}

func (l *logTailer) getPageInterval() time.Duration {
	s := l.store
	incompleteCount := 0
	for i := range s.peers.shardStores {
		if shard := s.peers.shardStores[i].Load(); shard != nil && shard.loader.isIncomplete.Load() {
			incompleteCount++
		}
	}
	if 2*incompleteCount > len(s.peers.shardStores) {
		return copyPageInterval
	}
	return pageInterval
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
			return failure.New(failure.Unavailable, "the server of %s sent nothing for %s", t.store.name, silenceTimeout)
		default:
			return nil
		}
		if err == nil && isFirst {
			err = t.connection.Conn().SetReadDeadline(time.Now().Add(t.store.tailer.getPageInterval()))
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
		if hasSQLState(err, untranslatableCharacter, characterNotInRepertoire) {
			t.store.options.Logger.Warn("a change has text that UTF-8 cannot represent; the sinks will be repaired "+
				"once no row has such text", "store", t.store.name, "error", err)
			return t.dropSlot(ctx, "text that UTF-8 cannot represent")
		}
		return err
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		return failure.New(failure.Unavailable, "the server of %s is shutting down", t.store.name)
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
	confirmed, err := t.feedback.takeAnchor(ctx, t.store.slot.retained.Load())
	if err != nil {
		return err
	}
	t.lastStatus = time.Now()
	return t.feedback.sendStatus(t.connection.Conn(), confirmed, time.Since(t.lastReceived) > silenceTimeout/4)
}
