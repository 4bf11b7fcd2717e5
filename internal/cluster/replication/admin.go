package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// The RPC methods of the controller and, for a forced recovery, the operator. Each addresses one group and has a JSON body.
const (
	// MethodChangeMembers takes a MemberChange and must be sent to the leader.
	MethodChangeMembers = "raft.change_members"
	// MethodDestroyReplica takes the leader's GroupStatus; see DestroyReplica.
	MethodDestroyReplica = "raft.destroy_replica"
	// MethodForceRecovery has no body, or RecoveryPlan.EmptyMembers; see ForceRecovery.
	MethodForceRecovery = "raft.force_recovery"

	statusTimeout = 3 * time.Second
)

// MemberAction is a kind of membership change.
type MemberAction string

// The membership changes. Each is idempotent.
const (
	// AddMember adds a learner, which creates its replica and becomes a voter once it has caught up.
	AddMember MemberAction = "add"
	// RemoveMember removes a member, which then destroys its replica.
	RemoveMember MemberAction = "remove"
	// PreferMember makes a member the preferred leader.
	PreferMember MemberAction = "prefer"
)

// MemberChange is one membership change.
type MemberChange struct {
	Action MemberAction `json:"action"`
	Node   string       `json:"node"`
}

// ChangeMembers commits change through the group's leader at address. A
// transient error, which the removal of the leader itself always gets first, can be retried.
func ChangeMembers(ctx context.Context, pool *rpc.Pool, address string, group uint32, change MemberChange) error {
	return callJSON(ctx, pool, address, group, MethodChangeMembers, change)
}

// DestroyReplica deletes the replica at address if leader, the status of its
// group's leader, proves that it was removed. A removed replica does this by
// itself unless none of the members that it knows is left to tell it.
func DestroyReplica(ctx context.Context, pool *rpc.Pool, address string, leader GroupStatus) error {
	return callJSON(ctx, pool, address, leader.Group, MethodDestroyReplica, leader)
}

func callJSON(ctx context.Context, pool *rpc.Pool, address string, group uint32, method string, request any) error {
	body, err := json.Marshal(request)
	if err == nil {
		_, err = pool.Call(ctx, address, group, method, body)
	}
	return err
}

// callReplica decodes the request body into arguments, unless that is nil, and runs call on the loop.
func (h *Host) callReplica(ctx context.Context, request rpc.Request, arguments any, call func(r *replica, done func([]byte, error))) ([]byte, error) {
	if arguments != nil {
		if err := json.Unmarshal(request.Body, arguments); err != nil {
			return nil, failure.New(failure.Invalid, "malformed request for group %d: %v", request.Group, err)
		}
	}
	return waitForResult(ctx, h, func(done func([]byte, error)) {
		h.loop.postCall(func() {
			if g, err := h.Group(request.Group); err != nil {
				done(nil, err)
			} else {
				g.replica.handleReady()
				call(g.replica, done)
			}
		})
	})
}

func (h *Host) handleChangeMembers(ctx context.Context, request rpc.Request) ([]byte, error) {
	var change MemberChange
	return h.callReplica(ctx, request, &change, func(r *replica, done func([]byte, error)) { r.changeMembership(change, done) })
}

func (h *Host) handleDestroyReplica(ctx context.Context, request rpc.Request) ([]byte, error) {
	var leader GroupStatus
	return h.callReplica(ctx, request, &leader, func(r *replica, done func([]byte, error)) {
		if r.leader != nil || r.group.IsLeader() || !r.isRemovedBy(membership{index: leader.MembershipIndex, members: leader.Members}) {
			done(nil, failure.New(failure.Refused, "node %s may still be a member of group %d", h.options.NodeName, r.id))
			return
		}
		h.loop.destroyReplica(r, "it was removed from the group")
		done(nil, nil)
	})
}

// handleForceRecovery returns once the restart command is committed. Until then, a crash forgets that it is forced.
func (h *Host) handleForceRecovery(ctx context.Context, request rpc.Request) ([]byte, error) {
	if _, err := h.startForcedRecovery(ctx, request); err != nil {
		return nil, err
	}
	errUncommitted := errors.New("the restart command is not committed")
	for {
		_, err := h.callReplica(ctx, request, nil, func(r *replica, done func([]byte, error)) {
			if r.continuity.isForced && r.needsRestartCommand() {
				done(nil, errUncommitted)
			} else {
				done(nil, nil)
			}
		})
		if !errors.Is(err, errUncommitted) {
			return nil, err
		}
		if err := wait.SleepOrFail(ctx, tickInterval); err != nil {
			return nil, err
		}
	}
}

func (h *Host) startForcedRecovery(ctx context.Context, request rpc.Request) ([]byte, error) {
	if len(request.Body) > 0 {
		return h.restartEmptyGroup(ctx, request)
	}
	g, err := h.Group(request.Group)
	if err != nil {
		return nil, err
	}
	tail, err := g.fetchLatestLogTail(ctx)
	if err != nil {
		return nil, err
	}
	return h.callReplica(ctx, request, nil, func(r *replica, done func([]byte, error)) { r.forceRecovery(tail, done) })
}

// forceRecovery calls done once the new history is durable.
func (r *replica) forceRecovery(tail logTail, done func([]byte, error)) {
	if err := r.forceNewHistory(r.limitLogTail(tail)); err != nil {
		done(nil, err)
		return
	}
	r.handleReady()
	r.loop.batch.calls = append(r.loop.batch.calls, func() { done(nil, nil) })
}

// RecoveryPlan says what a forced recovery keeps and what it may lose.
type RecoveryPlan struct {
	// Survivor is the reachable replica with the most complete log.
	Survivor GroupStatus `json:"survivor"`
	Address  string      `json:"address"`
	// Unreachable has the members whose logs could not be compared.
	Unreachable []string `json:"unreachable"`
	// EmptyMembers, unless nil, are the members with which a group without any replica starts again.
	EmptyMembers []string `json:"empty_members,omitempty"`
	// HasLeader accompanies the refusal of a group that has one.
	HasLeader bool `json:"-"`
}

// String is the warning for the operator.
func (p RecoveryPlan) String() string {
	if p.EmptyMembers != nil {
		return fmt.Sprintf("No node has a replica of group %d. It would start empty on %s, and whatever only it held would be lost.",
			p.Survivor.Group, strings.Join(p.EmptyMembers, ", "))
	}
	text := fmt.Sprintf("Group %d would continue from node %s, whose log ends at index %d of term %d. "+
		"Every acknowledged write after that entry would be lost, unless a reachable log continues from it, "+
		"and the other replicas would be erased and rebuilt.",
		p.Survivor.Group, p.Survivor.Node, p.Survivor.getUsableIndex(), p.Survivor.LastTerm)
	if len(p.Unreachable) > 0 {
		text += fmt.Sprintf(" Such writes may exist on %s, which did not answer and must not be serving the group.", strings.Join(p.Unreachable, ", "))
	}
	return text
}

// ErrNoReplica means that a group can only start again empty; see RecoveryPlan.EmptyMembers.
var ErrNoReplica = failure.New(failure.Refused, "no node has a replica of the group")

// PlanRecovery asks the nodes at addresses for their replicas of group and changes nothing. It refuses if the group has a leader.
// The group may have moved to the nodes at otherAddresses, whose replicas count unless they are empty.
// The error is ErrNoReplica if every node has answered without one.
func PlanRecovery(ctx context.Context, pool *rpc.Pool, group uint32, addresses []string, otherAddresses ...string) (RecoveryPlan, error) {
	memberCount := len(addresses)
	addresses = slices.Concat(addresses, otherAddresses)
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	results := make([][]GroupStatus, len(addresses))
	errs := make([]error, len(addresses))
	var requests sync.WaitGroup
	for i, address := range addresses {
		requests.Go(func() { results[i], errs[i] = FetchStatus(ctx, pool, address) })
	}
	requests.Wait()
	var plan RecoveryPlan
	var partialNode string
	isReachable := map[string]bool{}
	for i, statuses := range results {
		index := slices.IndexFunc(statuses, func(status GroupStatus) bool { return status.Group == group })
		if index < 0 || i >= memberCount && !statuses[index].HasHistory() {
			continue
		}
		status := statuses[index]
		if status.Leader != "" {
			return RecoveryPlan{HasLeader: true},
				failure.New(failure.Refused, "group %d is led by node %s and needs no forced recovery", group, status.Leader)
		}
		isReachable[status.Node] = true
		if status.Partial {
			partialNode = status.Node
		} else if status.hasMoreThan(plan.Survivor) {
			plan.Survivor, plan.Address = status, addresses[i]
		}
	}
	if plan.Address == "" && partialNode != "" {
		return plan, newPartialError(group, partialNode)
	}
	if err := errors.Join(errs...); plan.Address == "" && err != nil {
		return plan, failure.New(failure.Unavailable, "none of %d nodes answered with a replica of group %d: %v", len(addresses), group, err)
	}
	if plan.Address == "" {
		return plan, ErrNoReplica
	}
	for _, member := range plan.Survivor.Members {
		if !isReachable[member.Node] {
			plan.Unreachable = append(plan.Unreachable, member.Node)
		}
	}
	return plan, nil
}

// ForceRecovery carries out plan. It is the only way to continue a group that
// waits for a lost replica, and it can lose acknowledged writes.
func ForceRecovery(ctx context.Context, pool *rpc.Pool, plan RecoveryPlan) error {
	if plan.EmptyMembers != nil {
		return callJSON(ctx, pool, plan.Address, plan.Survivor.Group, MethodForceRecovery, plan.EmptyMembers)
	}
	_, err := pool.Call(ctx, plan.Address, plan.Survivor.Group, MethodForceRecovery, nil)
	return err
}
