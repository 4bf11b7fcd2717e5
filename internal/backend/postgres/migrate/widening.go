package migrate

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// A widened column, such as a longer varchar, keeps its values and its type in the schema. But a sink that still has
// the old type would cut or round some of the new values without an error. So meta.FlagWidening holds the source's
// stream until every table has the new type, and the combined copies get it before the shards that may write to them.

func (m Migrator) checkWidening(ctx context.Context) (isWidening bool, err error) {
	source := m.cluster.Total
	if source == nil {
		return false, nil
	}
	err = source.Binder.ConnectMetadata(ctx, source.Pools.Sink,
		func(connection *pgx.Conn, _ *meta.Binding) (err error) {
			isWidening, err = meta.FlagWidening.IsSet(ctx, source, connection)
			return err
		})
	return isWidening, meta.IgnoreNotInstalled(err)
}

// widenFollowers calls alter for the combined copies and then for the shards, and lets the source's stream continue.
func (m Migrator) widenFollowers(ctx context.Context, alter func([]*meta.Store) error, checkCurrent checkFunc) error {
	for _, stores := range [][]*meta.Store{m.cluster.Copies, m.cluster.Shards} {
		if err := alter(stores); err != nil {
			return err
		}
	}
	source := m.cluster.Total
	return source.Pools.Connect(ctx, source.Pools.Sink, func(connection *pgx.Conn) error {
		a := alteration{store: source, connection: connection}
		if err := a.begin(ctx, checkCurrent); err != nil || !a.isInstalled {
			return err
		}
		_, err := connection.Exec(ctx, source.Expand(meta.FlagWidening.BuildDelete()+"; COMMIT"))
		return err
	})
}
