package compatibility

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
)

func TestSourceAndControllerFromBeforeTheUpgradeWaitForTheShards(t *testing.T) {
	s := startReleased(t, false)
	s.splitTable()
	restored := slices.Concat(s.cluster.Config.ListNodes(config.RoleController), s.cluster.Config.ListNodes(config.RoleSource))
	requireNoError(s.cluster.Stop(s.ctx))
	for _, node := range restored {
		directory := s.cluster.FindNode(node.Name).DataDirectory
		requireNoError(os.CopyFS(directory+".backup", os.DirFS(directory)))
	}
	s.installBinary(executable)
	requireNoError(s.cluster.Start(s.ctx))
	waitUntil(t, "status has the new version", operationTimeout, func() bool {
		return must(s.admin.GetStatus(s.ctx)).ClusterVersion == clusterversion.Newest
	})
	s.requireAllCopies()
	s.requireVerify()
	s.handOver(nil, true)
	s.changeRows(60, 90, 1)

	requireNoError(s.cluster.Stop(s.ctx))
	var names []string
	for _, node := range restored {
		directory := s.cluster.FindNode(node.Name).DataDirectory
		requireNoError(errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory), s.cluster.StartNode(node.Name)))
		names = append(names, node.Name)
	}
	waitUntil(t, "the source waits for the shards' cluster version", operationTimeout, func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, 500*time.Millisecond)
		defer cancel()
		err := s.cluster.WaitUntilReady(ctx, names...)
		if err == nil {
			t.Fatal("the restored total table serves without the shards")
		}
		return strings.Contains(err.Error(), "may know a later one")
	})
	requireNoError(s.cluster.Start(s.ctx))
	s.requireAllCopies()
}
