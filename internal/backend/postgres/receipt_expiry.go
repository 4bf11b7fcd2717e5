package postgres

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// receiptAge leaves a minute between the start of a write's transaction, which is its receipt's time, and the commit.
const receiptAge = change.ReceiptWindow + time.Minute

// receiptCollector deletes one store's expired receipts. The server's wall clock can step, so their age is measured on
// this process's monotonic clock.
type receiptCollector struct {
	// samples starts with the last one that is at least receiptAge old, if there is one.
	samples []clockSample
}

type clockSample struct{ localTime, serverTime time.Time }

// addSample returns the lowest time that the server has had for receiptAge, and false if that is not known yet.
func (c *receiptCollector) addSample(sample clockSample) (time.Time, bool) {
	isOld := func(index int) bool { return sample.localTime.Sub(c.samples[index].localTime) >= receiptAge }
	c.samples = append(c.samples, sample)
	for len(c.samples) > 1 && isOld(1) {
		c.samples = c.samples[1:]
	}
	lowest := slices.MinFunc(c.samples, func(a, b clockSample) int { return a.serverTime.Compare(b.serverTime) })
	return lowest.serverTime, isOld(0)
}

// collectReceipts does not install the store. getLocalTime is time.Now, except in tests.
func (c *receiptCollector) collectReceipts(ctx context.Context, s *Store, getLocalTime func() time.Time) error {
	if _, err := s.binder.bind(ctx, s.pools.sink, false); err != nil {
		return ignoreNotInstalled(err)
	}
	return s.pools.connect(ctx, s.pools.sink, func(connection *pgx.Conn) error {
		var serverTime time.Time
		if err := connection.QueryRow(ctx, "SELECT now()").Scan(&serverTime); err != nil {
			return err
		}
		limit, isKnown := c.addSample(clockSample{getLocalTime(), serverTime})
		if !isKnown {
			return nil
		}
		_, err := connection.Exec(ctx, s.expand(`DELETE FROM {meta}.receipt WHERE ctid = ANY(ARRAY(
			SELECT ctid FROM {meta}.receipt WHERE written_at < $1 FOR UPDATE SKIP LOCKED))`), limit)
		return err
	})
}
