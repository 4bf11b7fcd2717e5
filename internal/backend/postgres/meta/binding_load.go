package meta

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// tableLoadTimeout bounds the read of one table's definition, so that a load on a lost connection ends.
const tableLoadTimeout = 2 * conn.ConnectTimeout

// bindingLoad is the result of one read of the catalog.
type bindingLoad struct {
	start time.Time
	bound *Binding
}

// getCurrentBinding returns the cached binding, or nil if there is none for the latest schema.
func (b *binder) getCurrentBinding() *Binding {
	if bound := b.Binding.Load(); bound != nil && bound.Schema == b.store.Options.Schema.GetLatest() {
		return bound
	}
	return nil
}

// awaitBinding shares one load among its concurrent callers, and leaves it running if ctx ends. The load of a large group
// can outlast the deadline of every caller, each of which would otherwise close its session and start again.
func (b *binder) awaitBinding(ctx context.Context, pool *conn.Pool) (*Binding, error) {
	for called := time.Now(); ; {
		// A caller may hold every connection of another pool, so each pool has its own load.
		results := b.loads.DoChan(fmt.Sprintf("%p", pool), func() (any, error) {
			start := time.Now()
			bound, err := b.cacheBinding(pool)
			return bindingLoad{start, bound}, err
		})
		select {
		case <-ctx.Done():
			return nil, b.store.Pools.Classify(ctx, ctx.Err())
		case result := <-results:
			// An earlier load may have missed an installation or a migration that this caller knows of.
			if load := result.Val.(bindingLoad); !load.start.Before(called) {
				return load.bound, result.Err
			} else if bound := b.getCurrentBinding(); bound != nil {
				return bound, nil
			}
		}
	}
}

// cacheBinding reads the catalog, and sets b.Binding.
func (b *binder) cacheBinding(pool *conn.Pool) (bound *Binding, err error) {
	s := b.store
	ctx, cancel := context.WithCancel(s.Lifetime)
	defer cancel()
	timer := time.AfterFunc(tableLoadTimeout, cancel)
	defer timer.Stop()
	err = s.Pools.Connect(ctx, pool, func(connection *pgx.Conn) (err error) {
		timer.Reset(tableLoadTimeout)
		bound, err = b.loadBinding(ctx, connection)
		for number := 1; err == nil && number < len(bound.Tables); number++ {
			timer.Reset(tableLoadTimeout)
			err = b.loadMember(ctx, connection, bound, number)
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		return nil, failure.New(failure.Unavailable, "%s: a table's definition was not read within %s", s.Name, tableLoadTimeout)
	} else if err != nil {
		return nil, err
	}
	// A binding that replaces a stale one without DropBinding would run on that one's prepared statements.
	if previous := b.Binding.Swap(bound); previous != nil && !previous.hasFingerprintsOf(bound) {
		s.Pools.StatementGeneration.Add(1)
	}
	return bound, nil
}
