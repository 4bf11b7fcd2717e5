package splitter

import (
	"context"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/backfill"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/split/stream"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// resolverJob runs on every splitter, without a lease.
	resolverJob = "resolver"
	// operationJob runs on the coordinator, also before the split has started.
	operationJob = "operation"
	// supervisorJob runs beside the coordinator.
	supervisorJob = "supervisor"
	// minShardReaderBytes is the least memory and spool that a shard's reader gets.
	minShardReaderBytes = 1 << 20
	leaseRenewalDelay   = 3 * time.Second
)

// job is work that runs while the node holds a lease in one term of one split.
type job struct {
	term, splitGeneration uint64
	run                   func(ctx context.Context)
	stop                  context.CancelFunc
}

// Run keeps the node's jobs equal to its leases until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { s.reissueLostCommands(ctx) })
	goroutines.Go(func() { s.renewClaimContinuously(ctx) })
	running := map[string]job{}
	// A job starts after the previous one of its name has ended, and has released its metrics and its slot.
	ended := map[string]chan struct{}{}
	for {
		state, changed := s.Controller.GetState()
		assigned := s.listJobs(state)
		for name, current := range running {
			next, isAssigned := assigned[name]
			if !isAssigned || next.term != current.term || state.SplitGeneration != current.splitGeneration {
				current.stop()
				delete(running, name)
			}
		}
		for name, next := range assigned {
			if _, isRunning := running[name]; !isRunning {
				jobContext, stop := context.WithCancel(ctx)
				next.stop, next.splitGeneration = stop, state.SplitGeneration
				running[name] = next
				previous, done := ended[name], make(chan struct{})
				ended[name] = done
				goroutines.Go(func() {
					defer close(done)
					if previous != nil {
						<-previous
					}
					next.run(jobContext)
				})
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

func (s *Service) listJobs(state *controller.State) map[string]job {
	jobs, topology := map[string]job{}, s.getTopology(state)
	if active := state.GetOperation(); active != nil && state.Leases[controller.CoordinatorLease].Node == s.NodeName {
		jobs[operationJob] = s.newOperationJob(topology, *active)
	}
	if !state.IsStarted {
		return jobs
	}
	jobs[resolverJob] = job{run: func(ctx context.Context) { handoff.RunResolver(ctx, topology) }}
	if lease := state.Leases[controller.CoordinatorLease]; lease.Node == s.NodeName {
		jobs[controller.CoordinatorLease] = job{term: lease.Term, run: func(ctx context.Context) {
			s.runCoordinator(ctx, topology)
		}}
		jobs[supervisorJob] = job{term: lease.Term, run: s.supervisor.Run}
	}
	for log := change.TotalLog; int(log) < s.Cluster.Shards; log++ {
		name := controller.GetReaderLease(log)
		if lease := state.Leases[name]; lease.Node == s.NodeName {
			jobs[name] = job{term: lease.Term, run: func(ctx context.Context) {
				s.runReader(ctx, topology, log, lease.Term)
				s.renewLease(ctx, name, lease.Term)
			}}
		}
	}
	return jobs
}

func (s *Service) runReader(ctx context.Context, topology *change.Topology, log change.LogID, term uint64) {
	memoryBytes, spoolBytes := s.MemoryBytes/16, int64(s.Cluster.SpoolLimit)
	if log != change.TotalLog {
		shardCount := int64(s.Cluster.Shards)
		memoryBytes, spoolBytes = max(2*memoryBytes/shardCount, minShardReaderBytes), max(spoolBytes/shardCount, minShardReaderBytes)
	}
	reader := stream.NewReader(stream.Options{
		Topology: topology, Log: log, Term: term, SpoolDirectory: s.SpoolDirectory, MemoryBytes: memoryBytes, SpoolBytes: spoolBytes,
		IsPaused: func(target string) bool { return s.getState().IsPaused(target) },
		Logger:   s.Logger, Metrics: s.Metrics, Version: s.Controller.Version(), SaveLostWrites: s.saveLostWrites,
		StateCache: &s.stateCache,
	})
	s.mutex.Lock()
	s.readers[log] = reader
	s.mutex.Unlock()
	if err := reader.Run(ctx); ctx.Err() == nil {
		s.Logger.Warn("the reader stopped", "log", log.String(), "term", term, "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readers[log] == reader {
		delete(s.readers, log)
	}
}

// renewLease asks for a higher term until the lease changes, which ends ctx. A reader that was superseded normally learns of
// its successor's lease at once. If it does not, a forced recovery has set the controller back behind the terms that the sinks have seen.
func (s *Service) renewLease(ctx context.Context, name string, term uint64) {
	for wait.Sleep(ctx, leaseRenewalDelay) {
		if description, err := s.Controller.Describe(ctx, 0); err != nil || description.State.Leases[name].Term != term {
			continue
		}
		command := controller.Command{
			AssignLeases: map[string]string{name: s.NodeName}, StartGeneration: true,
			Event: controller.NewEvent(s.NodeName, "renew lease", name),
		}
		command.SkipRevisions = change.MinJump // The lost commands may include jumps of the revision.
		if err := s.Controller.Submit(ctx, command); err != nil && ctx.Err() == nil {
			s.Logger.Warn("could not renew a lease", "lease", name, "error", err)
		}
	}
}

func (s *Service) runCoordinator(ctx context.Context, topology *change.Topology) {
	coordinator := backfill.NewCoordinator(backfill.Options{
		Topology: topology, Execute: s.executeCopy, GetParallelism: s.tasks.getParallelism,
		OnCopied:    s.verification.addCopiedRange,
		IsPaused:    func(name string) bool { return s.getState().IsPaused(name) },
		GetRowLimit: func() int { return int(s.getState().RowsPerSecondLimit) },
		GetLag:      func() time.Duration { return s.measureLag(ctx) },
		RangeBytes:  int(min(s.MemoryBytes/rangesPerBudget, maxRangeBytes)), Logger: s.Logger,
	})
	s.mutex.Lock()
	s.coordinator = coordinator
	s.mutex.Unlock()
	var verification sync.WaitGroup
	defer verification.Wait()
	verification.Go(func() { s.verification.run(ctx, topology, coordinator) })
	if err := coordinator.Run(ctx); ctx.Err() == nil {
		s.Logger.Error("the copy stopped", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.coordinator == coordinator {
		s.coordinator = nil
	}
}
