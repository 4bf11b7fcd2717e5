// Package routing names the replication groups, and sends a request to whichever replica can serve it.
package routing

import (
	"encoding/json"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// MethodRoutes takes nothing and returns Routes as JSON. Every node serves it.
const MethodRoutes = "routing.routes"

// Group ids are stored on disk.
const (
	ControllerGroup  uint32 = 1
	TotalGroup       uint32 = 2
	firstSearchGroup uint32 = 1000
	firstShardGroup  uint32 = 10000
)

// ShardGroup returns the group of a shard.
func ShardGroup(shard int) uint32 { return firstShardGroup + uint32(shard) }

// SearchGroup returns the group of a search partition.
func SearchGroup(partition int) uint32 { return firstSearchGroup + uint32(partition) }

// LogGroup returns the group of the store with a change.LogID: the total table if it is negative, and otherwise that shard.
func LogGroup[LogID ~int](log LogID) uint32 {
	if log < 0 {
		return TotalGroup
	}
	return ShardGroup(int(log))
}

// IsShardGroup reports whether group is a shard.
func IsShardGroup(group uint32) bool { return group >= firstShardGroup }

// IsRowStoreGroup reports whether group is the total table or a shard.
func IsRowStoreGroup(group uint32) bool { return group == TotalGroup || IsShardGroup(group) }

// IsSearchGroup reports whether group is a search partition.
func IsSearchGroup(group uint32) bool { return group >= firstSearchGroup && group < firstShardGroup }

// GetShard is the inverse of ShardGroup.
func GetShard(group uint32) int { return int(group - firstShardGroup) }

// GetPartition is the inverse of SearchGroup.
func GetPartition(group uint32) int { return int(group - firstSearchGroup) }

// FormatGroup returns "controller", "total", "search/N" or "shard/N".
func FormatGroup(group uint32) string {
	switch {
	case group == ControllerGroup:
		return "controller"
	case group == TotalGroup:
		return "total"
	case IsSearchGroup(group):
		return "search/" + strconv.Itoa(GetPartition(group))
	case IsShardGroup(group):
		return "shard/" + strconv.Itoa(GetShard(group))
	default:
		return "group/" + strconv.FormatUint(uint64(group), 10)
	}
}

// Replica is a node that serves a group.
type Replica struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// Routes is what a client needs to know about a cluster. It says where groups are, not which side owns a shard.
type Routes struct {
	// Migrations have changed the table since Schema. Only the answer to MethodRoutes has them.
	Migrations json.RawMessage `json:"migrations,omitempty"`
	// ClusterVersion is the active version.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	// Schema is a schema.Definition.
	Schema               json.RawMessage `json:"schema"`
	ShardCount           int             `json:"shard_count"`
	SearchPartitionCount int             `json:"search_partition_count"`
	// Groups lists each group's replicas, the preferred leader first.
	Groups map[uint32][]Replica `json:"groups"`
	// Splitters serve the operator's commands.
	Splitters []Replica `json:"splitters"`
	// AppliesDefaults means that the stores take the columns that a write omits, and give them their own defaults.
	AppliesDefaults bool `json:"applies_defaults,omitempty"`
	// HasValidators means that a read or a write may ask the stores for the validator of a change.ETag.
	HasValidators bool `json:"has_validators,omitempty"`
	// HasBuiltInIndex means that each replica of a search group has a copy of its own, and stops a canceled query.
	HasBuiltInIndex bool `json:"has_built_in_index,omitempty"`
	// Revision rises when Groups changes.
	Revision uint64 `json:"revision"`
}
