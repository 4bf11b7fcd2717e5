package operator

import (
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func TestFinishedShardsRestartWithoutTheSource(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("import "+s.writeRows(100), "start", "wait --until caught-up", "verify", "cutover --shards 0")
	s.run(1, "still the write side of shard 1", "finish --yes")
	s.run(2, "--yes", "finish")
	s.runCommands("cutover", "finish --yes", "finish --yes")
	s.run(1, "the split is finished", "abort")
	connection := s.connect(s.cluster.Config)
	s.requireNoError(s.cluster.Stop(t.Context()))
	for _, node := range s.cluster.Config.ListNodes(config.RoleShard) {
		s.requireNoError(s.cluster.StartNode(node.Name))
	}
	for id := range 10 {
		must(connection.Update(t.Context(), client.Row{"shipment_id": id, "account_id": id, "status": "held"}))
	}
}

func TestFinishedShardsNeedNeitherTablesplitNorTheSource(t *testing.T) {
	s, source, shards := startSessionOnPostgreSQL(t)
	s.runCommands("start", "wait --until caught-up", "verify", "cutover")
	s.run(1, "stop every node", "retire --yes")
	var nodeNames []string
	for _, node := range s.cluster.Config.Nodes {
		nodeNames = append(nodeNames, node.Name)
	}
	s.requireNoError(s.cluster.KillNodes(nodeNames...))
	s.run(1, "is not finished", "retire --yes")
	s.requireNoError(s.cluster.Start(t.Context()))
	s.runCommands("finish --yes")
	shards[0].runSQL("UPDATE shipments SET status = 'fed'")
	source.assertEqualTables(shards)

	server := s.cluster.ListServers(config.RoleShard)[0]
	s.requireNoError(s.cluster.KillNodes(append(nodeNames, server)...))
	s.requireNoError(s.cluster.StartNode(server))
	s.waitUntil("the server is up", func() bool { _, err := shards[0].trySQL("SELECT 1"); return err == nil })
	shards[0].runSQL("UPDATE shipments SET status = 'alone'")

	s.runCommands("retire --yes", "retire --yes")
	for _, database := range append(shards, source) {
		database.assertValue(
			"SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication)",
			"0",
		)
	}
	shards[1].runSQL("UPDATE shipments SET status = 'retired'")
	if _, err := source.trySQL("UPDATE shipments SET status = 'stale route'"); err == nil {
		t.Fatal("the total table accepts a write")
	}
}
