package node

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/migrate"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/proxy"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
	"github.com/tablesplit/tablesplit/pgroute"
)

const (
	// proxyDrainTimeout is how long a stopping proxy waits for its clients' transactions.
	proxyDrainTimeout      = 10 * time.Second
	proxyControllerTimeout = 2 * time.Second
	// methodProxyWaits returns a proxy's ListWaits.
	methodProxyWaits = "proxy.waits"
	proxyPeerTimeout = time.Second
)

// isProxyOnly reports whether a node is a proxy without a store or a splitter.
func isProxyOnly(self *config.Node) bool {
	return self.HasRole(config.RoleProxy) && self.CountMemoryShares() == 0
}

// startProxy serves SQL clients on a node with that role.
func (n *node) startProxy() error {
	if !n.self.HasRole(config.RoleProxy) {
		return nil
	}
	source := n.cluster.PostgreSQL.Source
	url, err := n.cluster.ResolveURL(source)
	if err != nil {
		return err
	}
	options := proxy.Options{
		Name:             n.self.Name,
		MetadataSchema:   pgroute.GetMetadataSchema(cmp.Or(source.Schema, "public"), n.cluster.Schema.Table),
		MayHaveHandedOff: n.mayHaveHandedOff, ListPeers: n.listProxyPeers, ListPeerWaits: n.listPeerWaits, TLS: n.tls,
		Limits: n.cluster.Proxy.WithDefaults(), Logger: n.logger,
	}
	options.Limits.MaxClients = min(options.Limits.MaxClients, n.descriptors.SQLClientCount)
	if options.Source, err = conn.ParseURL(url); err != nil {
		return err
	}
	if err := n.addProxyShards(&options); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", n.self.GetSQLListenAddress())
	if err != nil {
		return err
	}
	if n.proxy, err = proxy.New(options); err != nil {
		return err
	}
	n.proxy.RegisterMetrics(n.metrics)
	registerQueryMethods(n.server, n.proxy.Traffic)
	n.server.Handle(methodProxyWaits, rpc.RightNode, rpc.ServeJSON(
		func(context.Context, string, admin.Empty) ([]proxy.SessionWait, error) {
			return n.proxy.ListWaits(), nil
		}))
	go n.proxy.Serve(listener)
	go n.announceCommandsToProxy()
	return nil
}

// announceCommandsToProxy reports each step of a command, because a migration or a start creates types on the shards.
func (n *node) announceCommandsToProxy() {
	type step struct {
		generation          uint64
		isActive, isDecided bool
	}
	for last := (step{}); ; {
		state, changed := n.controller.GetState()
		operation := state.GetOperation()
		if current := (step{state.LastGeneration, operation != nil, operation != nil && operation.IsDecided}); current != last {
			last = current
			n.proxy.RecordCatalogChange()
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
			return
		}
	}
}

// addProxyShards describes the table group, and where its shards are.
func (n *node) addProxyShards(options *proxy.Options) error {
	settings := n.cluster.PostgreSQL
	options.Table, options.Streams, options.Migrator = n.cluster.Schema.Table, n.postgres, proxyMigrator{n.postgres.NewMigrator(), n}
	options.Group = route.Group{
		Schema: cmp.Or(settings.Source.Schema, "public"), ReferenceTables: settings.ReferenceTables,
		ShardKeys: map[string]string{options.Table: n.cluster.Schema.ShardKey},
	}
	for _, table := range n.cluster.ListColocatedTables() {
		options.Group.ShardKeys[table.Table] = table.ShardKey
	}
	databases := map[string]*pgxpool.Config{}
	for _, shard := range settings.Shards {
		url, err := n.cluster.ResolveURL(shard)
		if err != nil {
			return err
		}
		if databases[url] == nil {
			if databases[url], err = conn.ParseURL(url); err != nil {
				return err
			}
		}
		location := proxy.ShardLocation{Database: databases[url], Schema: cmp.Or(shard.Schema, "public")}
		options.Shards = append(options.Shards, location)
	}
	return nil
}

// proxyMigrator implements proxy.Migrator.
type proxyMigrator struct {
	migrate.Migrator
	node *node
}

func (m proxyMigrator) Migrate(ctx context.Context) error {
	_, err := admin.NewClient(m.node.controller.Router()).Migrate(ctx, admin.MigrateRequest{})
	return err
}

// AwaitNoCommand also fails without the controller, because no migration could then begin, and end a pause.
func (m proxyMigrator) AwaitNoCommand(ctx context.Context) error {
	const electionTimeout = 10 * time.Second
	requestContext, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	if _, err := m.node.controller.Describe(requestContext, 0); err != nil {
		return fmt.Errorf("the controller does not answer: %w", err)
	}
	for {
		state, changed := m.node.controller.GetState()
		operation := state.GetOperation()
		if operation == nil {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("`tablesplit %s` is still in progress", operation.Kind)
		}
	}
}

// drainProxy precedes the stop of the HTTP server, whose readiness probe fails meanwhile.
func (n *node) drainProxy() {
	if n.proxy == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), proxyDrainTimeout)
	defer cancel()
	n.proxy.Drain(ctx)
}

// mayHaveHandedOff implements that field of proxy.Options. An abort removes the source's fence.
func (n *node) mayHaveHandedOff(needsCurrentAnswer bool) bool {
	state, _ := n.controller.GetState()
	isUnknown := state.Revision == 0
	if isUnknown && (n.hasUnusedShards.Load() || !needsCurrentAnswer) {
		return !n.hasUnusedShards.Load()
	}
	if needsCurrentAnswer {
		ctx, cancel := context.WithTimeout(n.ctx, proxyControllerTimeout)
		defer cancel()
		description, err := n.controller.Describe(ctx, 0)
		if err != nil {
			return !isUnknown || n.askShardsForHandoff()
		}
		state = description.State
	}
	operation := state.GetOperation()
	if !state.IsStarted || operation != nil && operation.Kind == lifecycle.KindAbort {
		return false
	}
	for _, epoch := range state.Epochs {
		if epoch > 1 {
			return true
		}
	}
	return false
}

// askShardsForHandoff lets a proxy that has started without the controllers serve a source that has never had a fence.
func (n *node) askShardsForHandoff() (mayHaveHandedOff bool) {
	ctx, cancel := context.WithTimeout(n.ctx, proxyControllerTimeout)
	defer cancel()
	hasHandedOff, err := n.postgres.HasHandedOff(ctx)
	n.hasUnusedShards.Store(err == nil && !hasHandedOff)
	return !n.hasUnusedShards.Load()
}

func (n *node) listProxyPeers() (peers []proxy.Peer) {
	state, _ := n.controller.GetState()
	for _, record := range state.ListNodes(n.cluster) {
		if record.HasRole(config.RoleProxy) && record.Name != n.self.Name {
			peers = append(peers, proxy.Peer{Name: record.Name, Address: record.SQLAddress})
		}
	}
	return peers
}

// listPeerWaits implements that field of proxy.Options.
func (n *node) listPeerWaits(ctx context.Context) []proxy.SessionWait {
	ctx, cancel := context.WithTimeout(ctx, proxyPeerTimeout)
	defer cancel()
	peers := n.listProxyPeers()
	results := make([][]proxy.SessionWait, len(peers))
	var requests sync.WaitGroup
	for index, peer := range peers {
		requests.Go(func() {
			results[index], _ = rpc.CallJSON[[]proxy.SessionWait](admin.Empty{}, func(body []byte) ([]byte, error) {
				return n.controller.Router().Pool().Call(ctx, n.controller.ResolveAddress(peer.Name), 0, methodProxyWaits, body)
			})
		})
	}
	requests.Wait()
	return slices.Concat(results...)
}
