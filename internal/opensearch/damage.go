package opensearch

import (
	"context"
	"errors"
	"log/slog"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// The ways in which an index can have rows that contradict its record.
var (
	// errLateWrite is described at seal.
	errLateWrite = errors.New("the index has a late write")
	// errLostWrites follows the restore of a snapshot, or the allocation of a stale or empty primary.
	errLostWrites = errors.New("the index has lost committed writes")
)

func isDamage(err error) bool { return errors.Is(err, errLateWrite) || errors.Is(err, errLostWrites) }

// discardIndex replaces an index for which isDamage(cause) holds with an empty one, which the copy fills. It always returns an error.
// A repair would not do, because the partition would show a wrong row until the repair reached it.
func (p *Partition) discardIndex(ctx context.Context, damaged *record, cause error) error {
	next, err := p.updateRecord(ctx, func(next *record) (bool, error) {
		if next.getIndex() != damaged.getIndex() {
			return false, nil
		}
		return true, next.reset(&change.Reset{Discard: true})
	})
	if err == nil {
		slog.Warn("the search partition is copied again", "partition", p.number, "index", damaged.getIndex(), "cause", cause)
		err = p.removeOldGenerations(ctx, next)
	}
	return failure.New(failure.Unavailable, "opensearch: partition %d is being rebuilt: %v", p.number, errors.Join(cause, err))
}
