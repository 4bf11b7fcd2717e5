package apply

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	minHeldRetryInterval, maxHeldRetryInterval = 10 * time.Millisecond, time.Second
	// heldRetryIdleFactor limits the retries to a third of the time, however many rows are held.
	heldRetryIdleFactor = 2
)

func (h *HeldRowTable) requestRetry() { h.retryRequested.Notify() }

// retryContinuously stores held rows as soon as they fit, until ctx ends. While there are any it polls, because
// the application or another process can remove the conflicting row, and a migration can drop the constraint.
func (h *HeldRowTable) retryContinuously(ctx context.Context) {
	for h.retryRequested.Wait(ctx) {
		isLogged := false
		for backoff := (wait.Backoff{MinDelay: minHeldRetryInterval, MaxDelay: maxHeldRetryInterval}); ctx.Err() == nil; {
			start := time.Now()
			h.isRetrying.Store(false)
			wasEmpty, err := h.retry(ctx)
			if wasEmpty {
				break
			}
			h.isRetrying.Store(true)
			if failure.Is(err, failure.Gap) {
				err = h.discardOutdatedRows(ctx)
			}
			if err != nil && !isLogged && ctx.Err() == nil {
				h.store.Options.Logger.Warn("cannot store held rows; retrying", "store", h.store.Name, "error", err)
			}
			isLogged = err != nil
			if err == nil {
				wait.Sleep(ctx, heldRetryIdleFactor*time.Since(start))
			}
			select {
			case <-h.retryRequested:
				backoff.Reset()
			case <-time.After(backoff.NextDelay()):
			case <-ctx.Done():
			}
		}
	}
}

// retry stores the held rows that fit now. It first plans without a lock, so a lasting conflict does not delay the streams.
func (h *HeldRowTable) retry(ctx context.Context) (wasEmpty bool, err error) {
	s := h.store
	var plan *resolution
	var shards []int
	recorded := map[string]conflict{}
	err = h.connectIfInstalled(ctx, func(connection *pgx.Conn, bound *meta.Binding) error {
		err := connection.QueryRow(ctx, s.Expand("SELECT ARRAY(SELECT DISTINCT shard FROM {meta}.held_row)")).Scan(&shards)
		if err != nil || len(shards) == 0 {
			return err
		}
		reader := &meta.Transaction{Binding: bound, Connection: connection, Batch: &pgx.Batch{}, RoundsRows: !s.HasLog()}
		plan, err = planResolution(ctx, reader, h.readPages(ctx, connection, shards, recorded))
		// A row that fits awaits only the table's open writers, so a holder of a ticket keeps waiting for it.
		if err == nil && len(plan.blocked) < plan.candidateCount {
			_, err = connection.Exec(ctx, s.Expand(ReportCatchUpProgress))
		}
		return err
	})
	if err != nil || plan == nil {
		return err == nil, err
	}
	state, err := s.States.ReadState(ctx, shards)
	if err != nil {
		return false, err
	}
	isAllBlocked := len(plan.blocked) == plan.candidateCount
	if isAllBlocked && len(listChangedCauses(plan, recorded)) == 0 && len(meta.ListOwnedShards(state)) == 0 {
		return false, nil
	}
	return false, s.States.Update(ctx, shards, func(t *meta.Transaction) error {
		// The rows that were held since the plan are candidates too. Without them, a busy cycle might never close.
		// They need a new plan, or a chain of them would be found to be blocked at one row per round.
		return newRowWriter(h, t, writeMode{resolvesConflicts: true}).storeHeldRows(ctx, shards)
	})
}

// storeHeldRows stores the held rows of shards that fit, and records what blocks the others.
func (w *rowWriter) storeHeldRows(ctx context.Context, shards []int) error {
	h, recorded := w.heldRows, map[string]conflict{}
	h.queuePlainKeyRead(w.Transaction, shards)
	if err := h.removeObsoleteRows(ctx, w.Transaction); err != nil {
		return err
	}
	candidates := h.readPages(ctx, w.Connection, shards, recorded)
	plan, err := planResolution(ctx, w.Transaction, candidates)
	if err != nil {
		return err
	}
	if err := plan.storeUnblocked(ctx, w, candidates); err != nil {
		return err
	}
	h.queueCauseUpdate(w.Batch, listChangedCauses(plan, recorded))
	return nil
}

func listChangedCauses(plan *resolution, recorded map[string]conflict) (changed []conflict) {
	for key, cause := range plan.blocked {
		if cause != recorded[key] {
			changed = append(changed, cause)
		}
	}
	return changed
}

// removeObsoleteRows deletes the rows that were held before the store became their shard's owner, since they could
// overwrite the application's writes. No handoff allows that. It happens when the write side is restored from a backup
// that predates its handoff, and this store takes the shard back.
func (h *HeldRowTable) removeObsoleteRows(ctx context.Context, t *meta.Transaction) error {
	if !h.store.HasLog() {
		return nil
	}
	statement := h.store.Expand("DELETE FROM {meta}.held_row WHERE shard = $1 AND since_epoch < $2 RETURNING key")
	for _, shard := range t.State.Shards {
		t.Batch.Queue(statement, shard.Shard, shard.Epoch).Query(func(rows pgx.Rows) error {
			var key []byte
			_, err := pgx.ForEachRow(rows, []any{&key}, func() error {
				h.store.Options.Logger.Warn("the write side has lost a change that was held back; the previous version stays",
					"store", h.store.Name, "key", h.store.FormatKey(key))
				return nil
			})
			return err
		})
	}
	return t.Flush(ctx)
}

// ReportCatchUpProgress does nothing in a store that is yet to be upgraded.
const ReportCatchUpProgress = "SELECT nextval(to_regclass('{meta}.catch_up_progress'))"
