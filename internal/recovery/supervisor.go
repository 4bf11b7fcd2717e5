package recovery

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// A sink without a log refuses reads until the supervisor has confirmed it, so it is polled more often than a table.
const sinkPollInterval, tablePollInterval = 250 * time.Millisecond, time.Second

// Supervisor does the parts of a recovery that no write waits for. Any number may run.
type Supervisor struct {
	Topology *change.Topology
	// VoidVerify durably voids the last verify and those in progress.
	VoidVerify func(ctx context.Context, targetName string) error
	Logger     *slog.Logger
}

// Run polls every store until ctx ends.
func (s *Supervisor) Run(ctx context.Context) {
	var pollers sync.WaitGroup
	for i := range s.Topology.Targets {
		pollers.Go(func() { s.pollTarget(ctx, &s.Topology.Targets[i]) })
	}
	pollers.Wait()
}

func (s *Supervisor) pollTarget(ctx context.Context, target *change.Target) {
	if _, isRecoverable := target.Sink.(change.Recoverable); !isRecoverable {
		return
	}
	interval := tablePollInterval
	if target.Log == change.NoLog {
		interval = sinkPollInterval
	}
	for isFailing := false; ctx.Err() == nil; wait.Sleep(ctx, interval) {
		state, err := readState(ctx, target.Sink)
		if err != nil {
			continue // The streams report a store that does not answer.
		}
		if err = s.recoverTarget(ctx, target, state); err != nil && !isFailing && ctx.Err() == nil {
			s.Logger.Info("a step of a recovery failed and will be retried", "sink", target.Name, "error", err)
		}
		isFailing = err != nil
	}
}

func (s *Supervisor) recoverTarget(ctx context.Context, target *change.Target, state *change.State) error {
	ctx, cancel := context.WithTimeout(ctx, 5*attemptTimeout)
	defer cancel()
	var confirmErr error
	if target.Log == change.NoLog && state.HasUnconfirmedShard() {
		confirmErr = confirmSink(ctx, s.Topology, target.Sink, state)
	}
	// An amendment of an unconfirmed shard would make its confirmation fail.
	marked := slices.DeleteFunc(slices.Clone(state.Shards), func(shard change.ShardState) bool {
		return !shard.Recovery.VoidsVerify || shard.Recovery.IsUnconfirmed
	})
	if len(marked) == 0 {
		return confirmErr
	}
	err := s.VoidVerify(ctx, target.Name)
	for i := 0; i < len(marked) && err == nil; i++ {
		amendment := change.NewAmendment(&marked[i])
		amendment.Recovery.VoidsVerify = false
		err = amend(ctx, target.Sink, amendment)
	}
	return errors.Join(confirmErr, err)
}
