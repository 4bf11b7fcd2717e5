package snapshot

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// exportIdleDuration is the time without a page after which an export's server is probed.
const exportIdleDuration = 2 * time.Second

// An export holds the table's lock for as long as its client takes, so a rebuild ends it before it empties the table.
const (
	markExportSession = "SELECT pg_advisory_xact_lock_shared({lock_class}, $1)"
)

// exportWatchdog ends an export whose server has stopped responding. A timeout cannot do that, because a healthy
// server sends nothing while it sorts the table, which can take hours.
type exportWatchdog struct {
	store *meta.Store
	// session is nil unless the export has a snapshot.
	session atomic.Pointer[exportSession]
	// progress rises before and after each page is sent, so it is odd while the export waits for its caller.
	progress atomic.Uint64
}

// exportSession identifies the server and the backend of a snapshot.
type exportSession struct {
	config    *pgx.ConnConfig
	processID uint32
}

// watchSession makes the probes go to the server of connection, even if its URL has several hosts.
func (w *exportWatchdog) watchSession(connection *pgx.Conn) {
	config, address := connection.Config(), connection.PgConn().Conn().RemoteAddr()
	dial := config.DialFunc
	config.DialFunc = func(ctx context.Context, _, _ string) (net.Conn, error) {
		return dial(ctx, address.Network(), address.String())
	}
	w.session.Store(&exportSession{config, connection.PgConn().PID()})
}

// waitForFailure returns Unavailable once a probe fails while the export makes no progress, or nil when ctx ends.
func (w *exportWatchdog) waitForFailure(ctx context.Context) error {
	for before := w.progress.Load(); wait.Sleep(ctx, exportIdleDuration); before = w.progress.Load() {
		if before%2 == 1 || before != w.progress.Load() {
			continue
		}
		if !w.probeServer(ctx) && before == w.progress.Load() && ctx.Err() == nil {
			return failure.New(failure.Unavailable, "the PostgreSQL server of %s has stopped responding", w.store.Name)
		}
	}
	return nil
}

// probeServer uses a connection of its own, because the pools can be busy. An error from the server is a response.
func (w *exportWatchdog) probeServer(ctx context.Context) (isAlive bool) {
	session := w.session.Load()
	if session == nil {
		session = &exportSession{config: w.store.Pools.Sink.Config().ConnConfig}
	}
	connection, err := pgx.ConnectConfig(ctx, session.config)
	if err != nil {
		return !conn.IsOutage(err)
	}
	ctx, cancel := context.WithTimeout(ctx, conn.ConnectTimeout)
	defer cancel()
	defer func() { _ = connection.Close(ctx) }()
	const query = "SELECT $1 = 0 OR EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)"
	err = connection.QueryRow(ctx, query, int32(session.processID)).Scan(&isAlive)
	return isAlive || conn.HasSQLState(err, "")
}
