package splitter

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (s *Service) serveDrain(ctx context.Context, principal string, request admin.DrainRequest) (admin.Empty, error) {
	description, err := s.Controller.Describe(ctx, 0)
	if err != nil {
		return admin.Empty{}, err
	}
	record, hasReported := description.State.Nodes[request.Node]
	if _, err := s.Cluster.FindNode(request.Node); err != nil && !hasReported {
		return admin.Empty{}, failure.New(failure.Invalid, "no node is named %q", request.Node)
	}
	action := "undrain"
	switch {
	case record.IsRemoved && (request.IsDraining || request.Remove):
		return admin.Empty{}, nil
	case request.Remove:
		if err := s.checkRemoval(description, record, request.Node); err != nil {
			return admin.Empty{}, err
		}
		action = "remove node"
	case request.IsDraining:
		action = "drain"
	}
	return admin.Empty{}, s.submit(ctx, controller.Command{Drain: &request}, principal, action, request.Node)
}

// checkRemoval returns Refused if the cluster still needs the node. record is zero if the node has never reported.
func (s *Service) checkRemoval(description controller.Description, record controller.NodeRecord, name string) error {
	for group, members := range description.State.ListGroups(s.Cluster) {
		if slices.Contains(members, name) {
			return failure.New(failure.Refused, "node %s still has a replica of %s: drain it first", name, routing.FormatGroup(group))
		}
	}
	for _, role := range record.Roles {
		canReplace := func(other controller.NodeRecord) bool {
			return other.Name != name && other.HasRole(role) && !other.IsDraining
		}
		// With the built-in store, the Go client needs no gateway.
		isNeeded := role != config.RoleProxy && (role != config.RoleGateway || s.Cluster.PostgreSQL != nil)
		if isNeeded && !slices.ContainsFunc(description.State.ListNodes(s.Cluster), canReplace) {
			return failure.New(failure.Refused, "node %s is the last one with the role %s: add another first", name, role)
		}
	}
	return nil
}
