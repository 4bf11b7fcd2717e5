package setup

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/recovery"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// priorHistory is what the peers know of a store that is not installed. Such a store can come from a backup that
// predates the split.
type priorHistory struct {
	// hasHandoff means that the store has lost a handoff, and needs a confirmation.
	hasHandoff bool
	// sinkCursor is the shards' highest position in the log that the total table has lost, or 0.
	sinkCursor uint64
	// inheritedEpochs has, for the total table, the epoch of each shard whose write side has not moved in its split.
	inheritedEpochs map[int]uint32
}

func (in *StoreInstaller) readPriorHistory(ctx context.Context) (priorHistory, error) {
	total := in.store.Options.Source
	switch {
	case in.store.Options.Log < 0:
		return in.readShardHistories(ctx)
	case total == nil:
		return priorHistory{}, nil
	}
	released, err := recovery.ReadHistories(ctx, total, "shard = $1 AND NOT ownership.is_owner", int(in.store.Options.Log))
	return priorHistory{hasHandoff: len(released) > 0}, err
}

// readShardHistories is readPriorHistory for the total table. A shard that does not answer is left out, because its
// database need not exist before the split starts.
func (in *StoreInstaller) readShardHistories(ctx context.Context) (priorHistory, error) {
	prior := priorHistory{inheritedEpochs: map[int]uint32{}}
	var mutex sync.Mutex
	var reads errgroup.Group
	for shard := range in.store.Peers.ShardStores {
		peer := in.store.Peers.GetPeer(shard)
		if peer == nil {
			continue
		}
		reads.Go(func() (err error) {
			histories, _ := recovery.ReadHistories(ctx, peer, "true")
			if len(histories) == 0 || histories[0].Lifecycle.Mode == change.ModeStopped {
				return nil
			}
			history, isAborted := &histories[0], false
			if history.Epoch > change.InitialEpoch {
				isAborted, err = in.witness.IsAborted(ctx, history)
			}
			mutex.Lock()
			defer mutex.Unlock()
			prior.sinkCursor = max(prior.sinkCursor, history.Cursor)
			switch {
			case isAborted:
			case !history.HasHadHandoff():
				// The total table is the write side whether or not that split was aborted.
				prior.inheritedEpochs[shard], err = history.Epoch, nil
			case err == nil:
				prior.hasHandoff = true
			}
			return err
		})
	}
	if err := reads.Wait(); !prior.hasHandoff {
		return prior, err
	}
	return prior, nil
}

// Prepare installs the store, and continues the history that other sinks remember from before an Uninstall:
// the log resumes above their cursors, and the total table's shards in their epochs. A shard must follow the total table.
func (in *StoreInstaller) Prepare(ctx context.Context, others []*change.State) error {
	if err := in.continueHistory(ctx, others); err != nil {
		return err
	}
	return widenMemberIdentities(ctx, in.store) // An earlier call may have ended before this step of the installation.
}

func (in *StoreInstaller) continueHistory(ctx context.Context, others []*change.State) error {
	s := in.store
	return s.States.Update(ctx, s.Shards, func(t *meta.Transaction) error {
		t.Batch.Queue("SELECT pg_advisory_xact_lock($1, $2)", s.GetLockClass(), meta.CommitLock)
		t.Batch.Queue(s.Expand("SELECT position FROM {meta}.log_head")).QueryRow(func(row pgx.Row) error { return row.Scan(&t.State.Head) })
		if err := t.Flush(ctx); err != nil {
			return err
		}
		head := t.State.Head
		for _, other := range others {
			if cursor := other.FindCursor(s.Options.Log); cursor != nil {
				head = max(head, cursor.Position)
			}
			for _, known := range other.Shards {
				shard := t.State.FindShard(known.Shard)
				if s.Options.Log == change.TotalLog && shard.Epoch == change.InitialEpoch && change.OwnerLog(known.Shard, known.Epoch) == change.TotalLog {
					shard.Epoch = known.Epoch
					t.Batch.Queue(s.Expand(recovery.RaiseFirstEpoch), shard.Shard, shard.Epoch)
				}
			}
		}
		if head > t.State.Head {
			t.Batch.Queue(s.Expand("UPDATE {meta}.log_head SET position = $1 FROM {meta}.store WHERE NOT has_had_slot"), head+head%2)
		}
		if t.State.Shards[0].Epoch > change.InitialEpoch {
			return nil
		}
		// Another call may have installed the shard before the total table had its first epoch.
		return recovery.QueueFirstEpochCopy(ctx, s, t.Batch)
	})
}
