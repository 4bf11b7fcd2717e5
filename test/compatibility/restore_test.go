package compatibility

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func TestSourceAndControllerFromBeforeTheUpgradeWaitForTheShards(t *testing.T) {
	s := startRelease(t, firstVersion, false)
	s.splitTable()
	restored := slices.Concat(s.cluster.Config.ListNodes(config.RoleController), s.cluster.Config.ListNodes(config.RoleSource))
	requireNoError(s.cluster.Stop(s.ctx))
	for _, node := range restored {
		directory := s.cluster.FindNode(node.Name).DataDirectory
		requireNoError(os.CopyFS(directory+".backup", os.DirFS(directory)))
	}
	s.startUpgradedNodes()
	requireNoError(s.cluster.Start(s.ctx))
	waitUntil(t, "status has the new version", operationTimeout, func() bool {
		return must(s.admin.GetStatus(s.ctx)).ClusterVersion == clusterversion.Newest
	})
	s.requireAllCopies()
	s.requireVerify()
	read := wire.Marshal(&change.Read{Key: must(s.table.EncodeRow(newKey(60))).Key, OwnerOnly: true})
	must(s.admin.Router().Call(s.ctx, routing.TotalGroup, change.MethodRead, read))
	s.handOver(nil, true)
	s.changeRows(60, 90, 1)
	total := s.connectStore(change.TotalLog)

	requireNoError(s.cluster.Stop(s.ctx))
	var names []string
	for _, node := range restored {
		directory := s.cluster.FindNode(node.Name).DataDirectory
		requireNoError(errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory), s.cluster.StartNode(node.Name)))
		names = append(names, node.Name)
	}
	waitUntil(t, "the total table has a leader", operationTimeout, func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := total.GetState(ctx)
		return err == nil
	})
	// The total table takes itself for the write side, and has the row as it was before the cutover.
	ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	_, err := s.admin.Router().Call(ctx, routing.TotalGroup, change.MethodRead, read)
	if err == nil || !must(total.GetState(s.ctx)).HasUnconfirmedShard() {
		t.Fatalf("the restored total table serves without the shards: its read has the error %v", err)
	}
	readyContext, cancelReady := context.WithTimeout(s.ctx, time.Second)
	defer cancelReady()
	if s.cluster.WaitUntilReady(readyContext, names...) == nil {
		t.Fatal("the restored nodes are ready without the shards")
	}
	requireNoError(s.cluster.Start(s.ctx))
	s.requireAllCopies()
}
