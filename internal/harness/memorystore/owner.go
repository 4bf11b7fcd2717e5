package memorystore

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// runAsOwner runs action on the shard of key if check passes. It holds the request while check returns Unavailable.
func (s *Store) runAsOwner(ctx context.Context, key []byte, check func(*change.ShardState) error, action func(*change.ShardState) error) error {
	number := s.options.ComputeShard(key)
	var shard *change.ShardState
	var err error
	isResolved := func() bool {
		if shard = s.state.FindShard(number); shard == nil {
			err = failure.New(failure.Invalid, "store %s does not hold shard %d", s.options.Self, number)
		} else {
			err = check(shard)
		}
		return !failure.Is(err, failure.Unavailable)
	}
	return s.runWhen(ctx, isResolved, func() error {
		if err != nil {
			return err
		}
		return action(shard)
	})
}

// Write applies an application's write. OperationUpdate replaces the whole value.
// It returns WrongOwner unless the store is the write side, and blocks while the shard is fenced.
func (s *Store) Write(ctx context.Context, write *change.Write) (change.WriteResult, error) {
	return s.WriteWithHook(ctx, write, func() {})
}

// WriteWithHook is Write that calls onEvaluate under the store's lock, so the calls are in the order of the writes.
func (s *Store) WriteWithHook(ctx context.Context, write *change.Write, onEvaluate func()) (result change.WriteResult, err error) {
	err = s.runAsOwner(ctx, write.Key, s.state.CheckWrite, func(shard *change.ShardState) error {
		onEvaluate()
		if receipt, found := s.receipts[receiptKey{shard.Shard, write.Attempt.Session}]; found && !write.Attempt.IsZero() {
			if err := receipt.CheckAttempt(write.Attempt); err != nil {
				return err
			}
		}
		if receipt, found := s.receipts[receiptKey{shard.Shard, write.Request.Session}]; found && !write.Request.IsZero() {
			if isRetry, err := receipt.CheckRetry(write.Request); isRetry || err != nil {
				result = receipt.Result
				return err
			}
		}
		stored, _ := s.replicas[0].get(write.Key)
		record, _ := rowapi.EvaluateWrite(nil, write, stored, nil) // Only a patch can fail.
		rowapi.AssignPosition(s.state, shard, &record)
		s.storeRecord(&record)
		s.appendToLog(record)
		s.notifyWaiters()
		result = change.WriteResult{Outcome: record.Outcome, Version: record.Version}
		return nil
	})
	return result, err
}

// Read answers an application's read from the first replica.
func (s *Store) Read(ctx context.Context, read *change.Read) (result change.ReadResult, err error) {
	check := func(*change.ShardState) error { return nil }
	if read.OwnerOnly {
		check = s.state.CheckRead
	}
	err = s.runAsOwner(ctx, read.Key, check, func(shard *change.ShardState) error {
		if err := s.state.CheckCaughtUp(shard.Shard); err != nil {
			return err
		}
		row, found := s.replicas[0].get(read.Key)
		if !found {
			return shard.CheckAbsence(read.Key)
		}
		if !row.Deleted {
			result = change.ReadResult{Version: row.Version, Value: row.Value}
		}
		return nil
	})
	return result, err
}

// Handoff implements change.Store.
func (s *Store) Handoff(ctx context.Context, steps []change.Handoff) (owners []change.Ownership, err error) {
	err = s.commit(ctx, nil, func() error {
		for _, step := range steps {
			if s.state.FindShard(step.Shard) == nil {
				return failure.New(failure.Invalid, "store %s does not hold shard %d", s.options.Self, step.Shard)
			}
		}
		var aborts []change.Handoff
		for _, step := range steps {
			record, isApplied := s.state.ApplyHandoff(step)
			owner := s.state.FindShard(step.Shard).Ownership
			owners = append(owners, owner)
			if isApplied {
				s.appendToLog(record)
			}
			if isApplied && step.Kind == change.RecordFence {
				aborts = append(aborts, change.Handoff{Kind: change.RecordAbort, Ownership: owner})
			}
		}
		if len(aborts) > 0 {
			// The steps are valid and the context never ends, so the call cannot fail.
			time.AfterFunc(change.FenceTimeout, func() { _, _ = s.Handoff(context.WithoutCancel(ctx), aborts) })
		}
		return nil
	})
	return owners, err
}

// DeliverRelease implements change.Store.
func (s *Store) DeliverRelease(ctx context.Context, released []change.Ownership) error {
	return s.commit(ctx, nil, func() error {
		for _, owner := range released {
			s.state.ApplyRelease(owner)
		}
		return nil
	})
}
