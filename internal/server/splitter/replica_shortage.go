package splitter

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

const replicaShortageFix = "add a node with its role (`tablesplit cluster add`), which then gets a replica"

// describeReplicaShortage names the groups that have fewer members than they started with, or returns "".
// That follows a forced recovery whose lost members were drained without a spare node.
func describeReplicaShortage(cluster *config.Config, state *controller.State) string {
	initial, current := cluster.GetInitialGroups(), state.ListGroups(cluster)
	groups := slices.DeleteFunc(slices.Sorted(maps.Keys(initial)), func(group uint32) bool {
		return len(current[group]) >= len(initial[group])
	})
	if len(groups) == 0 {
		return ""
	}
	first := groups[0]
	text := fmt.Sprintf("%s has %d of %d replicas", routing.FormatGroup(first), len(current[first]), len(initial[first]))
	if len(groups) > 1 {
		text += fmt.Sprintf(" (and %d more groups lack one)", len(groups)-1)
	}
	return text
}
