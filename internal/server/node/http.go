package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/server/admin"
	"github.com/tablesplit/tablesplit/internal/server/gateway"
)

// startHTTP serves the probes and metrics and, on a gateway, the API.
func (n *node) startHTTP() (err error) {
	options := gateway.Options{
		Authenticate: n.tokens.authenticate, Metrics: n.metrics, MetricsHandler: promhttp.HandlerFor(n.metrics, promhttp.HandlerOpts{}),
		CheckReady: n.checkReady, Logger: n.logger,
	}
	if n.self.HasRole(config.RoleGateway) {
		options.Admin, options.Schema = admin.NewClient(n.controller.Router()), n.schema
		options.RefreshSchema = n.newSchemaRefresher()
		if options.Client, err = client.NewWithRouter(n.controller.Router(), 0); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", n.self.GetHTTPListenAddress())
	if err != nil {
		return err
	}
	if n.tls != nil {
		listener = tls.NewListener(listener, &tls.Config{Certificates: n.tls.Certificates, MinVersion: n.tls.MinVersion})
	}
	server := gateway.NewServer(gateway.New(options), n.descriptors.HTTPConnectionCount)
	go func() {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			n.fail(fmt.Errorf("serve %s: %w", listener.Addr(), err))
		}
	}()
	n.httpServer = server
	n.closers = append(n.closers, server.Close)
	return nil
}

// checkReady returns nil once the node has reached the controller and each of its replicas has caught up with a leader.
func (n *node) checkReady() error {
	state, _ := n.controller.GetState()
	if state.Revision == 0 {
		return n.explainMissingController()
	}
	if n.openSearch != nil && n.self.HasRole(config.RoleSearch) {
		if err := n.openSearch.CheckReady(context.Background()); err != nil {
			return err
		}
	}
	if n.postgres != nil {
		if err := n.postgres.CheckReady(context.Background()); err != nil {
			return err
		}
	}
	if n.proxy != nil {
		if err := n.proxy.CheckReady(); err != nil {
			return err
		}
	}
	if n.host == nil {
		return nil
	}
	statuses := n.host.Status()
	for group, members := range state.ListGroups(n.cluster) {
		hasReplica := slices.ContainsFunc(statuses, func(status replication.GroupStatus) bool { return status.Group == group })
		if !hasReplica && slices.Contains(members, n.self.Name) {
			return fmt.Errorf("the node is a member of %s, and has no replica of it yet", routing.FormatGroup(group))
		}
	}
	for _, status := range statuses {
		if status.Restoring {
			return fmt.Errorf("the replica of %s is being restored from the others", routing.FormatGroup(status.Group))
		}
		if status.Recovering {
			return fmt.Errorf("the replica of %s is recovering, and waits for %v", routing.FormatGroup(status.Group), status.WaitingFor)
		}
		if status.Leader == "" {
			return n.campaignGate.explainMissingLeader(status.Group)
		}
		if status.CatchingUp {
			return fmt.Errorf("the replica of %s is catching up with its leader", routing.FormatGroup(status.Group))
		}
	}
	if err := n.confirmer.checkComparedWithPeers(); err != nil {
		return err
	}
	return n.confirmer.checkReady()
}
