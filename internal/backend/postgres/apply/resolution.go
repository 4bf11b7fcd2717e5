package apply

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// rowPages passes live rows with distinct keys to visit, in pages that fit in memory. It can be called repeatedly.
// One statement on the write side, such as a shift of every row's rank, can make a whole shard depend on itself.
type rowPages func(visit func([]change.Row) error) error

// resolution stores as many of some candidate rows as the table's constraints allow.
// Its conflict queries only predict the outcome. The writes decide it, so the prediction may be out of date.
type resolution struct {
	*conflictGraph
	// constraints has those of each table with a candidate, by table number.
	constraints    map[int][]catalog.Constraint
	candidateCount int
}

// planResolution finds the conflicts of candidates with the stored rows. It writes nothing.
func planResolution(ctx context.Context, t *meta.Transaction, candidates rowPages) (*resolution, error) {
	plan := &resolution{constraints: map[int][]catalog.Constraint{}}
	var conflicts []conflict
	isCandidate := map[string]bool{}
	err := candidates(func(rows []change.Row) error {
		for _, row := range rows {
			isCandidate[string(row.Key)] = true
		}
		inexact, rows := splitInexactKeys(t, rows)
		conflicts = append(conflicts, inexact...)
		return t.ForEachTable(rows, func(rows []change.Row) error {
			found, err := plan.queryConflicts(ctx, t, rows)
			conflicts = append(conflicts, found...)
			return err
		})
	})
	plan.conflictGraph, plan.candidateCount = newConflictGraph(conflicts, isCandidate), len(isCandidate)
	return plan, err
}

// queryConflicts returns the conflicts of rows, which are of t's table, with the stored rows.
func (r *resolution) queryConflicts(ctx context.Context, t *meta.Transaction, rows []change.Row) ([]conflict, error) {
	if _, isListed := r.constraints[t.TableNumber]; !isListed {
		constraints, err := catalog.ListConstraints(ctx, t.Connection, t.Table)
		if err != nil {
			return nil, err
		}
		r.constraints[t.TableNumber] = constraints
	}
	return QueryConflicts(ctx, t, r.constraints[t.TableNumber], ProposedRows, rows)
}

// errNewlyBlocked undoes a round of storeUnblocked.
var errNewlyBlocked = errors.New("more rows are blocked than the conflict queries predicted")

// storeUnblocked stores the candidates that are not blocked, and removes their held rows. It deletes all of them
// first, so that their order does not matter. If one then does not fit, as when two candidates have the same value,
// its stored version has to stay. The round is undone, and repeated with that row and its dependents blocked.
func (r *resolution) storeUnblocked(ctx context.Context, w *rowWriter, candidates rowPages) error {
	w.MarkReplicated()
	for {
		err := meta.RunInSavepoint(ctx, w.Transaction, func() error { return r.replaceUnblocked(ctx, w, candidates) })
		if !errors.Is(err, errNewlyBlocked) {
			return err
		}
	}
}

func (r *resolution) replaceUnblocked(ctx context.Context, w *rowWriter, candidates rowPages) error {
	err := candidates(func(rows []change.Row) error {
		rows, _ = r.splitRows(rows)
		queueDelete := func(rows []change.Row) error {
			return w.QueueKeys(w.Batch, w.DeleteReplicatedRows, meta.ListKeys(rows))
		}
		if err := w.queueCheckedWrites(func() error { return w.ForEachTable(rows, queueDelete) }); err != nil {
			return err
		}
		return w.Flush(ctx)
	})
	if err != nil {
		return err
	}
	var conflicts []conflict
	err = candidates(func(rows []change.Row) error {
		rows, _ = r.splitRows(rows)
		w.heldRows.queueRemoval(w.Batch, rows)
		return w.ForEachTable(rows, func(rows []change.Row) error {
			found, err := r.insertFitting(ctx, w, rows)
			conflicts = append(conflicts, found...)
			return err
		})
	})
	if err != nil || len(conflicts) == 0 {
		return err
	}
	r.block(conflicts)
	return errNewlyBlocked
}

// insertFitting inserts the rows that fit, and returns the conflicts of the others. Bisection finds the rows that
// conflict with each other, and those that violate a constraint which catalog.ListConstraints omits: an unfinished index.
func (r *resolution) insertFitting(ctx context.Context, w *rowWriter, rows []change.Row) ([]conflict, error) {
	if len(rows) == 0 {
		return nil, nil
	}
	violation := meta.RunInSavepoint(ctx, w.Transaction, func() error { return w.writeRows(ctx, rows) })
	if !isViolation(violation) {
		return nil, violation
	}
	conflicts, err := r.queryConflicts(ctx, w.Transaction, rows)
	if err != nil {
		return nil, err
	}
	if len(conflicts) == 0 && len(rows) == 1 {
		return []conflict{{key: string(rows[0].Key), constraint: getConstraintName(violation)}}, nil
	}
	rows, _ = newConflictGraph(conflicts, nil).splitRows(rows)
	for half := range slices.Chunk(rows, max(1, (len(rows)+1)/2)) {
		found, err := r.insertFitting(ctx, w, half)
		if err != nil {
			return nil, err
		}
		conflicts = append(conflicts, found...)
	}
	return conflicts, nil
}

func getConstraintName(violation error) string {
	if serverError, ok := errors.AsType[*pgconn.PgError](violation); ok && serverError.ConstraintName != "" {
		return fmt.Sprintf("constraint %q", serverError.ConstraintName)
	}
	return "a constraint: " + violation.Error()
}
