package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/split/recovery"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// restartPolicy implements replication.RestartPolicy.
type restartPolicy struct{ *campaignGate }

func (p restartPolicy) IsReady(group uint32) bool { return p.checkCampaign(group) == nil }

func (p restartPolicy) BuildCommand(group uint32, isForced bool) ([]byte, error) {
	restart := change.NewRestart(isForced)
	restart.HasNoExemption = true
	switch config.GetGroupRole(group) {
	case config.RoleController:
		return controller.EncodeRestart(isForced)
	case config.RoleSearch:
		return search.EncodeRestart(restart), nil
	default:
		return rowstore.EncodeRestart(restart), nil
	}
}

const (
	confirmationInterval = 20 * time.Millisecond
	// A confirmation that keeps failing is retried at maxConfirmationDelay, and is logged after confirmationWarningDelay,
	// which then doubles.
	maxConfirmationDelay, confirmationWarningDelay = 250 * time.Millisecond, 5 * time.Second
)

// confirmer confirms the tables that its node leads. It runs here, so that no write waits for a splitter.
type confirmer struct {
	*node
	// rows is nil on a node without tables.
	rows     *rowstore.Engine
	topology *change.Topology
	// lastErrors maps the change.LogID of each table that is being confirmed to the error of its last attempt.
	lastErrors sync.Map

	seenEpochsMutex sync.Mutex
	// seenEpochs has the highest epoch of each finished shard that another node has reported.
	seenEpochs map[int]uint32
	// seenChanges has the highest entry of TotalChanges that a node has reported during each shard's confirmation.
	seenChanges map[int]change.Version
}

func (n *node) startConfirmer(rows *rowstore.Engine) {
	total, shards := n.connectRowStores()
	var partitions []change.Sink
	for partition := 0; partition < n.cluster.SearchPartitions && n.cluster.OpenSearch == nil; partition++ {
		partitions = append(partitions, search.NewRemote(n.controller.Router(), partition, n.schema))
	}
	n.confirmer = &confirmer{
		node: n, rows: rows, topology: change.NewTopology(total, shards, partitions),
		seenEpochs: map[int]uint32{}, seenChanges: map[int]change.Version{},
	}
	if rows != nil {
		n.server.Handle(admin.MethodAcceptLoss, rpc.RightAdmin, rpc.ServeJSON(n.confirmer.serveAcceptLoss))
		n.startLoop(n.confirmer.run)
		n.startLoop(n.confirmer.checkWithPeers)
		n.confirmer.startReplicaCheck()
		n.startLoop(n.confirmer.recordFinishedEpochs)
		n.startLoop(n.confirmer.recordTotalChanges)
	}
}

func (n *node) connectRowStores() (total change.Store, shards []change.Store) {
	router := n.controller.Router()
	for shard := range n.cluster.Shards {
		shards = append(shards, rowstore.NewRemote(router, change.LogID(shard), n.schema))
	}
	return rowstore.NewRemote(router, change.TotalLog, n.schema), shards
}

func (c *confirmer) run(ctx context.Context) {
	var tables sync.WaitGroup
	defer tables.Wait()
	for wait.Sleep(ctx, confirmationInterval) {
		for _, state := range c.rows.ListLedStates() {
			if !slices.ContainsFunc(state.Shards, func(shard change.ShardState) bool { return shard.Recovery.NeedsComparison() }) {
				continue
			}
			if _, isRunning := c.lastErrors.LoadOrStore(state.Self, nil); !isRunning {
				tables.Go(func() { c.confirmTable(ctx, state.Self) })
			}
		}
	}
}

func (c *confirmer) confirmTable(ctx context.Context, log change.LogID) {
	defer c.lastErrors.Delete(log)
	defer c.forgetSeenChange(int(log))
	for start, warningDelay := time.Now(), confirmationWarningDelay; ; {
		err := c.attemptConfirmation(ctx, log, start)
		if err == nil || !wait.Sleep(ctx, min(confirmationInterval+time.Since(start)/10, maxConfirmationDelay)) {
			return
		}
		if c.lastErrors.Store(log, err); time.Since(start) > warningDelay {
			c.logger.Warn("cannot confirm the write side after a restart; retrying", "table", log.String(), "error", err)
			warningDelay *= 2
		}
	}
}

var errEmptyTables = errors.New("the total table is empty and the shard is incomplete. A splitter lets them continue unless " +
	"the index or a combined copy is unreachable or has rows: then restore a table, or give the rows up with `tablesplit rebuild` " +
	"or by erasing that copy")

// compareTables leaves empty tables to the recovery.Supervisor if a split is running or an external sink may have rows.
func (c *confirmer) compareTables(ctx context.Context, log change.LogID) error {
	return recovery.ConfirmTableWithCheck(ctx, c.topology, log, func(ctx context.Context, shard int) error {
		switch state, _ := c.controller.GetState(); {
		case state.Revision == 0:
			return errNoController
		case state.IsStarted, c.cluster.HasExternalSink():
			return errEmptyTables
		}
		// The controller may have been erased too.
		return recovery.CheckSinksAreEmpty(ctx, c.topology, shard)
	})
}

// checkReady returns an error until the node's groups have their voters again after a forced recovery, and the
// tables that it leads are confirmed.
func (c *confirmer) checkReady() error {
	for _, status := range c.host.Status() {
		// A learner that replaces a voter is one member more.
		isLearner := slices.Contains(status.Members, replication.Member{Node: c.self.Name, Learner: true})
		if isLearner && len(status.Members) <= config.ReplicaCount {
			return fmt.Errorf("the replica of %s is being rebuilt, and does not vote yet", routing.FormatGroup(status.Group))
		}
	}
	if c.rows == nil {
		return nil
	}
	logs := c.rows.ListUnconfirmedTables()
	if len(logs) == 0 {
		return nil
	}
	if cause, _ := c.lastErrors.Load(logs[0]); cause != nil {
		return fmt.Errorf("%s has restarted, and cannot confirm the write side: %w", logs[0], cause.(error))
	}
	return fmt.Errorf("%s has restarted, and is confirming the write side", logs[0])
}
