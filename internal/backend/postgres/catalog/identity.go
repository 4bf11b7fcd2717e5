package catalog

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// BuildFullIdentityObstacles returns a query for what would make the server refuse every update and delete of a
// published table under REPLICA IDENTITY FULL: a column that one of its publications does not publish.
func BuildFullIdentityObstacles(tableOID string) string {
	return strings.ReplaceAll(`SELECT format('virtual generated column %I', attname)
    FROM pg_attribute WHERE attrelid = {oid} AND attgenerated = 'v' AND NOT attisdropped
  UNION ALL SELECT format('publication %I, which leaves out a column,', pubname)
    FROM pg_publication p WHERE (pubupdate OR pubdelete) AND (
      EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prattrs IS NOT NULL
        AND coalesce(pg_partition_root(prrelid), prrelid) = {oid})
      OR to_jsonb(p) ->> 'pubgencols' = 'n'
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = {oid} AND attgenerated <> '' AND NOT attisdropped)
        AND {oid} IN (SELECT coalesce(pg_partition_root(relid), relid) FROM pg_get_publication_tables(pubname::text)))`, "{oid}", tableOID)
}

// BuildIdentityIndexes returns a query for the rows of pg_index that can be the replica identity of a table, and have
// the columns in the array keyNames. Every publication must publish their columns, and filter on no others.
func BuildIdentityIndexes(tableOID, keyNames string) string {
	return `SELECT pg_index.* FROM pg_index, LATERAL (
      SELECT array_agg(attname::text), bool_and(attnotnull AND attgenerated = '') FROM pg_attribute
      WHERE attrelid = indrelid AND attnum = ANY(indkey[:indnkeyatts - 1])) columns(names, are_usable)
    WHERE indrelid = ` + tableOID + ` AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND indexprs IS NULL
      AND are_usable AND names @> ` + keyNames + ` AND NOT EXISTS (
        SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_attribute ON attrelid = prrelid
        WHERE (pubupdate OR pubdelete) AND prrelid IN (indrelid, pg_partition_root(indrelid))
          AND CASE WHEN attname::text = ANY(names) THEN attnum <> ALL(prattrs::int2[])
            ELSE prqual::text LIKE '%:varattno ' || attnum || ' %' END)`
}

// identityStateQuery selects whether an index of table $1 can identify the key columns $2, and whether it has TOAST
// data.
var identityStateQuery = `SELECT EXISTS (` + BuildIdentityIndexes("$1", "$2") + `),
  coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0) > 0 FROM pg_class WHERE oid = $1`

// CheckReplicaIdentity returns the problem of a table that needs REPLICA IDENTITY FULL and cannot have it.
func CheckReplicaIdentity(
	ctx context.Context,
	connection *pgx.Conn,
	table *pgtable.Table,
	key []string,
) ([]Problem, error) {
	obstacles, err := pgtable.QueryValues[string](ctx, connection, BuildFullIdentityObstacles("$1"), table.OID)
	if len(obstacles) == 0 {
		return nil, err
	}
	var hasKeyIndex, hasToastData bool
	if err := connection.QueryRow(ctx, identityStateQuery, table.OID, key).
		Scan(&hasKeyIndex, &hasToastData); err != nil {
		return nil, err
	}
	cause := strings.Join(obstacles, " and ") + " rules out REPLICA IDENTITY FULL, so "
	switch {
	case table.HasDeferrableKey():
		return []Problem{{IsBlocking: true, Message: cause + "the log cannot tell apart two rows with one deferrable key",
			Fix: "make the primary key NOT DEFERRABLE or the column STORED, or publish every column"}}, nil
	case !hasKeyIndex:
		return []Problem{
			{
				IsBlocking: true,
				Message: cause + "the log needs a unique index with the whole key, " +
					"whose columns every publication publishes and which has those of its row filter",
				Fix: "CREATE UNIQUE INDEX CONCURRENTLY ON " + table.QuotedName() + " (" + pgtable.QuoteColumns(
					"",
					key,
				) + ")",
			},
		}, nil
	case hasToastData:
		return []Problem{
			{
				Message: cause + "an update that keeps a TOAST value costs the stream a query",
				Fix:     "if such updates are frequent, make the column STORED, or publish every column",
			},
		}, nil
	default:
		return nil, nil
	}
}
