package cli

import (
	"context"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tablesplit/tablesplit/internal/backend/opensearch/localserver"
	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cli/localcluster"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

// backendChoice is a flag that is either builtin or the name of an outside system.
type backendChoice struct {
	external   string
	isExternal bool
}

func (c *backendChoice) Type() string { return "string" }

func (c *backendChoice) String() string {
	if c.isExternal {
		return c.external
	}
	return "builtin"
}

func (c *backendChoice) Set(value string) error {
	if c.isExternal = value == c.external; value != c.String() {
		return errors.New("expected builtin or " + c.external)
	}
	return nil
}

func addStoreFlag(command *cobra.Command, store *backendChoice) {
	store.external = "postgresql"
	command.Flags().Var(store, "store", "the row `store`: builtin, or postgresql on local servers started from the programs on PATH")
}

// backendFlags choose the back ends of a temporary cluster.
type backendFlags struct{ store, search backendChoice }

func (f *backendFlags) register(command *cobra.Command) {
	addStoreFlag(command, &f.store)
	f.search.external = "opensearch"
	command.Flags().Var(&f.search, "search", "the search `index`: builtin, or opensearch on a local server started from the program on PATH")
}

// start applies the choices to options, and starts a temporary OpenSearch server if that is one of them.
func (f *backendFlags) start(ctx context.Context, options *localcluster.Options) (stop func(), err error) {
	if options.StartsPostgreSQL = f.store.isExternal; !f.search.isExternal {
		return func() {}, nil
	}
	directory, err := os.MkdirTemp("", "tablesplit-opensearch-")
	if err != nil {
		return nil, err
	}
	server, err := localserver.Start(ctx, directory)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	options.OpenSearchAddresses = []string{server.URL}
	return func() {
		server.Kill()
		_ = os.RemoveAll(directory)
	}, nil
}

// postgreSQLFlags describe an existing PostgreSQL table and the servers for its shards.
type postgreSQLFlags struct {
	source                           config.Database
	shardURLs                        []string
	table, shardKey                  string
	colocatedTables, referenceTables []string
}

func (f *postgreSQLFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.source.URL, "postgresql-source", "", "split a table in the PostgreSQL database at this `URL`")
	flags.StringVar(&f.source.Schema, "postgresql-schema", "", "the PostgreSQL `schema` of that table (default: public)")
	flags.StringArrayVar(&f.shardURLs, "postgresql-shards", nil, "a `URL` for shards, once per server: a database per shard if it has "+config.ShardPlaceholder+", otherwise a schema per shard")
	flags.StringVar(&f.table, "table", "", "read the schema from the PostgreSQL table with this `name`")
	flags.StringVar(&f.shardKey, "shard-key", "", "the `column` that decides the shard of that table's rows")
	flags.StringArrayVar(&f.colocatedTables, "colocate", nil,
		"split this `TABLE[:COLUMN]` too; COLUMN holds its shard key, and by default has the name of --shard-key; repeatable")
	flags.StringArrayVar(&f.referenceTables, "reference", nil, "keep a read-only copy of this `TABLE` beside every shard; repeatable")
	command.MarkFlagsRequiredTogether("postgresql-source", "postgresql-shards")
	command.MarkFlagsRequiredTogether("table", "shard-key")
	command.MarkFlagsMutuallyExclusive("table", "schema")
}

func (f *postgreSQLFlags) apply(ctx context.Context, options *config.GenerateOptions) (err error) {
	if f.source.URL == "" {
		if f.table != "" {
			return newUsageError("--table needs --postgresql-source")
		} else if len(f.colocatedTables)+len(f.referenceTables) > 0 {
			return newUsageError("--colocate and --reference need --postgresql-source")
		}
		return nil
	}
	options.PostgreSQL = config.NewPostgreSQL(f.source, f.shardURLs, options.Shards)
	options.PostgreSQL.ReferenceTables = f.referenceTables
	for _, value := range f.colocatedTables {
		table, shardKey, hasShardKey := strings.Cut(value, ":")
		if table == "" || hasShardKey && shardKey == "" {
			return newUsageError("--colocate is %q, and must be TABLE or TABLE:COLUMN", value)
		}
		options.PostgreSQL.ColocatedTables = append(options.PostgreSQL.ColocatedTables, config.ColocatedTable{Table: table, ShardKey: shardKey})
	}
	if f.table != "" {
		options.Schema, err = postgres.DeriveDefinition(ctx, f.source.URL, f.source.Schema, f.table, f.shardKey)
	}
	return err
}
