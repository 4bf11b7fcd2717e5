package splitter

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	// statusQueryCount is the most refused statements, and the most refused transactions, in a status.
	statusQueryCount  = 5
	acceptQueriesFlag = "--accept-unsupported-queries"
)

// callProxies returns the results of the proxies that answer, and the names of the others.
func callProxies[Result any](ctx context.Context, s *Service, method string, request any) ([]Result, []string) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	proxies := slices.DeleteFunc(s.getState().ListNodes(s.Cluster), func(node controller.NodeRecord) bool {
		return !node.HasRole(config.RoleProxy)
	})
	var results []Result
	var unreachableNames []string
	for i, result := range mapParallel(proxies, func(node controller.NodeRecord) *Result {
		result, _ := rpc.CallJSON[*Result](request, func(body []byte) ([]byte, error) {
			return s.getPool().Call(ctx, node.Address, 0, method, body)
		})
		return result
	}) {
		if result == nil {
			unreachableNames = append(unreachableNames, proxies[i].Name)
		} else {
			results = append(results, *result)
		}
	}
	return results, unreachableNames
}

// collectQueries returns nil if the cluster has no proxy.
func (s *Service) collectQueries(ctx context.Context, request admin.QueriesRequest) *admin.QueryReport {
	reports, unreachableNames := callProxies[admin.QueryReport](ctx, s, admin.MethodProxyQueries, request)
	if len(reports)+len(unreachableNames) == 0 {
		return nil
	}
	total := &admin.QueryReport{UnreachableProxies: unreachableNames}
	for _, report := range reports {
		total.Statements.Add(report.Statements, request.MaxRefusedCount)
		total.Transactions.Add(report.Transactions, request.MaxRefusedCount)
	}
	return total
}

func (s *Service) serveQueries(
	ctx context.Context, _ string, request admin.QueriesRequest,
) (*admin.QueryReport, error) {
	report := s.collectQueries(ctx, request)
	switch {
	case report == nil:
		return nil, failure.New(failure.Refused, "the cluster has no node with the role proxy")
	case report.Statements.Shapes == nil:
		return nil, failure.New(failure.Refused, "no proxy answers: start %s",
			strings.Join(report.UnreachableProxies, ", "))
	}
	return report, nil
}

func (s *Service) serveClearQueries(
	ctx context.Context, principal string, request admin.ClearQueriesRequest,
) (admin.Empty, error) {
	if request.IdleSeconds < 0 {
		return admin.Empty{}, failure.New(failure.Invalid, "the idle time is %g s, and must not be negative",
			request.IdleSeconds)
	}
	detail := fmt.Sprintf("idle for %g s", request.IdleSeconds)
	if err := s.submit(ctx, controller.Command{}, principal, "clear queries", detail); err != nil {
		return admin.Empty{}, err
	}
	if _, names := callProxies[admin.Empty](ctx, s, admin.MethodProxyClearQueries, request); len(names) > 0 {
		return admin.Empty{}, failure.New(failure.Refused, "%s did not answer; the other proxies are cleared",
			strings.Join(names, ", "))
	}
	return admin.Empty{}, nil
}

// checkQueries returns Refused if a proxy has seen a statement or transaction that it would refuse after a cutover.
// A proxy that does not answer is ignored: a stopped one has lost its record anyway.
func checkQueries(report *admin.QueryReport) error {
	if report == nil || len(report.ListRefused()) == 0 {
		return nil
	}
	return failure.New(failure.Refused, "the proxies have seen queries that they would refuse after a cutover, "+
		"such as this: %s. `tablesplit queries` lists them; "+
		"fix them and run `tablesplit queries --clear`, or add %s",
		report.ListRefused()[0].Reason, acceptQueriesFlag)
}

// checkHandoffQueries applies checkQueries to a cutover that has not accepted its refusals.
func (s *Service) checkHandoffQueries(ctx context.Context, request admin.HandoffRequest) error {
	if !request.ToShards || request.AcceptUnsupportedQueries {
		return nil
	}
	return checkQueries(s.collectQueries(ctx, admin.QueriesRequest{MaxRefusedCount: 1}))
}
