package meta

import (
	"context"
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/jackc/pgx/v5/tracelog"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
)

// blockingTracer sends the context of each Acquire to contexts, and blocks that call until testContext ends.
type blockingTracer struct {
	tracelog.TraceLog
	testContext context.Context
	contexts    chan context.Context
}

func (b *blockingTracer) TraceAcquireStart(ctx context.Context, _ *pgxpool.Pool, _ pgxpool.TraceAcquireStartData) context.Context {
	b.contexts <- ctx
	<-b.testContext.Done()
	return ctx
}

func (*blockingTracer) TraceAcquireEnd(context.Context, *pgxpool.Pool, pgxpool.TraceAcquireEndData) {}

// A canceled query closes its connection.
func TestStoppingTheStateLockWatchCancelsNoQuery(t *testing.T) {
	t.Parallel()
	// The directory has no socket, and Acquire continues only with a canceled context.
	tracer := &blockingTracer{testContext: t.Context(), contexts: make(chan context.Context, 1)}
	pools, err := conn.OpenPools(conn.PoolOptions{Url: "host=" + t.TempDir(), ConnectionLimit: 1, Tracer: tracer})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(pools.Close)
	stop := (&Store{Pools: pools, Lifetime: t.Context()}).WatchStateLocks(t.Context(), []int{0})
	queryContext := <-tracer.contexts
	if stop(); errors.Is(queryContext.Err(), context.Canceled) {
		t.Fatal("stop canceled the context of the running query")
	}
}
