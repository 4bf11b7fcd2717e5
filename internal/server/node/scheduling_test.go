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
