// Package node assembles one process of a cluster from its roles.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch"
	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/controller"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc/minlzcodec"
	"github.com/tablesplit/tablesplit/internal/protocol/clusterversion"
	"github.com/tablesplit/tablesplit/internal/server/proxy"
	"github.com/tablesplit/tablesplit/internal/server/splitter"
	"github.com/tablesplit/tablesplit/internal/system/admission"
	"github.com/tablesplit/tablesplit/internal/system/process/descriptors"
	"github.com/tablesplit/tablesplit/internal/table/query"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

const (
	heartbeatRetryDelay = 100 * time.Millisecond
	// handoverTimeout limits the transfer of leaderships and leases before a node stops.
	handoverTimeout = 2 * time.Second
)

// node is a running process.
type node struct {
	cluster   *config.Config
	self      *config.Node
	directory string
	schema    *schema.Schema
	logger    *slog.Logger
	metrics   *prometheus.Registry
	memory    memoryBudget
	version   *clusterversion.Gate
	confirmer *confirmer
	// splitter is nil unless the node has started that role.
	splitter atomic.Pointer[splitter.Service]
	// campaignGate is nil on a node without replicas.
	campaignGate *campaignGate

	// ctx ends when the node is told to stop.
	ctx               context.Context
	descriptors       descriptors.Budget
	isLayoutConfirmed atomic.Bool

	tls        *tls.Config
	tokens     *tokenWatcher
	pool       *rpc.Pool
	server     *rpc.Server
	controller *controller.Client
	httpServer *http.Server
	// host is nil on a node without replicas.
	host *replication.Host
	// openSearch is nil unless the cluster's index is in OpenSearch and the node uses it.
	openSearch *opensearch.Client
	// postgres is nil unless the cluster has tables in PostgreSQL and the node uses them.
	postgres *postgres.Cluster
	// proxy is nil unless the node has that role.
	proxy *proxy.Proxy
	// hasUnusedShards is the result of askShardsForHandoff, which counts until the node has the controllers' state.
	hasUnusedShards atomic.Bool

	// hasKnownFormats means that this release wrote or has read every format in the data directory.
	hasKnownFormats atomic.Bool
	// replicaProblem is the state of checkReplicas, or nil if that has nothing to do.
	replicaProblem atomic.Pointer[string]
	// fail stops the node with an error.
	fail context.CancelCauseFunc
	// closers run in reverse order when the node stops.
	closers []func() error
	// coerceQuery is nil unless the node searches a PostgreSQL table.
	coerceQuery query.Coercer
}

// Run runs the named node until ctx ends or the node cannot continue safely. The process must then exit or,
// for ErrRestart, replace itself.
func Run(ctx context.Context, cluster *config.Config, name string, logger *slog.Logger) (err error) {
	self, err := cluster.FindNode(name)
	if err != nil {
		return err
	}
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	n := &node{
		cluster: cluster, self: self, directory: cluster.ResolvePath(self.DataDirectory),
		logger: logger.With("node", name), metrics: prometheus.NewRegistry(), fail: fail,
		memory: divideMemory(fitToContainer(cluster.Memory, self, os.DirFS("/")), self, hasCgo), ctx: ctx,
		// The clients of a built-in table reach a gateway by HTTP, and the other nodes by RPC.
		descriptors: descriptors.ComputeBudget(self.HasRole(config.RoleGateway) && cluster.PostgreSQL == nil),
	}
	if self.HasRole(config.RoleProxy) {
		n.descriptors.ReserveSQLClients()
	}
	n.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// After a storage failure, any call into a store may block for good, also while it opens or closes.
	// So the node is abandoned instead of closed. A crash is always safe.
	started, stopped := make(chan struct{}), make(chan error, 1)
	go func() { stopped <- n.runUntilStopped(ctx, started) }()
	for interrupted := ctx.Done(); ; {
		select {
		case <-started:
			started, interrupted = nil, nil
			continue
		case <-interrupted:
			return nil
		case <-failed.Done():
		case err = <-stopped:
		}
		return n.handleFailure(ctx, cmp.Or(context.Cause(failed), err))
	}
}

func (n *node) runUntilStopped(ctx context.Context, started chan<- struct{}) error {
	if err := n.start(); err != nil {
		return err
	}
	close(started)
	n.logger.Info("the node is running", "roles", n.self.Roles, "address", n.self.Address, "http_address", n.self.HTTPAddress,
		"memory", n.memory.total.String(), "core_count", admission.GetCoreCount())
	stopHeartbeats := n.startLoop(n.sendHeartbeats)
	<-ctx.Done()
	n.drainProxy()
	_ = stopHeartbeats()
	n.handOver()
	return n.close()
}

func (n *node) start() error {
	n.configureScheduling()
	n.startLoop(n.limitHeap)
	n.startLoop(n.limitAllocator)
	for _, step := range []func() error{n.openDirectory, n.startProfiler, n.startTransport, n.startAdmission, n.confirmLayout, n.writeIdentity, n.followMigrations, n.startFilterCoercion, n.startStorage, n.startOpenSearch, n.startPostgreSQL, n.startBackends, n.startProxy, n.startHTTP} {
		if err := step(); err != nil {
			return err
		}
	}
	// Requests are accepted last and refused first, so no handler sees a part that is not open.
	listener, err := net.Listen("tcp", n.self.GetListenAddress())
	if err != nil {
		return err
	}
	go func() {
		if err := n.server.Serve(listener); err != nil {
			n.fail(fmt.Errorf("serve %s: %w", listener.Addr(), err))
		}
	}()
	n.addCloser(n.server.Close)
	return nil
}

func (n *node) startTransport() error {
	token, err := n.cluster.ReadNodeToken()
	if err != nil {
		return err
	}
	if n.schema, err = schema.New(n.cluster.Schema); err != nil {
		return err
	}
	if n.tls, err = n.cluster.LoadNodeTLS(n.self); err != nil {
		return err
	}
	if n.tokens, err = newTokenWatcher(n.cluster, n.logger); err != nil {
		return err
	}
	n.pool = rpc.NewPool(rpc.PoolOptions{
		Caller: n.self.Name, Token: token, TLS: n.tls, Codec: minlzcodec.Codec{}, Version: n.version,
	})
	n.addCloser(n.pool.Close)
	if n.controller, err = controller.NewClient(n.cluster, n.pool, n.version); err != nil {
		return err
	}
	file := n.controller.OpenVerifyRevisionFile(filepath.Join(n.directory, "verify-revision"))
	n.startLoop(func(ctx context.Context) { file.Run(ctx, n.logger) })
	contactFile := n.controller.OpenContactFile(filepath.Join(n.directory, "controller-contact"))
	n.startLoop(func(ctx context.Context) { contactFile.Run(ctx, n.logger) })
	layout := n.controller.Router().Routes().ComputeLayout()
	layout.SettingsHash = n.cluster.HashLayout()
	n.pool.SetLayout(layout)
	n.server = rpc.NewServer(rpc.ServerOptions{
		Authenticate: n.tokens.authenticate, TLS: n.tls, Codec: minlzcodec.Codec{}, Layout: layout, Version: n.version,
		MaxConnectionCount: n.descriptors.RPCConnectionCount, MaxClientCount: n.descriptors.RPCClientCount,
		Middleware: newDroppedColumnMiddleware(n.schema),
	})
	n.startLoop(func(ctx context.Context) { n.tokens.watch(ctx, n.server, n.pool) })
	n.registerNodeMethods()
	return nil
}

func (n *node) addCloser(closer func()) {
	n.closers = append(n.closers, func() error {
		closer()
		return nil
	})
}

// startLoop runs loop until the node closes or the returned function is called.
func (n *node) startLoop(loop func(context.Context)) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { loop(ctx) })
	n.addCloser(func() {
		cancel()
		running.Wait()
	})
	return n.closers[len(n.closers)-1]
}

func (n *node) close() error {
	var errs []error
	for _, closer := range slices.Backward(n.closers) {
		errs = append(errs, closer())
	}
	return errors.Join(errs...)
}

func (n *node) sendHeartbeats(ctx context.Context) {
	var lastErr error
	for ctx.Err() == nil {
		err := n.controller.SendHeartbeat(ctx, controller.Heartbeat{Node: *n.self, Leads: n.listLedGroups(), Problem: n.getProblem()})
		if err != nil && lastErr == nil && ctx.Err() == nil {
			n.logger.Warn("the controller does not answer; the node continues with its last state", "error", err)
		}
		if lastErr = err; err != nil {
			time.Sleep(heartbeatRetryDelay)
		}
	}
}

// handOver moves the node's leaderships and leases elsewhere, so that a restart refuses no write.
func (n *node) handOver() {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	if n.self.HasRole(config.RoleSplitter) {
		// If the controller misses this, the leases move when the node times out.
		_ = n.controller.SendHeartbeat(ctx, controller.Heartbeat{Node: *n.self, IsStopping: true})
	}
	// Requests in progress finish first. close ends those that outlast ctx.
	_ = n.httpServer.Shutdown(ctx)
	if n.host != nil {
		if err := n.host.TransferLeadership(ctx); err != nil {
			n.logger.Warn("the node stops without handing over every leadership", "error", err)
		}
	}
}
