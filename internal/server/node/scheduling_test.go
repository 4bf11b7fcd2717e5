package node

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestNodePollsTheStoresThatItAffectsAndTwoOtherMachines(t *testing.T) {
	hosts, _ := config.ParseHosts([]string{"a", "b", "c", "d", "e", "f", "g"})
	nodes, err := config.LayOutHostNodes(hosts, config.HostLayout{BasePort: config.DefaultBasePort})
	if err != nil {
		t.Fatal(err)
	}
	// Each peer is its name, IsAffected and IsRemote.
	for name, expected := range map[string][]string{
		"b-source":   {"c-source true true", "a-source true true"},
		"f-shard":    {"g-shard false true", "d-shard false true"},
		"f-splitter": {"f-shard true false", "g-shard false true", "d-shard false true"},
	} {
		self := nodes[slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name == name })]
		returnName := func(_ context.Context, name string, _ []byte) ([]byte, error) { return []byte(name), nil }
		var actual []string
		for _, peer := range listAdmissionPeers(nodes, self, returnName) {
			peerName, _ := peer.Call(t.Context(), nil)
			actual = append(actual, fmt.Sprintf("%s %t %t", peerName, peer.IsAffected, peer.IsRemote))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s polls %q, expected %q", name, actual, expected)
		}
	}
}

func TestOnlyASourceWithAMachineOfItsOwnHasStandbySlots(t *testing.T) {
	for _, test := range []struct {
		// roles has one element for each node of the machine, starting with the tested one.
		roles    [][]config.Role
		expected int
	}{
		{[][]config.Role{{config.RoleSource}, {config.RoleController}}, 6},
		{[][]config.Role{{config.RoleSource}, {config.RoleSource}}, 0},
		{[][]config.Role{{config.RoleSource}, {config.RoleSplitter}}, 0},
		{[][]config.Role{{config.RoleSource, config.RoleShard}}, 0},
		{[][]config.Role{{config.RoleSource, config.RoleSearch}}, 0},
		{[][]config.Role{{config.RoleShard}}, 0},
	} {
		cluster := &config.Config{}
		for i, roles := range test.roles {
			cluster.Nodes = append(cluster.Nodes, config.Node{Name: fmt.Sprint(i), Address: "a:7400", Roles: roles})
		}
		tested := &node{cluster: cluster, self: &cluster.Nodes[0]}
		if actual := tested.countStandbySlots(8); actual != test.expected {
			t.Errorf("with roles %v there are %d standby slots, expected %d", test.roles, actual, test.expected)
		}
	}
}
