package replication

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// openGroup opens a state machine. The group has no replica yet.
func (h *Host) openGroup(id uint32) (*Group, error) {
	g := &Group{id: id, host: h, logger: h.options.Logger.With("group", id), summaries: h.openSummaryStore(id)}
	g.applier.group, g.applier.wake, g.applier.stopped = g, wait.NewSignal(), make(chan struct{})
	g.ctx, g.cancel = context.WithCancel(h.ctx)
	machine, err := h.options.OpenStateMachine(g)
	if err != nil {
		g.cancel()
		return nil, fmt.Errorf("open the state machine of group %d: %w", id, err)
	}
	g.machine = machine
	g.applier.appliedIndex.Store(max(machine.AppliedIndex(), bootstrapID.index))
	h.groupsMutex.Lock()
	h.openGroups[g] = true
	h.groupsMutex.Unlock()
	return g, nil
}

// closeGroup waits for the users of a stopped group's state machine, and then calls release, which closes or destroys it.
func (h *Host) closeGroup(g *Group, release func() error) error {
	g.stop()
	g.workers.Wait()
	g.applier.failQueuedJobs()
	h.groupsMutex.Lock()
	delete(h.openGroups, g)
	h.groupsMutex.Unlock()
	return release()
}

// startReplica publishes g. A nil log creates the replica, as an initial member if initial has members.
func (l *loop) startReplica(g *Group, log *groupLog, initial membership) (*replica, error) {
	isNew := log == nil
	if isNew {
		log = &groupLog{firstIndex: 1}
		if len(initial.members) > 0 {
			log.setBase(bootstrapID, initial, true)
			log.hardState = hardState{term: bootstrapID.term, commit: bootstrapID.index}
		}
	}
	isRestoring := log.isRestoring || g.isPartial()
	if applied := g.applier.appliedIndex.Load(); applied < log.base.index && !isRestoring {
		return nil, failure.New(failure.Corrupt, "the state of group %d is at index %d, but its log in %s starts after %d",
			g.id, applied, l.host.options.Directory, log.base.index)
	}
	r := l.newReplica(g, log)
	if isNew {
		r.writeRecord(record{kind: recordReset, base: log.base, baseMembership: log.baseMembership})
		delete(l.tombstones, g.id)
	}
	if isRestoring {
		r.startRestore()
	}
	l.replicas[g.id] = r
	g.workers.Go(g.applier.run)
	l.host.groupsMutex.Lock()
	l.host.groups[g.id] = g
	l.host.groupsMutex.Unlock()
	return r, nil
}

// handleUnknownGroup creates an empty replica for a leader that counts this
// node as a member, or for a recovering member that waits to hear from it.
func (l *loop) handleUnknownGroup(sender *peer, m message) {
	stored, hasTombstone := l.tombstones[m.group]
	wasRemoved := hasTombstone && !stored.isMember
	isInvited := m.kind == kindRaft && isFromLeader(m.raft) ||
		m.kind == kindProbe && !wasRemoved && !m.probe.isTrusted && m.probe.logged.isVoter(l.host.options.NodeName)
	if isInvited && l.mayCreateReplica(m.group) {
		l.createReplica(m.group, membership{}, func(r *replica) {
			r.recovery.contact = sender
			r.group.logger.Info("created a replica", "invited_by", sender.name)
		})
	}
}

func (l *loop) mayCreateReplica(group uint32) bool {
	mayHold := l.host.options.MayHoldGroup
	return !l.inTransition[group] && (mayHold == nil || mayHold(group))
}

// createReplica opens the state machine beside the loop, and then calls onStart on the loop.
func (l *loop) createReplica(group uint32, initial membership, onStart func(*replica)) {
	l.inTransition[group] = true
	l.host.workers.Go(func() {
		g, err := l.host.openGroup(group)
		if err != nil {
			l.host.fail(err)
			return
		}
		l.postCall(func() {
			delete(l.inTransition, g.id)
			r, err := l.startReplica(g, nil, initial)
			if err != nil {
				panic(storageError{err})
			}
			onStart(r)
		})
	})
}

// destroyReplica deletes a replica that only a leader may create again.
func (l *loop) destroyReplica(r *replica, reason string) {
	r.group.logger.Info("destroying the replica", "reason", reason)
	l.deleteReplica(r, false)
}

// Discard erases the replica, which then catches up as with an empty disk. The caller knows that the other voters are
// intact. A leader first hands over, if it can.
func (g *Group) Discard(ctx context.Context, reason string) error {
	for deadline := time.Now().Add(transferTimeoutTicks * tickInterval); ; {
		isDiscarded, err := callLoop(ctx, g.host.loop, func() (bool, error) {
			r := g.replica
			if r.isStopped {
				return false, g.newStoppedError()
			}
			if r.handleReady(); r.state == raft.StateLeader && time.Now().Before(deadline) && r.transferToSuccessor() {
				return false, nil
			}
			r.loop.discardReplica(r, reason)
			return true, nil
		})
		if err != nil || isDiscarded {
			return err
		}
		time.Sleep(tickInterval / 10)
	}
}

// discardReplica leaves a member as if its disk were empty.
func (l *loop) discardReplica(r *replica, reason string) {
	r.group.logger.Warn("discarding the replica's state, which the other replicas will replace", "reason", reason)
	l.deleteReplica(r, true)
}

// deleteReplica deletes r's state after a tombstone is durable, so that a crash leaves no partial replica.
func (l *loop) deleteReplica(r *replica, isMember bool) {
	g := r.group
	r.stop()
	delete(l.replicas, r.id)
	l.host.groupsMutex.Lock()
	delete(l.host.groups, r.id)
	l.host.groupsMutex.Unlock()
	l.inTransition[r.id] = true
	l.writeTombstone(r.id, recordDestroying, isMember)
	r.log.truncateSuffix(r.log.firstIndex)
	dropped := r.log.dropped
	l.batch.calls = append(l.batch.calls, func() {
		l.host.workers.Go(func() {
			if err := l.host.closeGroup(g, g.destroyState); err != nil {
				l.host.fail(fmt.Errorf("destroy the state machine of group %d: %w", g.id, err))
				return
			}
			l.host.attachments.release(dropped)
			l.postCall(func() {
				l.writeTombstone(g.id, recordDestroyed, isMember)
				delete(l.inTransition, g.id)
			})
		})
	})
}
