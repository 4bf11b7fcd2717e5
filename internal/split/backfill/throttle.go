package backfill

import (
	"context"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/split/rangejob"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// A throttled task gets the rows of at least minTaskDuration, which keeps the rate even from second to second.
	minTaskDuration  = 500 * time.Millisecond
	throttleInterval = 10 * time.Millisecond
)

// throttle caps the rows read per second. It is a token bucket without burst whose rate can change at any time.
type throttle struct {
	getLimit func() int

	mutex sync.Mutex
	// debt is the rows that were reserved and that the elapsed time has not yet paid for.
	debt      float64
	updatedAt time.Time
	// A task gets the rows of lastTaskDuration. One range's tasks run one after another, so smaller ones would stay
	// below the limit, and might never overtake the inserts at the end of the table.
	lastTaskDuration time.Duration
}

// reserve waits until a task may start, and returns how many of rowCount rows it may read.
// isLimited is true if that is fewer than rowCount.
func (t *throttle) reserve(ctx context.Context, rowCount int) (reserved int, isLimited bool, err error) {
	for {
		if reserved, ok := t.tryReserve(t.getLimit(), rowCount); ok {
			return reserved, reserved < rowCount, nil
		}
		if !wait.Sleep(ctx, throttleInterval) {
			return 0, false, ctx.Err()
		}
	}
}

func (t *throttle) tryReserve(limit, rowCount int) (int, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.debt, t.updatedAt = max(0, t.debt-now.Sub(t.updatedAt).Seconds()*float64(limit)), now
	if limit <= 0 {
		t.debt = 0
		return rowCount, true
	}
	if t.debt > 0 {
		return 0, false
	}
	duration := min(max(t.lastTaskDuration, minTaskDuration), rangejob.CallTimeout)
	rowCount = max(1, int(min(float64(rowCount), float64(limit)*duration.Seconds())))
	t.debt = float64(rowCount)
	return rowCount, true
}

// recordTask replaces the reserved row count with the actual one.
func (t *throttle) recordTask(reserved, actual int, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.debt += float64(actual - reserved)
	t.lastTaskDuration = duration
}
