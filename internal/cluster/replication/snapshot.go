package replication

import (
	"bufio"
	"context"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// The leader offers a snapshot. A follower that cannot restore incrementally (see restore.go) pulls it when it has
// a free slot, so a waiting transfer pins no state. The stream is a snapshotHeader and
// then chunks, each followed by its checksum.
const (
	methodOfferSnapshot = "raft.offer_snapshot"
	methodFetchSnapshot = "raft.fetch_snapshot"

	maxConcurrentRestores = 4
	snapshotRetryDelay    = 500 * time.Millisecond
)

type snapshotHeader struct {
	leaderTerm uint64
	id         entryID
	membership membership
}

func (s *snapshotHeader) Encode(w *wire.Writer) {
	w.Uvarint(s.leaderTerm)
	w.Uvarint(s.id.term)
	w.Uvarint(s.id.index)
	s.membership.Encode(w)
}

func (s *snapshotHeader) Decode(r *wire.Reader) {
	s.leaderTerm, s.id = r.Uvarint(), entryID{term: r.Uvarint(), index: r.Uvarint()}
	s.membership.Decode(r)
}

func (r *replica) offerSnapshot(to *peer) {
	member, g := r.findMember(to), r.group
	if member == nil || member.isReceivingSnapshot {
		return
	}
	if r.log.isRestoring || r.mustKeepState(member) {
		r.raft.ReportSnapshot(to.id, raft.SnapshotFailure)
		return
	}
	member.isReceivingSnapshot = true
	g.workers.Go(func() {
		ctx, cancel := watchPeer(g.ctx, to)
		defer cancel()
		status, options := raft.SnapshotFinish, &r.host.options
		// A stream outlasts a short silence that would fail a call, and with it the whole transfer.
		if _, err := options.Pool.Stream(ctx, options.ResolveAddress(to.name), g.id, methodOfferSnapshot, []byte(options.NodeName), nil); err != nil {
			status = raft.SnapshotFailure
			r.host.metrics.snapshotFailures.Inc()
			g.logger.Warn("could not send a snapshot", "to", to.name, "error", err)
			wait.Sleep(g.ctx, snapshotRetryDelay)
		}
		r.loop.postCall(func() {
			member.isReceivingSnapshot = false
			member.isRestoring = member.isRestoring || status == raft.SnapshotFinish && g.canRestoreIncrementally()
			r.raft.ReportSnapshot(to.id, status)
			r.markDirty()
		})
	})
}

// callApplier runs call between two Apply calls. It does not return while call is running.
func (g *Group) callApplier(call func() error) error {
	result := make(chan error, 1)
	g.applier.enqueue(applyJob{call: func() { result <- call() }})
	g.applier.wake.Notify()
	select {
	case err := <-result:
		return err
	case <-g.applier.stopped:
	}
	select {
	case err := <-result:
		return err
	default:
		return g.newStoppedError()
	}
}

// captureState is callApplier for a call that needs a complete state.
func (g *Group) captureState(capture func() error) error {
	errRestoring := failure.New(failure.Unavailable, "the replica of group %d on node %s is restoring",
		g.id, g.host.options.NodeName)
	if g.applier.isSuspended.Load() {
		return errRestoring
	}
	return g.callApplier(func() error {
		if g.applier.isSuspended.Load() {
			return errRestoring
		}
		return capture()
	})
}

// snapshotRequest is the follower's answer to an offer.
type snapshotRequest struct {
	node         string
	appliedIndex uint64
}

func (s *snapshotRequest) Encode(w *wire.Writer) {
	w.String(s.node)
	w.Uvarint(s.appliedIndex)
}

func (s *snapshotRequest) Decode(r *wire.Reader) { s.node, s.appliedIndex = r.String(), r.Uvarint() }

func (h *Host) handleFetchSnapshot(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	var follower snapshotRequest
	if err := wire.Unmarshal(request.Body, &follower); err != nil {
		return nil, err
	}
	return nil, h.runForPeer(ctx, request.Group, follower.node, func(ctx context.Context, g *Group, _ *peer) error {
		// A follower that has just restored the previous leader's snapshot needs only a header for that state.
		if header, err := g.buildSnapshotHeader(ctx, follower.appliedIndex); err == nil && header.membership.findMember(follower.node) >= 0 {
			return send(wire.Marshal(header))
		}
		machine, err := g.getSnapshotMachine()
		if err != nil {
			return err
		}
		var snapshot Snapshot
		if err := g.captureState(func() (err error) {
			snapshot, err = machine.OpenSnapshot()
			return err
		}); err != nil {
			return err
		}
		return errors.Join(g.sendSnapshot(ctx, snapshot, send), snapshot.Close())
	})
}

func (g *Group) getSnapshotMachine() (SnapshotStateMachine, error) {
	machine, hasSnapshots := g.machine.(SnapshotStateMachine)
	if !hasSnapshots {
		return nil, failure.New(failure.Refused, "the state machine of group %d has no snapshots", g.id)
	}
	return machine, nil
}

func (g *Group) buildSnapshotHeader(ctx context.Context, index uint64) (*snapshotHeader, error) {
	return callLoop(ctx, g.host.loop, func() (*snapshotHeader, error) { return g.replica.buildSnapshotHeader(index) })
}

// buildSnapshotHeader fails unless index is committed and the log continues from it.
func (r *replica) buildSnapshotHeader(index uint64) (*snapshotHeader, error) {
	term, err := r.log.getTerm(index)
	if err != nil || !r.group.IsLeader() || index > r.log.commit {
		return nil, failure.New(failure.Unavailable, "node %s does not lead group %d at index %d",
			r.host.options.NodeName, r.id, index)
	}
	id := entryID{term: term, index: index}
	return &snapshotHeader{leaderTerm: r.log.term, id: id, membership: r.log.getMembership(index)}, nil
}

func (g *Group) sendSnapshot(ctx context.Context, snapshot Snapshot, send func([]byte) error) error {
	header, err := g.buildSnapshotHeader(ctx, max(snapshot.Index(), bootstrapID.index))
	if err != nil {
		return err
	}
	if err := send(wire.Marshal(header)); err != nil {
		return err
	}
	writer := bufio.NewWriterSize(&chunkWriter{ctx: ctx, send: send}, chunkBytes)
	if _, err := snapshot.WriteTo(writer); err != nil {
		return err
	}
	return writer.Flush()
}

type chunkWriter struct {
	ctx    context.Context
	send   func([]byte) error
	buffer []byte
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		if err := w.ctx.Err(); err != nil {
			return 0, err
		}
		w.buffer = appendChecksummed(w.buffer[:0], chunk)
		if err := w.send(w.buffer); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
