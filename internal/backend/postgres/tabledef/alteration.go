package tabledef

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// NoticeSinkPartitions makes a sink incomplete as soon as it has lost rows with a partition, before its state is reported.
// The reader of the store's log repeats this, and reports any error.
func (w *AlterationWatch) NoticeSinkPartitions(ctx context.Context) {
	s := w.Store
	bound, err := s.Binder.GetCachedBinding(ctx, s.Pools.Sink, false)
	if err != nil || !hasPartitionedTable(bound) || FollowPartitions(ctx, s, bound) != nil {
		return
	}
	if needsRepair, _ := meta.QueryCondition(ctx, s, s.Expand("SELECT needs_repair FROM {meta}.store")); needsRepair {
		_ = w.CheckDescription(ctx)
	}
}

// AlterationWatch notices DDL on a store's table.
type AlterationWatch struct {
	Store *meta.Store
	// isAltered means that the last CheckDescription has found an alteration.
	isAltered atomic.Bool
}

// CheckDescription returns Halted if the table was altered. Logical decoding does not report DDL.
func (w *AlterationWatch) CheckDescription(ctx context.Context) error {
	s := w.Store
	var needsRepair bool
	err := s.Binder.ConnectBound(ctx, s.Pools.Sink, func(connection *pgx.Conn, bound *meta.Binding) error {
		if err := FollowPartitions(ctx, s, bound); err != nil {
			return err
		}
		if _, err := connection.Exec(ctx, s.Expand(followKeysQuery)); err != nil {
			return err
		}
		var alteration *string
		var droppedNames []string
		var isWidening bool
		query := "SELECT coalesce({meta}.find_alteration(), {meta}.find_capture_fault()), needs_repair, " +
			"dropped_columns, " + meta.FlagWidening.BuildCondition() + " FROM {meta}.store"
		err := connection.QueryRow(ctx, s.Expand(query)).Scan(&alteration, &needsRepair, &droppedNames, &isWidening)
		if err != nil {
			return err
		}
		// The fingerprint misses some alterations. A halted reader calls this twice a second, so only a change costs a binding.
		isAltered := alteration != nil
		if wasAltered := w.isAltered.Swap(isAltered); wasAltered != isAltered || !slices.Equal(droppedNames, bound.DroppedNames) {
			s.Binder.ExpireBinding()
		}
		if alteration != nil {
			return failure.New(failure.Halted, "table %s of %s %s. To resume, %s", bound.Table.QuotedName(), s.Name, *alteration, s.GetResumeAdvice())
		} else if bound.Mismatch != nil {
			return s.NewMismatchError(bound.Mismatch)
		} else if isWidening {
			return failure.New(failure.Halted,
				"table %s of %s has a wider column than its copies. To resume, run tablesplit migrate",
				bound.Table.QuotedName(), s.Name)
		}
		return nil
	})
	if err == nil && needsRepair {
		return s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
			return TableDefinition{s}.InvalidateIfAltered(ctx, t)
		})
	}
	return err
}
