package apply

import (
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Starting the statements of about tablesPerDelay tables costs as much as the rest of an empty batch. Each such set adds
// one usual interval, so that a row's share of the fixed cost stays that of one table. See journal/table-groups.md.
const (
	tablesPerDelay = 5
	delayStep      = 100 * time.Millisecond
	maxBatchDelay  = 3 * delayStep
)

var _ change.PacedSink = (*Sink)(nil)

func computeBatchDelay(tableCount int) time.Duration {
	return min(time.Duration((tableCount-1)/tablesPerDelay)*delayStep, maxBatchDelay)
}

// GetBatchDelay implements change.PacedSink.
func (k *Sink) GetBatchDelay() (current, limit time.Duration) {
	return time.Duration(k.batchDelay.Load()), computeBatchDelay(len(k.store.Group.Tables))
}

// updateBatchDelay takes the row changes of a batch. An incomplete sink has no delay, because its chunks wait for the
// stream (R5).
func (k *Sink) updateBatchDelay(changes []*change.Record, isComplete bool) {
	group, tableNumbers := k.store.Group, map[int]bool{}
	if isComplete && len(group.Tables) > tablesPerDelay {
		for _, record := range changes {
			tableNumbers[group.FindTable(record.Key)] = true
		}
	}
	k.batchDelay.Store(int64(computeBatchDelay(len(tableNumbers))))
}
