package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/client"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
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
	destination Destination
	isDryRun    bool
	// postponed is nil without ImportOptions.HasConstraints. Otherwise writer 0 gets every row, and owns it while it runs.
	postponed     *postponedRows
	pacer         *lagPacer
	queues        [writerCount]chan *block
	savedRowCount atomic.Int64
	// reportRejection receives a row that the store refuses, and returns false if that ends the import.
	reportRejection func(*RowError) bool
	sentLine        int

	mutex sync.Mutex
	// Each writer has saved its rows before savedLines[writer], out of those before sentLine.
	savedLines  [writerCount]int
	rejectedRow *RowError
	// changed is closed and replaced at each change of savedLines or rejectedRow.
	changed chan struct{}
}

func startWriters(
	ctx context.Context, group *errgroup.Group, destination Destination, options *ImportOptions, firstLine int, reportRejection func(*RowError) bool,
) *writerSet {
	set := &writerSet{
		destination: destination, isDryRun: options.DryRun, pacer: newLagPacer(options.GetLag), reportRejection: reportRejection,
		changed: make(chan struct{}),
	}
	if options.HasConstraints {
		set.postponed = &postponedRows{writers: set, describeTable: options.DescribeTable, hasRow: options.HasRow, savedLines: map[string]int{}}
	}
	for writer := range set.queues {
		set.savedLines[writer] = firstLine
		set.queues[writer] = make(chan *block, queuedBlockCount)
		group.Go(func() error { return set.runWriter(ctx, writer) })
	}
	return set
}

// selectWriter keeps each shard on one writer if there are enough shards, which makes for larger requests after a cutover.
// With constraints there is one writer, because the order of any two rows can decide which of them is rejected.
func (s *writerSet) selectWriter(key []byte) int {
	if s.postponed != nil {
		return 0
	}
	if shardCount := s.destination.ShardCount(); shardCount >= writerCount {
		return s.destination.Schema().ComputeShard(key, shardCount) % writerCount
	}
	return s.destination.Schema().ComputeShard(key, writerCount)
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

// getResumeLine returns the line before which every row is saved. The writers have ended.
func (s *writerSet) getResumeLine() int {
	line := slices.Min(s.savedLines[:])
	if s.rejectedRow != nil {
		line = s.rejectedRow.Line
	}
	if s.postponed != nil && len(s.postponed.listPending()) > 0 {
		return min(line, s.postponed.rows[0].line)
	}
	return line
}

// update runs change under the mutex, and wakes the waiting writers.
func (s *writerSet) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

// errImportEnded stops a writer whose remaining rows follow rejectedRow.
var errImportEnded = errors.New("an earlier row was rejected")

// waitForEarlierRows returns once every writer has saved its rows before line. With line 0 it does not wait.
func (s *writerSet) waitForEarlierRows(ctx context.Context, line int) error {
	for {
		s.mutex.Lock()
		hasEnded, savedLine, changed := s.rejectedRow != nil, slices.Min(s.savedLines[:]), s.changed
		s.mutex.Unlock()
		if hasEnded {
			return errImportEnded
		} else if savedLine >= line {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runWriter saves the rows of all the blocks that queued up during its previous batch.
func (s *writerSet) runWriter(ctx context.Context, writer int) error {
	queue := s.queues[writer]
	var rows []client.EncodedRow
	var lines []int
	var held []*block
	for first := range queue {
		rows, lines, held = rows[:0], lines[:0], append(held[:0], first)
		for range len(queue) {
			held = append(held, <-queue)
		}
		for _, b := range held {
			rows, lines = append(rows, b.rowsByWriter[writer]...), append(lines, b.linesByWriter[writer]...)
		}
		if err := s.saveRows(ctx, writer, rows, lines); errors.Is(err, errImportEnded) {
			return nil
		} else if err != nil {
			return err
		}
		s.update(func() { s.savedLines[writer] = held[len(held)-1].endLine })
		for _, b := range held {
			b.release()
		}
	}
	return nil
}

func (s *writerSet) saveRows(ctx context.Context, writer int, rows []client.EncodedRow, lines []int) error {
	if s.isDryRun {
		s.savedRowCount.Add(int64(len(rows)))
		return nil
	}
	for len(rows) > 0 {
		count := measureBatch(rows)
		err := s.saveBatch(ctx, writer, rows[:count], lines[:count])
		if err == nil && s.postponed != nil && s.postponed.byteCount > maxPostponedBytes {
			err = s.postponed.flushRows(ctx, maxPostponedBytes/2)
		}
		if err != nil {
			return err
		}
		rows, lines = rows[count:], lines[count:]
	}
	return nil
}

// measureBatch returns the number of leading rows that fit in one batch.
func measureBatch(rows []client.EncodedRow) (count int) {
	for byteCount := 0; count < min(len(rows), maxBatchRowCount); count++ {
		if byteCount += len(rows[count].Key) + len(rows[count].Value); byteCount > maxBatchBytes && count > 0 {
			break
		}
	}
	return count
}

// putRows sends one batch, counts and records its saved rows, and returns the others. A saved row must not be sent again,
// because that would fire the table's update triggers.
func (s *writerSet) putRows(
	ctx context.Context, rows []client.EncodedRow, lines []int,
) (unsavedRows []client.EncodedRow, unsavedLines []int, err error) {
	err = s.pacer.run(ctx, rows, func() error { return s.destination.PutBatchEncoded(ctx, rows) })
	savedRows, savedLines := rows, lines
	if isRejection(err) {
		var batchErr interface{ IsShardSaved(shard int) bool }
		hasShardResults := errors.As(err, &batchErr)
		savedRows, savedLines = nil, nil
		for index, row := range rows {
			if hasShardResults && batchErr.IsShardSaved(s.destination.Schema().ComputeShard(row.Key, s.destination.ShardCount())) {
				savedRows, savedLines = append(savedRows, row), append(savedLines, lines[index])
			} else {
				unsavedRows, unsavedLines = append(unsavedRows, row), append(unsavedLines, lines[index])
			}
		}
	} else if err != nil {
		return rows, lines, fmt.Errorf("save a batch of %d rows: %w", len(rows), err)
	}
	s.savedRowCount.Add(int64(len(savedRows)))
	if s.postponed != nil && len(savedRows) > 0 {
		s.postponed.recordSavedRows(savedRows, savedLines)
	}
	return unsavedRows, unsavedLines, err
}

// rejectRow reports a bad row, and returns errImportEnded if the import does not skip it.
func (s *writerSet) rejectRow(line int, cause error) error {
	if badRow := (&RowError{Line: line, Err: cause}); !s.reportRejection(badRow) {
		s.update(func() { s.rejectedRow = badRow })
		return errImportEnded
	}
	return nil
}

// isRejection reports whether the store refused a row of the batch. Other shards may have saved their parts of it.
func isRejection(err error) bool {
	return errors.Is(err, client.ErrInvalid) || failure.Is(err, failure.Invalid) || failure.Is(err, failure.TooLarge)
}

// saveBatch bisects a batch that the store rejects, as a PostgreSQL table does for a constraint.
func (s *writerSet) saveBatch(ctx context.Context, writer int, rows []client.EncodedRow, lines []int) error {
	s.update(func() { s.savedLines[writer] = lines[0] })
	if err := s.waitForEarlierRows(ctx, 0); err != nil {
		return err
	}
	rows, lines, err := s.putRows(ctx, rows, lines)
	if s.postponed != nil && len(rows) > 1 && failure.DescribeMissingReference(err) != "" {
		if isPostponed := s.postponed.findAbsentReferences(ctx, rows); len(isPostponed) > 0 {
			if rows, lines = s.postponed.addSelectedRows(rows, lines, isPostponed, err); len(rows) == 0 {
				return nil
			}
			return s.saveBatch(ctx, writer, rows, lines)
		}
	}
	if half := len(rows) / 2; isRejection(err) && half > 0 {
		if err := s.saveBatch(ctx, writer, rows[:half], lines[:half]); err != nil {
			return err
		}
		return s.saveBatch(ctx, writer, rows[half:], lines[half:])
	} else if isRejection(err) {
		// A bad row ends the import only after the earlier rows of every writer are saved.
		if err := s.waitForEarlierRows(ctx, lines[0]); err != nil {
			return err
		}
	}
	switch {
	case s.postponed != nil && failure.DescribeMissingReference(err) != "":
		s.postponed.addRow(rows[0], lines[0], err)
		return nil
	case isRejection(err):
		return s.rejectRow(lines[0], err)
	}
	return err
}
