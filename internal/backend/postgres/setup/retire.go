package setup

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/capture"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/fence"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Retire drops the slots and publications of a finished split, so that no server keeps WAL for tablesplit any longer.
// It leaves the metadata schemas: routers call their functions, and the fence keeps the total table read-only.
// The reference tables' writes move from the source to each shard. No node may be running.
// The source comes last, because it may be gone already.
func Retire(ctx context.Context, c *meta.Cluster) error {
	requireFinished := func(state *change.State) error {
		if state.GetLifecycle().Mode != change.ModeFinished {
			return failure.New(failure.Refused, "%s is not finished: start the nodes, and run `tablesplit finish`", state.Self)
		}
		return nil
	}
	err := meta.ForEachStore(c.Shards, func(_ int, store *meta.Store) error {
		return store.Pools.Connect(ctx, store.Pools.Application, func(connection *pgx.Conn) error {
			parts, err := meta.ReadStateParts(ctx, store, connection, "")
			if err != nil {
				return err
			}
			if err := requireFinished(append(parts, store.States.NewState())[0]); err != nil {
				return err
			}
			// The slot to drop would be in the shard's own database.
			return capture.RefuseOtherDatabase(ctx, store, connection)
		})
	})
	var sourceErr error
	if err == nil {
		sourceErr, err = releaseReferences(ctx, c)
	}
	retire := func(_ int, store *meta.Store) error {
		return conn.RetryWhileLocked(ctx, func() error {
			return store.Binder.ConnectMetadata(ctx, store.Pools.Application, func(connection *pgx.Conn, _ *meta.Binding) error {
				batch := &pgx.Batch{}
				batch.Queue(store.Expand(meta.FlagRetired.BuildInsert()))
				if sourceErr == nil {
					batch.Queue(store.Expand(meta.FlagReferencesReleased.BuildInsert()))
				}
				// Of the stores that share a slot, the last one must see that the others have left it.
				batch.Queue("SELECT pg_advisory_xact_lock(hashtext('tablesplit'), $1)", meta.SlotLock)
				batch.Queue(store.Expand("SELECT {meta}.drop_slot()"))
				batch.Queue(store.Expand("DROP PUBLICATION IF EXISTS " + capture.AllPublications))
				// A late conversion to format 2 by the previous release may have reverted this step of the finish.
				batch.Queue(store.Expand("UPDATE {meta}.store SET has_fence = false WHERE log >= 0"))
				if store.Options.Log >= 0 {
					script, err := store.ExpandScript(ctx, connection, fence.RetirementScript)
					if err != nil {
						return err
					}
					batch.Queue(script)
				}
				return connection.SendBatch(ctx, batch).Close()
			})
		})
	}
	if err == nil {
		err = meta.ForEachStore(c.Shards, retire)
	}
	if err != nil {
		return err
	}
	if sourceErr != nil {
		return failure.New(failure.CodeOf(sourceErr), "the shards are retired, but their reference tables may lack changes and "+
			"stay read-only, and the source may still have its slot: %v", sourceErr)
	}
	if err := meta.IgnoreNotInstalled(retire(0, c.Total)); err != nil {
		return failure.New(failure.CodeOf(err), "the shards are retired, but the source may still have its slot: %v", err)
	}
	return nil
}
