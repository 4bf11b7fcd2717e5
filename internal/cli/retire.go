package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

func (a *application) newRetireCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "retire --yes",
		Short: "Drop the PostgreSQL slots of a finished split whose nodes are stopped",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !isConfirmed {
				return newUsageError("the total table and the index get no change after retire: confirm it with --yes")
			}
			settings, err := a.loadConfig()
			if err != nil {
				return err
			}
			if settings.PostgreSQL == nil {
				return errors.New("the shards of the built-in store are tablesplit's own nodes, so there is nothing to retire")
			}
			table, err := schema.New(settings.Schema)
			if err = errors.Join(err, requireStoppedNodes(settings)); err != nil {
				return err
			}
			stores, err := postgres.OpenCluster(settings, table, nil, slog.New(slog.DiscardHandler))
			if err != nil {
				return err
			}
			defer stores.Close()
			return a.printDone(stores.Retire(command.Context()), "No database has a slot or a publication of tablesplit.")
		},
	}
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm that the total table and the index are no longer used")
	return command
}

// requireStoppedNodes names a running proxy before any other node, since its clients need the streams for good.
func requireStoppedNodes(settings *config.Config) error {
	const proxyMessage = "the proxy %s is running, and an application that uses it needs the total table to stay current: " +
		"retire only after the application connects to the shards itself, and stop every node first"
	if err := requireStopped(settings.ListNodes(config.RoleProxy), proxyMessage); err != nil {
		return err
	}
	return requireStopped(settings.Nodes, "node %s is running: stop every node first")
}

func requireStopped(nodes []config.Node, messageFormat string) error {
	var probes errgroup.Group
	for _, node := range nodes {
		probes.Go(func() error {
			if connection, err := net.DialTimeout("tcp", node.Address, 2*time.Second); err == nil {
				return errors.Join(fmt.Errorf(messageFormat, node.Name), connection.Close())
			}
			return nil
		})
	}
	return probes.Wait()
}
