package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/nemesis"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

// testbed is the cluster under test.
type testbed struct {
	config *config.Config
	admin  *admin.Client
	// local is nil unless the nodes are processes of a local cluster.
	local   *localcluster.Cluster
	network *nemesis.Network
	// directory holds a cluster that exists for this run only.
	directory string
}

func (t *testbed) open(ctx context.Context, options Options) (err error) {
	if options.Spec.UsesAction(workload.ActionUpgrade) && (options.Local.OldExecutable == "" || options.ConfigPath != "") {
		return errors.New("action upgrade needs a fresh local cluster on an older release: pass --old-binary")
	}
	if options.ConfigPath != "" {
		err = t.attachCluster(options)
	} else if len(options.ClientMachines) > 0 || options.CheckerPort != 0 {
		err = errors.New("checkers and client machines need a running cluster: pass --config")
	} else {
		err = t.createCluster(ctx, options)
	}
	if err == nil {
		t.admin, err = admin.Connect(ctx, t.config)
	}
	return err
}

func (t *testbed) attachCluster(options Options) (err error) {
	if t.config, err = config.Load(options.ConfigPath); err != nil {
		return err
	}
	if nemesis.NeedsNetwork(options.Spec) {
		return errors.New("a partition or a fault with `at` needs a fresh local cluster: omit --config")
	}
	if _, err := os.Stat(t.config.ResolvePath(localcluster.NodesFileName)); err == nil {
		options.Local.Directory = filepath.Dir(t.config.Path)
		t.local, err = localcluster.Open(options.Local)
		return err
	}
	if len(options.Spec.Faults) > 0 || options.Spec.RandomFaults != nil {
		return fmt.Errorf("faults need local processes, and there is no %s beside %s", localcluster.NodesFileName, t.config.Path)
	}
	return nil
}

func (t *testbed) createCluster(ctx context.Context, options Options) (err error) {
	if t.directory, err = os.MkdirTemp("", "tablesplit-bench-"); err != nil {
		return err
	}
	spec, local := options.Spec, options.Local
	local.Directory, local.Shards, local.SearchPartitions, local.Limits = t.directory, spec.Shards, spec.Cluster.SearchPartitions, spec.Cluster.Limits
	local.Limits.LogRetention = spec.SourceLogRetention
	local.NodeCounts, local.IsTemporary, local.IsProxied = spec.Cluster.Nodes, true, nemesis.NeedsNetwork(spec)
	local.FavorsSource = !options.IgnoresTimeBounds
	if spec.SQLClients != nil && spec.SQLClients.Proxy {
		local.NodeCounts = map[config.Role]int{config.RoleProxy: 1}
		maps.Copy(local.NodeCounts, spec.Cluster.Nodes)
	}
	if t.local, err = localcluster.Prepare(local); err != nil {
		return err
	}
	t.config = t.local.Config
	if spec.HasGroup() && t.config.PostgreSQL != nil {
		if err := configureGroup(t.config); err != nil {
			return err
		}
	}
	proxyConnectionCount, err := divideDescriptors(spec.Clients, t.config.Nodes, local.IsProxied)
	if err != nil {
		return err
	}
	if local.IsProxied {
		if t.network, err = nemesis.NewNetwork(t.config.Nodes, proxyConnectionCount); err != nil {
			return err
		}
	}
	options.Logf("starting %d nodes with %d shards in %s", len(t.config.Nodes), t.config.Shards, t.directory)
	return t.local.Start(ctx)
}

// divideDescriptors returns the number of connections that the proxy can hold beside the clients' own.
// It refuses a run that would fail halfway, because even the connections of a healthy cluster do not fit.
func divideDescriptors(clientCount int, nodes []config.Node, isProxied bool) (proxyConnectionCount int, err error) {
	// Beside the load's clients there are those of the checks and the operator. Nodes also connect to each other.
	const otherClientCount, connectionsPerNode = 30, 50
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, err
	}
	available := int(min(limit.Cur, math.MaxInt32))
	clientConnectionCount := (clientCount + otherClientCount) * len(listServingAddresses(nodes))
	needed := clientConnectionCount
	if isProxied {
		needed += 2 * (clientConnectionCount + connectionsPerNode*len(nodes))
	}
	if needed > available {
		return 0, fmt.Errorf("%d clients of %d nodes need %d file descriptors, and the limit is %d: raise `ulimit -Hn`",
			clientCount, len(nodes), needed, available)
	}
	return (available - clientConnectionCount) / 2, nil
}

// close removes a temporary cluster. With keepsLogs it leaves the node logs, and returns their directory.
func (t *testbed) close(keepsLogs bool) (logDirectory string) {
	if t.admin != nil {
		t.admin.Close()
	}
	if t.directory == "" {
		return ""
	}
	if t.local != nil {
		// The data is about to be deleted, so the nodes get no time to shut down.
		expired, cancel := context.WithCancel(context.Background())
		cancel()
		_ = t.local.Stop(expired)
		if keepsLogs && os.Rename(t.local.GetLogDirectory(), t.directory+"-logs") == nil {
			logDirectory = t.directory + "-logs"
		}
	}
	if t.network != nil {
		t.network.Close()
	}
	_ = os.RemoveAll(t.directory)
	return logDirectory
}
