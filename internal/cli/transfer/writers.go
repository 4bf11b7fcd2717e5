package transfer

import (
	"context"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
)

const (
	// writerCount is the number of batches in flight.
	writerCount = 8
	// maxBatchBytes and maxBatchRowCount keep a batch from delaying the application's writes to the same log.
	maxBatchBytes    = 512 << 10
	maxBatchRowCount = 2048
	// queuedBlockCount is how far parsing may run ahead of a writer.
	queuedBlockCount = 8
)

// writerSet saves rows concurrently. One key always goes to the same writer,
// which has one batch in flight, so its rows are applied in input order.
type writerSet struct {
	destination   Destination
	isDryRun      bool
	seed          maphash.Seed
	queues        [writerCount]chan *block
	savedRowCount atomic.Int64
	// Each writer has saved its rows before savedLines[writer], out of those before sentLine.
	savedLines [writerCount]int
	sentLine   int
}

func startWriters(ctx context.Context, group *errgroup.Group, destination Destination, isDryRun bool) *writerSet {
	set := &writerSet{destination: destination, isDryRun: isDryRun, seed: maphash.MakeSeed()}
	for writer := range set.queues {
		set.queues[writer] = make(chan *block, queuedBlockCount)
		group.Go(func() error { return set.runWriter(ctx, writer) })
	}
	return set
}

// selectWriter keeps each shard on one writer if there are enough shards, which makes for larger requests after a cutover.
func (s *writerSet) selectWriter(key []byte) int {
	if shardCount := s.destination.ShardCount(); shardCount >= writerCount {
		return s.destination.Schema().ComputeShard(key, shardCount) % writerCount
	}
	return int(maphash.Bytes(s.seed, key) % writerCount)
}

// submit passes ownership of a parsed block to the writers.
func (s *writerSet) submit(ctx context.Context, b *block) error {
	b.references.Store(writerCount)
	s.sentLine = b.endLine
	for _, queue := range s.queues {
		select {
		case queue <- b:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (s *writerSet) close() {
	for _, queue := range s.queues {
		close(queue)
	}
}

// runWriter saves the rows of all the blocks that queued up during its previous batch.
func (s *writerSet) runWriter(ctx context.Context, writer int) error {
	queue := s.queues[writer]
	var rows []client.EncodedRow
	var held []*block
	for first := range queue {
		rows, held = rows[:0], append(held[:0], first)
		for range len(queue) {
			held = append(held, <-queue)
		}
		for _, b := range held {
			rows = append(rows, b.rowsByWriter[writer]...)
		}
		if err := s.saveRows(ctx, rows); err != nil {
			return err
		}
		s.savedLines[writer] = held[len(held)-1].endLine
		for _, b := range held {
			b.release()
		}
	}
	return nil
}

func (s *writerSet) saveRows(ctx context.Context, rows []client.EncodedRow) error {
	for len(rows) > 0 {
		count, byteCount := 0, 0
		for ; count < min(len(rows), maxBatchRowCount); count++ {
			if byteCount += len(rows[count].Key) + len(rows[count].Value); byteCount > maxBatchBytes && count > 0 {
				break
			}
		}
		if !s.isDryRun {
			if err := s.destination.PutBatchEncoded(ctx, rows[:count]); err != nil {
				return fmt.Errorf("save a batch of %d rows: %w", count, err)
			}
		}
		s.savedRowCount.Add(int64(count))
		rows = rows[count:]
	}
	return nil
}
