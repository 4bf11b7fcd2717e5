package group

import (
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// Unlike those of the run of bench, these clients use pgroute on shards that are schemas, and continue after `finish`.
func TestGroupPassesTheCycleUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	w := c.startWorkload()
	w.waitForProgress()
	c.runCommands("check", "start", "wait --until ready")
	w.isChecking.Store(true)
	for _, commandLine := range []string{"cutover --shards 1 --relax-constraints", "verify", "cutover --relax-constraints"} {
		w.waitForProgress()
		c.runCommands(commandLine)
	}
	w.waitForProgress()
	c.restartSplitters()
	w.waitForProgress()
	c.runCommands("verify", "rollback")
	w.waitForProgress()
	c.runCommands("cutover --relax-constraints", "finish --yes")
	w.waitForProgress()
	w.stop()
	c.requireOnlyShipmentsInExports()
}

func (c *cluster) restartSplitters() {
	for _, node := range c.nodes.Config.ListNodes(config.RoleSplitter) {
		c.require(c.nodes.KillNodes(node.Name))
	}
	c.require(c.nodes.Start(c.Context()))
}

func (c *cluster) requireOnlyShipmentsInExports() {
	c.Helper()
	expectedCount := len(listRows("shipments", c.source))
	for _, origin := range []string{"total", "shards", "search"} {
		if rows, _ := c.runCommand(0, "export --from "+origin); strings.Count(rows, "\n") != expectedCount {
			c.Errorf("the export from %s has %d rows, expected %d", origin, strings.Count(rows, "\n"), expectedCount)
		}
	}
}
