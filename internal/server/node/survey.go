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
	controllers map[string]string
}

// surveyNodes asks only the nodes whose answers the replicas with statuses need.
func (n *node) surveyNodes(ctx context.Context, statuses []replication.GroupStatus) *nodeSurvey {
	state, _ := n.controller.GetState()
	s := &nodeSurvey{
		cluster: n.cluster, state: state, statuses: map[string][]replication.GroupStatus{}, controllers: map[string]string{},
	}
	needsRoutes := slices.ContainsFunc(statuses, func(own replication.GroupStatus) bool {
		return own.Group == routing.ControllerGroup && !own.HasHistory()
	})
	all, candidates := map[string]string{}, map[string]string{}
	for _, peer := range state.ListNodes(n.cluster) {
		mayHoldGroup := slices.ContainsFunc(statuses, func(own replication.GroupStatus) bool {
			return peer.HasRole(config.GetGroupRole(own.Group)) && !own.HasMember(peer.Name)
		})
		if all[peer.Name] = peer.Address; mayHoldGroup {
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
