package replication

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// A replica that lacks much of the log skips it: its log continues near the leader's head, and it acknowledges new
// entries at once. It is then restoring, with a gap between its state and its log. The restorer closes the gap with
// another replica's entries or, if those are compacted, with rounds of the state machine. Meanwhile the replica
//   - applies none of its own log, and answers no read;
//   - compacts only entries that a majority of complete replicas has, since its state does not preserve them;
//   - leads only to pass its log on to a complete replica, and accepts no proposal.
//
// See journal/replica-restore.md.
const (
	restoreRetryDelay = 100 * time.Millisecond
	// followerTimeout is how long a restore waits for a follower to reach the base, before it burdens the leader.
	followerTimeout = 500 * time.Millisecond
)

// canRestoreIncrementally is false for the state machines that need a snapshot instead.
func (g *Group) canRestoreIncrementally() bool {
	_, isIncremental := g.machine.(IncrementalStateMachine)
	return isIncremental
}

func (g *Group) isPartial() bool {
	machine, isIncremental := g.machine.(IncrementalStateMachine)
	return isIncremental && machine.IsPartial()
}

// skipLog continues the log at an entry that leader chooses, and starts a restorer unless one is running.
func (g *Group) skipLog(ctx context.Context, leader *peer) error {
	options := &g.host.options
	body, err := options.Pool.Call(ctx, options.ResolveAddress(leader.name), g.id, methodFetchBase,
		[]byte(options.NodeName))
	if err != nil {
		return err
	}
	var header snapshotHeader
	if err := wire.Unmarshal(body, &header); err != nil {
		return err
	}
	// The applier orders this with the end of an earlier restore.
	return g.callApplier(func() error {
		return g.callReplica(g.ctx, func(r *replica) error {
			if err := r.checkSnapshot(&header); err != nil {
				return err
			}
			if term, _ := r.log.getTerm(header.id.index); term != header.id.term && header.id.index > r.log.commit {
				r.heldAppends = nil
				r.startRestore()
			}
			r.stepSnapshot(leader, &header)
			return nil
		})
	})
}

// startRestore is called while the applier is idle.
func (r *replica) startRestore() {
	g := r.group
	r.log.isRestoring = true
	if !g.applier.isSuspended.Swap(true) {
		// The log no longer has the entries after the durable index.
		g.machine.RequestFlush()
		g.workers.Go((&restorer{group: g, machine: g.machine.(IncrementalStateMachine)}).run)
	}
}

// restorer is the goroutine that drives a state machine while the applier is suspended.
type restorer struct {
	group   *Group
	machine IncrementalStateMachine
	// donor is the node of the last round.
	donor          *peer
	hasDonorFailed bool
	roundCount     int
	startTime      time.Time
	pace           restorePace
}

// restorePlan is the loop's view of the gap.
type restorePlan struct {
	// baseIndex is the index that the state must reach.
	baseIndex, generation uint64
	// abandonedIndex is replica.abandonedIndex.
	abandonedIndex uint64
	// donors has the reachable members with a complete state, the leader last.
	donors []*peer
	// hasLateFollower means that a follower would be a donor if it had applied baseIndex.
	hasLateFollower bool
	// isContinuation means that an earlier round has deleted the outdated state, so this one mostly adds to the disk.
	isContinuation bool
	// isOverdue and roundDuration are those of restorePace.
	isOverdue     bool
	roundDuration time.Duration
}

func (r *replica) planRestore() restorePlan {
	plan := restorePlan{
		baseIndex: r.log.base.index, generation: r.log.term >> generationShift, abandonedIndex: r.abandonedIndex,
	}
	for _, member := range r.others {
		switch {
		case member.peer == r.leader || !member.peer.isLive() || member.isRestoring:
		case member.appliedIndex < plan.baseIndex:
			plan.hasLateFollower = true
		default:
			plan.donors = append(plan.donors, member.peer)
		}
	}
	if r.leader != nil && r.hasServingLeader() {
		plan.donors = append(plan.donors, r.leader)
	}
	return plan
}

func (s *restorer) run() {
	g, startBytes := s.group, s.group.restoredBytes.Load()
	s.startTime, s.pace.roundDuration = time.Now(), g.host.options.RestoreRoundDuration
	g.logger.Info("restoring the replica beside its log", "applied_index", s.machine.AppliedIndex())
	for lastMessage := ""; g.ctx.Err() == nil; {
		isFinished, err := s.runStep(g.ctx)
		if isFinished {
			g.host.metrics.snapshotRestores.Inc()
			g.logger.Info("restored the replica", "index", s.machine.AppliedIndex(), "rounds", s.roundCount,
				"bytes", g.restoredBytes.Load()-startBytes, "duration", time.Since(s.startTime).String())
			return
		}
		if err != nil && wait.Sleep(g.ctx, restoreRetryDelay) && err.Error() != lastMessage {
			lastMessage = err.Error()
			g.logger.Warn("the restore of the replica is interrupted, and will resume", "error", err)
		}
	}
}

func (s *restorer) runStep(ctx context.Context) (isFinished bool, err error) {
	var plan restorePlan
	if err := s.group.callReplica(ctx, func(r *replica) error {
		r.handleReady()
		plan = r.planRestore()
		return nil
	}); err != nil {
		return false, err
	}
	applied, isPartial := s.group.applier.appliedIndex.Load(), s.machine.IsPartial()
	switch {
	case !isPartial && applied >= plan.baseIndex:
		return s.resumeApplier(ctx)
	case !isPartial && applied < plan.abandonedIndex:
		return false, s.group.applier.skipThrough(plan.abandonedIndex)
	case plan.hasLateFollower && time.Since(s.startTime) < followerTimeout:
		return false, wait.SleepOrFail(ctx, tickInterval)
	case len(plan.donors) == 0:
		return false, failure.New(failure.Unavailable, "no replica with a complete state is reachable")
	case !isPartial:
		err := tryDonors(plan.donors, func(donor *peer) error { return s.replayEntries(ctx, donor, &plan) })
		if !failure.Is(err, failure.Truncated) {
			return false, err
		}
	}
	if plan.isContinuation = isPartial; isPartial {
		// Otherwise the donor would open a snapshot for each retry.
		if err := s.group.checkDiskReserve(0); err != nil {
			return false, err
		}
	}
	return false, s.runRound(ctx, &plan)
}

// tryDonors calls attempt until it succeeds. The error is Truncated only if that of every attempt is.
func tryDonors(donors []*peer, attempt func(*peer) error) (result error) {
	for _, donor := range donors {
		err := attempt(donor)
		if err == nil {
			return nil
		}
		if result == nil || !failure.Is(err, failure.Truncated) {
			result = err
		}
	}
	return result
}

// replayEntries applies the entries of the gap from donor's log.
func (s *restorer) replayEntries(ctx context.Context, donor *peer, plan *restorePlan) error {
	g := s.group
	ctx, cancel := watchPeer(ctx, donor)
	defer cancel()
	request := donorRequest{generation: plan.generation, after: g.applier.appliedIndex.Load(), through: plan.baseIndex}
	return g.fetchItems(ctx, donor, methodFetchEntries, request, func(item []byte) error {
		// The state machine may retain the data of a command.
		in := wire.NewReader(append([]byte(nil), item...))
		entries := decodeEntries(in, nil)
		if err := in.Finish(); err != nil {
			return err
		}
		for i, entry := range entries {
			if reference, found := findAttachment(entry); found {
				// No entry of this log retains the file, so it is applied well within orphanTimeout.
				if err := g.applier.applyEntries(entries[:i]); err != nil {
					return err
				}
				if !g.host.attachments.isSynced(reference) {
					if err := g.host.fetchAttachment(ctx, donor, reference); err != nil {
						return err
					}
				}
			}
		}
		return g.applier.applyEntries(entries)
	})
}

func (s *restorer) runRound(ctx context.Context, plan *restorePlan) error {
	select {
	case s.group.host.restoreSlots <- struct{}{}:
		defer func() { <-s.group.host.restoreSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	s.chooseDonor(plan.donors)
	start := time.Now()
	plan.isOverdue, plan.roundDuration = s.pace.isOverdue, s.pace.roundDuration
	err := s.group.useDonor(ctx, s.donor, plan, func(ctx context.Context, donor Donor) error {
		s.group.roundIndex.Store(donor.Index())
		if err := s.machine.RunRestoreRound(ctx, donor); err != nil {
			return err
		}
		var backlogCount uint64
		if _, isSummarizer := s.machine.(Summarizer); isSummarizer {
			backlogCount = donor.Index() - s.machine.DurableIndex()
		}
		s.pace.addRound(time.Since(start), backlogCount)
		return nil
	})
	if !s.machine.IsPartial() {
		s.group.applier.advance(s.machine.AppliedIndex())
	}
	if s.hasDonorFailed = err != nil; err != nil {
		return fmt.Errorf("restore from node %s: %w", s.donor.name, err)
	}
	s.roundCount++
	return nil
}

func (s *restorer) chooseDonor(donors []*peer) {
	// A Summarizer loses nothing by a change of donor, so it returns to a follower as soon as there is one.
	_, isSummarizer := s.machine.(Summarizer)
	next := 0
	if previous := slices.Index(donors, s.donor); s.hasDonorFailed {
		next = previous + 1
	} else if !isSummarizer {
		next = max(previous, 0)
	}
	s.donor = donors[next%len(donors)]
}

// resumeApplier ends the restore once the state is durable at the base of the log, and applies the log's backlog.
func (s *restorer) resumeApplier(ctx context.Context) (isFinished bool, err error) {
	g := s.group
	err = g.callApplier(func() error {
		isDurable, err := callLoop(ctx, g.host.loop, func() (bool, error) { return g.replica.finishRestore(), nil })
		if !isDurable {
			return err
		}
		err = g.applier.resume(ctx)
		isFinished = err == nil
		return err
	})
	if err == nil && !isFinished {
		s.machine.RequestFlush()
		wait.Sleep(ctx, tickInterval)
	}
	return isFinished, err
}

func (r *replica) finishRestore() bool {
	if r.isStopped {
		return false
	}
	if r.handleReady(); max(r.group.machine.DurableIndex(), bootstrapID.index) < r.log.base.index {
		return false
	}
	r.log.isRestoring, r.lagState = false, lagBehind
	r.writeRecord(record{kind: recordCompact, base: r.log.base, baseMembership: r.log.baseMembership})
	r.publishLeader()
	return true
}
