package postgres

import (
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wait"
)

// EpochRecord durably keeps, outside PostgreSQL, the highest epoch that each shard may have reached.
type EpochRecord interface {
	// RaiseEpochs lowers no epoch.
	RaiseEpochs(ctx context.Context, epochs map[int]uint32) error
	// ReadEpochs returns epochs that are at least as new as the call. It leaves out a shard whose epoch is unknown.
	ReadEpochs(ctx context.Context) (map[int]uint32, error)
}

// witness confirms a restarted owner whose peer is down (R18). Each handoff raises the record before its fence, so an
// owner whose epoch is the recorded one has lost no Release.
type witness struct {
	store  *Store
	record EpochRecord
}

// SetEpochRecord gives the total table s, and the shards that were opened with it, a witness. Call it before any other
// method.
func (s *Store) SetEpochRecord(record EpochRecord) {
	s.witness = witness{s, record}
	for _, shard := range s.shards {
		s.getPeer(shard).witness = s.witness
	}
}

// recordHandoffs raises the record to the epochs that follow owners.
//
// A rollback must work without the record. It then goes ahead, and the record is raised as soon as it answers.
func (w witness) recordHandoffs(ctx context.Context, owners []change.Ownership) error {
	epochs := map[int]uint32{}
	for _, owner := range owners {
		epochs[owner.Shard] = owner.Epoch + 1
	}
	err := w.raiseEpochs(ctx, epochs)
	if err == nil {
		return nil
	}
	if slices.ContainsFunc(owners, isOwnedByTotal) {
		return fmt.Errorf("record the cutover in the controller: %w", err)
	}
	s := w.store
	s.workers.Go(func() {
		for w.raiseEpochs(s.lifetime, epochs) != nil && wait.Sleep(s.lifetime, confirmRetryInterval) {
		}
	})
	return nil
}

func isOwnedByTotal(owner change.Ownership) bool {
	return change.OwnerLog(owner.Shard, owner.Epoch) == change.TotalLog
}

// recordOwners adds the epochs that no handoff has recorded. histories has the confirmed shards of each of stores.
func (w witness) recordOwners(ctx context.Context, stores []*Store, histories [][]shardHistory) {
	epochs := map[int]uint32{}
	for i, store := range stores {
		for _, history := range histories[i] {
			// A table without a fence may have been confirmed without its peer.
			if history.hasFence && change.OwnerLog(history.Shard, history.Epoch) == store.options.Log {
				epochs[history.Shard] = max(epochs[history.Shard], history.Epoch)
			}
		}
	}
	_ = w.raiseEpochs(ctx, epochs) // The next call tries again.
}

func (w witness) raiseEpochs(ctx context.Context, epochs map[int]uint32) error {
	if w.record == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return w.record.RaiseEpochs(ctx, epochs)
}

// confirmsOwner reports whether the store with the given log is still the owner that it was before its server started.
// A table without a fence knows of no handoff, and needs only that the record does not contradict it.
func (w witness) confirmsOwner(ctx context.Context, log change.LogID, own *shardHistory) bool {
	if change.OwnerLog(own.Shard, own.Epoch) != log || own.Fence != 0 {
		return false
	}
	var epochs map[int]uint32
	if w.record != nil {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		epochs, _ = w.record.ReadEpochs(ctx) // After an error every epoch is unknown.
	}
	return epochs[own.Shard] == own.Epoch || !own.hasFence && epochs[own.Shard] < own.Epoch
}
