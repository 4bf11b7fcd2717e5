package replication

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/rpc"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// The leader offers a snapshot and the follower pulls it when it has a free
// slot, so a waiting transfer pins no state. The stream is a snapshotHeader and
// then chunks, each followed by its checksum.
const (
	methodOfferSnapshot = "raft.offer_snapshot"
	methodFetchSnapshot = "raft.fetch_snapshot"

	maxConcurrentRestores = 4
	snapshotRetryDelay    = 500 * time.Millisecond
)

var errSnapshotNotNeeded = errors.New("the state machine has already applied the snapshot's index")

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
	member.isReceivingSnapshot = true
	g.workers.Go(func() {
		ctx, cancel := watchPeer(g.ctx, to)
		defer cancel()
		status, options := raft.SnapshotFinish, &r.host.options
		if _, err := options.Pool.Call(ctx, options.ResolveAddress(to.name), g.id, methodOfferSnapshot, []byte(options.NodeName)); err != nil {
			status = raft.SnapshotFailure
			r.host.metrics.snapshotFailures.Inc()
			g.logger.Warn("could not send a snapshot", "to", to.name, "error", err)
			select {
			case <-time.After(snapshotRetryDelay):
			case <-g.ctx.Done():
			}
		}
		r.loop.postCall(func() {
			member.isReceivingSnapshot = false
			r.raft.ReportSnapshot(to.id, status)
			r.markDirty()
		})
	})
}

// callApplier runs call between two Apply calls. It does not return while call is running.
func (g *Group) callApplier(call func() error) error {
	result := make(chan error, 1)
	g.applier.enqueue(applyJob{call: func() { result <- call() }})
	g.applier.wake.notify()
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

func (h *Host) handleFetchSnapshot(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	return nil, h.runForPeer(ctx, request.Group, string(request.Body), func(ctx context.Context, g *Group, _ *peer) error {
		var snapshot Snapshot
		if err := g.callApplier(func() (err error) {
			snapshot, err = g.machine.OpenSnapshot()
			return err
		}); err != nil {
			return err
		}
		return errors.Join(g.sendSnapshot(ctx, snapshot, send), snapshot.Close())
	})
}

func (g *Group) sendSnapshot(ctx context.Context, snapshot Snapshot, send func([]byte) error) error {
	index := max(snapshot.Index(), bootstrapID.index)
	header, err := callLoop(ctx, g.host.loop, func() (*snapshotHeader, error) {
		r := g.replica
		term, err := r.log.getTerm(index)
		if err != nil || r.state != raft.StateLeader || index > r.log.commit {
			return nil, failure.New(failure.Unavailable, "node %s does not lead group %d at index %d", g.host.options.NodeName, g.id, index)
		}
		return &snapshotHeader{leaderTerm: r.log.term, id: entryID{term: term, index: index}, membership: r.log.getMembership(index)}, nil
	})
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
		w.buffer = binary.LittleEndian.AppendUint32(append(w.buffer[:0], chunk...), crc32.Checksum(chunk, castagnoli))
		if err := w.send(w.buffer); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (h *Host) handleOfferSnapshot(ctx context.Context, request rpc.Request) ([]byte, error) {
	return nil, h.runForPeer(ctx, request.Group, string(request.Body), func(ctx context.Context, g *Group, leader *peer) error {
		select {
		case h.restoreSlots <- struct{}{}:
			defer func() { <-h.restoreSlots }()
		case <-ctx.Done():
			return ctx.Err()
		}
		var header snapshotHeader
		if err := g.callApplier(func() error { return g.restoreSnapshot(ctx, leader, &header) }); err != nil {
			return err
		}
		// The state machine now holds committed state, which is safe even if Raft rejects the message.
		_, err := callLoop(ctx, h.loop, func() (struct{}, error) {
			g.replica.step(&pb.Message{
				Type: pb.MsgSnap.Enum(), From: new(leader.id), Term: new(header.leaderTerm),
				Snapshot: buildRaftSnapshot(header.id, header.membership),
			})
			return struct{}{}, nil
		})
		return err
	})
}

// restoreSnapshot runs on the applier and fills in header.
func (g *Group) restoreSnapshot(ctx context.Context, leader *peer, header *snapshotHeader) error {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	headers, streamEnded := make(chan snapshotHeader, 1), make(chan struct{})
	var streamErr error
	go func() {
		streamErr = g.receiveSnapshot(ctx, leader, headers, writer)
		close(streamEnded)
		close(headers)
		writer.CloseWithError(streamErr)
	}()
	defer func() {
		cancel()
		reader.CloseWithError(errSnapshotNotNeeded)
		<-streamEnded
	}()
	var ok bool
	if *header, ok = <-headers; !ok {
		return failure.New(failure.Unavailable, "fetch a snapshot of group %d from node %s: %v", g.id, leader.name, streamErr)
	}
	if _, err := callLoop(ctx, g.host.loop, func() (struct{}, error) { return struct{}{}, g.replica.checkSnapshot(header) }); err != nil {
		return err
	}
	if header.id.index <= g.applier.appliedIndex.Load() {
		return nil
	}
	start := time.Now()
	g.isRestoring.Store(true)
	defer g.isRestoring.Store(false)
	if err := g.machine.Restore(reader, header.id.index); err != nil {
		select {
		case <-streamEnded:
			if streamErr != nil {
				return streamErr
			}
		default:
		}
		g.host.fail(fmt.Errorf("restore a snapshot of group %d at index %d: %w", g.id, header.id.index, err))
		return err
	}
	g.applier.advance(header.id.index)
	g.host.metrics.snapshotRestores.Inc()
	g.logger.Info("restored a snapshot", "from", leader.name, "index", header.id.index, "duration", time.Since(start))
	return nil
}

// checkSnapshot accepts only state from the history that the replica has joined.
func (r *replica) checkSnapshot(header *snapshotHeader) error {
	if r.raft == nil || header.leaderTerm != r.log.term {
		return failure.New(failure.Unavailable, "the replica of group %d on node %s is not following term %d", r.id, r.host.options.NodeName, header.leaderTerm)
	}
	return nil
}

func (g *Group) receiveSnapshot(ctx context.Context, leader *peer, headers chan<- snapshotHeader, writer io.Writer) error {
	options, hasHeader := &g.host.options, false
	_, err := options.Pool.Stream(ctx, options.ResolveAddress(leader.name), g.id, methodFetchSnapshot, []byte(options.NodeName), func(chunk []byte) error {
		if !hasHeader {
			hasHeader = true
			var header snapshotHeader
			err := wire.Unmarshal(chunk, &header)
			if err == nil {
				headers <- header
			}
			return err
		}
		end := len(chunk) - crc32.Size
		if end < 0 || crc32.Checksum(chunk[:end], castagnoli) != binary.LittleEndian.Uint32(chunk[end:]) {
			return failure.New(failure.Corrupt, "checksum mismatch in the snapshot from node %s", leader.name)
		}
		_, err := writer.Write(chunk[:end])
		return err
	})
	return err
}
