package postgres

import (
	"context"
	"time"
)

// NewReceiptCollection returns a function that collects the store's receipts as if elapsed had passed since this call.
func (s *Store) NewReceiptCollection() func(ctx context.Context, elapsed time.Duration) error {
	collector, start := &receiptCollector{}, time.Now()
	return func(ctx context.Context, elapsed time.Duration) error {
		return collector.collectReceipts(ctx, s, func() time.Time { return start.Add(elapsed) })
	}
}
