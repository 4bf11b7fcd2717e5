package replication

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	maxMessageBytes       = 1 << 20
	maxInflightMessages   = 256
	maxInflightBytes      = 8 << 20
	maxApplyingBytes      = 4 << 20
	maxDeferredApplyBytes = 256 << 10
)

// replica is the part of a Group that belongs to the loop.
type replica struct {
	id    uint32
	host  *Host
	loop  *loop
	group *Group
	log   *groupLog
	// raft is nil until the replica has heard from enough members; see recovery.go.
	raft       *raft.RawNode
	recovery   recovery
	continuity continuity

	state  raft.StateType
	leader *peer // nil if unknown or this node
	// membership is as of dispatchedIndex. others has its members except this node.
	membership membership
	others     []*remoteMember
	election   election
	leadership leadership

	// dispatchedIndex is the last entry given to the applier, and acknowledgedIndex the last one that it has finished.
	dispatchedIndex   uint64
	acknowledgedIndex uint64
	// retainIndex is the last entry that no member needs from this replica.
	retainIndex uint64
	// loggedCommit is the commit index in the last record.
	loggedCommit uint64
	// abandonedIndex is the last entry that a forced recovery gave up while the replica was restoring.
	abandonedIndex uint64
	lagState       lagState
	// oldCommits has the commit index at the last two multiples of behindTicks, the older first.
	oldCommits       [2]uint64
	flushRequestTick int64
	// deferredApplyBytes is what the applier has been given since it was last woken.
	deferredApplyBytes int64
	// The sequences name the sync batches of the last record and of the last relocation.
	lastSyncSequence, relocationSequence uint64
	// matched is the highest entry that this instance has acknowledged, and the term in which it did.
	matched entryID

	// requestCount is GroupStatus.RequestCount.
	requestCount uint64

	proposals []*proposal
	read      readRequest
	// heldAppends wait, in order, for the first one's attachment.
	heldAppends []*pb.Message

	mayPropose, mayRead       bool
	isDirty, isStopped        bool
	isSending, isReadDeferred bool
}

func (l *loop) newReplica(group *Group, log *groupLog) *replica {
	applied := max(log.base.index, min(log.commit, group.applier.appliedIndex.Load()))
	r := &replica{
		id: group.id, host: l.host, loop: l, group: group, log: log,
		dispatchedIndex: applied, acknowledgedIndex: applied, loggedCommit: log.commit,
		oldCommits: [2]uint64{log.commit, log.commit},
		recovery: recovery{
			nonce: rand.Uint64(), startTime: time.Now(), startTick: l.tick,
			replies: map[string]*probe{}, notedNonces: map[string]uint64{},
		},
	}
	r.setMembership(log.getMembership(applied))
	group.replica = r
	return r
}

// startRaft creates the Raft state machine. It is never ticked: election.go
// drives heartbeats and elections from the per-node pings.
func (r *replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.host.id, ElectionTick: electionTicks, HeartbeatTick: 1,
		Storage: raftStorage{r}, Applied: r.dispatchedIndex, AsyncStorageWrites: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		CheckQuorum: true, PreVote: true, ReadOnlyOption: raft.ReadOnlySafe,
		DisableProposalForwarding: true, DisableConfChangeValidation: true, StepDownOnRemoval: true,
		Logger: raftLogger{r.group.logger},
	})
	if err != nil {
		panic(err)
	}
	r.raft = node
	r.scheduleFirstCampaign(nil)
	r.markDirty()
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.loop.dirty = append(r.loop.dirty, r)
	}
}

// step gives m to Raft. Its only errors are for senders that are no longer members.
func (r *replica) step(m *pb.Message) {
	if !r.isStopped {
		_ = r.raft.Step(m)
		r.markDirty()
	}
}

func (r *replica) stepLocal(messageType pb.MessageType) {
	r.step(&pb.Message{Type: messageType.Enum(), From: new(raft.LocalAppendThread)})
}

func (r *replica) acknowledgeApply(response *pb.Message) {
	r.acknowledgedIndex = max(r.acknowledgedIndex, response.Entries[len(response.Entries)-1].GetIndex())
	r.step(response)
}

func (r *replica) process() {
	if !r.isStopped {
		r.handleReady()
		r.submitRestartCommand()
		r.submitProposals()
		r.submitReads()
		r.handleReady()
	}
	r.isDirty = false
}

func (r *replica) handleReady() {
	for r.raft != nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		previousTerm := r.log.term
		if !raft.IsEmptyHardState(ready.HardState) {
			r.log.hardState = hardState{term: ready.GetTerm(), vote: ready.GetVote(), commit: ready.GetCommit()}
		}
		r.persistReady(&ready)
		if ready.SoftState != nil {
			r.handleRoleChange(ready.RaftState, ready.Lead)
		} else if r.log.term != previousTerm && r.state == raft.StateLeader {
			r.handleRoleChange(r.state, r.host.id)
		}
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.routeResponses(m.Responses)
			case raft.LocalApplyThread:
				r.dispatchEntries(m)
			default:
				r.sendRaftMessage(m)
			}
		}
		for _, state := range ready.ReadStates {
			r.handleReadState(state)
		}
	}
}

// persistReady writes no record for a change of the commit index alone. The next record carries it.
func (r *replica) persistReady(ready *raft.Ready) {
	c := record{kind: recordAppend, entries: ready.Entries}
	if !raft.IsEmptySnap(ready.Snapshot) {
		c.kind = recordReset
		c.base = entryID{term: ready.Snapshot.GetMetadata().GetTerm(), index: ready.Snapshot.GetMetadata().GetIndex()}
		if err := wire.Unmarshal(ready.Snapshot.Data, &c.baseMembership); err != nil {
			panic(err)
		}
		r.dispatchedIndex = c.base.index
		r.setMembership(c.baseMembership)
		r.failProposals()
	} else if !ready.MustSync {
		return
	}
	r.writeRecord(c)
	r.checkLogBound()
}

// routeResponses delivers Raft's responses once everything that the replica has written is synced.
func (r *replica) routeResponses(responses []*pb.Message) {
	isSynced := r.lastSyncSequence <= r.loop.syncedSequence
	for _, m := range responses {
		if m.GetType() == pb.MsgAppResp && !m.GetReject() {
			if id := (entryID{term: m.GetTerm(), index: m.GetIndex()}); r.matched.isBefore(id) {
				r.matched = id
			}
		}
		isLocal := m.GetTo() == r.host.id
		switch {
		case isSynced && isLocal:
			r.step(m)
		case isSynced:
			r.sendRaftMessage(m)
		case isLocal:
			r.trackWrite()
			r.loop.batch.local = append(r.loop.batch.local, localMessage{r, m})
		case r.loop.peers[m.GetTo()] != nil:
			r.trackWrite()
			r.loop.batch.remote = append(r.loop.batch.remote, remoteMessage{r.loop.peers[m.GetTo()], message{kind: kindRaft, group: r.id, raft: m}})
		}
	}
}

func (r *replica) sendRaftMessage(m *pb.Message) {
	to := r.loop.peers[m.GetTo()]
	switch {
	case to == nil:
	case m.GetType() == pb.MsgSnap:
		r.offerSnapshot(to)
	case m.GetType() == pb.MsgApp && len(m.Entries) == 0 && !r.admitEmptyAppend(to):
	case !r.send(to, message{kind: kindRaft, raft: m}):
		r.raft.ReportUnreachable(to.id)
	}
}

func (r *replica) send(to *peer, m message) bool {
	m.group = r.id
	return to.messages.enqueue(m.encode)
}

// dispatchEntries applies membership changes at once and gives the rest to the applier.
func (r *replica) dispatchEntries(m *pb.Message) {
	r.dispatchedIndex = m.Entries[len(m.Entries)-1].GetIndex()
	if next := r.log.getMembership(r.dispatchedIndex); next.index != r.membership.index {
		r.applyMembership(next)
	}
	count := 0
	for count < len(r.proposals) && r.proposals[count].id.index <= r.dispatchedIndex {
		count++
	}
	r.group.applier.enqueue(applyJob{
		response: m.Responses[0], proposals: slices.Clone(r.proposals[:count]),
		hasBacklog: r.dispatchedIndex < r.log.commit,
	})
	r.proposals = slices.Delete(r.proposals, 0, count)
	for _, entry := range m.Entries {
		r.deferredApplyBytes += computeCacheCost(entry)
	}
	isAwaited := r.state == raft.StateLeader || count > 0 || r.loop.tick < r.read.startTick+readerTicks || r.dispatchedIndex < r.log.commit
	if isAwaited || r.deferredApplyBytes > maxDeferredApplyBytes {
		r.wakeApplier()
	}
}

// wakeApplier is called at least once per tick. A follower that serves no reads
// applies only then, in larger batches.
func (r *replica) wakeApplier() {
	if r.deferredApplyBytes > 0 {
		r.deferredApplyBytes = 0
		r.group.applier.wake.Notify()
	}
}

// stop fails everything that waits for the loop. The applier is stopped separately.
func (r *replica) stop() {
	r.isStopped = true
	r.failProposals()
	r.group.stop()
	r.failReads(r.group.newStoppedError())
}
