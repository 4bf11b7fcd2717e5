package migrate

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// viewColumn is a column of a shard's table that a view uses. The shard cannot drop it, and every stream would wait.
type viewColumn struct{ StoreName, ViewName, ColumnName string }

const viewColumnsQuery = `SELECT $1::text, ev_class::regclass::text, attname::text FROM pg_depend
	JOIN pg_rewrite r ON r.oid = objid JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid
	WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = to_regclass($2)`

func (m Migrator) listViewColumns(ctx context.Context) ([]viewColumn, error) {
	columns := make([][]viewColumn, len(m.cluster.Shards))
	err := meta.ForEachStore(m.cluster.Shards, func(i int, s *meta.Store) error {
		return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) (err error) {
			columns[i], err = pgtable.QueryStructs[viewColumn](ctx, connection, viewColumnsQuery,
				s.Name, pgtable.Quote(s.Options.SchemaName, s.Options.Schema.Definition().Table))
			return err
		})
	})
	return slices.Concat(columns...), err
}

func requireNoDependentView(columns []viewColumn, droppedNames []string) error {
	for _, column := range columns {
		if slices.Contains(droppedNames, column.ColumnName) {
			return failure.New(failure.Refused, "view %s of %s uses column %q: drop or replace the view there first",
				column.ViewName, column.StoreName, column.ColumnName)
		}
	}
	return nil
}
