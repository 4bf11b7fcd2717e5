package postgres

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Retire drops the slots and publications of a finished split, so that no server keeps WAL for tablesplit any longer.
// It leaves the metadata schemas: routers call their functions, and the fence keeps the total table read-only.
// No node may be running. The source comes last, because it may be gone already.
func (c *Cluster) Retire(ctx context.Context) error {
	requireFinished := func(state *change.State) error {
		if state.GetLifecycle().Mode != change.ModeFinished {
			return failure.New(failure.Refused, "%s is not finished: start the nodes, and run `tablesplit finish`", state.Self)
		}
		return nil
	}
	err := forEachStore(c.Shards, func(_ int, store *Store) error {
		return store.pools.connect(ctx, store.pools.application, func(connection *pgx.Conn) error {
			parts, err := readStateParts(ctx, store, connection, "")
			if err != nil {
				return err
			}
			return requireFinished(append(parts, store.states.newState())[0])
		})
	})
	retire := func(_ int, store *Store) error {
		return retryWhileLocked(ctx, func() error {
			return store.binder.connectMetadata(ctx, store.pools.application, func(connection *pgx.Conn, bound *binding) error {
				batch := &pgx.Batch{}
				batch.Queue(store.expand(flagRetired.buildInsert()))
				batch.Queue(terminateSlotUser, bound.slotName)
				batch.Queue(dropSlot, bound.slotName)
				batch.Queue(store.expand("DROP PUBLICATION IF EXISTS " + allPublications))
				// A late conversion to format 2 by the previous release may have reverted this step of the finish.
				batch.Queue(store.expand("UPDATE {meta}.store SET has_fence = false WHERE log >= 0"))
				return connection.SendBatch(ctx, batch).Close()
			})
		})
	}
	if err == nil {
		err = forEachStore(c.Shards, retire)
	}
	if err != nil {
		return err
	}
	if err := ignoreNotInstalled(retire(0, c.Total)); err != nil {
		return failure.New(failure.CodeOf(err), "the shards are retired, but the source may still have its slot: %v", err)
	}
	return nil
}

// refuseRetired keeps a node that is started after Retire from creating a slot that no reader can use.
func refuseRetired(ctx context.Context, s *Store, connection *pgx.Conn) error {
	if isRetired, err := flagRetired.isSet(ctx, s, connection); !isRetired {
		return err
	}
	return failure.New(failure.Halted, "%s is retired, and has no change log: stop the tablesplit nodes", s.name)
}
