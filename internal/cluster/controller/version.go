package controller

import (
	"context"
	"fmt"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

// GetClusterVersion returns the version that the controller has committed.
func (s *State) GetClusterVersion() clusterversion.Version {
	return max(s.ClusterVersion, clusterversion.Oldest)
}

// ListOutdatedNodes returns the nodes that keep the cluster below clusterversion.Newest: those that run an older
// release, and those that may, because they are down. A node that has never run in this cluster counts only until it
// times out, so a new cluster does not wait for all of its configured nodes. Nor does a drained node that is down count:
// a group may need a forced recovery, and so the new version, before that node can be removed.
func (d *Description) ListOutdatedNodes(cluster *config.Config) []string {
	if d.State.GetClusterVersion() >= clusterversion.Newest {
		return nil
	}
	var outdated []string
	for _, node := range d.State.ListNodes(cluster) {
		health := d.Health[node.Name]
		_, hasRun := d.State.Nodes[node.Name]
		mayReturn := hasRun && !node.IsDraining
		if health.IsAlive() && health.SupportedVersion < clusterversion.Newest || !health.IsAlive() && mayReturn {
			outdated = append(outdated, node.Name)
		}
	}
	return outdated
}

// raiseClusterVersion commits clusterversion.Newest if no node is outdated.
func (s *Service) raiseClusterVersion(ctx context.Context, state *State) error {
	if state.GetClusterVersion() >= clusterversion.Newest {
		return nil
	}
	s.mutex.Lock()
	outdated := (&Description{State: state, Health: s.health}).ListOutdatedNodes(s.cluster)
	s.mutex.Unlock()
	if len(outdated) > 0 {
		return nil
	}
	detail := fmt.Sprintf("version %d", clusterversion.Newest)
	// Concurrent heartbeats submit the same ID, so the audit log gets one event.
	return s.Submit(ctx, Command{
		ID: "cluster " + detail, RaiseClusterVersion: clusterversion.Newest,
		HasBuiltInTables: s.cluster.PostgreSQL == nil,
		Event:            NewEvent("controller", "raise cluster version", detail),
	})
}

// applyClusterVersion voids the verify of a built-in split that reaches version 4 or 5. An earlier release may have lost
// rows in every replica of a table after their range was verified.
func (c *Command) applyClusterVersion(state *State) {
	reachesVersion := func(version clusterversion.Version) bool {
		return state.ClusterVersion < version && c.RaiseClusterVersion >= version
	}
	if (reachesVersion(clusterversion.V4) || reachesVersion(clusterversion.V5)) && c.HasBuiltInTables && state.IsStarted {
		state.voidVerify()
		state.MayLackCopiedRows = true
	}
	state.ClusterVersion = max(state.ClusterVersion, c.RaiseClusterVersion)
}
