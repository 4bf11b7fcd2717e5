package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

func (a *application) newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Create, start, stop and resize a cluster",
		a.newClusterUpCommand(), a.newClusterDownCommand(), a.newClusterInitCommand(), a.newClusterAddCommand(),
		a.newClusterDrainCommand(), a.newClusterRemoveCommand(), a.newClusterRecoverCommand(),
	)
}

// creationFlags are the flags that describe a new cluster.
type creationFlags struct {
	options    config.GenerateOptions
	schemaPath string
	postgreSQL postgreSQLFlags
}

func addDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "dir", "", "the cluster's `directory`")
	_ = command.MarkFlagRequired("dir")
	_ = command.MarkFlagDirname("dir")
}

func (f *creationFlags) register(command *cobra.Command) {
	addDirectoryFlag(command, &f.options.Directory)
	command.Flags().IntVar(&f.options.Shards, "shards", config.DefaultShardCount, "the number of shards, which cannot change later")
	command.Flags().StringVar(&f.schemaPath, "schema", "", "a YAML `file` that defines the table (default: shipments)")
	command.Flags().StringSliceVar(&f.options.OpenSearchAddresses, "opensearch", nil, "keep the search index in the OpenSearch cluster at these `URLs`")
	f.postgreSQL.register(command)
}

// resolve returns the options, in which Shards is 0 unless the flag is given.
func (f *creationFlags) resolve(command *cobra.Command) (options config.GenerateOptions, err error) {
	options = f.options
	if options.Shards < 1 || options.Shards > change.MaxShardCount {
		return options, newUsageError("--shards is %d, and must be from 1 to %d", options.Shards, change.MaxShardCount)
	}
	if !command.Flags().Changed("shards") {
		options.Shards = 0
	}
	if f.schemaPath != "" {
		options.Schema, err = config.LoadSchema(f.schemaPath)
	}
	if err == nil {
		err = f.postgreSQL.apply(command.Context(), &options)
	}
	return options, err
}

// hostFlags are the flags that describe real hosts.
type hostFlags struct {
	hosts  []string
	layout config.HostLayout
}

func (f *hostFlags) register(command *cobra.Command) {
	command.Flags().StringSliceVar(&f.hosts, "hosts", nil, "the hosts' names or addresses, each as HOST or HOST@ZONE")
	command.Flags().IntVar(&f.layout.BasePort, "base-port", config.DefaultBasePort, "the first of 15 ports on each host")
	command.Flags().StringVar(&f.layout.DataDirectory, "data-directory", "/var/lib/tablesplit", "where each host keeps its nodes' data")
	_ = command.MarkFlagRequired("hosts")
}

func (a *application) newClusterInitCommand() *cobra.Command {
	var creation creationFlags
	var placement hostFlags
	command := &cobra.Command{
		Use: "init --hosts a,b,c --dir DIR", Short: "Write the configuration and credentials for a cluster on real machines", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := creation.resolve(command)
			if err != nil {
				return err
			}
			hosts, err := config.ParseHosts(placement.hosts)
			if err == nil {
				options.Nodes, err = config.LayOutHostNodes(hosts, placement.layout)
			}
			if err != nil {
				return usageError{err}
			}
			options.TLS = true
			cluster, err := config.Generate(options)
			if err != nil {
				return err
			}
			return a.printNewNodes(cluster, cluster.Nodes)
		},
	}
	creation.register(command)
	placement.register(command)
	return command
}

func (a *application) newClusterAddCommand() *cobra.Command {
	var placement hostFlags
	var roleNames []string
	command := &cobra.Command{
		Use: "add --hosts d,e", Short: "Add hosts to the configuration; replicas move to their nodes once those run", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := a.loadConfig()
			if err != nil {
				return err
			}
			hosts, err := config.ParseHosts(placement.hosts)
			if err != nil {
				return usageError{err}
			}
			roles, err := config.ParseRoles(roleNames)
			if err != nil {
				return usageError{err}
			}
			if cluster.PostgreSQL != nil && !command.Flags().Changed("roles") {
				roles = slices.DeleteFunc(roles, func(role config.Role) bool { return role == config.RoleShard })
				roles = append(roles, config.RoleProxy)
			}
			var nodes []config.Node
			for _, host := range hosts {
				nodes = append(nodes, placement.layout.LayOutNodes(host, roles)...)
			}
			if err := config.AddNodes(command.Context(), cluster.Path, nodes); err != nil {
				return err
			}
			return a.printNewNodes(cluster, nodes)
		},
	}
	placement.register(command)
	command.Flags().StringSliceVar(&roleNames, "roles", []string{"shard", "search", "splitter", "gateway"}, "the roles of each new host; on PostgreSQL the default has proxy instead of shard")
	return command
}

func (a *application) printNewNodes(cluster *config.Config, nodes []config.Node) error {
	text := fmt.Sprintf("Wrote %s. Run `tablesplit node --config FILE --name NAME` for each of these nodes on its host:", cluster.Path)
	for i, node := range nodes {
		if i == 0 || nodes[i-1].Host != node.Host {
			text += "\n  " + node.Host + ":"
		}
		text += " " + node.Name
	}
	return a.printResult(map[string]any{"config": cluster.Path, "nodes": nodes}, strings.TrimSpace(text))
}
