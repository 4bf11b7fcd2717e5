package opensearch

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// journal/postgresql-check.md has the measurements behind these.
const (
	// A batch with fewer than minSharedRefreshItems is one request, with a refresh of its own.
	minSharedRefreshItems = 200
	// OpenSearch indexes one request's items for a shard on one thread.
	itemsPerRequest, maxConcurrentRequests = 1000, 2
	timedRefreshTimeout                    = 3 * time.Second
)

// writeRows is Client.writeBulk, with fewer refreshes and shorter requests for a large batch.
func (p *Partition) writeRows(ctx context.Context, target *record, items []bulkItem) (writeID, error) {
	if len(items) < minSharedRefreshItems {
		return p.client.writeBulk(ctx, target, items)
	}
	requests, requestContext := errgroup.WithContext(ctx)
	for part := range slices.Chunk(items, itemsPerRequest) {
		requests.Go(func() error {
			if err := p.writing.Acquire(requestContext, 1); err != nil {
				return err
			}
			defer p.writing.Release(1)
			_, err := p.client.writeItems(requestContext, target, part, "false")
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return writeID{}, err
	}
	// An index of the first release has no timed refresh.
	waitContext, cancel := context.WithTimeout(ctx, timedRefreshTimeout)
	defer cancel()
	marker, err := p.client.writeItems(waitContext, target, nil, "wait_for")
	if err != nil && waitContext.Err() != nil {
		return p.client.writeBulk(ctx, target, nil)
	}
	return marker, err
}
