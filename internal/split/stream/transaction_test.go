package stream

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/memorystore"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const pageLength = 50

// transactionLog is an exclusive log whose transactions end at the positions in commits.
type transactionLog struct {
	*probe
	commits []uint64
	// hasUnstableIDs gives the transactions other ids in each Tail.
	hasUnstableIDs bool
	tailCount      atomic.Uint64
}

func (*transactionLog) HasExclusiveTail() {}

// findCommit returns the last position of the transaction that has position.
func (l *transactionLog) findCommit(position uint64) uint64 {
	return l.commits[sort.Search(len(l.commits), func(i int) bool { return l.commits[i] >= position })]
}

// Tail delivers each transaction in pages of up to pageLength records. An empty page ends one that fills its last page.
func (l *transactionLog) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	page := change.Page{After: after, Through: after}
	emit := func(isPartial bool) error {
		emitted := page
		emitted.IsPartial, page = isPartial, change.Page{After: page.Through, Through: page.Through}
		wait.Sleep(ctx, time.Millisecond)
		return receive(emitted)
	}
	var idOffset uint64
	if l.hasUnstableIDs {
		idOffset = l.tailCount.Add(1) << 32
	}
	return l.probe.Tail(ctx, after, func(stored change.Page) error {
		for _, record := range stored.Records {
			commit := l.findCommit(record.Position)
			record.Transaction = commit + idOffset
			page.Records, page.Through = append(page.Records, record), record.Position
			if len(page.Records) == pageLength {
				if err := emit(true); err != nil {
					return err
				}
			}
			if record.Position == commit {
				if err := emit(false); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// atomicProbe is a change.AtomicSink that is slower than the log, and records the cursor of each commit.
type atomicProbe struct {
	*probe
	// failingPartCount counts down to a part that fails.
	failingPartCount atomic.Int64
	mutex            sync.Mutex
	cursors          []uint64
}

func (p *atomicProbe) Apply(ctx context.Context, batch *change.Batch) (change.BatchResult, error) {
	result, err := p.probe.Apply(ctx, batch)
	if err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.cursors = append(p.cursors, result.Cursor)
	}
	return result, err
}

func (p *atomicProbe) ApplyParts(
	ctx context.Context, part *change.Batch, readNextPart func() error,
) (change.BatchResult, error) {
	whole := *part
	for whole.Records = nil; ; {
		for _, record := range part.Records {
			record.Key, record.Value = bytes.Clone(record.Key), bytes.Clone(record.Value)
			whole.Records = append(whole.Records, record)
		}
		if p.failingPartCount.Add(-1) == 0 || !wait.Sleep(ctx, 20*time.Millisecond) {
			return change.BatchResult{}, errors.New("the connection was lost")
		}
		if whole.Through = part.Through; !part.IsPartial {
			return p.Apply(ctx, &whole)
		}
		if err := readNextPart(); err != nil {
			return change.BatchResult{}, err
		}
	}
}

// writeTransactions joins the sinks, and then writes transactions with lengths while no reader runs.
// Each has an even length, and so has records of both shards, which are atomic sinks.
func (f *fixture) writeTransactions(lengths []int) (log *transactionLog, sinks []*atomicProbe) {
	_, stop := f.startReader(change.TotalLog, Options{})
	_ = stop()
	log = &transactionLog{probe: f.probes["total"], commits: []uint64{f.getState("total").Head}}
	for _, length := range lengths {
		f.writeRows(length, length, 200)
		log.commits = append(log.commits, f.getState("total").Head)
	}
	sinks = []*atomicProbe{{probe: f.probes["shard/0"]}, {probe: f.probes["shard/1"]}}
	f.topology = change.NewTopology(log, []change.Store{sinks[0], sinks[1]}, []change.Sink{f.probes["search/0"]})
	return log, sinks
}

// requireWholeTransactions fails if a commit of a sink had some, but not all, of its records of a transaction.
func (f *fixture) requireWholeTransactions(log *transactionLog, sinks []*atomicProbe) {
	f.Helper()
	for shard, sink := range sinks {
		for _, cursor := range sink.cursors {
			// Shard 0 lacks a transaction's last record, and shard 1 its first.
			neighbor := []uint64{cursor + 1, cursor - 1}[shard]
			if !slices.Contains(log.commits, cursor) && !slices.Contains(log.commits, neighbor) {
				f.Fatalf("shard %d committed at position %d, within the transaction that ends at %d",
					shard, cursor, log.findCommit(cursor))
			}
		}
	}
}

func TestSinksCommitOnlyWholeTransactionsUnderFaults(t *testing.T) { checkWholeTransactions(t, false) }

func TestTransactionStaysWholeIfAReplayGivesItAnotherID(t *testing.T) {
	checkWholeTransactions(t, true)
}

func checkWholeTransactions(t *testing.T, hasUnstableIDs bool) {
	for seed := range uint64(12) {
		runWithFixture(t, memorystore.Options{}, func(f *fixture) {
			random := rand.New(rand.NewPCG(seed, 0))
			lengths := make([]int, 30)
			for i := range lengths {
				lengths[i] = []int{2, 2, 2, 6, 30, pageLength, 2 * pageLength, 600}[random.IntN(8)]
			}
			log, sinks := f.writeTransactions(lengths)
			log.hasUnstableIDs = hasUnstableIDs
			options := Options{MemoryBytes: 64 << 10, SpoolBytes: int64(seed%3) * 64 << 10}
			for options.Term = 1; options.Term < 4; options.Term++ {
				_, stop := f.startReader(change.TotalLog, options)
				for range 3 {
					sink := sinks[random.IntN(2)]
					sink.failingPartCount.Store(random.Int64N(8))
					sink.isPaused.Store(random.IntN(3) == 0)
					time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
					sink.isPaused.Store(false)
				}
				_ = stop()
			}
			f.startReader(change.TotalLog, options)
			f.requireCurrent(time.Minute, allSinks...)
			f.requireWholeTransactions(log, sinks)
		})
	}
}

func TestTransactionBeyondMemoryAndSpoolIsReadOnce(t *testing.T) {
	runWithFixture(t, memorystore.Options{}, func(f *fixture) {
		const memoryBytes, recordCount = 64 << 10, 20000
		log, sinks := f.writeTransactions([]int{recordCount})
		reader, _ := f.startReader(change.TotalLog, Options{MemoryBytes: memoryBytes, SpoolBytes: memoryBytes})
		for range 3000 {
			time.Sleep(10 * time.Millisecond)
			if status := reader.GetStatus(); status.MemoryBytes > 2*memoryBytes {
				f.Fatalf("the queues have %d bytes in memory, expected at most %d and a page",
					status.MemoryBytes, memoryBytes)
			}
		}
		f.requireCurrent(0, allSinks...)
		f.requireWholeTransactions(log, sinks)
		if count := reader.GetStatus().TailedCount; count > recordCount*11/10 {
			f.Fatalf("the reader tailed %d records, expected about %d", count, recordCount)
		}
	})
}

// The sink lacks the Release of shard 1, so it must stop before transaction 2, and have the row that this replaces.
func TestSinkStopsBeforeATransactionThatEndsInALaterEpoch(t *testing.T) {
	state := change.NewState(change.NoLog, []int{0, 1})
	state.Cursors = []change.Cursor{{Log: change.TotalLog}}
	var records []change.Record
	for i, row := range []struct {
		transaction uint64
		shard       int
		epoch       uint32
	}{{1, 0, 1}, {2, 0, 1}, {2, 1, 3}} {
		position := uint64(i + 1)
		records = append(records, change.Record{
			Kind: change.RecordPut, Position: position, Origin: change.TotalLog, Shard: row.shard, Key: []byte("key"),
			Version: change.Version{Epoch: row.epoch, Position: position}, Transaction: row.transaction,
		})
	}
	records = new(coalescer).coalesce(records, map[int]uint32{0: 1, 1: 1}, change.TotalLog, false)
	var accepted []uint64
	batch := &change.Batch{Log: change.TotalLog, Page: change.Page{Through: 3, Records: records}}
	result, err := state.ApplyBatch(batch, func(record *change.Record) { accepted = append(accepted, record.Position) })
	if err != nil || result.Cursor != 1 || !slices.Equal(accepted, []uint64{1}) {
		t.Fatalf("the sink accepted positions %v, with cursor %d and error %v; expected only position 1",
			accepted, result.Cursor, err)
	}
}
