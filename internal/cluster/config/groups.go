package config

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
)

// ListGroups returns the id of every replication group.
func (c *Config) ListGroups() []uint32 { return slices.DeleteFunc(c.listRoutedGroups(), c.IsExternal) }

// IsExternal reports whether group's data is in an outside system. It then has no replicas, and every node with its role serves it.
func (c *Config) IsExternal(group uint32) bool {
	return c.OpenSearch != nil && routing.IsSearchGroup(group) || c.PostgreSQL != nil && routing.IsRowStoreGroup(group)
}

func (c *Config) listRoutedGroups() []uint32 {
	groups := []uint32{routing.ControllerGroup, routing.TotalGroup}
	for partition := range c.SearchPartitions {
		groups = append(groups, routing.SearchGroup(partition))
	}
	for shard := range c.Shards {
		groups = append(groups, routing.ShardGroup(shard))
	}
	return groups
}

// GetGroupRole returns the role of the nodes that host group.
func GetGroupRole(group uint32) Role {
	switch {
	case group == routing.ControllerGroup:
		return RoleController
	case group == routing.TotalGroup:
		return RoleSource
	case routing.IsSearchGroup(group):
		return RoleSearch
	default:
		return RoleShard
	}
}

// GetInitialGroups returns InitialGroups by group id.
func (c *Config) GetInitialGroups() map[uint32][]string {
	groups := map[uint32][]string{}
	for _, group := range c.ListGroups() {
		groups[group] = c.InitialGroups[routing.FormatGroup(group)]
	}
	return groups
}

// BuildRoutes returns the routes of a cluster with the given nodes, and the given members in each group.
func (c *Config) BuildRoutes(nodes []Node, groups map[uint32][]string, revision uint64) (routing.Routes, error) {
	definition, err := json.Marshal(c.Schema)
	routes := routing.Routes{
		Schema: definition, ShardCount: c.Shards, SearchPartitionCount: c.SearchPartitions,
		Groups: map[uint32][]routing.Replica{}, HasBuiltInIndex: c.OpenSearch == nil, Revision: revision,
	}
	replicas := map[string]routing.Replica{}
	for _, node := range nodes {
		replicas[node.Name] = routing.Replica{Name: node.Name, Address: node.Address}
		if node.HasRole(RoleSplitter) {
			routes.Splitters = append(routes.Splitters, replicas[node.Name])
		}
	}
	for _, group := range c.listRoutedGroups() {
		members := groups[group]
		if c.IsExternal(group) {
			members = listServers(nodes, group)
		}
		for _, name := range members {
			if replica, ok := replicas[name]; ok {
				routes.Groups[group] = append(routes.Groups[group], replica)
			}
		}
	}
	return routes, err
}

// listServers returns the nodes that serve an external group, in an order that spreads the groups over them.
func listServers(nodes []Node, group uint32) []string {
	role := GetGroupRole(group)
	if routing.IsRowStoreGroup(group) {
		role = RoleGateway
	}
	var names []string
	for _, node := range nodes {
		if node.HasRole(role) {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	first := int(group) % max(1, len(names))
	return slices.Concat(names[first:], names[:first])
}

// assignGroups gives each group the least loaded nodes in distinct zones and hosts, and spreads the preferred leaders.
func (c *Config) assignGroups() error {
	c.InitialGroups = map[string]NameList{}
	replicaCounts, leaderCounts := map[string]int{}, map[string]int{}
	for _, group := range c.ListGroups() {
		candidates := c.ListNodes(GetGroupRole(group))
		if len(candidates) < ReplicaCount {
			return fmt.Errorf("the role %s needs %d nodes, and has %d", GetGroupRole(group), ReplicaCount, len(candidates))
		}
		var members []Node
		for range ReplicaCount {
			best := slices.MinFunc(candidates, func(a, b Node) int {
				return cmp.Or(countSharedDomains(a, members)-countSharedDomains(b, members), replicaCounts[a.Name]-replicaCounts[b.Name])
			})
			members = append(members, best)
			replicaCounts[best.Name]++
			candidates = slices.DeleteFunc(candidates, func(node Node) bool { return node.Name == best.Name })
		}
		slices.SortStableFunc(members, func(a, b Node) int { return leaderCounts[a.Name] - leaderCounts[b.Name] })
		leaderCounts[members[0].Name]++
		for _, member := range members {
			name := routing.FormatGroup(group)
			c.InitialGroups[name] = append(c.InitialGroups[name], member.Name)
		}
	}
	return nil
}

// countSharedDomains scores how much node has in common with members. A shared host outweighs any shared zones.
func countSharedDomains(node Node, members []Node) int {
	score := 0
	for _, member := range members {
		if node.Host != "" && node.Host == member.Host {
			score += ReplicaCount
		}
		if node.Zone != "" && node.Zone == member.Zone {
			score++
		}
	}
	return score
}
