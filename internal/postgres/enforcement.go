package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/handoff"
	"github.com/tablesplit/tablesplit/internal/postgres/pgtable"
)

// enforcementQuery names what checks, extends or hides the rows of the table with OID $1. Some of it is not copied to the shards,
// and any of it can be added after start. $2, for a shard, includes the disabled triggers. The shards have sequences of their own.
// Checks and generated columns are not compared by text, which can change when it is parsed again.
const enforcementQuery = `SELECT array_remove(ARRAY(
  SELECT format('trigger "%s"', tgname) FROM pg_trigger
    WHERE tgrelid = $1 AND NOT tgisinternal AND tgname NOT LIKE 'tablesplit\_%' AND (tgenabled <> 'D' OR $2)
  UNION ALL SELECT format('constraint "%s"', conname) FROM pg_constraint WHERE contype IN ('f', 'x', 'c') AND $1 IN (conrelid, confrelid)
  UNION ALL SELECT format('unique index "%s"', relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
    WHERE indrelid = $1 AND indisunique AND indisvalid AND NOT indisprimary
  UNION ALL SELECT format('policy "%s"', polname) FROM pg_policy WHERE polrelid = $1
  UNION ALL SELECT unnest(ARRAY[CASE WHEN relrowsecurity THEN 'ENABLE' END, CASE WHEN relforcerowsecurity THEN 'FORCE' END]) || ' ROW LEVEL SECURITY'
    FROM pg_class WHERE oid = $1
  UNION ALL SELECT unnest(ARRAY[CASE WHEN attnotnull THEN 'NOT NULL' END,
      CASE WHEN attgenerated = '' AND expression NOT LIKE '%nextval(%' THEN 'DEFAULT ' || expression END]) || format(' on column "%s"', attname)
    FROM pg_attribute, coalesce((SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum), 'NULL') expression
    WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped), NULL)`

var _ handoff.CutoverChecker = (*Store)(nil)

// CheckCutover refuses a cutover from s, the total table, to shards whose writes would skip a trigger, a constraint, a default or a policy of the total table.
func (s *Store) CheckCutover(ctx context.Context, shards []int) error {
	expected, err := s.listEnforcement(ctx, false)
	if err != nil {
		return err
	}
	var peers []*Store
	for _, shard := range shards {
		if peer := s.getPeer(shard); peer != nil {
			peers = append(peers, peer)
		}
	}
	return forEachStore(peers, func(_ int, peer *Store) error {
		actual, err := peer.listEnforcement(ctx, true)
		if i := slices.IndexFunc(expected, func(name string) bool { return !slices.Contains(actual, name) }); err == nil && i >= 0 {
			return failure.New(failure.Refused, "%s lacks %s, which its writes would skip: create it there, or drop it from the total table", peer.name, expected[i])
		}
		return err
	})
}

func (s *Store) listEnforcement(ctx context.Context, isShard bool) (names []string, err error) {
	err = s.connectBound(ctx, s.sinkPool, func(connection *pgx.Conn, bound *binding) error {
		return pgtable.WithPortableOutput(ctx, connection, func() error {
			return connection.QueryRow(ctx, enforcementQuery, bound.Table.OID, isShard).Scan(&names)
		})
	})
	return names, err
}
