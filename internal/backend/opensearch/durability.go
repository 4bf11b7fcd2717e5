package opensearch

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// commitTimeout is how long a read waits for an unfinished batch before it assumes that the batch's stream has stopped.
const commitTimeout = 2 * time.Second

// waitUntilDurable follows a read, after which announced was loaded. If the result's marker has the primary term of the
// read's record, no failover can take back a row that the read has seen.
func (p *Partition) waitUntilDurable(ctx context.Context, announced *record) (current *record, err error) {
	ceilings := announced.Ceilings
	deadline := time.Now()
	if stalled := p.stalledCeilings.Load(); stalled == nil || !slices.Equal(*stalled, ceilings) {
		deadline = deadline.Add(commitTimeout)
	}
	backoff := wait.Backoff{MinDelay: minPollInterval, MaxDelay: maxPollInterval}
	for current = announced; time.Now().Before(deadline); {
		if !backoff.Sleep(ctx) {
			return nil, failure.New(failure.Unavailable, "opensearch: partition %d has an unfinished batch: %v", p.number, ctx.Err())
		}
		if current, err = p.loadRecord(ctx); err != nil || current.state.HasPassed(ceilings...) {
			return current, err
		}
	}
	p.stalledCeilings.Store(&ceilings)
	if current, err = p.replicateWrites(ctx, current); err != nil {
		return nil, err
	}
	if current.OverlapTerm != 0 && current.OverlapTerm != current.Marker.PrimaryTerm {
		return p.waitForRecord(ctx, ceilings)
	}
	return current, nil
}

// replicateWrites waits until every copy has the writes that the primary had before the call, and commits a marker after them.
func (p *Partition) replicateWrites(ctx context.Context, current *record) (*record, error) {
	marker, err := p.client.writeBulk(ctx, current, nil)
	if err == nil {
		err = p.waitForEarlierWrites(ctx, current, marker.SequenceNumber)
	}
	switch {
	case isDamage(err):
		return nil, p.discardIndex(ctx, current, err)
	case hasErrorType(err, "index_not_found_exception"):
		return nil, p.discardIndexWithoutAlias(ctx, current, err)
	case err != nil:
		return nil, err
	}
	return p.updateRecord(ctx, func(next *record) error {
		if next.getIndex() == current.getIndex() {
			next.raiseMarker(marker)
		}
		return nil
	})
}
