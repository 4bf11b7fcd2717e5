package rowstore

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// Most writes replace the receipt of one of a few sessions, so receipts are kept in a map of bounded size,
// which a journal of one key per commit makes durable. Those that do not fit overflow to one key each.
// A receipt belongs to the generation in which the table stored it, and expires when the next one ends.
const (
	// maxSessionCount is the size of the total table's map. Each shard's gets a share of it.
	maxSessionCount = 256 << 10
	minSessionCount = 16 << 10
	// journalGrowth is how many times larger than the map the journal gets before it is rewritten.
	journalGrowth     = 8
	minJournaledCount = 4096
)

type receiptProgress struct {
	generation uint32
	// slotCount and journaledCount are the keys and the receipts in the journal.
	slotCount, journaledCount int64
	// overflowCounts is the overflow writes of the current and of the previous generation.
	overflowCounts [2]int64
}

type sessionKey struct {
	session [16]byte
	shard   uint32
}

type sessionEntry struct {
	sequence, position uint64
	epoch, generation  uint32
	outcome            change.Outcome
}

type receiptIndex struct {
	entries  map[sessionKey]sessionEntry
	capacity int
	// filters is of the current and of the previous generation.
	filters [2]overflowFilter
	// misses is the sessions to prefetch from the overflow, and prefetched is the result, with a zero entry for none.
	misses     []sessionKey
	prefetched map[sessionKey]sessionEntry
	// journal is the changes to entries that are not committed yet.
	journal wire.Writer
}

func splitReceipt(receipt *change.Receipt, generation uint32) (sessionKey, sessionEntry) {
	return sessionKey{receipt.Request.Session, uint32(receipt.Shard)}, sessionEntry{
		sequence: receipt.Request.Sequence, position: receipt.Result.Version.Position, epoch: receipt.Result.Version.Epoch,
		generation: generation, outcome: receipt.Result.Outcome,
	}
}

func joinReceipt(key sessionKey, entry sessionEntry) change.Receipt {
	return change.Receipt{
		Shard: int(key.shard), Request: change.RequestID{Session: key.session, Sequence: entry.sequence},
		Result: change.WriteResult{Outcome: entry.outcome, Version: change.Version{Epoch: entry.epoch, Position: entry.position}},
	}
}

func (p *receiptProgress) isExpired(entry sessionEntry) bool {
	return entry.generation+1 < p.generation
}

func (t *table) loadReceipts() error {
	t.sessions = receiptIndex{
		prefetched: map[sessionKey]sessionEntry{}, entries: map[sessionKey]sessionEntry{},
		capacity: int(t.scaleToShards(min(maxSessionCount, t.engine.options.MemoryBytes>>12), minSessionCount)),
	}
	if err := t.loadFilters(); err != nil {
		return err
	}
	span := getLiveSpan(journalSpace, t.id)
	span.End = binary.BigEndian.AppendUint32(bytes.Clone(span.Start), uint32(t.receipts.slotCount))
	return visitSpan(t.engine.live, span, func(iterator *pebble.Iterator) (bool, error) {
		value, err := iterator.ValueAndErr()
		for in := wire.NewReader(value); err == nil && in.Len() > 0; err = in.Err() {
			var receipt change.Receipt
			receipt.Decode(in)
			if key, entry := splitReceipt(&receipt, uint32(in.Bounded(math.MaxUint32))); !t.receipts.isExpired(entry) {
				t.sessions.entries[key] = entry
			}
		}
		return true, err
	})
}

func (t *table) findReceipt(shard int, session [16]byte) (change.Receipt, bool) {
	key := sessionKey{session, uint32(shard)}
	entry, found := t.sessions.entries[key]
	if !found {
		entry = t.findOverflow(key)
	}
	return joinReceipt(key, entry), entry.sequence != 0 && !t.receipts.isExpired(entry)
}

// putReceipt replaces the receipt of a session. An entry in the map hides, and outlives, an older one in the overflow.
func (t *table) putReceipt(receipt *change.Receipt) {
	t.deleteVoidedReceipts()
	key, entry := splitReceipt(receipt, t.receipts.generation)
	s := &t.sessions
	hasRoom := len(s.entries) < s.capacity
	if !hasRoom {
		_, hasRoom = s.entries[key]
	}
	if hasRoom {
		s.entries[key] = entry
		t.addToJournal(receipt, entry.generation)
	} else {
		t.putOverflow(receipt)
	}
}

func (t *table) deleteVoidedReceipts() {
	shards := t.state.TakeVoidedReceipts()
	if len(shards) == 0 {
		return
	}
	isVoided := func(key sessionKey, _ sessionEntry) bool { return slices.Contains(shards, int(key.shard)) }
	maps.DeleteFunc(t.sessions.entries, isVoided)
	t.rewriteJournal()
	// The store does not own these shards, so it looks up no session of theirs before the batch is committed.
	for age, count := range t.receipts.overflowCounts {
		for i := 0; i < len(shards) && count > 0; i++ {
			generation, shard := t.receipts.generation-uint32(age), uint32(shards[i])
			start := appendOverflowKey(nil, t.id, generation, sessionKey{shard: shard})
			end := appendOverflowKey(nil, t.id, generation, sessionKey{shard: shard + 1})
			_ = t.buffers.active.batch.DeleteRange(start, end, nil)
			t.scratch.needsDrain = true
		}
	}
}

func (t *table) addToJournal(receipt *change.Receipt, generation uint32) {
	receipt.Encode(&t.sessions.journal)
	t.sessions.journal.Uvarint(uint64(generation))
	t.receipts.journaledCount++
}

// journalReceipts adds the new receipts to the batch.
func (t *table) journalReceipts() {
	if t.receipts.journaledCount > int64(journalGrowth*len(t.sessions.entries)+minJournaledCount) {
		t.rewriteJournal()
	}
	if len(t.sessions.journal.Buffer) > 0 {
		t.writeJournalSlot()
	}
}

// rewriteJournal overwrites the old journal's slots.
func (t *table) rewriteJournal() {
	s := &t.sessions
	t.receipts.slotCount, t.receipts.journaledCount, s.journal.Buffer = 0, 0, s.journal.Buffer[:0]
	for key, entry := range s.entries {
		receipt := joinReceipt(key, entry)
		if t.addToJournal(&receipt, entry.generation); len(s.journal.Buffer) >= 32<<10 {
			t.writeJournalSlot()
		}
	}
}

func (t *table) writeJournalSlot() {
	var slot [4]byte
	binary.BigEndian.PutUint32(slot[:], uint32(t.receipts.slotCount))
	t.buffers.setKey(journalSpace, slot[:], t.sessions.journal.Buffer)
	t.receipts.slotCount++
	t.sessions.journal.Buffer = t.sessions.journal.Buffer[:0]
}

func (t *table) applyReceipts(page *change.ReceiptPage) ([]byte, error) {
	if err := t.state.ApplyReceipts(page); err != nil {
		return nil, err
	}
	for i := range page.Receipts {
		receipt := &page.Receipts[i]
		if stored, found := t.findReceipt(receipt.Shard, receipt.Request.Session); !found || receipt.Supersedes(&stored) {
			t.putReceipt(receipt)
		}
	}
	return nil, nil
}

func (t *table) applyRotateReceipts(ended *number) ([]byte, error) {
	r := &t.receipts
	if *ended != number(r.generation) {
		return nil, nil
	}
	if r.overflowCounts[1] > 0 {
		_ = t.buffers.active.batch.DeleteRange(appendLivePrefix(nil, overflowSpace, t.id), appendOverflowKey(nil, t.id, r.generation, sessionKey{}), nil)
	}
	r.generation, r.overflowCounts = r.generation+1, [2]int64{0, r.overflowCounts[0]}
	t.sessions.filters = [2]overflowFilter{nil, t.sessions.filters[0]}
	for key, entry := range t.sessions.entries {
		if r.isExpired(entry) {
			delete(t.sessions.entries, key)
		}
	}
	return nil, nil
}

const receiptPageLength = 8192

// scanReceipts passes the receipts of shards, which the table must own, to receive.
// A session can have several, of which the receiver keeps the one that supersedes the others.
func (t *table) scanReceipts(shards []int, receive func(*change.ReceiptPage) error) error {
	var page change.ReceiptPage
	var isIncluded [change.MaxShardCount]bool
	var inMemory []change.Receipt
	var overflow *pebble.Iterator
	err := t.runDrained(func() (err error) {
		if page.Snapshots, err = t.state.ListSnapshots(shards, true); err != nil {
			return err
		}
		for _, snapshot := range page.Snapshots {
			isIncluded[snapshot.Shard] = true
		}
		for key, entry := range t.sessions.entries {
			if isIncluded[key.shard] {
				inMemory = append(inMemory, joinReceipt(key, entry))
			}
		}
		overflow, err = t.engine.live.NewIter(newIteratorOptions(getLiveSpan(overflowSpace, t.id), change.KeyRange{}))
		return err
	})
	if err != nil {
		return err
	}
	defer closeQuietly(overflow)
	add := func(receipt change.Receipt) error {
		if page.Receipts = append(page.Receipts, receipt); len(page.Receipts) < receiptPageLength {
			return nil
		}
		defer func() { page.Receipts = page.Receipts[:0] }()
		return receive(&page)
	}
	for _, receipt := range inMemory {
		if err := add(receipt); err != nil {
			return err
		}
	}
	for isValid := overflow.First(); isValid; isValid = overflow.Next() {
		var receipt change.Receipt
		if err := wire.Unmarshal(overflow.Value(), &receipt); err != nil {
			return t.engine.fail(fmt.Errorf("a stored receipt: %w", err))
		}
		if !isIncluded[receipt.Shard] {
			continue
		}
		if err := add(receipt); err != nil {
			return err
		}
	}
	if err := t.engine.fail(overflow.Error()); err != nil {
		return err
	}
	page.IsLast = true
	return receive(&page)
}
