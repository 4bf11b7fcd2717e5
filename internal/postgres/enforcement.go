package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// enforcementQuery names what checks or extends the writes to the table with OID $1, and is not copied to the shards.
// $2, for a shard, includes the disabled triggers and the validated checks.
const enforcementQuery = `SELECT ARRAY(
  SELECT format('trigger "%s"', tgname) FROM pg_trigger
    WHERE tgrelid = $1 AND NOT tgisinternal AND tgname NOT LIKE 'tablesplit\_%' AND (tgenabled <> 'D' OR $2)
  UNION ALL SELECT format('constraint "%s"', conname) FROM pg_constraint
    WHERE (contype IN ('f', 'x') OR contype = 'c' AND (NOT convalidated OR $2)) AND $1 IN (conrelid, confrelid))`

// checkShardEnforcement refuses a cutover to shards whose writes would skip a trigger or a constraint of the total table.
func (s *Store) checkShardEnforcement(ctx context.Context, shards []int) error {
	if s.options.Log != change.TotalLog {
		return nil
	}
	expected, err := s.listEnforcement(ctx, false)
	if err != nil || len(expected) == 0 {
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
		return connection.QueryRow(ctx, enforcementQuery, bound.Table.OID, isShard).Scan(&names)
	})
	return names, err
}
