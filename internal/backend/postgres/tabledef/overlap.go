package tabledef

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// overlapsQuery takes the group's quoted table names, and the name of its metadata schema. A store has a publication of
// that name from its installation on, and its fence stays after `retire`. The query calls no function of another schema.
const overlapsQuery = `SELECT DISTINCT true AS is_blocking,
		format('table %s is also in the group of another cluster, whose metadata schema is %s', own_name, nspname) AS message,
		'a table can be in one group at a time: leave it out of this one, or run ` + "`tablesplit abort`" + ` in that cluster' AS fix
	FROM unnest($1::text[]) own_name, to_regclass(own_name) own, (
		SELECT prrelid, pubname FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
		UNION SELECT tgrelid, nspname FROM pg_namespace n JOIN pg_proc p ON pronamespace = n.oid JOIN pg_trigger ON tgfoid = p.oid
			WHERE nspname LIKE 'tablesplit\_%'
	) used(relation, nspname) JOIN pg_namespace USING (nspname)
	WHERE nspname ~ '^tablesplit_.*_[0-9a-f]{8}$' AND nspname <> $2
		AND (relation = own OR own IN (SELECT pg_partition_ancestors(relation)) OR relation IN (SELECT pg_partition_ancestors(own)))
	ORDER BY 2`

// ListOverlaps returns a problem for each table of the source s that another cluster's group has too. The fence of
// either cluster knows only its own write sides, and a migration reaches only its own shards.
func ListOverlaps(ctx context.Context, s *meta.Store, connection *pgx.Conn) ([]catalog.Problem, error) {
	if s.Options.Log != change.TotalLog {
		return nil, nil
	}
	return pgtable.QueryStructs[catalog.Problem](ctx, connection, overlapsQuery, s.ListTableNames(), s.Metadata)
}
