package meta

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const RestartLog = "SELECT {meta}.restart_log($1)"

// Drain is one wait for the open transactions, during which new writers queue.
type Drain struct {
	// IsPerShard leaves out the transactions that have written only to other shards.
	IsPerShard bool
	Timeout    time.Duration
}

// The first wait is short, because a queued writer can hold a lock that an open transaction needs, and both proceed
// only when the wait is given up. Per shard that is common if transactions span shards, hence the wait for all of them.
var (
	FullDrains    = []Drain{{false, 100 * time.Millisecond}, {false, 500 * time.Millisecond}}
	PartialDrains = []Drain{{true, 100 * time.Millisecond}, {false, 100 * time.Millisecond}, {true, 400 * time.Millisecond}}
)

// OwnerRow is a row of the ReadOwners statement.
type OwnerRow struct {
	change.Ownership
	IsExpired, IsUnconfirmed, LacksMigration bool
	// IsPaused means that a migration holds the writes. See migrate/write_pause.go.
	IsPaused bool
}

func QueueOwnerRead(batch *pgx.Batch, statement string, shards []int) *[]OwnerRow {
	owners := new([]OwnerRow)
	batch.Queue(statement, shards).Query(func(rows pgx.Rows) error {
		var owner OwnerRow
		fields := []any{&owner.Shard, &owner.Epoch, &owner.Fence, &owner.IsExpired, &owner.IsUnconfirmed, &owner.LacksMigration, &owner.IsPaused}
		_, err := pgx.ForEachRow(rows, fields, func() error {
			*owners = append(*owners, owner)
			return nil
		})
		return err
	})
	return owners
}

const DrainWriters = "SELECT {meta}.drain_writers($1)"

// QueueHeadLock takes the commit lock, and sets the state's Head to the position before the transaction's marker.
func (st *stateTable) QueueHeadLock(t *Transaction) {
	t.needsMarker = true
	t.Batch.Queue(st.store.Expand("SELECT {meta}.lock_head()")).QueryRow(func(row pgx.Row) error {
		return row.Scan(&t.State.Head)
	})
}

func ListOwnedShards(state *change.State) []change.ShardState {
	return slices.DeleteFunc(slices.Clone(state.Shards), func(shard change.ShardState) bool { return !state.Owns(&shard) })
}

// ContinueAbove moves each of lost to the store's next epoch above its entry in epochs, and the log above cursor.
func (s *Store) ContinueAbove(
	ctx context.Context, lost []change.Ownership, epochs map[int]uint32, cursor uint64,
) error {
	return s.States.UpdateMetadata(ctx, s.Shards, func(t *Transaction) error {
		var shards []int
		for _, owner := range lost {
			// A sink can have a Release before it is visible here. The state's lock has waited for that transaction.
			if shard := t.State.FindShard(owner.Shard); shard.Ownership == owner {
				shard.Epoch, shard.Fence = change.FindOwnedEpoch(owner.Shard, s.Options.Log, epochs[owner.Shard]+1), 0
				shards = append(shards, owner.Shard)
				t.Batch.Queue(s.Expand("INSERT INTO {meta}.lost_epoch VALUES ($1, $2, $3)"), owner.Shard, owner.Epoch, shard.Epoch)
			}
		}
		if len(lost) > 0 && len(shards) == 0 {
			return nil
		}
		// No write that has read the old epoch may commit after this transaction.
		t.Batch.Queue(conn.SetLockTimeout, FullDrains[len(FullDrains)-1].Timeout.String())
		t.Batch.Queue(s.Expand(DrainWriters), []int(nil))
		s.States.QueueHeadLock(t)
		if err := t.Flush(ctx); err != nil || len(shards) == 0 && cursor <= t.State.Head {
			return err
		}
		s.Options.Logger.Warn("a sink has commits that both tables have lost; the sinks will be repaired", "store", s.Name, "shards_with_lost_handoff", shards)
		t.Batch.Queue(s.Expand(RestartLog), cursor)
		return nil
	})
}
