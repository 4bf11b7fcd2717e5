package placement

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
)

const (
	requestTimeout        = 2 * time.Second
	maxConcurrentRequests = 32
)

// Reconciler moves replicas toward their best nodes. Every step is checked by
// the group's leader, so a second Reconciler can waste work but not lose data.
type Reconciler struct {
	Pool   *rpc.Pool
	Logger *slog.Logger
	Groups []Group
	// Gate can hold back the moves of leaders. It delays no move of a replica.
	Gate Gate
	// Meters has the groups' loads. No leader moves until all groups of its role are measured.
	Meters Meters[uint32]
	// ReplaceAfter, unless 0, is how long a voter may stay slower than the writes before it is replaced.
	ReplaceAfter time.Duration

	slowReplicas         slowReplicaDetector
	reportedProblemCount int
}

// Reconcile runs one round, and returns the members, preferred leader first, of each group whose leader answered.
func (r *Reconciler) Reconcile(ctx context.Context, nodes []Node) map[uint32][]string {
	now := time.Now()
	statuses := r.fetchStatuses(ctx, nodes)
	leaders := map[uint32]replication.GroupStatus{}
	for _, status := range statuses {
		if status.IsLeader() && status.Term > leaders[status.Group].Term {
			leaders[status.Group] = status
		}
	}
	members, byRole, missingCounts := map[uint32][]string{}, map[string][]groupState{}, map[string]int{}
	for _, group := range r.Groups {
		if status, hasLeader := leaders[group.ID]; hasLeader {
			state := groupState{Group: group, status: status, weight: r.Meters.Observe(group.ID, now, Counter{Term: status.Term, Count: status.RequestCount})}
			state.slowNode = r.slowReplicas.observe(now, r.ReplaceAfter, status, statuses)
			members[group.ID], byRole[group.Role] = state.listNodes(), append(byRole[group.Role], state)
		} else {
			missingCounts[group.Role]++
		}
	}
	nodes = r.slowReplicas.markSlowNodes(now, r.ReplaceAfter, nodes)
	var steps, leaderSteps []Step
	var problems []string
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		roleSteps, roleProblems := planRole(nodes, role, byRole[role], missingCounts[role] == 0)
		problems = append(problems, roleProblems...)
		for _, step := range roleSteps {
			if step.isBalancing {
				leaderSteps = append(leaderSteps, step)
			} else {
				steps = append(steps, step)
			}
		}
	}
	if len(problems) > r.reportedProblemCount {
		r.Logger.Warn("some replicas cannot be replaced; add a node", "group_count", len(problems), "example", problems[0])
	}
	r.reportedProblemCount = len(problems)
	r.execute(ctx, nodes, steps, statuses, leaders)
	if len(leaderSteps) > 0 {
		r.Gate.RunMoves(func() { r.execute(ctx, nodes, leaderSteps, nil, leaders) })
	}
	return members
}

func (r *Reconciler) fetchStatuses(ctx context.Context, nodes []Node) []replication.GroupStatus {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	results := make([][]replication.GroupStatus, len(nodes))
	var requests sync.WaitGroup
	for i, node := range nodes {
		canHoldReplicas := slices.ContainsFunc(r.Groups, func(group Group) bool { return slices.Contains(node.Roles, group.Role) })
		if node.IsAlive && canHoldReplicas {
			// The groups that a silent node leads wait for the next round.
			requests.Go(func() { results[i], _ = replication.FetchStatus(ctx, r.Pool, node.Address) })
		}
	}
	requests.Wait()
	return slices.Concat(results...)
}

// execute sends the steps, and destroys the replicas that have not noticed their removal.
func (r *Reconciler) execute(ctx context.Context, nodes []Node, steps []Step, statuses []replication.GroupStatus, leaders map[uint32]replication.GroupStatus) {
	addresses := map[string]string{}
	for _, node := range nodes {
		addresses[node.Name] = node.Address
	}
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentRequests)
	send := func(group uint32, action, node string, call func(context.Context) error) {
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			if err := call(ctx); err != nil {
				r.Logger.Info("a placement step will be retried", "group", group, "action", action, "member", node, "error", err)
			} else {
				r.Logger.Info("completed a placement step", "group", group, "action", action, "member", node)
			}
			return nil
		})
	}
	for _, step := range steps {
		send(step.Group, string(step.Action), step.Node, func(ctx context.Context) error {
			return replication.ChangeMembers(ctx, r.Pool, addresses[leaders[step.Group].Node], step.Group, step.MemberChange)
		})
	}
	for _, status := range statuses {
		leader, hasLeader := leaders[status.Group]
		if hasLeader && status.Leader == "" && len(status.Members) > 0 && !slices.Contains(groupState{status: leader}.listNodes(), status.Node) {
			send(status.Group, "destroy", status.Node, func(ctx context.Context) error {
				return replication.DestroyReplica(ctx, r.Pool, addresses[status.Node], leader)
			})
		}
	}
	_ = requests.Wait()
}
