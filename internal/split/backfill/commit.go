package backfill

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	commitRetryDelay = 100 * time.Millisecond
	// maxCommitTimeoutCount is how many timeouts a commit may take while its sink is healthy. Admission or a restore
	// is then throttling it, and to read the range again would only add work.
	maxCommitTimeoutCount = 4
)

// sumCommitTimeouts returns the longest time that forEachDestination can take for the task's commits.
func (t *Task) sumCommitTimeouts() time.Duration {
	if t.Kind != TaskCopy {
		return t.CommitTimeout
	}
	return time.Duration(len(t.Targets))*slowCallTime + maxCommitTimeoutCount*(t.CommitTimeout+pollTimeout)
}

func commitChunk(
	ctx context.Context, sink change.Sink, writer change.ChunkWriter, timeout time.Duration, chunk *change.Chunk,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	targets := change.ListTargets(chunk.Snapshots)
	go func() {
		defer cancel()
		for timeoutCount := 1; wait.Sleep(ctx, timeout); timeoutCount++ {
			if timeoutCount == maxCommitTimeoutCount || !hasSinkPassed(ctx, sink, targets) {
				return
			}
		}
	}()
	for {
		err := writer.Commit(ctx, chunk)
		isRetryable := failure.IsTransient(err) || failure.Is(err, failure.Behind)
		if !isRetryable || !wait.Sleep(ctx, commitRetryDelay) {
			return err
		}
	}
}

// hasSinkPassed reports whether sink answers, and its streams have passed targets.
func hasSinkPassed(ctx context.Context, sink change.Sink, targets []change.ShardVersion) bool {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	state, err := sink.GetState(ctx)
	return err == nil && state.HasPassed(targets...)
}
