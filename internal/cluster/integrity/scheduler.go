package integrity

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// grantInterval is that of Pebble's default scheduler.
const grantInterval = 100 * time.Millisecond

// deferredScheduler grants no compaction until the database is open. When pebble.Open of Pebble 2.1 fails, as on a full
// disk, it closes its caches without stopping compactions, and one that runs then panics on a goroutine of its own.
type deferredScheduler struct {
	pebble.CompactionScheduler
	isOpen     atomic.Bool
	stopGrants context.CancelFunc
}

func (s *deferredScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.isOpen.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

func (s *deferredScheduler) Unregister() {
	s.stopGrants()
	s.CompactionScheduler.Unregister()
}

// grantWaiting starts the compactions that the backlog allows by now. After one refusal, Pebble does not ask again.
func (s *deferredScheduler) grantWaiting() {
	if isGranted, grant := s.TrySchedule(); isGranted {
		grant.Done() // A returned grant goes to the compaction that waits.
	}
}

// openPebble is pebble.Open with a deferredScheduler.
func openPebble(path string, options *pebble.Options) (*pebble.DB, error) {
	ctx, cancel := context.WithCancel(context.Background())
	// This is Pebble's default scheduler without its timer, which would start before the database is open.
	scheduler := &deferredScheduler{
		CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), stopGrants: cancel,
	}
	options.Experimental.CompactionScheduler = scheduler
	db, err := pebble.Open(path, options)
	if err != nil {
		return nil, err
	}
	scheduler.isOpen.Store(true)
	scheduler.grantWaiting()
	go func() {
		for wait.Sleep(ctx, grantInterval) {
			scheduler.grantWaiting()
		}
	}()
	return db, nil
}
