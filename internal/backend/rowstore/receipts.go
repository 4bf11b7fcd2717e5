package rowstore

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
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

// receiptStore is a table's receipts. It belongs to the holder of applyMutex.
type receiptStore struct {
	*receiptProgress
	buffers      *writeBuffers
	checkStorage func(error)
	key, value   []byte

	entries  map[sessionKey]sessionEntry
	capacity int
	// filters is of the current and of the previous generation.
	filters [2]overflowFilter
	// misses is the sessions to prefetch from the overflow, and prefetched is the result, with a zero entry for none.
	misses     []sessionKey
	prefetched map[sessionKey]sessionEntry
	// voidedShards has the shards whose stored overflow the current step deletes once it ends.
	voidedShards []int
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

// newReceiptStore returns an empty store, for which loadReceipts must be called.
func newReceiptStore(t *table) receiptStore {
	return receiptStore{
		receiptProgress: &t.receipts, buffers: &t.buffers, checkStorage: t.applier.checkStorage,
		prefetched: map[sessionKey]sessionEntry{}, entries: map[sessionKey]sessionEntry{},
		capacity: int(t.scaleToShards(min(maxSessionCount, t.engine.options.MemoryBytes>>12), minSessionCount)),
	}
}

func (s *receiptStore) loadReceipts() error {
	if err := s.loadFilters(); err != nil {
		return err
	}
	span := getLiveSpan(journalSpace, s.buffers.group)
	span.End = binary.BigEndian.AppendUint32(bytes.Clone(span.Start), uint32(s.slotCount))
	return visitSpan(s.buffers.engine.live, span, func(iterator *pebble.Iterator) (bool, error) {
		value, err := iterator.ValueAndErr()
		for in := wire.NewReader(value); err == nil && in.Len() > 0; err = in.Err() {
			var receipt change.Receipt
			receipt.Decode(in)
			if key, entry := splitReceipt(&receipt, uint32(in.Bounded(math.MaxUint32))); !s.isExpired(entry) {
				s.entries[key] = entry
			}
		}
		return true, err
	})
}

func (s *receiptStore) findReceipt(shard int, session [16]byte) (change.Receipt, bool) {
	key := sessionKey{session, uint32(shard)}
	entry, found := s.entries[key]
	if !found {
		entry = s.findOverflow(key)
	}
	return joinReceipt(key, entry), entry.sequence != 0 && !s.isExpired(entry)
}

// putReceipt replaces the receipt of a session. An entry in the map hides, and outlives, an older one in the overflow.
func (s *receiptStore) putReceipt(receipt *change.Receipt) {
	key, entry := splitReceipt(receipt, s.generation)
	hasRoom := len(s.entries) < s.capacity
	if !hasRoom {
		_, hasRoom = s.entries[key]
	}
	if hasRoom {
		s.entries[key] = entry
		s.addToJournal(receipt, entry.generation)
	} else {
		s.putOverflow(receipt)
	}
}

// deleteShards deletes the receipts of shards, and reports whether the write buffers must be drained for that.
func (s *receiptStore) deleteShards(shards []int) (needsDrain bool) {
	isVoided := func(key sessionKey, _ sessionEntry) bool { return slices.Contains(shards, int(key.shard)) }
	maps.DeleteFunc(s.entries, isVoided)
	s.rewriteJournal()
	maps.DeleteFunc(s.buffers.active.receipts, isVoided)
	s.voidedShards = append(s.voidedShards, shards...)
	for age, count := range s.overflowCounts {
		for i := 0; i < len(shards) && count > 0; i++ {
			generation, shard := s.generation-uint32(age), uint32(shards[i])
			start := appendOverflowKey(nil, s.buffers.group, generation, sessionKey{shard: shard})
			end := appendOverflowKey(nil, s.buffers.group, generation, sessionKey{shard: shard + 1})
			_ = s.buffers.active.batch.DeleteRange(start, end, nil)
			needsDrain = true
		}
	}
	return needsDrain
}

func (s *receiptStore) addToJournal(receipt *change.Receipt, generation uint32) {
	receipt.Encode(&s.journal)
	s.journal.Uvarint(uint64(generation))
	s.journaledCount++
}

// journalReceipts adds the new receipts to the batch.
func (s *receiptStore) journalReceipts() {
	if s.journaledCount > int64(journalGrowth*len(s.entries)+minJournaledCount) {
		s.rewriteJournal()
	}
	if len(s.journal.Buffer) > 0 {
		s.writeJournalSlot()
	}
}

// rewriteJournal overwrites the old journal's slots.
func (s *receiptStore) rewriteJournal() {
	s.slotCount, s.journaledCount, s.journal.Buffer = 0, 0, s.journal.Buffer[:0]
	for key, entry := range s.entries {
		receipt := joinReceipt(key, entry)
		if s.addToJournal(&receipt, entry.generation); len(s.journal.Buffer) >= 32<<10 {
			s.writeJournalSlot()
		}
	}
}

func (s *receiptStore) writeJournalSlot() {
	var slot [4]byte
	binary.BigEndian.PutUint32(slot[:], uint32(s.slotCount))
	s.buffers.setKey(journalSpace, slot[:], s.journal.Buffer)
	s.slotCount++
	s.journal.Buffer = s.journal.Buffer[:0]
}

func (s *receiptStore) rotateGeneration(ended *number) ([]byte, error) {
	if *ended != number(s.generation) {
		return nil, nil
	}
	if s.overflowCounts[1] > 0 {
		_ = s.buffers.active.batch.DeleteRange(appendLivePrefix(nil, overflowSpace, s.buffers.group), appendOverflowKey(nil, s.buffers.group, s.generation, sessionKey{}), nil)
	}
	s.generation, s.overflowCounts = s.generation+1, [2]int64{0, s.overflowCounts[0]}
	s.filters = [2]overflowFilter{nil, s.filters[0]}
	for key, entry := range s.entries {
		if s.isExpired(entry) {
			delete(s.entries, key)
		}
	}
	return nil, nil
}
