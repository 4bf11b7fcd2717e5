// Package replication runs many Raft groups on one node, over one write-ahead
// log and one connection per peer. docs/replication.md describes the design.
package replication

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/wal"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/fsutil"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const stateMachineConcurrency = 8

var errClosed = errors.New("the replication host is closed")

// Host is all replicas of one node. Its methods are safe for concurrent use.
type Host struct {
	options Options
	id      uint64
	// instance is random per Open.
	instance    uint64
	wal         *wal.Log
	attachments *attachmentStore
	loop        *loop
	metrics     *metrics

	// ctx ends when the host closes or fails.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	workers  sync.WaitGroup
	stopOnce sync.Once
	// Close runs once and returns the same error to every caller.
	closeOnce sync.Once
	closeErr  error

	restoreSlots chan struct{}
	pendingBytes atomic.Int64
	isDraining   atomic.Bool
	peersByName  sync.Map
	watchedPeers sync.Map

	groupsMutex sync.RWMutex
	groups      map[uint32]*Group
	// openGroups also has the groups that are being created or destroyed.
	openGroups map[*Group]bool
}

// Open replays the log, opens the state machines and registers the RPC methods
// on options.Server. Groups serve once they have heard from their other members.
func Open(options Options) (*Host, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	h := &Host{
		options: options, id: computeRaftID(options.NodeName), instance: rand.Uint64(),
		metrics: newMetrics(options.Metrics), restoreSlots: make(chan struct{}, maxConcurrentRestores),
		groups: map[uint32]*Group{}, openGroups: map[*Group]bool{},
	}
	h.ctx, h.cancel = context.WithCancelCause(context.Background())
	h.loop = &loop{
		host: h, wake: wait.NewSignal(), replicas: map[uint32]*replica{}, tombstones: map[uint32]tombstone{},
		inTransition: map[uint32]bool{}, peers: map[uint64]*peer{},
	}
	logs, err := h.openStorage()
	if err == nil {
		err = h.openReplicas(logs)
	}
	if err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.registerHandlers()
	h.workers.Go(h.loop.run)
	return h, nil
}

func (h *Host) openStorage() (map[uint32]*groupLog, error) {
	options := &h.options
	walPath, attachmentPath := options.FS.PathJoin(options.Directory, "wal"), options.FS.PathJoin(options.Directory, "attachments")
	if err := errors.Join(fsutil.CreateDirectory(options.FS, walPath), fsutil.CreateDirectory(options.FS, attachmentPath)); err != nil {
		return nil, err
	}
	stored := storedState{logs: map[uint32]*groupLog{}, tombstones: h.loop.tombstones}
	var err error
	h.wal, err = wal.Open(wal.Options{
		FS: options.FS, Directory: walPath, SegmentBytes: options.SegmentBytes,
		MaxFreeSegments: int(options.FlushLogBytes/int64(options.SegmentBytes)) + 2,
		OnSync:          h.metrics.observeSync, OnError: h.fail,
	}, stored.replayRecords)
	if err != nil {
		return nil, err
	}
	if err := stored.validate(walPath); err != nil {
		return nil, err
	}
	h.attachments, err = openAttachmentStore(h, attachmentPath, stored.logs)
	return stored.logs, err
}

func (h *Host) openReplicas(logs map[uint32]*groupLog) error {
	l := h.loop
	ids := slices.Collect(maps.Keys(logs))
	for id, nodes := range h.options.InitialGroups {
		if _, wasRemoved := l.tombstones[id]; logs[id] == nil && !wasRemoved && slices.Contains(nodes, h.options.NodeName) {
			ids = append(ids, id)
		}
	}
	for id, stored := range l.tombstones {
		if stored.kind == recordDestroying {
			ids = append(ids, id)
		}
	}
	groups := make([]*Group, len(ids))
	var opening errgroup.Group
	opening.SetLimit(stateMachineConcurrency)
	for i, id := range ids {
		opening.Go(func() (err error) {
			groups[i], err = h.openGroup(id)
			return err
		})
	}
	if err := opening.Wait(); err != nil {
		return err
	}
	for _, g := range groups {
		var err error
		if _, wasRemoved := l.tombstones[g.id]; !wasRemoved {
			_, err = l.startReplica(g, logs[g.id], newInitialMembership(h.options.InitialGroups[g.id]))
		} else if err = h.closeGroup(g, g.destroyState); err == nil {
			l.writeTombstone(g.id, recordDestroyed, l.tombstones[g.id].isMember)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) registerHandlers() {
	server := h.options.Server
	server.HandleAsync(methodMessages, rpc.RightNode, h.newPacketHandler(false))
	server.HandleAsync(methodPing, rpc.RightNode, h.newPacketHandler(true))
	server.Handle(methodAdmitAttachment, rpc.RightNode, h.handleAdmitAttachment)
	server.Handle(methodOfferAttachment, rpc.RightNode, h.handleOfferAttachment)
	server.HandleStream(methodFetchAttachment, rpc.RightNode, h.handleFetchAttachment)
	server.Handle(methodOfferSnapshot, rpc.RightNode, h.handleOfferSnapshot)
	server.HandleStream(methodFetchSnapshot, rpc.RightNode, h.handleFetchSnapshot)
	server.Handle(methodFetchLogTail, rpc.RightNode, h.handleFetchLogTail)
	server.Handle(methodFetchBase, rpc.RightNode, h.handleFetchBase)
	server.Handle(methodWatch, rpc.RightNode, handleWatch)
	h.registerDonorHandlers()
	server.Handle(MethodStatus, rpc.RightAdmin, h.handleStatus)
	server.Handle(MethodChangeMembers, rpc.RightNode, h.handleChangeMembers)
	server.Handle(MethodDestroyReplica, rpc.RightNode, h.handleDestroyReplica)
	server.Handle(MethodForceRecovery, rpc.RightAdmin, h.handleForceRecovery)
}

// Group returns this node's replica of a group, or a NotLeader error if it has none.
func (h *Host) Group(id uint32) (*Group, error) {
	h.groupsMutex.RLock()
	g := h.groups[id]
	h.groupsMutex.RUnlock()
	if g == nil {
		return nil, failure.New(failure.NotLeader, "node %s has no replica of group %d", h.options.NodeName, id)
	}
	return g, nil
}

// Groups returns this node's replicas, in no particular order.
func (h *Host) Groups() []*Group {
	h.groupsMutex.RLock()
	defer h.groupsMutex.RUnlock()
	return slices.Collect(maps.Values(h.groups))
}

// avoidsLeadership reports whether the node leads a group only while no other voter can.
func (h *Host) avoidsLeadership() bool {
	expiry := h.options.CertificateExpiry
	return h.isDraining.Load() || !expiry.IsZero() && time.Now().After(expiry)
}

// TransferLeadership hands every leadership to another voter and keeps doing
// so, in preparation for Close. It returns once no group that has a successor is led here.
func (h *Host) TransferLeadership(ctx context.Context) error {
	h.isDraining.Store(true)
	for {
		count, err := callLoop(ctx, h.loop, func() (count int, _ error) {
			for _, r := range h.loop.replicas {
				// A successor needs this node's vote if the third replica is down.
				isElecting := r.leader == nil && r.leadership.endTick > 0 && h.loop.tick-r.leadership.endTick < transferTimeoutTicks
				if r.state == raft.StateLeader && r.transferToSuccessor() || isElecting {
					count++
				}
			}
			return count, nil
		})
		if err != nil || count == 0 {
			return err
		}
		time.Sleep(tickInterval / 10)
	}
}

// fail stops the host, because a replica must not acknowledge anything after a failed write.
func (h *Host) fail(err error) {
	h.stopOnce.Do(func() {
		h.cancel(err)
		h.loop.wake.Notify()
		h.options.Logger.Error("replication stopped", "error", err)
		if h.options.OnFatal != nil {
			go h.options.OnFatal(err)
		}
	})
}

// Halt stops replication at once, as a crash would, and leaves the files open until Close.
func (h *Host) Halt() {
	h.stopOnce.Do(func() { h.cancel(errClosed) })
	h.loop.wake.Notify()
}

// Close stops the replicas and closes their state machines. It does not close the Server or the Pool.
func (h *Host) Close() error {
	h.closeOnce.Do(func() {
		h.Halt()
		h.workers.Wait()
		var closing errgroup.Group
		closing.SetLimit(stateMachineConcurrency)
		for _, g := range slices.Collect(maps.Keys(h.openGroups)) {
			closing.Go(func() error { return h.closeGroup(g, g.machine.Close) })
		}
		h.closeErr = closing.Wait()
		if h.attachments != nil {
			h.closeErr = errors.Join(h.closeErr, h.attachments.directory.Close())
		}
		if h.wal != nil {
			h.closeErr = errors.Join(h.closeErr, h.wal.Close())
		}
	})
	return h.closeErr
}
