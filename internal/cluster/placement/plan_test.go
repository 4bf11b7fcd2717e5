package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
)

const testRole = "shard"

// model executes plans on groups whose live learners catch up after one round.
type model struct {
	nodes    []Node
	groups   []groupState
	addCount int
}

func newNode(index int, host, zone string) Node {
	return Node{Name: fmt.Sprint("n", index), Roles: []string{testRole}, Host: host, Zone: zone, IsAlive: true}
}

func newNodes(count int) (nodes []Node) {
	for i := range count {
		nodes = append(nodes, newNode(i, "", ""))
	}
	return nodes
}

// newModel puts all groups on the first three nodes.
func newModel(nodes []Node, groupCount int) *model {
	m := &model{nodes: nodes}
	for id := range groupCount {
		group := groupState{Group: Group{ID: uint32(id), Role: testRole, ReplicaCount: 3}, weight: IdleWeight}
		for i := range 3 {
			group.status.Members = append(group.status.Members, replication.Member{Node: nodes[(id+i)%3].Name})
		}
		m.groups = append(m.groups, group)
	}
	return m
}

func (m *model) findNode(name string) Node {
	return m.nodes[slices.IndexFunc(m.nodes, func(node Node) bool { return node.Name == name })]
}

// converge runs rounds until none has a step, and returns the remaining problems.
func (m *model) converge(t *testing.T) []string {
	t.Helper()
	for range 500 {
		for i := range m.groups {
			m.groups[i].status.Lagging = slices.DeleteFunc(m.groups[i].listNodes(), func(name string) bool { return m.findNode(name).IsAlive })
			if preferred := m.groups[i].status.Members[0].Node; m.findNode(preferred).IsAlive {
				m.groups[i].status.Node = preferred
			}
		}
		steps, problems := planRole(m.nodes, testRole, m.groups, true)
		hasPromoted := false
		for _, group := range m.groups {
			for i, member := range group.status.Members {
				hasPromoted, group.status.Members[i].Learner = hasPromoted || member.Learner, false
			}
		}
		if len(steps) == 0 && !hasPromoted {
			return problems
		}
		for _, step := range steps {
			m.applyStep(t, step)
		}
	}
	t.Fatal("the plan does not converge")
	return nil
}

func (m *model) applyStep(t *testing.T, step Step) {
	t.Helper()
	members := &m.groups[step.Group].status.Members
	if step.Action == replication.RemoveMember && step.Node == (*members)[0].Node && step.Node == m.groups[step.Group].status.Node {
		t.Fatalf("%+v removes the preferred leader, to which its successor would return the leadership", step)
	}
	*members = slices.DeleteFunc(*members, func(member replication.Member) bool { return member.Node == step.Node })
	switch step.Action {
	case replication.AddMember:
		m.addCount++
		*members = append(*members, replication.Member{Node: step.Node, Learner: true})
	case replication.PreferMember:
		*members = slices.Insert(*members, 0, replication.Member{Node: step.Node})
	case replication.RemoveMember:
		if len(*members) < 3 {
			t.Fatalf("%+v leaves only %v", step, *members)
		}
	}
}

func computeSpread(counts map[string]int) int {
	values := slices.Collect(maps.Values(counts))
	return slices.Max(values) - slices.Min(values)
}

func TestAddedNodesGetAnEvenShareWithTheFewestMoves(t *testing.T) {
	m := newModel(newNodes(6), 64)
	m.converge(t)
	replicaCounts, leaderCounts := map[string]int{}, m.countLeaders()
	for _, group := range m.groups {
		for _, name := range group.listNodes() {
			replicaCounts[name]++
		}
	}
	if len(leaderCounts) != 6 || computeSpread(replicaCounts) > 0 || computeSpread(leaderCounts) > 2 || m.addCount > 100 {
		t.Fatalf("replicas %v, leaders %v, after %d moves of which 96 are needed", replicaCounts, leaderCounts, m.addCount)
	}
}

func (m *model) countLeaders() map[string]int {
	counts := map[string]int{}
	for _, group := range m.groups {
		counts[group.status.Members[0].Node]++
	}
	return counts
}

func TestLeadersLeaveTheNodesOfAHotGroup(t *testing.T) {
	m := newModel(newNodes(6), 64)
	m.converge(t)
	addCount, hot := m.addCount, &m.groups[0]
	hot.weight = 100 * IdleWeight
	m.converge(t)
	for _, group := range m.groups[1:] {
		names := group.listNodes()
		hasAlternative := slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(hot.listNodes(), name) })
		if names[0] == hot.listNodes()[0] || hasAlternative && slices.Contains(hot.listNodes(), names[0]) {
			t.Errorf("group %d is on %v, and the hot group on %v", group.ID, names, hot.listNodes())
		}
	}
	if m.addCount != addCount {
		t.Errorf("%d replicas moved", m.addCount-addCount)
	}
}

func TestLeadersAvoidALaggingMemberAndWaitForADeadOne(t *testing.T) {
	m := newModel(newNodes(3), 9)
	m.groups[0].weight = 100 * IdleWeight
	for i := range m.groups {
		m.groups[i].status.Lagging = []string{"n1"}
	}
	steps, _ := planRole(m.nodes, testRole, m.groups, true)
	if len(steps) == 0 || slices.ContainsFunc(steps, func(step Step) bool { return step.Node == "n1" }) {
		t.Errorf("the steps are %v, expected some and none to n1", steps)
	}
	m.nodes[1].IsAlive = false
	if steps, _ := planRole(m.nodes, testRole, m.groups, true); len(steps) > 0 {
		t.Errorf("with a dead node the steps are %v", steps)
	}
}

func TestNodeThatIsBrieflyDeadKeepsItsReplicas(t *testing.T) {
	m := newModel([]Node{newNode(0, "", ""), newNode(1, "", ""), newNode(2, "", ""), newNode(3, "", "")}, 8)
	m.nodes[0].IsAlive = false
	if m.converge(t); m.addCount != 0 {
		t.Fatalf("%d replicas moved", m.addCount)
	}
}

func TestReplicaIsNotReplacedOntoAMembersHost(t *testing.T) {
	m := newModel([]Node{newNode(0, "a", ""), newNode(1, "b", ""), newNode(2, "c", ""), newNode(3, "b", ""), newNode(4, "d", "")}, 1)
	m.nodes[0].IsLeaving, m.nodes[4].IsAlive = true, false
	if problems := m.converge(t); len(problems) != 1 || m.addCount != 0 {
		t.Fatalf("got problems %q and %d moves, expected one problem", problems, m.addCount)
	}
}

func TestRandomClustersConvergeToSeparateDomains(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var nodes []Node
		for host := range 6 + random.IntN(6) {
			for range 1 + random.IntN(2) {
				nodes = append(nodes, newNode(len(nodes), fmt.Sprint("host", host), fmt.Sprint("zone", host%3)))
			}
		}
		m := newModel(nodes, 1+random.IntN(40))
		m.converge(t)
		leaving := &m.nodes[random.IntN(len(nodes))]
		leaving.IsLeaving, leaving.IsAlive = true, random.IntN(2) == 0
		if problems := m.converge(t); len(problems) > 0 {
			t.Fatalf("seed %d: %q", seed, problems)
		}
		for _, group := range m.groups {
			zones := map[string]bool{}
			for _, name := range group.listNodes() {
				zones[m.findNode(name).Zone] = true
			}
			if names := group.listNodes(); len(names) != 3 || len(zones) != 3 || slices.Contains(names, leaving.Name) {
				t.Fatalf("seed %d: group %d ends on %v in %d zones, and %s is leaving", seed, group.ID, names, len(zones), leaving.Name)
			}
		}
	}
}
