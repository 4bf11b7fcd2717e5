package opensearch

import (
	"context"
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// checkContinuity applies a change.Restart if the partition may have been restored with all of OpenSearch (R13).
// It returns current, or the record that replaces it.
//
// Nothing stored can show such a restore, because the record and the index go back together. A process that has run
// all the time can. So the record names the processes that hold the index, and is trusted while one of them does.
func (p *Partition) checkContinuity(ctx context.Context, current *record) (*record, error) {
	copies, err := p.locateCopies(ctx, current)
	if err == nil && len(copies.processes) == 0 && errors.Is(p.checkAlias(ctx, current), errMissingAlias) {
		// An idle partition has no write that would find the loss. A failure here must not prevent a Reset.
		_ = p.discardIndex(ctx, current, errMissingAlias)
		return p.loadRecord(ctx)
	}
	isUnchanged := len(copies.processes) == 0 || slices.Equal(copies.processes, current.Processes)
	if err != nil || isUnchanged {
		return current, err
	}
	return p.updateRecord(ctx, func(next *record) error {
		copies, err := p.locateCopies(ctx, next)
		if err != nil || len(copies.processes) == 0 {
			return err
		}
		isRunning := func(process string) bool { return slices.Contains(copies.processes, process) }
		if len(next.Processes) > 0 && !slices.ContainsFunc(next.Processes, isRunning) {
			next.state.ApplyRestart(change.NewRestart(false))
		}
		next.Processes = copies.processes
		return nil
	})
}

// Amend implements change.Recoverable.
func (p *Partition) Amend(ctx context.Context, amendment *change.Amendment) error {
	_, err := p.invalidate(ctx, func(next *record) error { return next.amend(amendment) })
	return err
}

func (r *record) amend(amendment *change.Amendment) error {
	_, err := r.state.ApplyAmendment(amendment)
	if err == nil && amendment.NewEpoch != 0 {
		// The ceiling may be a lost version, which reads would wait for in vain.
		r.findCeiling(amendment.Shard).Version = change.Version{}
		r.Generation++
	}
	return err
}

// invalidateLostWrites precedes a batch with a jump. The index may have rows of an unfinished batch that the log has
// lost. No later batch replaces those, and the cursor does not show them, so their shards need a repair.
func (p *Partition) invalidateLostWrites(ctx context.Context, batch *change.Batch, jump change.Jump) error {
	_, err := p.invalidate(ctx, func(next *record) error {
		kept := next.state.Clone()
		result, err := kept.ApplyBatch(truncateBatch(batch, jump.From), func(*change.Record) {})
		for i := 0; i < len(kept.Shards) && err == nil && result.Cursor == jump.From; i++ {
			shard, ceiling := &kept.Shards[i], next.Ceilings[i].Version
			isLost := ceiling.Epoch > shard.Epoch || ceiling.Epoch == shard.Epoch && jump.Contains(ceiling.Position)
			if isLost && change.OwnerLog(shard.Shard, shard.Epoch) == batch.Log {
				amendment := change.NewAmendment(&next.state.Shards[i])
				amendment.NewEpoch, amendment.Recovery.VoidsVerify = amendment.Epoch, true
				err = next.amend(amendment)
			}
		}
		return err
	})
	return err
}
