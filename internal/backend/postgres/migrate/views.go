package migrate

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// viewColumn is a column of a table that a view uses. The table can neither drop it nor change its type.
type viewColumn struct {
	StoreName, ViewName, ColumnName string
	IsOnShard                       bool
}

// viewColumnsQuery names the columns of the tables $2 as qualify_column() does, which a store need not have yet.
const viewColumnsQuery = `SELECT $1::text, ev_class::regclass::text,
		concat(CASE WHEN position > 1 THEN relname || '.' END, attname), $3::bool
	FROM unnest($2::text[]) WITH ORDINALITY given(name, position) JOIN pg_class c ON c.oid = to_regclass(name)
	JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass AND refobjid = c.oid
	JOIN pg_rewrite r ON r.oid = objid JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid`

// listViewColumns fails unless every follower is reachable. The streams wait from the source's change until the last one's.
func (m Migrator) listViewColumns(ctx context.Context) ([]viewColumn, error) {
	stores := m.listFollowers()
	columns := make([][]viewColumn, len(stores))
	err := forEachByDatabase(stores, func(i int, s *meta.Store) error {
		return connectInDatabase(ctx, s, func(connection *pgx.Conn) (err error) {
			columns[i], err = pgtable.QueryStructs[viewColumn](ctx, connection, viewColumnsQuery,
				s.Name, s.ListTableNames(), s.HasLog())
			return err
		})
	})
	return slices.Concat(columns...), err
}
