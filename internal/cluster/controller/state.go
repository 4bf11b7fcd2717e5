// Package controller keeps the operator's intent, the splitters' leases and the topology in one small
// replication group. It is never on the path of a write or a change: while it is down, nodes keep their last State.
package controller

import (
	"maps"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/internal/split/verify"
)

// CoordinatorLease names the lease of the splitter that plans the copy.
const CoordinatorLease = "coordinator"

// GetReaderLease names the lease of a log's reader.
func GetReaderLease(log change.LogID) string { return "reader/" + log.String() }

// State is what the controller tells every node. A published State is immutable.
type State struct {
	// Revision rises with every change.
	Revision uint64 `json:"revision"`
	// RevisionJump has the revisions that the last Command.SkipRevisions left out.
	RevisionJump change.Jump `json:"revision_jump,omitzero"`
	// EarlierRevisionJumps has the jumps before that one, oldest first, back to the last Command.StartGeneration.
	EarlierRevisionJumps []change.Jump `json:"earlier_revision_jumps,omitempty"`
	// ClusterVersion is 0 until it is first raised.
	ClusterVersion clusterversion.Version `json:"cluster_version,omitempty"`
	Intent
	Leases map[string]Lease      `json:"leases"`
	Nodes  map[string]NodeRecord `json:"nodes"`
	// Groups has the members of each group that has moved from its initial nodes.
	Groups    map[uint32][]string `json:"groups"`
	Weights   Weights             `json:"weights"`
	LagStarts LagStarts           `json:"lag_starts,omitempty"`
	// Epochs has the highest epoch that each PostgreSQL shard, or shard of a finished split, may have reached, where that
	// is known. The map is immutable.
	Epochs map[int]uint32 `json:"epochs,omitempty"`
	// Stores has the record of each PostgreSQL store with a log, by its name. The map is immutable.
	Stores map[string]lifecycle.StoreRecord `json:"stores,omitempty"`
	// TotalChanges has a recent change.Recovery.LastChange of each shard in a finished split's total table.
	// The map is immutable, and needs cluster version 3.
	TotalChanges map[int]change.Version `json:"total_changes,omitempty"`
}

// Weights are the measured loads, from which a new leader of the controller continues. The maps are immutable.
type Weights struct {
	Groups  map[uint32]int `json:"groups"`
	Readers map[string]int `json:"readers"`
}

// Intent is what the operator has asked for.
type Intent struct {
	lifecycle.Split
	// Paused holds "copy", "search" and the names of other sinks.
	Paused             []string `json:"paused"`
	RowsPerSecondLimit int64    `json:"rows_per_second_limit"`
	// Generation rises whenever a sink's rows are discarded. A verify counts only for the generation in which it began.
	Generation uint64               `json:"generation"`
	LastVerify *admin.VerifySummary `json:"last_verify"`
	// Verification is the progress of the verification behind the copy, or the details of LastVerify if that is its result.
	Verification *verify.Checkpoint `json:"verification,omitempty"`
	// HasTotalDifference is that of the last verify.Report, and outlives a voided LastVerify. It is nil until a verify
	// has ended in cluster version 3 or later.
	HasTotalDifference *bool `json:"has_total_difference,omitempty"`
	// MayLackCopiedRows means that a built-in split ran before clusterversion.V5, and that no verify has passed since.
	MayLackCopiedRows bool `json:"may_lack_copied_rows,omitempty"`
}

// IsPaused reports whether "copy" or the named sink is paused.
func (i *Intent) IsPaused(name string) bool {
	return slices.Contains(i.Paused, name) || strings.HasPrefix(name, "search/") && slices.Contains(i.Paused, "search")
}

// IsVerified reports whether the last verify passed.
func (i *Intent) IsVerified() bool { return i.LastVerify != nil && i.LastVerify.HasPassed }

// CheckGeneration returns Refused if a verify that began in generation no longer counts.
func (i *Intent) CheckGeneration(generation uint64) error {
	if generation != i.Generation {
		return failure.New(failure.Refused, "a rebuild, recovery or abort happened during the verify: run it again")
	}
	return nil
}

// Lease gives a job to a splitter. Safety never depends on it: sinks reject a reader with an older Term,
// and a second copier only repeats idempotent work.
type Lease struct {
	Node string `json:"node"`
	Term uint64 `json:"term"`
}

// NodeRecord is a node that has reported to the controller.
type NodeRecord struct {
	config.Node
	IsDraining bool `json:"draining"`
	// IsRemoved hides a node that a configuration file may still list.
	IsRemoved bool `json:"removed"`
}

func (s *State) clone() *State {
	clone := *s
	clone.Paused = slices.Clone(s.Paused)
	clone.Leases, clone.Nodes, clone.Groups = cloneMap(s.Leases), cloneMap(s.Nodes), cloneMap(s.Groups)
	return &clone
}

func cloneMap[K comparable, V any](original map[K]V) map[K]V {
	clone := make(map[K]V, len(original))
	maps.Copy(clone, original)
	return clone
}

// ListNodes returns the configured nodes and those that have reported since, sorted by name.
func (s *State) ListNodes(cluster *config.Config) []NodeRecord {
	records := cloneMap(s.Nodes)
	for _, node := range cluster.Nodes {
		if _, isKnown := records[node.Name]; !isKnown {
			records[node.Name] = NodeRecord{Node: node}
		}
	}
	nodes := slices.SortedFunc(maps.Values(records), func(a, b NodeRecord) int { return strings.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(nodes, func(node NodeRecord) bool { return node.IsRemoved })
}

// ListGroups returns the members of every group.
func (s *State) ListGroups(cluster *config.Config) map[uint32][]string {
	groups := cluster.GetInitialGroups()
	maps.Copy(groups, s.Groups)
	return groups
}
