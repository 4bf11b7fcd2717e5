package meta

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
)

// blueprintQueue lets the shards share reads of the source's definition. They all need it at the same moments, and a
// read for each would take the source's cores from the application.
type blueprintQueue struct {
	// permit guards the start and the result of the last read that succeeded.
	permit    *semaphore.Weighted
	lastStart time.Time
	last      *pgddl.Blueprint
}

// ShareRead returns the result of a call of read that started after this one.
func (q *blueprintQueue) ShareRead(ctx context.Context, read func() (*pgddl.Blueprint, error)) (*pgddl.Blueprint, error) {
	called := time.Now()
	if err := q.permit.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer q.permit.Release(1)
	if start := time.Now(); !q.lastStart.After(called) {
		blueprint, err := read()
		if err != nil {
			return nil, err
		}
		q.lastStart, q.last = start, blueprint
	}
	return q.last, nil
}
