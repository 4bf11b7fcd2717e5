package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/lifecycle"
)

// EpochRecord durably keeps, outside PostgreSQL, the highest epoch that each shard may have reached.
type EpochRecord interface {
	// RaiseEpochs lowers no epoch.
	RaiseEpochs(ctx context.Context, epochs map[int]uint32) error
	// ReadEpochs returns epochs that are at least as new as the call. It leaves out a shard whose epoch is unknown.
	ReadEpochs(ctx context.Context) (map[int]uint32, error)
}

// StoreRecords durably keeps, outside PostgreSQL, a record for each store of the running split, by the store's name.
type StoreRecords interface {
	// RaiseStore applies lifecycle.StoreRecord.Merge.
	RaiseStore(ctx context.Context, name string, record lifecycle.StoreRecord) error
	// ReadStores returns records that are at least as new as the call.
	ReadStores(ctx context.Context) (map[string]lifecycle.StoreRecord, error)
}

// Witness confirms a restarted owner whose peer is down (R18). Each handoff raises the record before its fence, so an
// owner whose epoch is the recorded one has lost no Release.
type Witness struct {
	Record EpochRecord
	Stores StoreRecords
	// IndexSinks is empty in the total table.
	IndexSinks []change.Sink
	// ReadSplit is nil in a shard.
	ReadSplit func(context.Context) (*lifecycle.Split, error)
}

// RecordHandoffs raises the record to the epochs that follow owners. No handoff may go ahead without that: the old
// owner, restored while the new one is down, would find its own epoch in the record and reopen.
func (w Witness) RecordHandoffs(ctx context.Context, owners []change.Ownership) error {
	if w.Record == nil {
		return nil
	}
	epochs := map[int]uint32{}
	for _, owner := range owners {
		epochs[owner.Shard] = owner.Epoch + 1
	}
	err := w.raiseEpochs(ctx, epochs)
	var recorded map[int]uint32
	if err == nil {
		recorded, err = w.readEpochs(ctx)
	}
	for shard, epoch := range recorded {
		if epoch < epochs[shard] {
			err = failure.New(failure.Unavailable, "shard %d has epoch %d, expected %d", shard, epoch, epochs[shard])
		}
	}
	if err != nil {
		return fmt.Errorf("record the handoff in the controller: %w", err)
	}
	return nil
}

func (w Witness) readEpochs(ctx context.Context) (map[int]uint32, error) {
	if w.Record == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	return w.Record.ReadEpochs(ctx)
}

// recordOwners adds the epochs that no handoff has recorded. histories has the confirmed shards of each of stores.
func (w Witness) recordOwners(ctx context.Context, stores []*meta.Store, histories [][]shardHistory) {
	epochs := map[int]uint32{}
	for i, store := range stores {
		for _, history := range histories[i] {
			// A table without a fence may have been confirmed without its peer.
			if history.hasFence && change.OwnerLog(history.Shard, history.Epoch) == store.Options.Log {
				epochs[history.Shard] = max(epochs[history.Shard], history.Epoch)
			}
		}
	}
	_ = w.raiseEpochs(ctx, epochs) // The next call tries again.
}

func (w Witness) raiseEpochs(ctx context.Context, epochs map[int]uint32) error {
	if w.Record == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	return w.Record.RaiseEpochs(ctx, epochs)
}

func (w Witness) readStores(ctx context.Context) (map[string]lifecycle.StoreRecord, error) {
	if w.Stores == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	return w.Stores.ReadStores(ctx)
}

func (w Witness) raiseStore(ctx context.Context, s *meta.Store, record lifecycle.StoreRecord) error {
	if w.Stores == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout)
	defer cancel()
	return w.Stores.RaiseStore(ctx, s.Name, record)
}

// confirmsOwner reports whether the store with the given log is still the owner that it was before its server started.
// A table without a fence knows of no handoff, and needs only that the record does not contradict it,
// or is from a split that has been aborted.
func (w Witness) confirmsOwner(ctx context.Context, log change.LogID, own *shardHistory) bool {
	if change.OwnerLog(own.Shard, own.Epoch) != log || own.Fence != 0 || own.hasFlag(meta.FlagNeedsChoice) {
		return false
	}
	epochs, _ := w.readEpochs(ctx) // After an error every epoch is unknown.
	isRecorded := epochs[own.Shard] == own.Epoch || !own.hasFence && (epochs[own.Shard] < own.Epoch || w.hasNoSplit(ctx))
	return isRecorded && !w.hasLaterEpochInIndex(ctx, own)
}

// hasLaterEpochInIndex reports whether the index has seen a handoff that the store and the record have both lost. An abort
// leaves the index its epochs. A partition that does not answer is left out, because no write side may depend on the index.
func (w Witness) hasLaterEpochInIndex(ctx context.Context, own *shardHistory) bool {
	ctx, cancel := context.WithTimeout(ctx, meta.PeerTimeout/2)
	defer cancel()
	return slices.ContainsFunc(readStates(ctx, w.IndexSinks), func(state *change.State) bool {
		shard := state.FindShard(own.Shard)
		return shard != nil && shard.Epoch > own.Epoch
	})
}
