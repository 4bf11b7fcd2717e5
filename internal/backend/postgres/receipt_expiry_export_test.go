package postgres

import (
	"context"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
)

// NewReceiptCollection returns a function that collects the store's receipts as if elapsed had passed since this call.
func (s *logTable) NewReceiptCollection() func(ctx context.Context, elapsed time.Duration) error {
	collector, start := &rowapi.ReceiptCollector{}, time.Now()
	return func(ctx context.Context, elapsed time.Duration) error {
		return collector.CollectReceipts(ctx, s.base, func() time.Time { return start.Add(elapsed) })
	}
}
