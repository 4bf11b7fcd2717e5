package node

import (
	"context"
	"encoding/json"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// registerNodeMethods registers the methods that every node serves.
func (n *node) registerNodeMethods() {
	n.server.Handle(routing.MethodRoutes, rpc.RightRead, func(context.Context, rpc.Request) ([]byte, error) {
		if !n.isLayoutConfirmed.Load() {
			return nil, failure.New(failure.Unavailable, "no other node has confirmed the schema of node %s yet", n.self.Name)
		}
		routes := *n.controller.Router().Routes()
		routes.Migrations = n.schema.GetLatest().EncodeMigrations()
		routes.ClusterVersion = n.version.GetActive()
		return json.Marshal(routes)
	})
	n.server.Handle(routing.MethodLags, rpc.RightRead, func(context.Context, rpc.Request) ([]byte, error) {
		return json.Marshal(n.controller.ComputeLags())
	})
	n.server.Handle(admin.MethodDescribeNode, rpc.RightNode, rpc.ServeJSON(func(context.Context, string, admin.Empty) (admin.NodeDescription, error) {
		usage, err := vfs.Default.GetDiskUsage(n.directory)
		state, _ := n.controller.GetState()
		return admin.NodeDescription{
			CoreCount: admission.GetCoreCount(), FreeDiskBytes: int64(usage.AvailBytes), LayoutHash: n.cluster.HashLayout(),
			SupportedVersion: clusterversion.Newest, DescriptorLimit: n.descriptors.Limit,
			MaxClientCount:     max(n.descriptors.RPCClientCount, n.descriptors.HTTPConnectionCount),
			RefusedClientCount: n.server.CountRefusedClients(), Epochs: state.Epochs, TotalChanges: n.listTotalChanges(),
		}, err
	}))
}
