package postgres_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// catchUpTotal repeats a catch-up that has failed, as the proxy does.
func (s *split) catchUpTotal(ctx context.Context, shard int) (err error) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if _, _, err = s.readers[change.LogID(shard)].CatchUpTotal(ctx, time.Now()); err == nil {
			return nil
		}
	}
	return ctx.Err()
}

func TestCatchUpHasEveryEarlierCommit(t *testing.T) {
	t.Parallel()
	s := newSchemaSplit(t, requireServer(t, getSharedServer), true).start()
	requireNoError(t, s.catchUpTotal(s.ctx, 0))
	// The first writes follow the handoff at once, while the logs may still be dormant.
	s.handOff(true)
	var writers errgroup.Group
	for shard, level := range []string{"on", "off"} {
		writers.Go(func() error {
			for id := 1000 * (1 + shard); id%1000 < 30; id++ {
				insert := "SET LOCAL synchronous_commit = %s; INSERT INTO shipments VALUES (%d, %d)"
				if _, err := s.shards[shard].Exec(s.ctx, fmt.Sprintf(insert, level, id, findShardKey(shard, 0))); err != nil {
					return err
				}
				if err := s.catchUpTotal(s.ctx, shard); err != nil {
					return err
				}
				if err := s.source.QueryRow(s.ctx, "SELECT FROM shipments WHERE shipment_id = $1", id).Scan(); err != nil {
					return fmt.Errorf("read row %d of shard %d from the total table: %w", id, shard, err)
				}
			}
			return nil
		})
	}
	requireNoError(t, writers.Wait())
	s.exec(s.shards[0], buildBulkInsert(0, 10000, 6000))
	requireNoError(t, s.catchUpTotal(s.ctx, 0))
	s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE shipment_id > 10000", "6000")
}

func TestCatchUpDoesNotPassAHaltedLog(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"truncation": "SET LOCAL tablesplit.writer = on; TRUNCATE shipments",
		// The log has nothing of the other two.
		"publication": "ALTER PUBLICATION " + getShardMetadata(0) + " DROP TABLE shipments; UPDATE shipments SET note = 'new'",
		"rewrite":     "ALTER TABLE shipments ALTER note TYPE text USING upper(note)",
	} {
		t.Run(name, func(t *testing.T) {
			s := startSharedSlotSplit(t)
			requireNoError(t, s.catchUpTotal(s.ctx, 0))
			s.exec(s.shards[0], statement)
			ctx, cancel := context.WithTimeout(s.ctx, 2*time.Second)
			defer cancel()
			if err := s.catchUpTotal(ctx, 0); err == nil {
				t.Fatal("the catch-up succeeded, although the total table has the rows from before the statement")
			}
			requireNoError(t, s.catchUpTotal(s.ctx, 1))
		})
	}
}
