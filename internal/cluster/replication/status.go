package replication

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

// MethodStatus returns a node's []GroupStatus as JSON.
const MethodStatus = "raft.status"

// GroupStatus is one replica's view of its group.
type GroupStatus struct {
	Group uint32 `json:"group"`
	Node  string `json:"node"`
	// Leader is a node name, or empty if the replica knows no leader.
	Leader string `json:"leader,omitempty"`
	// Members is the committed membership, preferred leader first, and MembershipIndex its log index.
	Members         []Member `json:"members"`
	MembershipIndex uint64   `json:"membership_index"`
	// Recovering is true until the replica may vote and campaign without restriction.
	Recovering bool `json:"recovering,omitempty"`
	// Rebuilding marks a recovering replica whose storage is known to lack entries that it acknowledged.
	Rebuilding bool `json:"rebuilding,omitempty"`
	// Restoring marks a recovering replica whose state is behind the start of its log. If Partial, the state is unusable.
	Restoring bool `json:"restoring,omitempty"`
	Partial   bool `json:"partial,omitempty"`
	// CatchingUp is true unless the replica is known to have applied nearly everything that is committed.
	CatchingUp bool `json:"catching_up,omitempty"`
	// WaitingFor has the voters that a recovering replica has yet to hear from.
	WaitingFor []string `json:"waiting_for,omitempty"`
	// BoundTerm and BoundIndex are the end of the most complete log that a recovering replica was told of,
	// or 0 while it has yet to hear from a voter.
	BoundTerm  uint64 `json:"bound_term,omitempty"`
	BoundIndex uint64 `json:"bound_index,omitempty"`
	// Lagging has, on the leader, the members that are unreachable, recovering or behind.
	Lagging []string `json:"lagging,omitempty"`
	// RequestCount is the number of commands and reads that this replica has submitted since it was opened.
	RequestCount uint64 `json:"request_count"`
	// StoredBytes is the result of SizedStateMachine, or 0.
	StoredBytes int64 `json:"stored_bytes,omitempty"`

	Term         uint64 `json:"term"`
	FirstIndex   uint64 `json:"first_index"`
	LastIndex    uint64 `json:"last_index"`
	LastTerm     uint64 `json:"last_term"`
	CommitIndex  uint64 `json:"commit_index"`
	AppliedIndex uint64 `json:"applied_index"`
}

// IsLeader reports whether the status is the leader's own.
func (s GroupStatus) IsLeader() bool { return s.Leader == s.Node }

// GetGeneration identifies the replica's history. Only a forced recovery raises it.
func (s GroupStatus) GetGeneration() uint64 { return s.Term >> generationShift }

// HasHistory is false for a replica that has no entry and no state.
func (s GroupStatus) HasHistory() bool { return max(s.LastIndex, s.AppliedIndex) > bootstrapID.index }

// HasMember reports whether node is among Members.
func (s GroupStatus) HasMember(node string) bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.Node == node })
}

// Supersedes reports whether s, from a node that is not among the members of stale, shows that those members must not
// continue the group: they have no history, or the group has later members that can elect a leader without them.
func (s GroupStatus) Supersedes(stale GroupStatus) bool {
	if stale.HasMember(s.Node) || !s.HasHistory() {
		return false
	}
	newCount := len(slices.DeleteFunc(slices.Clone(s.Members), func(member Member) bool { return stale.HasMember(member.Node) }))
	isLater := cmp.Or(cmp.Compare(s.GetGeneration(), stale.GetGeneration()), cmp.Compare(s.MembershipIndex, stale.MembershipIndex)) > 0
	return !stale.HasHistory() || isLater && 2*newCount > len(s.Members)
}

// hasMoreThan reports whether a forced recovery keeps more from s than from other.
func (s GroupStatus) hasMoreThan(other GroupStatus) bool {
	if s.Restoring || other.Restoring {
		return s.getUsableIndex() > other.getUsableIndex()
	}
	return entryID{other.LastTerm, other.LastIndex}.isBefore(entryID{s.LastTerm, s.LastIndex})
}

// ReachesBoundOf reports whether the recovering replica can catch up from the log of s alone.
func (s GroupStatus) ReachesBoundOf(recovering GroupStatus) bool {
	bound := entryID{recovering.BoundTerm, recovering.BoundIndex}
	return bound.index > 0 && !entryID{s.LastTerm, s.LastIndex}.isBefore(bound)
}

// getUsableIndex returns the last entry that the replica can apply without another one.
func (s GroupStatus) getUsableIndex() uint64 {
	if s.AppliedIndex+1 < s.FirstIndex {
		return s.AppliedIndex
	}
	return s.LastIndex
}

// Status returns the status of each replica, ordered by group. It is empty once the host has stopped.
func (h *Host) Status() []GroupStatus {
	statuses, _ := h.collectStatus(context.Background())
	return statuses
}

func (h *Host) collectStatus(ctx context.Context) ([]GroupStatus, error) {
	statuses, err := callLoop(ctx, h.loop, func() ([]GroupStatus, error) {
		statuses := make([]GroupStatus, 0, len(h.loop.replicas))
		for _, r := range h.loop.replicas {
			statuses = append(statuses, r.buildStatus())
		}
		return statuses, nil
	})
	slices.SortFunc(statuses, func(a, b GroupStatus) int { return cmp.Compare(a.Group, b.Group) })
	return statuses, err
}

func (r *replica) countRequests(count int) {
	r.loop.pacer.requestCount += count
	r.requestCount += uint64(count)
}

func (r *replica) buildStatus() GroupStatus {
	last, committed := r.log.getLastID(), r.log.getMembership(r.log.commit)
	status := GroupStatus{
		Group: r.id, Node: r.host.options.NodeName, Leader: r.getServingLeader(), RequestCount: r.requestCount,
		Recovering: !r.recovery.isTrusted || r.group.applier.isSuspended.Load(),
		Restoring:  r.log.isRestoring, Partial: r.group.isPartial(),
		CatchingUp: r.lagState != lagCurrent || r.group.isReceivingSnapshot.Load() || r.hasUnappliedRestartCommand(),
		Members:    slices.Clone(committed.members), MembershipIndex: committed.index,
		Term: r.log.term, FirstIndex: r.log.firstIndex, LastIndex: last.index, LastTerm: last.term,
		BoundTerm: r.recovery.bound.term, BoundIndex: r.recovery.bound.index,
		CommitIndex: r.log.commit, AppliedIndex: r.group.applier.appliedIndex.Load(),
	}
	if machine, isSized := r.group.machine.(SizedStateMachine); isSized {
		status.StoredBytes = machine.EstimateStoredBytes()
	}
	status.Rebuilding = status.Restoring || status.Recovering && r.host.options.IsRebuilding
	switch {
	case r.raft == nil:
		status.WaitingFor = slices.Compact(slices.Sorted(slices.Values(r.listMissingVoters(r.collectReplies()))))
	case r.state == raft.StateLeader:
		for _, member := range r.others {
			if member.caughtUpTicks == 0 {
				status.Lagging = append(status.Lagging, member.Node)
			}
		}
	}
	return status
}

func (h *Host) handleStatus(ctx context.Context, _ rpc.Request) ([]byte, error) {
	statuses, err := h.collectStatus(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(statuses)
}

// FetchStatus returns Host.Status of the node at address.
func FetchStatus(ctx context.Context, pool *rpc.Pool, address string) ([]GroupStatus, error) {
	body, err := pool.Call(ctx, address, 0, MethodStatus, nil)
	if err != nil {
		return nil, err
	}
	var statuses []GroupStatus
	err = json.Unmarshal(body, &statuses)
	return statuses, err
}
