package conn

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/singleflight"
)

const probeInterval = 100 * time.Millisecond

// OutageTracker lets all of a process's stores on one server share their connection attempts while it is down.
// A server in recovery forks for each attempt, and the retries of 64 stores would slow that recovery.
type OutageTracker struct {
	isDown atomic.Bool
	probes singleflight.Group
	Hosts  hostOrder
}

// outageTrackers maps the hosts of a URL to its tracker.
var outageTrackers sync.Map

func getOutageTracker(config *pgconn.Config) *OutageTracker {
	address := fmt.Sprint(config.Host, " ", config.Port)
	for _, fallback := range config.Fallbacks {
		address += fmt.Sprint(" ", fallback.Host, " ", fallback.Port)
	}
	tracker, _ := outageTrackers.LoadOrStore(address, &OutageTracker{})
	return tracker.(*OutageTracker)
}

// IsOutage reports whether a connection failed for a reason that applies to every database and role.
func IsOutage(err error) bool {
	_, isConnectError := errors.AsType[*pgconn.ConnectError](err)
	_, isServerError := errors.AsType[*pgconn.PgError](err)
	return isConnectError && (!isServerError || HasSQLState(err, cannotConnectNow))
}

// acquire is pool.acquire. During an outage it first waits for the next probe, and returns that one's error.
func (t *OutageTracker) acquire(ctx context.Context, pool *Pool) (*pgxpool.Conn, error) {
	if t.isDown.Load() {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case result := <-t.probes.DoChan("", func() (any, error) { return nil, t.probe(pool) }):
			if IsOutage(result.Err) {
				return nil, probeError{result.Err}
			}
		}
	}
	connection, err := pool.acquire(ctx)
	if IsOutage(err) {
		t.isDown.Store(true)
	}
	return connection, err
}

// probeError is the failure of a shared probe. Its message omits the probe's database, which may be another store's.
type probeError struct{ cause error }

func (e probeError) Unwrap() error { return e.cause }

func (e probeError) Error() string {
	connectError, _ := errors.AsType[*pgconn.ConnectError](e.cause)
	return "failed to connect to the server: " + connectError.Unwrap().Error()
}

func (t *OutageTracker) probe(pool *Pool) error {
	time.Sleep(probeInterval)
	ctx, cancel := context.WithTimeout(context.Background(), 2*ConnectTimeout)
	defer cancel()
	err := pool.ping(ctx)
	t.isDown.Store(IsOutage(err))
	return err
}
