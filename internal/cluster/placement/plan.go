// Package placement decides which nodes hold and lead each group, and moves the replicas and leaders there.
package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

const (
	// maxIncomingReplicas bounds the replicas that one node receives at a time.
	maxIncomingReplicas = 4
	// A replica's cost is its stored bytes plus a fixed part, which falls to minFixedCost as the groups of its role grow
	// to sizeThresholdBytes in all. A small table is thus spread by number, and a large one by size early in its copy.
	sizeThresholdBytes = 32 << 30
	minFixedCost       = 16 << 20
)

// Node is a process that can hold replicas.
type Node struct {
	Name, Address string
	// Roles names the kinds of group that the node can hold.
	Roles []string
	// Host and Zone are failure domains. An empty one is shared with no other node.
	Host, Zone string
	IsAlive    bool
	// IsLeaving is true for a node that is draining, removed, or dead for too long. A member that is not listed counts as leaving.
	IsLeaving bool
	// isSlow is true for a node that recently had a slow replica.
	isSlow bool
}

// Group is what a group needs.
type Group struct {
	ID           uint32
	Role         string
	ReplicaCount int
}

// Step is one membership change.
type Step struct {
	Group uint32
	replication.MemberChange
	// isBalancing marks a move of a leader that only evens out the load.
	isBalancing bool
}

// groupState is a group and its leader's status.
type groupState struct {
	Group
	status replication.GroupStatus
	// weight is the group's measured load, or 0.
	weight int
	// slowNode, unless empty, has a voter that is replaced because it stays slower than the writes.
	slowNode string
}

// planner plans the groups of one role. It keeps no state between rounds: a
// move is an addition, and a group with too many voters later loses its worst one.
type planner struct {
	nodes      map[string]Node
	candidates []string
	// slowNodes get a replica only in place of one that is leaving.
	slowNodes []string
	// costs has the sum of each node's replica costs, and anticipates the end of the moves in progress.
	costs          map[string]int64
	incomingCounts map[string]int
	// tolerance is the difference in cost for which no replica moves.
	fixedCost, tolerance int64

	steps    []Step
	problems []string
}

// planRole returns at most one step per group, and a description of each replica that cannot be replaced.
// Replicas and leaders are balanced only if isComplete, which says that groups has every group of the role.
func planRole(nodes []Node, role string, groups []groupState, isComplete bool) ([]Step, []string) {
	p := &planner{nodes: map[string]Node{}, costs: map[string]int64{}, incomingCounts: map[string]int{}}
	for _, node := range nodes {
		if slices.Contains(node.Roles, role) && !node.IsLeaving {
			p.nodes[node.Name] = node
			if node.IsAlive {
				p.candidates = append(p.candidates, node.Name)
			}
			if node.isSlow {
				p.slowNodes = append(p.slowNodes, node.Name)
			}
		}
	}
	slices.Sort(p.candidates)
	p.setCostScale(groups)
	for _, group := range groups {
		for _, member := range group.status.Members {
			p.costs[member.Node] += p.getCost(group)
			if member.Learner {
				p.incomingCounts[member.Node]++
			}
		}
	}
	var settled []groupState
	isRepaired := true
	for _, group := range groups {
		if !p.repairGroup(group) {
			isRepaired = false
		} else if len(group.status.Lagging) == 0 {
			settled = append(settled, group)
		}
	}
	if !isComplete {
		return p.steps, p.problems
	}
	// The neighbors of a large replica move, which copies less at a time than moving that replica.
	slices.SortStableFunc(settled, func(a, b groupState) int { return cmp.Compare(p.getCost(a), p.getCost(b)) })
	for _, group := range settled {
		p.moveReplica(group)
	}
	if isRepaired && len(p.steps) == 0 {
		p.moveLeaders(groups)
		for i := range p.steps {
			p.steps[i].isBalancing = true
		}
	}
	return p.steps, p.problems
}

func (p *planner) setCostScale(groups []groupState) {
	var groupBytes, replicaBytes int64
	for _, group := range groups {
		groupBytes += group.status.StoredBytes
		replicaBytes += group.status.StoredBytes * int64(group.ReplicaCount)
	}
	p.fixedCost = max(minFixedCost, sizeThresholdBytes-groupBytes)
	p.tolerance = p.fixedCost/2 + replicaBytes/int64(max(1, len(p.nodes)))*tolerancePercent/100
}

func (p *planner) getCost(group groupState) int64 { return p.fixedCost + group.status.StoredBytes }

func (g groupState) listNodes() []string {
	names := make([]string, len(g.status.Members))
	for i, member := range g.status.Members {
		names[i] = member.Node
	}
	return names
}

func (p *planner) isLeaving(name string) bool {
	_, isStaying := p.nodes[name]
	return !isStaying
}

func (p *planner) addStep(group groupState, action replication.MemberAction, node string) {
	p.steps = append(p.steps, Step{Group: group.ID, MemberChange: replication.MemberChange{Action: action, Node: node}})
}

// removeVoter first takes the preference from a leader. It hands over before its removal, and would otherwise get the leadership back.
func (p *planner) removeVoter(group groupState, name string) {
	names := group.listNodes()
	successor := slices.IndexFunc(names, func(other string) bool { return other != name && p.nodes[other].IsAlive })
	if name == names[0] && name == group.status.Node && successor >= 0 {
		p.addStep(group, replication.PreferMember, names[successor])
	} else {
		p.addStep(group, replication.RemoveMember, name)
	}
}

// repairGroup brings the group to its replica count on staying nodes, and reports whether it is there already.
func (p *planner) repairGroup(group groupState) bool {
	names := group.listNodes()
	hasSurplus, hasLearner := len(names) > group.ReplicaCount, false
	for _, member := range group.status.Members {
		if member.Learner && (p.isLeaving(member.Node) || hasSurplus && !p.nodes[member.Node].IsAlive) {
			p.addStep(group, replication.RemoveMember, member.Node)
			return false
		}
		hasLearner = hasLearner || member.Learner
	}
	if hasSurplus {
		surplus := p.findSurplus(group)
		p.costs[surplus] -= p.getCost(group)
		// The remaining members must be able to carry the group, unless they are to be replaced too.
		isNeeded := slices.ContainsFunc(group.status.Lagging, func(name string) bool { return name != surplus && !p.isLeaving(name) })
		if !hasLearner && !isNeeded {
			p.removeVoter(group, surplus)
		}
		return false
	}
	staying, excluded := slices.DeleteFunc(slices.Clone(names), p.isLeaving), names
	if index := slices.Index(staying, group.slowNode); index >= 0 && len(staying) == group.ReplicaCount {
		staying, excluded = slices.Delete(staying, index, index+1), slices.Concat(names, p.slowNodes)
	}
	if hasLearner || len(staying) == group.ReplicaCount {
		return !hasLearner
	}
	target := p.findTarget(excluded, staying)
	switch {
	case target == "" || p.scoreSharing(target, staying).hosts > 0 && p.countHosts() >= group.ReplicaCount:
		p.problems = append(p.problems, fmt.Sprintf("group %d has no live %s node on a separate host for a new replica", group.ID, group.Role))
	case p.incomingCounts[target] < maxIncomingReplicas:
		p.addReplica(group, target)
	}
	return false
}

func (p *planner) addReplica(group groupState, target string) {
	p.costs[target] += p.getCost(group)
	p.incomingCounts[target]++
	p.addStep(group, replication.AddMember, target)
}

// sharing counts the members with which a node shares a failure domain.
type sharing struct{ hosts, zones int }

func (s sharing) compare(other sharing) int { return cmp.Or(s.hosts-other.hosts, s.zones-other.zones) }

func (p *planner) scoreSharing(name string, members []string) (score sharing) {
	node := p.nodes[name]
	for _, member := range members {
		if member != name && node.Host != "" && node.Host == p.nodes[member].Host {
			score.hosts++
		}
		if member != name && node.Zone != "" && node.Zone == p.nodes[member].Zone {
			score.zones++
		}
	}
	return score
}

func (p *planner) countHosts() int {
	hosts := map[string]bool{}
	for _, node := range p.nodes {
		hosts[cmp.Or(node.Host, "node "+node.Name)] = true
	}
	return len(hosts)
}

// compareFit orders nodes from the best to the worst companion of members.
func (p *planner) compareFit(a, b string, members []string) int {
	return cmp.Or(p.scoreSharing(a, members).compare(p.scoreSharing(b, members)), cmp.Compare(p.costs[a], p.costs[b]))
}

// findTarget returns the live node outside excluded that fits members best, or "".
func (p *planner) findTarget(excluded, members []string) (target string) {
	for _, name := range p.candidates {
		if !slices.Contains(excluded, name) && (target == "" || p.compareFit(name, target, members) < 0) {
			target = name
		}
	}
	return target
}

// findSurplus returns the member that the group misses least.
func (p *planner) findSurplus(group groupState) string {
	names := group.listNodes()
	rankRemoval := func(name string) (rank int) {
		if p.isLeaving(name) {
			rank += 2
		}
		if name == group.slowNode || !p.nodes[name].IsAlive && slices.Contains(group.status.Lagging, name) {
			rank++
		}
		return rank
	}
	// A tie must spare the preferred leader, or removeVoter would pass the preference on for ever.
	candidates := slices.Concat(names[1:], names[:1])
	return slices.MaxFunc(candidates, func(a, b string) int { return cmp.Or(rankRemoval(a)-rankRemoval(b), p.compareFit(a, b, names)) })
}

// moveReplica starts a move that separates failure domains, or evens out the nodes' costs without joining any.
func (p *planner) moveReplica(group groupState) {
	names := group.listNodes()
	sources := slices.Clone(names)
	slices.SortStableFunc(sources, func(a, b string) int { return p.compareFit(b, a, names) })
	for _, source := range sources {
		remaining := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == source })
		target := p.findTarget(slices.Concat(names, p.slowNodes), remaining)
		if target == "" || p.incomingCounts[target] >= maxIncomingReplicas {
			continue
		}
		separation := p.scoreSharing(source, remaining).compare(p.scoreSharing(target, remaining))
		if separation > 0 || separation == 0 && p.costs[source] > p.costs[target]+p.getCost(group)+p.tolerance {
			p.costs[source] -= p.getCost(group)
			p.addReplica(group, target)
			return
		}
	}
}

// moveLeaders evens out the nodes' loads. A follower applies every write, and costs about half as much as the leader.
// So each member has the group's weight as a fixed load, and the leader has it again.
func (p *planner) moveLeaders(groups []groupState) {
	items, fixedLoads := make([]Item, len(groups)), map[string]int{}
	for i, group := range groups {
		names := group.listNodes()
		items[i] = Item{Weight: group.weight, Node: names[0]}
		for _, name := range names {
			if !p.nodes[name].IsAlive {
				// Other nodes lead its groups until it returns or is replaced.
				return
			}
			fixedLoads[name] += group.weight
			if !slices.Contains(group.status.Lagging, name) {
				items[i].Candidates = append(items[i].Candidates, name)
			}
		}
	}
	for i, node := range Balance(items, fixedLoads) {
		p.addStep(groups[i], replication.PreferMember, node)
	}
}
