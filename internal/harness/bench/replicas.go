package bench

import (
	"context"
	"net"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/harness/history"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
)

// compareReplicas compares the final contents of every replica with model, and returns the number of rows.
func (r *run) compareReplicas(ctx context.Context, model *history.Model) (int64, error) {
	copies := []history.Copy{history.Total}
	if r.isStarted {
		copies = history.Sinks[:]
	}
	comparison, err := r.generator.PlanComparison(model, copies, r.config.SearchPartitions)
	if err != nil {
		return 0, err
	}
	checkerAddresses, exportsByChecker := r.listCheckerAddresses(), map[string][]workload.PlannedExport{}
	for _, export := range comparison.Exports {
		address := checkerAddresses[export.Options.Replica]
		exportsByChecker[address] = append(exportsByChecker[address], export)
	}
	group, ctx := errgroup.WithContext(ctx)
	for address, exports := range exportsByChecker {
		group.Go(func() error {
			if address == "" {
				return comparison.RunExports(ctx, exports, r.listRowIdentifiers())
			}
			return r.useChecker(ctx, address, func(identifyRows workload.RowIdentifier) error {
				return comparison.RunExports(ctx, exports, []workload.RowIdentifier{identifyRows, identifyRows})
			})
		})
	}
	if err = group.Wait(); err == nil {
		comparison.Finish()
	}
	return comparison.CountRows(), err
}

// listCheckerAddresses returns, by node name, the address of the ServeClients process on that node's host.
func (r *run) listCheckerAddresses() map[string]string {
	addresses := map[string]string{}
	for _, node := range r.config.Nodes {
		if host, _, err := net.SplitHostPort(node.Address); err == nil && r.CheckerPort != 0 {
			addresses[node.Name] = net.JoinHostPort(host, strconv.Itoa(int(r.CheckerPort)))
		}
	}
	return addresses
}

// useChecker joins the process at address without a share of the load, calls use, and ends that process.
func (r *run) useChecker(ctx context.Context, address string, use func(workload.RowIdentifier) error) error {
	checker, err := newMachineClient(r.config, address, workload.Partition{Count: 1})
	if err != nil {
		return err
	}
	defer checker.close(ctx)
	spec := *r.Spec
	spec.Clients, spec.SQLClients = 1, nil
	if err := checker.joinRun(ctx, &spec); err != nil {
		return err
	}
	if err := use(checker.identifyRows); err != nil {
		return err
	}
	return checker.mergeAnomalies(ctx, r.generator.Anomalies)
}

func (r *run) listRowIdentifiers() []workload.RowIdentifier {
	identifiers := []workload.RowIdentifier{r.generator.IdentifyRows}
	for _, machine := range r.machines {
		identifiers = append(identifiers, machine.identifyRows)
	}
	return identifiers
}
