package node

import (
	"path/filepath"

	"github.com/tablesplit/tablesplit/internal/backend/search"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/splitter"
)

// startBackends connects a splitter to the stores.
func (n *node) startBackends() error {
	if !n.self.HasRole(config.RoleSplitter) {
		return nil
	}
	total, shards := n.connectRowStores()
	if n.cluster.PostgreSQL != nil {
		total, shards = n.postgres.Total, n.postgres.ListShardStores()
	}
	topology := change.NewTopology(total, shards, n.listIndexSinks())
	n.startSplitter(topology, n.attachOpenSearch(n.attachPostgreSQL(topology)))
	return nil
}

func (n *node) listIndexSinks() []change.Sink {
	if n.openSearch != nil {
		return n.openSearch.ListSinks()
	}
	partitions := make([]change.Sink, n.cluster.SearchPartitions)
	for partition := range partitions {
		partitions[partition] = search.NewRemote(n.controller.Router(), partition, n.schema)
	}
	return partitions
}

func (n *node) startSplitter(topology *change.Topology, hooks splitter.Hooks) {
	service := splitter.New(splitter.Options{
		Cluster: n.cluster, NodeName: n.self.Name, Schema: n.schema, Topology: topology, Hooks: hooks, Controller: n.controller,
		SpoolDirectory: filepath.Join(n.directory, "spool"), MemoryBytes: n.memory.roleBytes, Logger: n.logger, Metrics: n.metrics,
		LostWriteDirectory: filepath.Join(n.directory, "lost-writes"),
	}, n.server)
	n.splitter.Store(service)
	n.startLoop(service.Run)
}
