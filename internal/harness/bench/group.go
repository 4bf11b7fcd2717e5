package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/harness/workload"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// configureGroup gives a fresh cluster the tables of sql_clients.group, and a combined copy. That sink merges the logs
// of the source and the shards, so only it can show a child before its reference row.
func configureGroup(cluster *config.Config) error {
	databases := cluster.PostgreSQL
	databases.ColocatedTables, databases.ReferenceTables = workload.ColocatedTables, workload.ReferenceTables
	combined := databases.Shards[0]
	combined.Schema = "combined"
	cluster.CombinedCopies = []config.CombinedCopy{{Name: "combined", Database: combined}}
	return cluster.Save()
}

// listGroupTables returns the result of listProxyTables, followed by the shards and the combined copies.
func listGroupTables(cluster *config.Config, spec *workload.Spec) ([]workload.SQLTable, error) {
	databases := cluster.PostgreSQL
	if !slices.Equal(databases.ColocatedTables, workload.ColocatedTables) ||
		!slices.Equal(databases.ReferenceTables, workload.ReferenceTables) {
		return nil, errors.New("sql_clients.group needs a cluster that was created with " +
			"--colocate accounts:id --colocate items --colocate labels --colocate events --reference carriers")
	}
	tables, err := listProxyTables(cluster, spec)
	if err != nil {
		return nil, err
	}
	tables[0].Name = "the source"
	pools := map[string]*pgxpool.Config{}
	addTable := func(name string, database config.Database) (err error) {
		if pools[database.URL] == nil {
			pools[database.URL], err = parsePoolConfig(cluster, database)
		}
		tables = append(tables, workload.SQLTable{Name: name, Pool: pools[database.URL], Schema: database.Schema})
		return err
	}
	for shard, database := range databases.Shards {
		err = errors.Join(err, addTable(fmt.Sprint("shard/", shard), database))
	}
	for _, combined := range cluster.CombinedCopies {
		err = errors.Join(err, addTable("copy/"+combined.Name, combined.Database))
	}
	return tables, err
}

// checkGroupAfterRollback checks the source's foreign keys before the next step. A fault may delay that.
func (r *run) checkGroupAfterRollback(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Spec.StepTimeout)
	defer cancel()
	for {
		err := r.generator.CheckSourceGroup(ctx, "after a rollback")
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, commandRetryDelay) {
			return fmt.Errorf("the source's foreign keys were not checked after the rollback: %w", err)
		}
	}
}
