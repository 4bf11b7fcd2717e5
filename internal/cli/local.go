package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

func (a *application) newClusterUpCommand() *cobra.Command {
	var creation creationFlags
	var store backendChoice
	var shardNodeCount, proxyCount uint
	var local localcluster.Options
	command := &cobra.Command{
		Use: "up --dir DIR", Short: "Create or restart a local cluster, and return once it serves", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := creation.resolve(command)
			if err != nil {
				return err
			}
			local.GenerateOptions, local.StartsPostgreSQL = options, store.isExternal
			local.NodeCounts = map[config.Role]int{config.RoleProxy: int(proxyCount)}
			if shardNodeCount > 0 {
				local.NodeCounts[config.RoleShard] = int(shardNodeCount)
			}
			cluster, err := localcluster.Up(command.Context(), local)
			if err != nil {
				return err
			}
			settings, nodes, url := cluster.Config, cluster.ListNodes(), ""
			for _, node := range nodes {
				url = cmp.Or(url, node.HTTPURL)
			}
			tokenPath := settings.ResolvePath(settings.Credentials.AdminTokenFile)
			text := fmt.Sprintf("The cluster serves %s: %d shards, %d nodes, logs in %s.\nexport %s=%s\nHTTP API and status page: %s\nToken: %s",
				settings.Schema.Table, settings.Shards, len(nodes), cluster.GetLogDirectory(), configVariable, settings.Path, url, tokenPath)
			result := map[string]any{"config": settings.Path, "http_url": url, "token_file": tokenPath, "nodes": nodes}
			for index, proxy := range settings.ListNodes(config.RoleProxy) {
				text += "\nSQL proxy: " + proxy.SQLAddress
				if index == 0 {
					result["sql_address"] = proxy.SQLAddress
				}
			}
			return a.printResult(result, text)
		},
	}
	creation.register(command)
	addStoreFlag(command, &store)
	addShardDatabasesFlag(command, &local)
	command.Flags().UintVar(&shardNodeCount, "shard-nodes", 0,
		"the `count` of nodes or PostgreSQL servers that hold the shards (default: by the machine's size)")
	command.Flags().UintVar(&proxyCount, "proxies", 1, "the `count` of proxies of a new PostgreSQL cluster")
	command.MarkFlagsMutuallyExclusive("store", "postgresql-source")
	return command
}

func addShardDatabasesFlag(command *cobra.Command, options *localcluster.Options) {
	command.Flags().BoolVar(&options.HasShardDatabases, "shard-databases", false,
		"with --store postgresql, give each shard a database instead of a schema")
}

func (a *application) newClusterDownCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use: "down --dir DIR", Short: "Stop a local cluster and keep its data", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.printDone(localcluster.Down(command.Context(), directory), "The cluster is stopped. Its data stays in %s.", directory)
		},
	}
	addDirectoryFlag(command, &directory)
	return command
}
