package nemesis

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

var roleByTarget = map[workload.Target]config.Role{
	workload.TargetSourceLeader: config.RoleSource, workload.TargetSourceFollower: config.RoleSource,
	workload.TargetShardNode: config.RoleShard, workload.TargetAllShardNodes: config.RoleShard,
	workload.TargetSearchNode: config.RoleSearch, workload.TargetAllSearchNodes: config.RoleSearch,
	workload.TargetReader: config.RoleSplitter, workload.TargetCopier: config.RoleSplitter, workload.TargetAllSplitters: config.RoleSplitter,
	workload.TargetController: config.RoleController,
}

// listMembers returns the nodes that have the role of target.
func (n *Nemesis) listMembers(target workload.Target) (members []string) {
	for _, node := range n.options.Cluster.Config.Nodes {
		if target == workload.TargetAll || node.HasRole(roleByTarget[target]) {
			members = append(members, node.Name)
		}
	}
	return members
}

// resolveTarget returns the nodes that target names in status, or none if it has no holder now.
func (n *Nemesis) resolveTarget(status admin.Status, target workload.Target, source *rand.Rand) []string {
	members := n.listMembers(target)
	var candidates []string
	if servers := n.options.Cluster.ListServers(roleByTarget[target]); len(servers) > 0 && target != workload.TargetSourceFollower {
		if target == workload.TargetAllShardNodes {
			return servers
		}
		return []string{servers[source.IntN(len(servers))]}
	} else if target == workload.TargetAll {
		members = slices.Concat(members, n.options.Cluster.ListServers(config.RoleSource), n.options.Cluster.ListServers(config.RoleShard))
	}
	switch target {
	case workload.TargetSourceLeader:
		candidates = listLeaders(status, "total")
	case workload.TargetSourceFollower:
		if leaders := listLeaders(status, "total"); len(leaders) > 0 {
			candidates = slices.DeleteFunc(members, func(name string) bool { return slices.Contains(leaders, name) })
		}
	case workload.TargetShardNode:
		candidates = listLeaders(status, "shard/")
	case workload.TargetSearchNode:
		candidates = listLeaders(status, "search/")
	case workload.TargetController:
		candidates = listLeaders(status, "controller")
	case workload.TargetReader:
		candidates = listActiveReaders(status)
	case workload.TargetCopier:
		candidates = []string{status.Copy.Node}
	default:
		return members
	}
	if candidates = slices.DeleteFunc(candidates, func(name string) bool { return name == "" }); len(candidates) == 0 {
		return nil
	}
	return []string{candidates[source.IntN(len(candidates))]}
}

// listLeaders returns the nodes that lead a group whose name starts with prefix.
func listLeaders(status admin.Status, prefix string) []string {
	var leaders []string
	for _, node := range status.Nodes {
		if node.IsAlive && slices.ContainsFunc(node.Leads, func(group string) bool { return strings.HasPrefix(group, prefix) }) {
			leaders = append(leaders, node.Name)
		}
	}
	return leaders
}

// listActiveReaders returns, for each shard, the node that reads its write side's log.
func listActiveReaders(status admin.Status) []string {
	readerByLog := map[string]string{}
	for _, log := range status.Logs {
		readerByLog[log.Name] = log.ReaderNode
	}
	var readers []string
	for _, shard := range status.Shards {
		log := "total"
		if shard.WriteSide == admin.WriteSideShard {
			log = "shard/" + strconv.Itoa(shard.Shard)
		}
		readers = append(readers, readerByLog[log])
	}
	return readers
}
