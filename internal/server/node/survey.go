package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// nodeSurvey is what other nodes have answered to a campaignGate.
type nodeSurvey struct {
	cluster *config.Config
	state   *controller.State

	mutex sync.Mutex
	// statuses has an entry for each node that answered.
	statuses map[string][]replication.GroupStatus
	// controllers has the addresses of the controller's members, by name, as other nodes know them.
	controllers     map[string]string
	hasFirstRelease bool
}

func (n *node) needsVersionCheck(group uint32) bool {
	return group != routing.ControllerGroup && !n.version.IsActive(clusterversion.V2)
}

// surveyNodes asks only the nodes whose answers the replicas with statuses need. Each answer also raises this node's
// cluster version to that of its sender.
func (n *node) surveyNodes(ctx context.Context, statuses []replication.GroupStatus) *nodeSurvey {
	state, _ := n.controller.GetState()
	s := &nodeSurvey{
		cluster: n.cluster, state: state, statuses: map[string][]replication.GroupStatus{}, controllers: map[string]string{},
	}
	needsVersions := slices.ContainsFunc(statuses, func(own replication.GroupStatus) bool { return n.needsVersionCheck(own.Group) })
	needsRoutes := slices.ContainsFunc(statuses, func(own replication.GroupStatus) bool {
		return own.Group == routing.ControllerGroup && !own.HasHistory()
	})
	all, candidates := map[string]string{}, map[string]string{}
	for _, peer := range state.ListNodes(n.cluster) {
		mayHoldGroup := slices.ContainsFunc(statuses, func(own replication.GroupStatus) bool {
			return peer.HasRole(config.GetGroupRole(own.Group)) && !own.HasMember(peer.Name)
		})
		if all[peer.Name] = peer.Address; mayHoldGroup || needsVersions {
			candidates[peer.Name] = peer.Address
		}
	}
	if needsRoutes {
		callNodes(ctx, all, func(ctx context.Context, _, address string) { s.fetchControllers(ctx, n.pool, address) })
		for name, address := range s.controllers {
			candidates[name] = cmp.Or(all[name], address)
		}
	}
	callNodes(ctx, candidates, func(ctx context.Context, name, address string) {
		if needsVersions {
			s.fetchRelease(ctx, n.pool, address)
		}
		if held, err := replication.FetchStatus(ctx, n.pool, address); err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.statuses[name] = held
		}
	})
	return s
}

func callNodes(ctx context.Context, addresses map[string]string, call func(ctx context.Context, name, address string)) {
	ctx, cancel := context.WithTimeout(ctx, peerStatusTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for name, address := range addresses {
		calls.Go(func() { call(ctx, name, address) })
	}
	calls.Wait()
}

func (s *nodeSurvey) fetchControllers(ctx context.Context, pool *rpc.Pool, address string) {
	var routes routing.Routes
	body, err := pool.Call(ctx, address, 0, routing.MethodRoutes, nil)
	if err != nil || json.Unmarshal(body, &routes) != nil || routes.Revision == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, replica := range routes.Groups[routing.ControllerGroup] {
		s.controllers[replica.Name] = replica.Address
	}
}

func fetchDescription(ctx context.Context, pool *rpc.Pool, address string) (admin.NodeDescription, error) {
	return rpc.CallJSON[admin.NodeDescription](admin.Empty{}, func(body []byte) ([]byte, error) {
		return pool.Call(ctx, address, 0, admin.MethodDescribeNode, body)
	})
}

func (s *nodeSurvey) fetchRelease(ctx context.Context, pool *rpc.Pool, address string) {
	description, err := fetchDescription(ctx, pool, address)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasFirstRelease = s.hasFirstRelease || err == nil && description.SupportedVersion < clusterversion.V2
}

var errNoController = errors.New("the node has not reached the controller yet")

// checkPlacement returns an error if the group has, or may have, moved away from the members that own knows.
func (s *nodeSurvey) checkPlacement(own replication.GroupStatus) error {
	for _, statuses := range s.statuses {
		for _, other := range statuses {
			if other.Group == own.Group && other.Supersedes(own) {
				return fmt.Errorf("node %s has a later replica, and this node's disk is empty or old", other.Node)
			}
		}
	}
	var required []string
	switch published := s.state.Groups[own.Group]; {
	case own.Group != routing.ControllerGroup && s.state.Revision == 0 && (!own.HasHistory() || s.hasSilentMajority(own)):
		return errNoController
	case own.HasHistory():
		// The controller may be the one with the old disk, so a node that is no longer configured does not count.
		if !slices.ContainsFunc(published, own.HasMember) {
			required = slices.DeleteFunc(slices.Clone(published), func(name string) bool {
				_, err := s.cluster.FindNode(name)
				return err != nil
			})
		}
	case own.Group == routing.ControllerGroup:
		required = slices.Sorted(maps.Keys(s.controllers))
		for _, node := range s.cluster.ListNodes(config.RoleController) {
			required = append(required, node.Name)
		}
	default:
		required = published
	}
	for _, name := range required {
		if _, hasAnswered := s.statuses[name]; !hasAnswered && !own.HasMember(name) {
			return fmt.Errorf("node %s may have a later replica, and does not answer", name)
		}
	}
	return nil
}

// hasSilentMajority reports whether the silent nodes outside own's members could be a majority of the group.
func (s *nodeSurvey) hasSilentMajority(own replication.GroupStatus) bool {
	silent := slices.DeleteFunc(s.cluster.ListNodes(config.GetGroupRole(own.Group)), func(node config.Node) bool {
		_, hasAnswered := s.statuses[node.Name]
		return hasAnswered || own.HasMember(node.Name)
	})
	return 2*len(silent) > config.ReplicaCount
}

// checkFirstVersion returns nil if the cluster is known to be at version 1, which has no restart command.
// An empty or old disk has that version in any cluster, and so has a controller that started from one.
func (s *nodeSurvey) checkFirstVersion(own replication.GroupStatus) error {
	switch {
	case s.state.Revision == 0:
		return errNoController
	case s.hasFirstRelease:
		return nil
	case !own.HasHistory():
		return errors.New("the controller has not set the cluster version yet")
	}
	groups := s.state.ListGroups(s.cluster)
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		silent := slices.DeleteFunc(slices.Clone(groups[group]), func(name string) bool {
			_, hasAnswered := s.statuses[name]
			return hasAnswered
		})
		if routing.IsRowStoreGroup(group) && 2*len(silent) >= len(groups[group]) {
			return fmt.Errorf("this node's disk has cluster version 1, and %v of %s may know a later one", silent, routing.FormatGroup(group))
		}
	}
	return nil
}
