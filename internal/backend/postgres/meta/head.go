package meta

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// ProbeTimeout is how long a call that can do without the reader's answer waits for it.
	ProbeTimeout = time.Second
	// ReaderTimeout is how long any other call waits for it.
	ReaderTimeout = 30 * time.Second
	// markerLockTimeout bounds how long commits queue behind a marker that waits for the commit lock.
	markerLockTimeout = 50 * time.Millisecond
)

// LogHead finds the end of a store's log, from any process.
//
// Plain SQL leaves nothing but its WAL, so only the reader knows the position of such a change: it counts them, in the
// order of their commits, from the last marker. A marker is a logical message that declares a position. It leaves
// enough positions for the changes before it by an estimate from the size of the WAL, which gives the state's Head, a
// fence and a row API write their positions without the reader. If the estimate is too low, the reader keeps counting
// and the marker's records are displaced, and a displaced fence is never released.
//
// Nothing that is copied relies on the estimate. A probe is a logical message that the reader answers in the table
// log_progress, with its exact position and the position through which the commits are visible.
type LogHead struct {
	Store *Store
	// Pool must not be one of which the caller holds a connection.
	Pool *conn.Pool
}

// headStatus is the end of the log as SQL sees it.
type headStatus struct {
	// Marker is the position of the last marker, and LastPosition the highest that a sink can have.
	Marker, LastPosition uint64
	Probe, ProbePosition uint64
	Numbering            string
	// IsExact means that no change after the last marker can reach a sink: the store has no log yet, or owns no shard
	// and no reference table.
	IsExact   bool
	HasReader bool
	// NeedsJump means that the server has started since the last marker.
	NeedsJump bool
}

// Probe is a question to the reader.
type Probe struct {
	// number is 0 if the log's end was exact, in which case position is the answer.
	number, Position uint64
	numbering        string
}

const headStatusQuery = `SELECT position, {meta}.get_last_position(), probe, probe_position,
	coalesce(numbering::text, ''),
	NOT has_had_slot OR NOT ({logs_references} OR EXISTS (SELECT FROM {meta}.ownership WHERE is_owner)),
	EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {slot_name} AND active),
	incarnation <> {meta}.get_incarnation() FROM {meta}.log_head, {meta}.log_progress, {meta}.store`

func (h LogHead) Connect(ctx context.Context, use func(*pgx.Conn) error) error {
	return h.Store.Pools.Connect(ctx, h.Pool, use)
}

func (h LogHead) Execute(ctx context.Context, statement string, arguments ...any) error {
	return h.Connect(ctx, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, h.Store.Expand(statement), arguments...)
		return err
	})
}

func (h LogHead) ReadStatus(ctx context.Context) (status headStatus, err error) {
	err = h.Connect(ctx, func(connection *pgx.Conn) (err error) {
		rows, _ := connection.Query(ctx, h.Store.Expand(headStatusQuery))
		status, err = pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[headStatus])
		return err
	})
	return status, err
}

// CallLogFunction commits a call that may need the commit lock, and returns its result.
func (h LogHead) CallLogFunction(ctx context.Context, call string) (result uint64, err error) {
	for {
		err = h.Connect(ctx, func(connection *pgx.Conn) error {
			batch := &pgx.Batch{}
			batch.Queue(conn.SetLockTimeout, markerLockTimeout.String())
			batch.Queue(h.Store.Expand("SELECT {meta}." + call)).
				QueryRow(func(row pgx.Row) error { return row.Scan(&result) })
			return connection.SendBatch(ctx, batch).Close()
		})
		if !conn.HasSQLState(err, conn.LockNotAvailable) {
			return result, err
		}
		if err := wait.SleepOrFail(ctx, markerLockTimeout); err != nil {
			return 0, err
		}
	}
}

// EmitProbe asks for a position that no change committed before the call is above.
func (h LogHead) EmitProbe(ctx context.Context, status headStatus) (emitted Probe, err error) {
	if status.IsExact {
		return Probe{Position: status.Marker}, nil
	}
	emitted.numbering = status.Numbering
	emitted.number, err = h.CallLogFunction(ctx, "emit_probe()")
	return emitted, err
}

// pollProbe returns the status in which the probe is answered, or false if there is none within timeout.
func (h LogHead) pollProbe(ctx context.Context, emitted Probe, timeout time.Duration) (headStatus, bool, error) {
	const minPollInterval, maxPollInterval = 3 * time.Millisecond, 50 * time.Millisecond
	if emitted.number == 0 {
		return headStatus{Marker: emitted.Position, ProbePosition: emitted.Position, IsExact: true}, true, nil
	}
	for start := time.Now(); ; {
		status, err := h.ReadStatus(ctx)
		if status.IsExact {
			// The store has released its last shard since, and its reader may have stopped.
			status.Probe, status.ProbePosition = emitted.number, status.Marker
		}
		if isAnswered := status.Probe >= emitted.number; err != nil || isAnswered || time.Since(start) >= timeout {
			return status, isAnswered, err
		}
		if err := wait.SleepOrFail(ctx, min(max(time.Since(start)/2, minPollInterval), maxPollInterval)); err != nil {
			return status, false, err
		}
	}
}

// AwaitProbe returns the answer to a probe. It emits more of them, because a reader that starts can miss one.
func (h LogHead) AwaitProbe(ctx context.Context, emitted Probe) (position uint64, err error) {
	for start := time.Now(); time.Since(start) < ReaderTimeout; {
		status, isAnswered, err := h.pollProbe(ctx, emitted, ProbeTimeout)
		switch {
		case err != nil:
			return 0, err
		case status.Numbering != emitted.numbering:
			return 0, failure.New(failure.Unavailable, "the log of %s was restarted during the read", h.Store.Name)
		case isAnswered:
			return status.ProbePosition, nil
		}
		if _, err := h.EmitProbe(ctx, status); err != nil {
			return 0, err
		}
	}
	return 0, failure.New(
		failure.Unavailable,
		"the reader of %s is stopped, or over %s behind",
		h.Store.Name,
		ReaderTimeout,
	)
}

// RefreshVisiblePosition gives the reader a moment to report which of the commits before the call are visible.
// Unless expectsReader is set, it does not wait for one to start.
func (h LogHead) RefreshVisiblePosition(ctx context.Context, expectsReader bool) error {
	status, err := h.ReadStatus(ctx)
	if err != nil || !status.HasReader && !expectsReader {
		return err
	}
	emitted, err := h.EmitProbe(ctx, status)
	if err == nil {
		_, _, err = h.pollProbe(ctx, emitted, ProbeTimeout)
	}
	return err
}

// MarkEnd returns the position of a marker that follows every change committed before the call. It adds one unless the
// reader reports within timeout that the last one does, so the head of an idle log stays where it is.
func (h LogHead) MarkEnd(ctx context.Context, timeout time.Duration) (position uint64, err error) {
	status, err := h.ReadStatus(ctx)
	if err != nil {
		return 0, err
	}
	if status.IsExact || status.HasReader && status.LastPosition <= status.Marker {
		emitted, err := h.EmitProbe(ctx, status)
		if err != nil {
			return 0, err
		}
		status, isAnswered, err := h.pollProbe(ctx, emitted, timeout)
		if err != nil || isAnswered && status.ProbePosition <= status.Marker {
			return status.Marker, err
		}
	}
	return h.CallLogFunction(ctx, AppendEmptyMarker)
}

const (
	AppendEmptyMarker = "append_marker(0, '')"
)
