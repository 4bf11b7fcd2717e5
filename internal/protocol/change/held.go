package change

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// HeldRow is a change that a sink has accepted durably, but that a constraint keeps out of its table.
// The sink's checkpoint is past it, and the table has the row's previous version, if there was one.
type HeldRow struct {
	Shard int `json:"shard"`
	// Key and ConflictingKey are formatted for display. ConflictingKey is empty if no other row is involved.
	Key            string `json:"key"`
	ConflictingKey string `json:"conflicting_key,omitempty"`
	Constraint     string `json:"constraint"`
	// Since is the last checkpoint at which the table had the row's current version.
	Since Version `json:"-"`
	// Age is the time since the table first lacked the row's current version.
	Age time.Duration `json:"age"`
}

func (r HeldRow) String() string {
	if r.ConflictingKey == "" {
		return fmt.Sprintf("row %s of shard %d violates %s", r.Key, r.Shard, r.Constraint)
	}
	return fmt.Sprintf("row %s of shard %d conflicts with row %s on %s", r.Key, r.Shard, r.ConflictingKey, r.Constraint)
}

// ConstrainedSink is a Sink whose table has constraints that a replicated row can violate.
// It must not become the owner of a shard of which it holds a row.
type ConstrainedSink interface {
	Sink
	// ListHeldRows returns, of each shard, the few held rows with the lowest Since. It is at least as new as the call.
	ListHeldRows(ctx context.Context) ([]HeldRow, error)
}

// ListHeldRows is ConstrainedSink.ListHeldRows for any sink.
func ListHeldRows(ctx context.Context, sink Sink) ([]HeldRow, error) {
	if constrained, isConstrained := sink.(ConstrainedSink); isConstrained {
		return constrained.ListHeldRows(ctx)
	}
	return nil, nil
}

// WaitUntilStored waits until sink, which has passed targets, holds back no change through them.
// If timeout or ctx ends first, the error describes a held row.
func WaitUntilStored(ctx context.Context, sink Sink, timeout time.Duration, targets ...ShardVersion) error {
	const minPollInterval, maxPollInterval = 5 * time.Millisecond, 200 * time.Millisecond
	var heldErr error
	start := time.Now()
	for backoff := (wait.Backoff{MinDelay: minPollInterval, MaxDelay: maxPollInterval}); ; {
		rows, err := ListHeldRows(ctx, sink)
		if err != nil && heldErr != nil && ctx.Err() != nil {
			return heldErr
		}
		index := slices.IndexFunc(rows, func(row HeldRow) bool {
			return slices.ContainsFunc(targets, func(target ShardVersion) bool {
				return target.Shard == row.Shard && !target.Version.Less(row.Since)
			})
		})
		if err != nil || index < 0 {
			return err
		}
		heldErr = fmt.Errorf("%s, and is held back until that is corrected on the write side", rows[index])
		if time.Since(start) >= timeout || !backoff.Sleep(ctx) {
			return heldErr
		}
	}
}
