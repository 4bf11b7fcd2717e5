package splitter

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	// catchUpCostPerBatch delays the next catch-up for each batch that one has hastened. Under load, continuous reads
	// would otherwise leave each batch only a few rows. maxCatchUpDelay keeps the sum below the usual batch interval.
	catchUpCostPerBatch = time.Millisecond
	maxCatchUpDelay     = 70 * time.Millisecond
)

// serveCatchUp implements catchup.Method.
func (s *Service) serveCatchUp(ctx context.Context, _ string, shards []int) ([]change.Cursor, error) {
	requestTime := time.Now()
	if next := s.nextCatchUpTime.Load(); next != nil && next.After(requestTime) {
		wait.Sleep(ctx, time.Until(*next))
	}
	startTime, cursors := time.Now(), make([]change.Cursor, len(shards))
	var batchCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for i, shard := range shards {
		group.Go(func() error {
			log := change.LogID(shard)
			s.mutex.Lock()
			reader := s.readers[log]
			s.mutex.Unlock()
			if reader == nil {
				return failure.New(failure.Unavailable, "%s does not read log %s", s.NodeName, log)
			}
			position, wasBehind, err := reader.CatchUpTotal(ctx, requestTime)
			if wasBehind {
				batchCount.Add(1)
			}
			cursors[i] = change.Cursor{Log: log, Position: position}
			return err
		})
	}
	err := group.Wait()
	if delay := min(time.Duration(batchCount.Load())*catchUpCostPerBatch, maxCatchUpDelay); delay > 0 {
		s.nextCatchUpTime.Store(new(startTime.Add(delay)))
	}
	return cursors, err
}
