package node

import (
	"cmp"
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/catchup"
	"github.com/tablesplit/tablesplit/internal/server/splitter"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

const defaultPostgreSQLTombstoneAge = 5 * time.Minute

// startPostgreSQL opens the PostgreSQL stores on a splitter, on a gateway that serves the row API from them, and on a
// proxy, which waits for their streams.
func (n *node) startPostgreSQL() (err error) {
	servesRows := n.cluster.PostgreSQL != nil && n.self.HasRole(config.RoleGateway)
	splits := n.self.HasRole(config.RoleSplitter) && (n.cluster.PostgreSQL != nil || len(n.cluster.CombinedCopies) > 0)
	if !servesRows && !splits && !n.self.HasRole(config.RoleProxy) {
		return nil
	}
	readSplit := func(ctx context.Context) (*lifecycle.Split, error) {
		description, err := n.controller.Describe(ctx, 0)
		if err != nil {
			return nil, err
		}
		return &description.State.Split, nil
	}
	checkSplit := func(ctx context.Context) error {
		split, err := readSplit(ctx)
		if err != nil {
			return err
		}
		return split.CheckActive()
	}
	if n.postgres, err = postgres.OpenCluster(n.cluster, n.schema, checkSplit, n.logger); err != nil {
		return err
	}
	n.closers = append(n.closers, n.postgres.Close)
	n.postgres.FlushStreams = func(ctx context.Context, shards []int) ([]change.Cursor, error) {
		return catchup.FlushStreams(ctx, n.controller, shards)
	}
	if n.postgres.Total != nil {
		n.postgres.Total.SetEpochRecord(n.controller)
		n.postgres.Total.SetIndexSinks(n.listIndexSinks())
		n.postgres.Total.SetStoreRecords(n.controller)
		n.postgres.Total.SetSplitReader(readSplit)
	}
	if servesRows {
		n.postgres.Register(n.server)
		n.startLoop(n.postgres.KeepConnectionsWarm)
	}
	if splits {
		n.startLoop(n.postgres.TerminateStalledSessionsContinuously)
		n.startLoop(n.postgres.SampleRatesContinuously)
		n.startLoop(n.postgres.FindHeldRowsContinuously)
		n.startLoop(func(ctx context.Context) {
			n.postgres.CollectGarbageContinuously(ctx, cmp.Or(n.cluster.TombstoneAge, defaultPostgreSQLTombstoneAge))
		})
	}
	return nil
}

// attachPostgreSQL adds the combined copies to topology, and returns the steps that PostgreSQL adds to the operator's commands.
func (n *node) attachPostgreSQL(topology *change.Topology) splitter.Hooks {
	if n.postgres == nil {
		return splitter.Hooks{}
	}
	for i, combined := range n.cluster.CombinedCopies {
		topology.AddCombinedCopy(combined.Name, n.postgres.Copies[i])
	}
	prepare := func(ctx context.Context) error { return n.postgres.Prepare(ctx, topology) }
	cleanUp := func(ctx context.Context, target change.Target) error {
		if store, isPostgreSQL := target.Sink.(postgres.Table); isPostgreSQL {
			return store.Uninstall(ctx)
		}
		return nil
	}
	hooks := splitter.Hooks{Check: n.postgres.Check, CheckStart: n.postgres.CheckStart, Prepare: prepare, CleanUp: cleanUp}
	hooks.Migrator = n.postgres.NewMigrator()
	if total := n.postgres.Total; total != nil {
		total.DescribeGroup(topology)
		hooks.FindSchema = total.FindSchema
		n.startLoop(func(ctx context.Context) { total.ReconcileWithSinksContinuously(ctx, topology) })
		n.startLoop(n.postgres.SaveSequenceValuesContinuously)
		n.startLoop(total.AnswerCatchUpTicketsContinuously)
		hooks.BeforeHandoff = func(ctx context.Context) { total.ReconcileWithSinks(ctx, topology) }
		hooks.PrepareCutover = total.PrepareCutover
		hooks.RenewClaim = func(ctx context.Context) error { return total.RenewClaim(ctx, n.listAddresses()) }
		hooks.CheckClaim = func(ctx context.Context, maxAge time.Duration) error {
			return total.CheckClaim(ctx, n.listAddresses(), maxAge)
		}
		hooks.Prepare = func(ctx context.Context) error {
			if err := prepare(ctx); err != nil {
				return err
			}
			return hooks.RenewClaim(ctx)
		}
	}
	return hooks
}

// listAddresses returns the RPC address of each node of the cluster.
func (n *node) listAddresses() (addresses []string) {
	state, _ := n.controller.GetState()
	for _, record := range state.ListNodes(n.cluster) {
		addresses = append(addresses, record.Address)
	}
	return addresses
}
