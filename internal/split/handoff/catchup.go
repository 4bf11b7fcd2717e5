package handoff

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// observationPeriod is how long a backlog is watched to see whether it clears by itself.
	observationPeriod = 2 * time.Second
	// progressTimeout is how long the total table may apply nothing. The batches of a backlog can take seconds.
	progressTimeout = 6 * time.Second
	// maxCatchUpDuration leaves a command of one minute the time for its handoff.
	maxCatchUpDuration = 45 * time.Second
	// minOpenDuration is the least time for which writes pass between two fences.
	minOpenDuration = 100 * time.Millisecond
)

// lagError is the precheck's result for a shard that could move if its new owner were not behind.
type lagError struct {
	oldOwner, newOwner change.LogID
	// passed is the new owner's position in the old owner's log, which ends at head.
	passed, head uint64
}

func (e lagError) Error() string {
	return fmt.Sprintf("%s is more than %s behind %s", e.newOwner, catchUpTimeout, e.oldOwner)
}

// backlog has the result of one precheck for each transfer that is behind.
type backlog map[*transfer]lagError

// findBacklog returns nil if a transfer has another obstacle, because catching up would then be of no use.
func findBacklog(transfers []*transfer) backlog {
	found := backlog{}
	for _, transfer := range transfers {
		if lag, isBehind := errors.AsType[lagError](transfer.err); isBehind {
			found[transfer] = lag
		} else if transfer.err != nil {
			return nil
		}
	}
	return found
}

func (b backlog) countPositions() (count uint64) {
	for _, lag := range b {
		count += lag.head - lag.passed
	}
	return count
}

func (b backlog) hasAdvancedSince(earlier backlog) bool {
	for transfer, lag := range earlier {
		if current, isBehind := b[transfer]; !isBehind || current.passed != lag.passed {
			return true
		}
	}
	return false
}

// catchUpTotal follows the precheck of a rollback, and leaves the transfers as another precheck does.
//
// Shards that take more writes than the total table can apply would otherwise have their rollback refused for as long
// as the overload lasts. If the backlog shrinks by itself, this only waits. If not, it fences the lagging shards again
// and again, and each moves once the total table reaches its fence. Every fence is an ordinary one, so it expires (R9).
// A total table that applies nothing costs no write any delay.
func catchUpTotal(ctx context.Context, topology *change.Topology, transfers []*transfer, request Request) {
	current, openDuration := findBacklog(transfers), retryDelay
	start, progressTime := time.Now(), time.Now()
	for len(current) > 0 && ctx.Err() == nil {
		if time.Since(start) > maxCatchUpDuration || time.Since(progressTime) > progressTimeout {
			return
		}
		earlier := current
		if request.isOverloaded && !fenceRepeatedly(ctx, topology, current, request, &openDuration) {
			return
		}
		for observationStart := time.Now(); ; {
			precheck(ctx, topology, transfers, request)
			current = findBacklog(transfers)
			isObserved := request.isOverloaded || time.Since(observationStart) >= observationPeriod
			if isObserved || len(current) == 0 || ctx.Err() != nil {
				break
			}
		}
		if current.hasAdvancedSince(earlier) {
			progressTime = time.Now()
			request.isOverloaded = request.isOverloaded || current.countPositions() > earlier.countPositions()/10*9
		}
	}
}

// fenceRepeatedly makes maxAttemptCount attempts to move the lagging shards, and halves openDuration between them.
// It returns false, with the reason in their transfers, if the handoff's other conditions do not hold.
func fenceRepeatedly(
	ctx context.Context, topology *change.Topology, lagging backlog, request Request, openDuration *time.Duration,
) (isAllowed bool) {
	var pending []*transfer
	for transfer := range lagging {
		transfer.err, pending = nil, append(pending, transfer)
	}
	if err := checkConditions(ctx, topology, pending, request); err != nil {
		for _, transfer := range pending {
			transfer.err = err
		}
		return false
	}
	if prepareTransfers(ctx, topology, pending) != nil {
		return false
	}
	for attemptCount := 1; ; attemptCount++ {
		pending = moveOnce(ctx, topology, pending)
		if len(pending) == 0 || !wait.Sleep(ctx, *openDuration) || attemptCount == maxAttemptCount {
			return true
		}
		*openDuration = max(*openDuration/2, minOpenDuration)
		// The old owner ignores a fence that does not fit its state, so an attempt with an unknown outcome does no harm.
		for _, transfer := range pending {
			transfer.phase, transfer.owner.Fence, transfer.err = phaseFence, 0, nil
		}
	}
}
