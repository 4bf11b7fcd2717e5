package setup

import (
	"bytes"
	"context"
	"errors"
	"maps"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/snapshot"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// releaseReferences makes the source's reference tables read-only, in a transaction that has found each shard's copy
// equal. If one differs it returns Refused, and changes nothing. sourceErr means that the source cannot be reached.
func releaseReferences(ctx context.Context, c *meta.Cluster) (sourceErr, err error) {
	total := c.Total
	if !total.LogsReferences() {
		return nil, nil
	}
	var isNeeded bool
	sourceErr = total.Binder.ConnectMetadata(ctx, total.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
		// The operator may already have dropped the source's tables.
		return connection.QueryRow(ctx, total.Expand("SELECT bool_and(root IS NOT NULL) AND NOT "+
			meta.FlagReferencesReleased.BuildCondition()+" FROM {meta}.list_tables()")).Scan(&isNeeded)
	})
	if !isNeeded {
		return meta.IgnoreNotInstalled(sourceErr), nil
	}
	return nil, conn.RetryWhileLocked(ctx, func() error {
		return total.Binder.ConnectBound(ctx, total.Pools.Application, func(connection *pgx.Conn, bound *meta.Binding) error {
			const begin = "BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '200ms'; SELECT {meta}.drain_reference_writers()"
			if _, err := connection.Exec(ctx, total.Expand(begin)); err != nil {
				return err
			}
			expected, err := snapshot.ReadReferenceValues(ctx, connection, bound, nil)
			if err != nil {
				return err
			}
			// One shard at a time, because each copy is read into memory.
			for _, shard := range c.Shards {
				if err := requireReferences(ctx, shard, expected); err != nil {
					_, rollbackErr := connection.Exec(ctx, "ROLLBACK")
					return errors.Join(err, rollbackErr)
				}
			}
			_, err = connection.Exec(ctx, total.Expand(meta.FlagReferencesReleased.BuildInsert()+"; COMMIT"))
			return err
		})
	})
}

func requireReferences(ctx context.Context, shard *meta.Store, expected map[string][]byte) error {
	return shard.Binder.ConnectBound(ctx, shard.Pools.Application, func(connection *pgx.Conn, bound *meta.Binding) error {
		stored, err := snapshot.ReadReferenceValues(ctx, connection, bound, nil)
		if err != nil || maps.EqualFunc(stored, expected, bytes.Equal) {
			return err
		}
		return failure.New(failure.Refused, "the reference tables of %s differ from the source's: stop their writers, start the "+
			"nodes, and run `tablesplit wait --until caught-up` and `tablesplit verify --repair`", shard.Name)
	})
}
