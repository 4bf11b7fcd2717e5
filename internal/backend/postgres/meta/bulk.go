package meta

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/system/admission"
)

const (
	// A process starts one bulk operation on a host for each coresPerBulkOperation of its own cores.
	coresPerBulkOperation, minBulkOperationCount = 10, 2
	// bulkPermitLifetime keeps an operation that is long, or waits for a lock or a lost server, from delaying others.
	bulkPermitLifetime = 250 * time.Millisecond
	// clientLifetime is how long a host counts as serving the application after one of its sessions was seen.
	clientLifetime = 30 * time.Second
)

// hasClientQuery takes a session whose state the role may not see as active.
const hasClientQuery = `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datid IS NOT NULL AND usesysid IS NOT NULL
	AND application_name NOT LIKE 'tablesplit\_%' AND (state_change > now() - interval '5s') IS NOT FALSE)`

// bulkQueue bounds a process's concurrent bulk operations on a host that serves the application (R16).
//
// Each range of a copy or a verify becomes an operation in every shard at the same instant. Their data fits into the
// sockets' buffers, so AdmitBytes bounds only their average rate, and together they would take every core of the host.
type bulkQueue struct {
	permits chan struct{}
	// clientTime is when a server of the host last had a session of the application, in Unix nanoseconds.
	clientTime atomic.Int64
}

// bulkQueues maps a host's name to its queue.
var bulkQueues sync.Map

func getBulkQueue(store *Store) *bulkQueue {
	permitCount := max(admission.GetCoreCount()/coresPerBulkOperation, minBulkOperationCount)
	queue, _ := bulkQueues.LoadOrStore(store.Pools.Host, &bulkQueue{permits: make(chan struct{}, permitCount)})
	return queue.(*bulkQueue)
}

// RunBulkOperation calls operation, which keeps a core of a shard's server busy, when that server's host has room for
// it. The total table has only as many operations as the process has tasks, so those start at once.
func RunBulkOperation(ctx context.Context, store *Store, operation func() error) error {
	if store.Options.Log < 0 {
		return operation()
	}
	return getBulkQueue(store).run(ctx, operation)
}

func (q *bulkQueue) run(ctx context.Context, operation func() error) error {
	if time.Since(time.Unix(0, q.clientTime.Load())) > clientLifetime {
		return operation()
	}
	select {
	case q.permits <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	release := sync.OnceFunc(func() { <-q.permits })
	defer release()
	defer time.AfterFunc(bulkPermitLifetime, release).Stop()
	return operation()
}

// DetectClients reports whether the application uses store's server, and tells RunBulkOperation.
func DetectClients(ctx context.Context, store *Store) (hasClient bool, err error) {
	err = store.Pools.Connect(ctx, store.Pools.Application, func(connection *pgx.Conn) error {
		return connection.QueryRow(ctx, hasClientQuery).Scan(&hasClient)
	})
	if hasClient {
		getBulkQueue(store).clientTime.Store(time.Now().UnixNano())
	}
	return hasClient, err
}
