package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

var errSnapshotNotNeeded = errors.New("the rest of the snapshot is not needed")

func (h *Host) handleOfferSnapshot(ctx context.Context, request rpc.Request) ([]byte, error) {
	return nil, h.runForPeer(ctx, request.Group, string(request.Body), func(ctx context.Context, g *Group, leader *peer) error {
		if g.canRestoreIncrementally() || g.applier.isSuspended.Load() {
			return g.skipLog(ctx, leader)
		}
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
		return g.callReplica(ctx, func(r *replica) error {
			r.stepSnapshot(leader, &header)
			return nil
		})
	})
}

func (r *replica) stepSnapshot(leader *peer, header *snapshotHeader) {
	r.step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(leader.id), Term: new(header.leaderTerm),
		Snapshot: buildRaftSnapshot(header.id, header.membership),
	})
}

// restoreSnapshot runs on the applier and fills in header.
func (g *Group) restoreSnapshot(ctx context.Context, leader *peer, header *snapshotHeader) error {
	machine, err := g.getSnapshotMachine()
	if err != nil {
		return err
	}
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
	g.isReceivingSnapshot.Store(true)
	defer g.isReceivingSnapshot.Store(false)
	if err := machine.Restore(reader, header.id.index); err != nil {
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
	g.logger.Info("restored a snapshot", "from", leader.name, "index", header.id.index, "duration", time.Since(start).String())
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
	request := wire.Marshal(&snapshotRequest{node: options.NodeName, appliedIndex: g.applier.appliedIndex.Load()})
	_, err := options.Pool.Stream(ctx, options.ResolveAddress(leader.name), g.id, methodFetchSnapshot, request, func(chunk []byte) error {
		if !hasHeader {
			hasHeader = true
			var header snapshotHeader
			err := wire.Unmarshal(chunk, &header)
			if err == nil {
				headers <- header
			}
			return err
		}
		data, isValid := stripChecksum(chunk)
		if !isValid {
			return failure.New(failure.Corrupt, "checksum mismatch in the snapshot from node %s", leader.name)
		}
		_, err := writer.Write(data)
		return err
	})
	return err
}
