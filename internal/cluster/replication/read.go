package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/mutation"
)

const (
	maxPendingReads  = 1 << 16
	readRetryTicks   = 3
	readTimeoutTicks = 10 * electionTicks
)

// readBatch is the reads that share one read index.
type readBatch struct {
	callbacks []func(error)
	index     uint64
	startTick int64
}

// readRequest is the one batch whose read index is being confirmed. Later reads
// cannot join it, because its index may predate them.
type readRequest struct {
	readBatch
	sequence  uint64
	context   []byte
	retryTick int64
}

// ConfirmReadAsync calls done(nil) once the state machine has applied every
// command that was acknowledged before the call. It works on followers too, and never blocks.
func (g *Group) ConfirmReadAsync(done func(error)) {
	if mutation.Enabled(mutation.ReadConfirmation) {
		done(nil)
		return
	}
	g.mutex.Lock()
	hasLeader, isFull := g.leaderName != "", g.readCount >= maxPendingReads
	if hasLeader && !isFull {
		g.reads = append(g.reads, done)
		g.readCount++
	}
	isFirst := len(g.reads) == 1
	g.mutex.Unlock()
	switch {
	case !hasLeader:
		done(g.newNotLeaderError())
	case isFull:
		done(failure.New(failure.Overloaded, "group %d has %d pending reads", g.id, maxPendingReads))
	case isFirst:
		g.host.loop.scheduleRound(g.replica, false)
	}
}

// ConfirmRead is ConfirmReadAsync that waits.
func (g *Group) ConfirmRead(ctx context.Context) error {
	_, err := waitForResult(ctx, g.host, func(done func(struct{}, error)) {
		g.ConfirmReadAsync(func(err error) { done(struct{}{}, err) })
	})
	if failure.Is(err, failure.OutcomeUnknown) {
		return failure.New(failure.Unavailable, "%v", err)
	}
	return err
}

// completeReads runs callbacks on a new goroutine, because they read the state machine. g.mutex must be held.
func (g *Group) completeReads(callbacks []func(error), err error) {
	if len(callbacks) == 0 {
		return
	}
	g.readCount -= len(callbacks)
	g.workers.Go(func() {
		for _, done := range callbacks {
			done(err)
		}
	})
}

// releaseReads completes the confirmed reads that the applier has reached. g.mutex must be held.
func (g *Group) releaseReads() {
	if g.applier.isSuspended.Load() {
		return
	}
	applied := g.applier.appliedIndex.Load()
	g.confirmedReads = slices.DeleteFunc(g.confirmedReads, func(batch readBatch) bool {
		if batch.index <= applied {
			g.completeReads(batch.callbacks, nil)
		}
		return batch.index <= applied
	})
}

func (r *replica) submitReads() {
	if r.read.callbacks == nil {
		if !r.mayRead {
			return
		}
		r.mayRead = false
		r.group.mutex.Lock()
		r.read.callbacks, r.group.reads = r.group.reads, nil
		r.group.mutex.Unlock()
		if r.read.callbacks == nil {
			return
		}
		r.countRequests(len(r.read.callbacks))
		r.wakeApplier()
		r.read.sequence++
		r.read.context = binary.AppendUvarint(binary.LittleEndian.AppendUint64(make([]byte, 0, 16), r.recovery.nonce), r.read.sequence)
		r.read.startTick, r.read.retryTick = r.loop.tick, 0
	}
	// Raft skips its check for a commit in the current term if there is only one voter.
	if r.loop.tick >= r.read.retryTick && (r.leader != nil || r.hasCommittedInTerm()) {
		r.read.retryTick = r.loop.tick + readRetryTicks
		r.raft.ReadIndex(r.read.context)
	}
}

func (r *replica) retryRead() { r.read.retryTick = 0 }

func (r *replica) handleReadState(state raft.ReadState) {
	if r.read.callbacks == nil || !bytes.Equal(state.RequestCtx, r.read.context) {
		return
	}
	r.read.index = state.Index
	g := r.group
	g.mutex.Lock()
	g.confirmedReads = append(g.confirmedReads, r.read.readBatch)
	g.releaseReads()
	g.mutex.Unlock()
	r.read.callbacks = nil
	r.submitReads()
}

func (r *replica) tickReads() {
	g := r.group
	g.mutex.Lock()
	readCount, oldestTick := g.readCount, r.loop.tick
	if len(g.confirmedReads) > 0 {
		oldestTick = g.confirmedReads[0].startTick
	} else if r.read.callbacks != nil {
		oldestTick = r.read.startTick
	}
	g.mutex.Unlock()
	switch {
	case readCount == 0:
	case !r.hasServingLeader():
		r.failReads(g.newNotLeaderError())
	case r.state != raft.StateLeader && (!r.recovery.isTrusted || g.isReceivingSnapshot.Load() || g.applier.isSuspended.Load()):
		r.failReads(failure.New(failure.Unavailable, "the replica of group %d on node %s is catching up", r.id, r.host.options.NodeName))
	case r.loop.tick-oldestTick > readTimeoutTicks:
		r.failReads(failure.New(failure.Unavailable, "the replica of group %d on node %s has not caught up within %v",
			r.id, r.host.options.NodeName, readTimeoutTicks*tickInterval))
	default:
		r.markDirty()
	}
}

func (r *replica) failReads(err error) {
	g := r.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, batch := range g.confirmedReads {
		g.completeReads(batch.callbacks, err)
	}
	g.completeReads(r.read.callbacks, err)
	g.completeReads(g.reads, err)
	g.confirmedReads, r.read.callbacks, g.reads = nil, nil, nil
}
