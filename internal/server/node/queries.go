package node

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/proxy/traffic"
)

// registerQueryMethods lets the splitters read and clear a proxy's record of its traffic.
func registerQueryMethods(server *rpc.Server, recorder *traffic.Recorder) {
	server.Handle(admin.MethodProxyQueries, rpc.RightNode, rpc.ServeJSON(
		func(_ context.Context, _ string, request admin.QueriesRequest) (admin.QueryReport, error) {
			return recorder.BuildReport(request), nil
		}))
	server.Handle(admin.MethodProxyClearQueries, rpc.RightNode, rpc.ServeJSON(
		func(_ context.Context, _ string, request admin.ClearQueriesRequest) (admin.Empty, error) {
			recorder.Clear(time.Duration(request.IdleSeconds * float64(time.Second)))
			return admin.Empty{}, nil
		}))
}
