package node

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/backend/rowstore"
	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/system/process/descriptors"
)

// engines is the storage under a node's replicas. Each is nil on a node without its role.
type engines struct {
	rows  *rowstore.Engine
	index *search.Engine
}

// startReplicas opens the node's storage and joins its replication groups.
func (n *node) startReplicas() error {
	startExitHelper()
	opened, err := n.openEngines(n.newEngineFS())
	if err != nil {
		return err
	}
	n.campaignGate = &campaignGate{node: n}
	n.host, err = replication.Open(replication.Options{
		NodeName: n.self.Name, Directory: filepath.Join(n.directory, "raft"), FS: n.newChunkFS(), Server: n.server, Pool: n.pool,
		ResolveAddress: n.controller.ResolveAddress, InitialGroups: n.cluster.GetInitialGroups(),
		OpenStateMachine: func(group *replication.Group) (replication.StateMachine, error) {
			return n.openStateMachine(opened, group)
		},
		IsRebuilding: n.getQuarantine().HasCopies(),
		CacheBytes:   n.memory.raftCacheBytes, PendingBytes: n.memory.raftPendingBytes,
		OnFatal: n.failStorage, Logger: n.logger, Metrics: n.metrics,
		RestartPolicy: restartPolicy{n.campaignGate}, CertificateExpiry: config.GetCertificateExpiry(n.tls),
		MayHoldGroup: func(group uint32) bool { return n.self.HasRole(config.GetGroupRole(group)) },
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, n.host.Close)
	n.startLoop(n.campaignGate.run)
	if opened.rows != nil {
		opened.rows.Register(n.server, n.host)
	}
	n.startConfirmer(opened.rows)
	if opened.index != nil {
		opened.index.Register(n.server, n.host)
	}
	if n.self.HasRole(config.RoleController) {
		service := controller.NewService(n.controller, n.host, n.server, n.logger)
		n.startLoop(service.Run)
		n.startLoop(service.RunPlacement)
	}
	return nil
}

func (n *node) openEngines(fs vfs.FS) (opened engines, err error) {
	if hasRowStore(n.self) {
		opened.rows, err = rowstore.Open(rowstore.Options{
			Directory: filepath.Join(n.directory, "rows"), FS: fs, Schema: n.schema, ShardCount: n.cluster.Shards,
			MemoryBytes: n.memory.rowStoreBytes, OnFatal: n.failStorage, TombstoneAge: n.cluster.TombstoneAge, LogRetention: n.cluster.LogRetention, LogByteLimit: int64(n.cluster.LogLimit),
			LogReplicatedChanges: n.cluster.LogReplicatedChanges, Logger: n.logger, Metrics: n.metrics,
		})
		if err != nil {
			return opened, err
		}
		n.closers = append(n.closers, opened.rows.Close)
	}
	if n.hasBuiltInIndex() {
		opened.index, err = search.Open(n.newIndexOptions(fs))
		if err != nil {
			return opened, err
		}
		n.closers = append(n.closers, opened.index.Close)
	}
	return opened, nil
}

func (n *node) newIndexOptions(fs vfs.FS) search.Options {
	return search.Options{
		Directory: filepath.Join(n.directory, "index"), FS: fs, Schema: n.schema,
		ShardCount: n.cluster.Shards, PartitionCount: n.cluster.SearchPartitions, TombstoneAge: n.cluster.TombstoneAge,
		MemoryBytes: n.memory.roleBytes, OpenFileCount: descriptors.GetIndexFileCount(hasRowStore(n.self)),
		OnFatal: n.failStorage, Logger: n.logger, Metrics: n.metrics, CoerceQuery: n.coerceQuery,
	}
}

func (n *node) openStateMachine(opened engines, group *replication.Group) (replication.StateMachine, error) {
	role := config.GetGroupRole(group.ID())
	switch {
	case !n.self.HasRole(role):
		return nil, fmt.Errorf("node %s has a replica of %s but lacks the role %s", n.self.Name, routing.FormatGroup(group.ID()), role)
	case role == config.RoleController:
		return controller.OpenStateMachine(filepath.Join(n.directory, "controller"), func(event admin.Event) {
			n.logger.Info("audit", "event_time", event.Time, "principal", event.Principal, "action", event.Action, "detail", event.Detail)
		})
	case role == config.RoleSearch:
		return opened.index.OpenStateMachine(group)
	default:
		return opened.rows.OpenStateMachine(group)
	}
}

func (n *node) listLedGroups() []uint32 {
	if n.host == nil {
		return nil
	}
	var groups []uint32
	for _, group := range n.host.Groups() {
		if group.IsLeader() {
			groups = append(groups, group.ID())
		}
	}
	slices.Sort(groups)
	return groups
}

func (n *node) hasBuiltInIndex() bool {
	return n.self.HasRole(config.RoleSearch) && n.cluster.OpenSearch == nil
}
