package opensearch

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The ways in which an index can have rows that contradict its record.
var (
	// errLateWrite is described at seal.
	errLateWrite = errors.New("the index has a late write")
	// errLostWrites follows the restore of a snapshot, or the allocation of a stale or empty primary.
	errLostWrites = errors.New("the index has lost committed writes")
	// errMissingAlias follows the deletion of the index, or a restore of it or of the state to another generation.
	errMissingAlias = errors.New("the index or its alias does not exist")
)

func isDamage(err error) bool {
	return errors.Is(err, errLateWrite) || errors.Is(err, errLostWrites) || errors.Is(err, errMissingAlias)
}

// checkAlias returns errMissingAlias if the cluster manager does not know current's alias.
func (p *Partition) checkAlias(ctx context.Context, current *record) error {
	indexes, err := p.listIndexes(ctx)
	if _, exists := indexes[current.getIndex()].Aliases[current.getAlias()]; err == nil && !exists {
		return errMissingAlias
	}
	return err
}

// checkIndex returns nil if current's alias exists and its index has not been restored.
func (p *Partition) checkIndex(ctx context.Context, current *record) error {
	if err := p.checkAlias(ctx, current); err != nil {
		return err
	}
	return p.checkHistory(ctx, current)
}

// checkHistory returns errLostWrites if the index was restored at any time before the call.
// The marker does not show that once later writes have passed it, or if the state was restored too.
func (p *Partition) checkHistory(ctx context.Context, current *record) error {
	primary, err := p.client.fetchPrimaryStatus(ctx, current.getIndex())
	if err == nil && primary.Commit.UserData.History != current.History {
		return errLostWrites
	}
	return err
}

// discardIndexWithoutAlias handles a write that did not find current's alias. A node's cluster state may be old,
// so the cluster manager decides. It always returns an error.
func (p *Partition) discardIndexWithoutAlias(ctx context.Context, current *record, writeErr error) error {
	if err := p.checkAlias(ctx, current); err == nil {
		return failure.New(failure.Unavailable, "%v", writeErr)
	} else if !isDamage(err) {
		return err
	}
	return p.discardIndex(ctx, current, errMissingAlias)
}

// discardIndex replaces a damaged index with an empty one, which the copy fills. It always returns an error.
// A repair would not do, because the partition would show a wrong row until the repair reached it.
func (p *Partition) discardIndex(ctx context.Context, damaged *record, cause error) error {
	next, err := p.updateRecord(ctx, func(next *record) error {
		// A later generation has removed the alias on purpose.
		if next.getIndex() != damaged.getIndex() || errors.Is(cause, errMissingAlias) && next.Generation != damaged.Generation {
			return nil
		}
		return next.reset(&change.Reset{Discard: true})
	})
	if err == nil {
		slog.Warn("the search partition is copied again", "partition", p.number, "index", damaged.getIndex(), "cause", cause)
		err = p.removeOldGenerations(ctx, next)
	}
	return failure.New(failure.Unavailable, "opensearch: partition %d is being rebuilt: %v", p.number, errors.Join(cause, err))
}
