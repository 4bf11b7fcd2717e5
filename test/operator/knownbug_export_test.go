package operator

import (
	"strings"
	"sync"
	"testing"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// This is expected to fail: see journal/bugs/export-mixes-histories.md. It depends on timing, so a success is only logged.
func TestKnownBugExportFailsAfterRestartsThatLostNoWrite(t *testing.T) {
	s := startSmallSession(t, 1, false)
	s.runCommands("start", "wait --until copied")
	connection := s.connect(s.cluster.Config)
	// The rows exceed the buffers of a stream, so a restart interrupts the export.
	for id := range 100 {
		must(connection.Put(t.Context(), client.Row{"account_id": id, "shipment_id": id, "details": strings.Repeat("x", 400<<10)}))
	}
	restartNodes := func(names ...string) {
		s.requireNoError(s.cluster.KillNodes(names...))
		for _, name := range names {
			s.requireNoError(s.cluster.StartNode(name))
		}
		s.requireNoError(s.cluster.WaitUntilReady(t.Context(), names...))
	}
	interruptExport := sync.OnceFunc(func() {
		var shardNames []string
		for _, node := range s.cluster.Config.ListNodes(config.RoleShard) {
			shardNames = append(shardNames, node.Name)
		}
		restartNodes(shardNames...)
		must(connection.Put(t.Context(), client.Row{"account_id": 0, "shipment_id": 0}))
		s.runCommands("wait --until caught-up")
		for _, node := range s.cluster.Config.ListNodes(config.RoleSource) {
			restartNodes(node.Name)
		}
	})
	_, err := connection.Export(t.Context(), client.ExportOptions{From: client.Total}, func([]client.EncodedRow) error {
		interruptExport()
		return nil
	})
	if err != nil && !strings.Contains(err.Error(), "repeat the export") {
		t.Fatal(err)
	}
	t.Logf("Export returned %v", err)
}
