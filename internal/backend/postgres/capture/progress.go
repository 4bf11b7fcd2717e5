package capture

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// numbering is what determines the positions of a log's records, besides the WAL.
type numbering struct {
	id    string
	jumps []meta.Jump
	// answeredProbe is the highest probe that an earlier reader has answered.
	answeredProbe uint64
	// startLSN is the commit from which the log is replayed, and flushLSN the end of the WAL.
	startLSN, flushLSN pglogrepl.LSN
	// serverStart is the result of serverStartColumn.
	serverStart string
}

// isCurrentNumbering is a condition on log_progress. A server start ends a numbering before its jump is recorded.
const isCurrentNumbering = `numbering IS NOT NULL AND start_lsn IS NOT NULL
	AND (SELECT incarnation FROM {meta}.log_head) = {meta}.get_incarnation()`

// decodedCommit is a transaction that the reader has seen in the WAL, and the position before its records.
type decodedCommit struct {
	id       uint32
	position uint64
}

// readerProgress is what a reader writes to log_progress. No field lowers the stored value.
type readerProgress struct {
	reserved, displaced, visible uint64
	probe, probePosition         uint64
}

// progressReporter writes what only the reader knows to the table log_progress. It is safe for concurrent use.
//
// A position is reserved there before a sink gets it. That commit follows the record's in the WAL, so after any loss of
// commits the log jumps over exactly the positions that a sink may have and the server lacks (R13).
//
// A commit is in the WAL before it is visible, for as long as it waits for a synchronous standby. So the reporter keeps
// each decoded transaction until a snapshot shows it as ended.
type progressReporter struct {
	head         meta.LogHead
	numberingID  string
	probeDecoded wait.Signal

	mutex sync.Mutex
	// unseenCommits is in log order.
	unseenCommits []decodedCommit
	lastProbe     readerProgress
}

func newProgressReporter(head meta.LogHead, current numbering) *progressReporter {
	return &progressReporter{head: head, numberingID: current.id, probeDecoded: wait.NewSignal(),
		lastProbe: readerProgress{probe: current.answeredProbe}}
}

func (r *progressReporter) addCommit(commit decodedCommit) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unseenCommits = append(r.unseenCommits, commit)
}

func (r *progressReporter) hasUnseenCommits() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.unseenCommits) > 0
}

// addProbe takes a probe that the reader has decoded at position.
func (r *progressReporter) addProbe(number, position, displaced uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if number > r.lastProbe.probe {
		r.lastProbe = readerProgress{reserved: position, displaced: displaced, probe: number, probePosition: position}
		r.probeDecoded.Notify()
	}
}

// answerProbes runs until ctx ends or an answer fails. An answer covers all earlier probes.
func (r *progressReporter) answerProbes(ctx context.Context) error {
	for r.probeDecoded.Wait(ctx) {
		r.mutex.Lock()
		answer := r.lastProbe
		r.mutex.Unlock()
		limit, err := r.findVisibleLimit(ctx)
		if err != nil {
			return err
		}
		answer.visible = min(answer.probePosition, limit)
		if err := r.writeProgress(ctx, answer); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// findVisibleLimit returns the position before the first decoded commit that is not visible, or MaxUint64.
func (r *progressReporter) findVisibleLimit(ctx context.Context) (uint64, error) {
	var snapshot transactionSnapshot
	err := r.head.Connect(ctx, func(connection *pgx.Conn) error {
		return snapshot.scanRow(connection.QueryRow(ctx, snapshotQuery))
	})
	if err != nil {
		return 0, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unseenCommits = slices.DeleteFunc(r.unseenCommits, func(commit decodedCommit) bool {
		return snapshot.isVisible(commit.id)
	})
	if len(r.unseenCommits) == 0 {
		return math.MaxUint64, nil
	}
	return r.unseenCommits[0].position, nil
}

// writeProgress returns Unavailable if the reader's numbering is no longer the log's, or its publication was altered.
func (r *progressReporter) writeProgress(ctx context.Context, progress readerProgress) error {
	return r.head.Connect(ctx, func(connection *pgx.Conn) error {
		tag, err := connection.Exec(
			ctx,
			r.head.Store.Expand(`UPDATE {meta}.log_progress SET
			reserved_position = greatest(reserved_position, $2), displaced_position = greatest(displaced_position, $3),
			visible_position = greatest(visible_position, $4), probe = greatest(probe, $5),
			probe_position = greatest(probe_position, $6) WHERE numbering::text = $1 AND `+isCurrentNumbering+" AND "+hasExpectedPublication),
			r.numberingID,
			progress.reserved,
			progress.displaced,
			progress.visible,
			progress.probe,
			progress.probePosition,
		)
		if err == nil && tag.RowsAffected() == 0 {
			return newRenumberedError(r.head)
		}
		return err
	})
}

const hasExpectedPublication = "EXISTS (SELECT FROM {meta}.store WHERE publication IS NOT DISTINCT FROM {meta}.describe_publication())"

// readNumbering first records the jump that a server start requires.
func readNumbering(ctx context.Context, h meta.LogHead) (current numbering, err error) {
	status, err := h.ReadStatus(ctx)
	if err == nil && status.NeedsJump {
		_, err = h.CallLogFunction(ctx, meta.AppendEmptyMarker)
	}
	if err != nil {
		return current, err
	}
	err = h.Connect(ctx, func(connection *pgx.Conn) error {
		rows, _ := connection.Query(
			ctx,
			h.Store.Expand(`SELECT numbering::text, probe, coalesce(lower(jump), 0), coalesce(upper(jump), 0),
			start_lsn::text, pg_current_wal_flush_lsn()::text, `+serverStartColumn+`
			FROM {meta}.log_progress LEFT JOIN unnest(jumps) jump ON true WHERE `+isCurrentNumbering+" ORDER BY jump"),
		)
		var next meta.Jump
		_, err := pgx.ForEachRow(
			rows,
			[]any{&current.id, &current.answeredProbe, &next.Start, &next.End,
				&current.startLSN, &current.flushLSN, &current.serverStart},
			func() error {
				if next.End != 0 {
					current.jumps = append(current.jumps, next)
				}
				return nil
			},
		)
		return err
	})
	if err == nil && current.id == "" {
		err = newRenumberedError(h)
	}
	return current, err
}

func newRenumberedError(h meta.LogHead) error {
	return failure.New(failure.Unavailable, "the server or the slot of %s was restarted", h.Store.Name)
}

// requireCurrent returns Unavailable if the log has lost its slot, or if the server may have skipped a change, so that
// no sink passes a later marker. The next session reports the cause.
func (r *progressReporter) requireCurrent(ctx context.Context) error {
	const query = "SELECT numbering::text = $1 AND " + isCurrentNumbering + ", " + hasExpectedPublication +
		" FROM {meta}.log_progress"
	return r.head.Connect(ctx, func(connection *pgx.Conn) error {
		var isCurrent, isExpected bool
		err := connection.QueryRow(ctx, r.head.Store.Expand(query), r.numberingID).Scan(&isCurrent, &isExpected)
		switch {
		case err != nil:
			return err
		case !isExpected:
			return failure.New(failure.Unavailable, "the publication of %s was altered", r.head.Store.Name)
		case !isCurrent:
			return newRenumberedError(r.head)
		default:
			return nil
		}
	})
}
