package splitter

import (
	"context"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

func (s *Service) describeNode(ctx context.Context, address string) (admin.NodeDescription, error) {
	return rpc.CallJSON[admin.NodeDescription](admin.Empty{}, func(body []byte) ([]byte, error) {
		return s.getPool().Call(ctx, address, 0, admin.MethodDescribeNode, body)
	})
}

// addClusterVersion asks the nodes themselves, because a controller of the first release takes all for outdated.
func (s *Service) addClusterVersion(ctx context.Context, status *admin.Status, o *observation) {
	status.ClusterVersion = s.Controller.Version().GetActive()
	if status.ClusterVersion == clusterversion.Newest {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	names := o.ListOutdatedNodes(s.Cluster)
	for i, isOutdated := range mapParallel(names, func(name string) bool {
		description, err := s.describeNode(ctx, s.Controller.ResolveAddress(name))
		return err != nil || description.SupportedVersion < clusterversion.Newest
	}) {
		if isOutdated {
			status.OutdatedNodes = append(status.OutdatedNodes, names[i])
		}
	}
}
