package conn

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const SetLockTimeout = "SELECT set_config('lock_timeout', $1, true)"

// LockRetryTimeout is how long start and abort keep trying to get the table's lock.
const LockRetryTimeout = 20 * time.Second

// RetryWhileLocked repeats a step that gives up its table lock quickly so as not to hold up the application, or that finds the slot in use.
func RetryWhileLocked(ctx context.Context, step func() error) error {
	for start := time.Now(); ; {
		err := step()
		if !HasSQLState(err, LockNotAvailable, objectInUse, RolledBackClass) || time.Since(start) > LockRetryTimeout || !wait.Sleep(ctx, time.Second/2) {
			return err
		}
	}
}

// RetryOnNewSession repeats an idempotent step whose session has ended, as the server ends that of a stalled process.
func RetryOnNewSession(ctx context.Context, step func() error) error {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		if err := step(); !IsConnectionError(err) || ctx.Err() != nil || attemptCount == maxAttemptCount {
			return err
		}
	}
}

// LockRetryInterval is long, because the application's statements queue behind each request for the table's lock.
const LockRetryInterval = 3 * time.Second
