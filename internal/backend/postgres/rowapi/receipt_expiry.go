package rowapi

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// receiptAge leaves a minute between the start of a write's transaction, which is its receipt's time, and the commit.
const receiptAge = change.ReceiptWindow + time.Minute

// ReceiptCollector deletes one store's expired receipts. The server's wall clock can step, so their age is measured on
// this process's monotonic clock.
type ReceiptCollector struct {
	// samples starts with the last one that is at least receiptAge old, if there is one.
	samples []clockSample
}

type clockSample struct{ localTime, serverTime time.Time }

// addSample returns the lowest time that the server has had for receiptAge, and false if that is not known yet.
func (c *ReceiptCollector) addSample(sample clockSample) (time.Time, bool) {
	isOld := func(index int) bool { return sample.localTime.Sub(c.samples[index].localTime) >= receiptAge }
	c.samples = append(c.samples, sample)
	for len(c.samples) > 1 && isOld(1) {
		c.samples = c.samples[1:]
	}
	lowest := slices.MinFunc(c.samples, func(a, b clockSample) int { return a.serverTime.Compare(b.serverTime) })
	return lowest.serverTime, isOld(0)
}

// CollectReceipts does not install the store. getLocalTime is time.Now, except in tests.
func (c *ReceiptCollector) CollectReceipts(ctx context.Context, s *meta.Store, getLocalTime func() time.Time) error {
	if _, err := s.Binder.Bind(ctx, s.Pools.Sink, false); err != nil {
		return meta.IgnoreNotInstalled(err)
	}
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		var serverTime time.Time
		if err := connection.QueryRow(ctx, "SELECT now()").Scan(&serverTime); err != nil {
			return err
		}
		limit, isKnown := c.addSample(clockSample{getLocalTime(), serverTime})
		if !isKnown {
			return nil
		}
		_, err := connection.Exec(ctx, s.Expand(`DELETE FROM {meta}.receipt WHERE ctid = ANY(ARRAY(
			SELECT ctid FROM {meta}.receipt WHERE written_at < $1 FOR UPDATE SKIP LOCKED))`), limit)
		return err
	})
}
