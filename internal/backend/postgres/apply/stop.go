package apply

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// listColocatedNames returns the comma-separated names of the tables whose rows belong to shards.
func listColocatedNames(s *meta.Store) string {
	var names []string
	for _, member := range s.Group.ListColocated() {
		names = append(names, pgtable.Quote(s.Options.SchemaName, member.Name))
	}
	return strings.Join(names, ", ")
}

// stopStore commits a change.ActionStop.
func stopStore(ctx context.Context, s *meta.Store, reset *change.Reset) error {
	return StopStoreIf(ctx, s, reset, func(*pgx.Conn) (bool, error) { return true, nil })
}

// StopStoreIf is stopStore that does nothing unless condition holds within its transaction.
func StopStoreIf(ctx context.Context, s *meta.Store, reset *change.Reset, condition func(*pgx.Conn) (bool, error)) error {
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		if err := meta.BeginUnderInstallLock(ctx, connection); err != nil {
			return err
		}
		parts, err := meta.ReadStateParts(ctx, s, connection, "FOR UPDATE")
		if len(parts) == 0 {
			return err
		}
		if holds, err := condition(connection); !holds {
			return err
		}
		batch := &pgx.Batch{}
		for _, part := range parts {
			if err := part.ApplyReset(reset); err != nil {
				return err
			}
			batch.Queue(
				s.Expand("UPDATE {meta}.state SET encoded = $2 WHERE shard = $1"),
				part.Shards[0].Shard,
				wire.Marshal(part),
			)
		}
		if reset.Discard {
			// A reader of the table must not keep the store answering. Uninstall drops the rows in that case.
			for _, name := range []string{listColocatedNames(s), s.Metadata + ".row_version"} {
				batch.Queue("DO " + pgtable.QuoteLiteral("BEGIN SET LOCAL lock_timeout = '500ms'; TRUNCATE "+name+
					"; EXCEPTION WHEN undefined_table OR lock_not_available OR deadlock_detected THEN END"))
			}
			queueHeldShardRemoval(batch, s, s.Shards)
		} else if err := meta.RequireConfirmed(ctx, s, connection); err != nil {
			return err
		}
		batch.Queue("COMMIT")
		return connection.SendBatch(ctx, batch).Close()
	})
}
