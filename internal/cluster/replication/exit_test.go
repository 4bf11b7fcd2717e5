package replication_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/replication/replicationtest"
)

// exitCounter counts the log lines about a leader's exit.
type exitCounter struct{ atomic.Int64 }

func (c *exitCounter) Write(line []byte) (int, error) {
	c.Add(int64(strings.Count(string(line), "process has exited")))
	return len(line), nil
}

func TestLeadersExitCausesAnElectionWithoutATimeout(t *testing.T) {
	t.Parallel()
	var exits exitCounter
	c := startCluster(t, replicationtest.Options{Configure: func(_ *testNode, options *replication.Options) {
		options.Logger = slog.New(slog.NewTextHandler(&exits, nil))
	}})
	c.fillLog(testGroup, 100)
	if exits.Load() != 0 {
		t.Fatal("a follower concluded that its running leader had exited")
	}
	// On a starved machine the timeout may come first.
	c.WaitUntil("a follower notices an exit before its timeout", func() bool {
		c.Nodes[0].Stop()
		c.write(testGroup, "k", "v")
		c.Nodes[0].Start()
		c.WaitUntilHealthy()
		return exits.Load() > 0
	})
}
