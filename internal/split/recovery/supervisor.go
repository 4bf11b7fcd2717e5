package recovery

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A sink without a log refuses reads until the supervisor has confirmed it, so it is polled more often than a table.
const sinkPollInterval, tablePollInterval = 250 * time.Millisecond, time.Second

const settleInterval, settleTimeout = 50 * time.Millisecond, 10 * time.Second

// Supervisor does the parts of a recovery that no write waits for. Any number may run.
type Supervisor struct {
	Topology *change.Topology
	// VoidVerify durably voids the last verify and those in progress.
	VoidVerify func(ctx context.Context, targetName string) error
	Logger     *slog.Logger

	// total is the last polled state of the total table.
	total atomic.Pointer[change.State]
	// voidMutexes maps each target's name to the *sync.Mutex of voidMarkedVerify.
	voidMutexes sync.Map
}

// Run polls every store until ctx ends.
func (s *Supervisor) Run(ctx context.Context) {
	s.visitTargets(func(target *change.Target) { s.pollTarget(ctx, target) })
}

// Settle does the supervisor's work until no recovery is left that would void a verify, or for at most settleTimeout.
// A concurrent Run of the same Supervisor then voids no verify for those recoveries.
func (s *Supervisor) Settle(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	var logOnce sync.Once
	var failedTargets sync.Map
	for {
		var mutex sync.Mutex
		var states []*change.State
		s.visitTargets(func(target *change.Target) {
			if state, err := readState(ctx, target.Sink); err == nil {
				// The next round shows what any other error has left.
				if err := s.recoverTarget(ctx, target, state); failure.Is(err, failure.Halted) {
					logOnce.Do(func() { s.logHalt(target, err) })
				} else if err != nil && ctx.Err() == nil {
					if _, isLogged := failedTargets.LoadOrStore(target.Name, nil); !isLogged {
						s.logRetry(target, err)
					}
				}
				mutex.Lock()
				defer mutex.Unlock()
				states = append(states, state)
			}
		})
		if !hasPendingRecovery(states) || !wait.Sleep(ctx, settleInterval) {
			return
		}
	}
}

func hasPendingRecovery(states []*change.State) bool {
	jumps := map[change.LogID][]change.Jump{}
	for _, state := range states {
		jumps[state.Self] = state.Jumps
	}
	isLost := func(cursor change.Cursor) bool {
		return slices.ContainsFunc(jumps[cursor.Log], func(jump change.Jump) bool { return jump.Contains(cursor.Position) })
	}
	isPending := func(shard change.ShardState) bool { return shard.Recovery.IsUnconfirmed || shard.Recovery.VoidsVerify }
	return slices.ContainsFunc(states, func(state *change.State) bool {
		return slices.ContainsFunc(state.Cursors, isLost) || slices.ContainsFunc(state.Shards, isPending)
	})
}

func (s *Supervisor) visitTargets(visit func(*change.Target)) {
	var visits sync.WaitGroup
	for i, target := range s.Topology.Targets {
		if _, isRecoverable := target.Sink.(change.Recoverable); isRecoverable {
			visits.Go(func() { visit(&s.Topology.Targets[i]) })
		}
	}
	visits.Wait()
}

func (s *Supervisor) pollTarget(ctx context.Context, target *change.Target) {
	interval := tablePollInterval
	if target.Log == change.NoLog {
		interval = sinkPollInterval
	}
	for isFailing, isHalted := false, false; ctx.Err() == nil; wait.Sleep(ctx, interval) {
		state, err := readState(ctx, target.Sink)
		if err != nil {
			continue // The streams report a store that does not answer.
		}
		if err = s.recoverTarget(ctx, target, state); failure.Is(err, failure.Halted) && !isHalted {
			s.logHalt(target, err)
		} else if err != nil && !isFailing && ctx.Err() == nil {
			s.logRetry(target, err)
		}
		isFailing, isHalted = err != nil, failure.Is(err, failure.Halted)
	}
}

func (s *Supervisor) logRetry(target *change.Target, err error) {
	s.Logger.Info("a step of a recovery failed and will be retried", "sink", target.Name, "error", err)
}

func (s *Supervisor) logHalt(target *change.Target, err error) {
	s.Logger.Error("a recovery needs the operator", "sink", target.Name, "error", err)
}

// checkOwners compares the polled state of a shard's store with the total table's, and suspends an outdated owner.
func (s *Supervisor) checkOwners(ctx context.Context, state *change.State) error {
	if state.Self == change.TotalLog {
		s.total.Store(state)
		return nil
	}
	totalState, shard := s.total.Load(), int(state.Self)
	if totalState == nil {
		return nil
	}
	switch own, total := newTable(state, shard), newTable(totalState, shard); {
	case own.isOutdatedOwner(total):
		return suspendOutdatedOwner(ctx, s.Topology, state.Self, shard)
	case total.isOutdatedOwner(own):
		return suspendOutdatedOwner(ctx, s.Topology, change.TotalLog, shard)
	}
	return nil
}

func (s *Supervisor) recoverTarget(ctx context.Context, target *change.Target, state *change.State) error {
	ctx, cancel := context.WithTimeout(ctx, 5*attemptTimeout)
	defer cancel()
	var confirmErr error
	if target.Log != change.NoLog {
		confirmErr = errors.Join(s.checkOwners(ctx, state), s.confirmBlankShards(ctx, state))
	} else if state.HasUnconfirmedShard() {
		confirmErr = confirmSink(ctx, s.Topology, target.Sink, state)
	}
	if len(listMarkedShards(state)) == 0 {
		return confirmErr
	}
	return errors.Join(confirmErr, s.voidMarkedVerify(ctx, target))
}

// listMarkedShards returns the shards with VoidsVerify.
func listMarkedShards(state *change.State) []change.ShardState {
	// An amendment of an unconfirmed shard would make its confirmation fail.
	return slices.DeleteFunc(slices.Clone(state.Shards), func(shard change.ShardState) bool {
		return !shard.Recovery.VoidsVerify || shard.Recovery.IsUnconfirmed
	})
}

// voidMarkedVerify voids the verify and clears VoidsVerify. It reads the marks under a mutex, because a mark that
// another call has cleared would void a verify that began after the recovery.
func (s *Supervisor) voidMarkedVerify(ctx context.Context, target *change.Target) error {
	stored, _ := s.voidMutexes.LoadOrStore(target.Name, &sync.Mutex{})
	mutex := stored.(*sync.Mutex)
	mutex.Lock()
	defer mutex.Unlock()
	state, err := readState(ctx, target.Sink)
	if err != nil {
		return err
	}
	marked := listMarkedShards(state)
	if len(marked) == 0 {
		return nil
	}
	err = s.VoidVerify(ctx, target.Name)
	for i := 0; i < len(marked) && err == nil; i++ {
		amendment := change.NewAmendment(&marked[i])
		amendment.Recovery.VoidsVerify = false
		err = amend(ctx, target.Sink, amendment)
	}
	return err
}
