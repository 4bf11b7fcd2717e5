package fence

import (
	"context"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// LeaseDuration is how long a proxy that has found the total table without a fence may assume that no shard has left
// it. So the first handoff begins no sooner than this after the fence is installed.
const LeaseDuration = 100 * time.Millisecond

// leaseWait waits once for each installation of the metadata, in each process. It therefore also holds if the process
// that has installed the fence dies.
type leaseWait struct {
	mutex            sync.Mutex
	lastInstallation string
}

// awaitExpiry must follow a read that has shown the fence.
func (w *leaseWait) awaitExpiry(ctx context.Context, installation string) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// The margin covers the difference between the rates of two hosts' clocks.
	if installation != w.lastInstallation && !wait.Sleep(ctx, LeaseDuration+LeaseDuration/20) {
		return ctx.Err()
	}
	w.lastInstallation = installation
	return nil
}
