package replication

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Group is this node's replica of one Raft group. Its methods are safe for concurrent use.
//
// A callback may run before the method that takes it returns, and must not block for long.
type Group struct {
	id      uint32
	host    *Host
	logger  *slog.Logger
	machine StateMachine
	applier applier
	// summaries and exports serve other replicas that are restoring. exports maps an id to an *openExport.
	summaries *summaryStore
	exports   sync.Map
	// replica is set before the group is published and is dereferenced only on the loop.
	replica *replica

	// ctx ends when the replica stops. workers are the goroutines that may use machine.
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	isLeader                    atomic.Bool
	isLogFull                   atomic.Bool
	isReceivingSnapshot         atomic.Bool
	pendingBytes, restoredBytes atomic.Int64
	restoreCredit               restoreCredit
	// roundIndex is the donor's index in the last round of a restore. The state needs the entries after it.
	roundIndex atomic.Uint64
	// isOnlyCopy is meaningful only on the leader; see assessRedundancy.
	isOnlyCopy atomic.Bool
	// hasLaggingFollower is meaningful only on the leader; see WaitForFollowers.
	hasLaggingFollower atomic.Bool

	mutex      sync.Mutex
	leaderName string
	// followers and voterCount mirror the membership. followers has only voters.
	followers  []*peer
	voterCount int
	proposals  []*proposal
	reads      []func(error)
	// confirmedReads wait for the applier, in order of index.
	confirmedReads []readBatch
	readCount      int
}

// ID returns the group's number.
func (g *Group) ID() uint32 { return g.id }

// IsLeader reports whether this replica believes that it leads. Only ConfirmRead or a proposal proves it.
func (g *Group) IsLeader() bool { return g.isLeader.Load() }

// StateMachine returns what Options.OpenStateMachine returned for this replica.
func (g *Group) StateMachine() StateMachine { return g.machine }

// CheckLeader returns nil if IsLeader, and otherwise a NotLeader error with the leader's address, if known.
func (g *Group) CheckLeader() error {
	if g.IsLeader() {
		return nil
	}
	return g.newNotLeaderError()
}

func (g *Group) newNotLeaderError() error {
	g.mutex.Lock()
	leaderName := g.leaderName
	g.mutex.Unlock()
	err := failure.New(failure.NotLeader, "node %s is not the leader of group %d", g.host.options.NodeName, g.id)
	if leaderName != "" {
		err.Leader = g.host.options.ResolveAddress(leaderName)
	} else {
		err.Message += ", and knows no leader"
	}
	return err
}

func (g *Group) newStoppedError() error {
	return failure.New(failure.Unavailable, "the replica of group %d on node %s has stopped", g.id, g.host.options.NodeName)
}

// setLeader publishes a role change, and rejects the queued proposals unless isLeader.
func (g *Group) setLeader(name string, isLeader bool) {
	var rejected []*proposal
	g.mutex.Lock()
	g.leaderName = name
	g.isLeader.Store(isLeader)
	if !isLeader {
		rejected, g.proposals = g.proposals, nil
	}
	g.mutex.Unlock()
	if len(rejected) > 0 {
		go g.failProposals(rejected, g.newNotLeaderError())
	}
}

func (g *Group) stop() {
	g.setLeader("", false)
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
}

// addWorker registers a user of the state machine, who then calls g.workers.Done. It fails once the replica has stopped.
func (g *Group) addWorker() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return g.newStoppedError()
	}
	g.workers.Add(1)
	return nil
}

// callReplica runs call on the loop, unless the replica has stopped.
func (g *Group) callReplica(ctx context.Context, call func(*replica) error) error {
	_, err := callLoop(ctx, g.host.loop, func() (struct{}, error) {
		if g.replica.isStopped {
			return struct{}{}, g.newStoppedError()
		}
		return struct{}{}, call(g.replica)
	})
	return err
}
