package tabledef

import (
	"context"
	_ "embed"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

//go:embed primary_key.sql
var PrimaryKeyScript string

const followKeysQuery = "SELECT {meta}.follow_keys()"

// FollowKeyOfRelation starts a repair if the primary key of relation was replaced. The reader then delivers no further
// change, so the sinks keep their rows until that repair. AlterationWatch finds a key that is not visible yet.
func FollowKeyOfRelation(ctx context.Context, s *meta.Store, relation uint32) error {
	return meta.LogHead{Store: s, Pool: s.Pools.Application}.Execute(ctx, followKeysQuery+` FROM {meta}.accepted_key
		JOIN pg_constraint c ON conrelid = leaf AND contype = 'p' AND c.oid <> constraint_oid WHERE leaf = $1`, relation)
}
