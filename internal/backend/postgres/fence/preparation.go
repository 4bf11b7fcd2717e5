package fence

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// maxPreparationAge covers the preparation of the other shards of a handoff on a slow server.
const maxPreparationAge = 5 * time.Second

// fencePreparation is a comparison of a table with its description that has passed, and stands for that of one fence.
//
// The comparison costs a session that has not run it before about 30 ms, several times as much as the rest of a fence.
// A rollback fences its shards at once, and those that are first would hold their writes until the last had finished.
type fencePreparation struct {
	binding *meta.Binding
	time    time.Time
}

// PrepareFence does the part of the store's next fence that delays no write. That fence reports any error.
func (f *WriteFence) PrepareFence(ctx context.Context) {
	s := f.Store
	f.preparation.Store(nil)
	bound, err := s.Binder.Bind(ctx, s.Pools.Sink, false)
	if err == nil && f.Alterations.CheckDescription(ctx) == nil {
		f.preparation.Store(&fencePreparation{bound, time.Now()})
	}
}

// requireUnalteredTable is CheckDescription, unless the table still has the binding of a recent PrepareFence.
func (f *WriteFence) requireUnalteredTable(ctx context.Context) error {
	s, prepared := f.Store, f.preparation.Swap(nil)
	if prepared != nil && time.Since(prepared.time) < maxPreparationAge {
		if bound, err := s.Binder.Bind(ctx, s.Pools.Sink, false); err != nil || bound == prepared.binding {
			return err
		}
	}
	return f.Alterations.CheckDescription(ctx)
}
