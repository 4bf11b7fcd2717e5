package rowstore

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// overflowLabelBytes is the length of an overflow key before the shard and the session.
const overflowLabelBytes = livePrefixBytes + 4

func appendOverflowKey(dst []byte, group, generation uint32, key sessionKey) []byte {
	return appendSessionKey(binary.BigEndian.AppendUint32(appendLivePrefix(dst, overflowSpace, group), generation), key)
}

func appendSessionKey(dst []byte, key sessionKey) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(key.shard)), key.session[:]...)
}

func hashSession(key sessionKey) uint64 { return xxh3.Hash(appendSessionKey(make([]byte, 0, 18), key)) }

// overflowFilter is a Bloom filter of the sessions in one generation of the overflow. Clients open new sessions just
// when the store is slow, and without the filter each would cost a lookup that finds nothing. An empty filter has no session.
type overflowFilter []uint64

func (f overflowFilter) locate(hash uint64) (word *uint64, mask uint64) {
	return &f[(hash>>32)%uint64(len(f))], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f overflowFilter) mayHave(hash uint64) bool {
	if len(f) == 0 {
		return false
	}
	word, mask := f.locate(hash)
	return *word&mask == mask
}

func (s *receiptStore) addToFilter(age int, hash uint64) {
	if s.filters[age] == nil {
		s.filters[age] = make(overflowFilter, 2*s.capacity)
	}
	word, mask := s.filters[age].locate(hash)
	*word |= mask
}

func (s *receiptStore) mayHaveOverflowed(key sessionKey) bool {
	if s.filters[0] == nil && s.filters[1] == nil {
		return false
	}
	hash := hashSession(key)
	return s.filters[0].mayHave(hash) || s.filters[1].mayHave(hash)
}

// loadFilters builds the filters from the stored keys. It gives up on one that they would saturate anyway.
func (s *receiptStore) loadFilters() error {
	for age, count := range s.overflowCounts {
		if count > 32*int64(s.capacity) {
			s.filters[age] = overflowFilter{^uint64(0)}
		} else if generation := s.generation - uint32(age); count > 0 {
			span := pebble.KeyRange{Start: appendOverflowKey(nil, s.buffers.group, generation, sessionKey{}), End: appendOverflowKey(nil, s.buffers.group, generation+1, sessionKey{})}
			if err := visitSpan(s.buffers.engine.live, span, func(iterator *pebble.Iterator) (bool, error) {
				s.addToFilter(age, xxh3.Hash(iterator.Key()[overflowLabelBytes:]))
				return true, nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *receiptStore) putOverflow(receipt *change.Receipt) {
	key, entry := splitReceipt(receipt, s.generation)
	s.buffers.active.receipts[key] = entry
	s.overflowCounts[0]++
	s.addToFilter(0, hashSession(key))
	out := wire.Writer{Buffer: s.value[:0]}
	receipt.Encode(&out)
	s.value, s.key = out.Buffer, appendOverflowKey(s.key[:0], s.buffers.group, entry.generation, key)
	_ = s.buffers.active.batch.Set(s.key, out.Buffer, nil)
}

// findOverflow returns the session's entry, or a zero entry.
func (s *receiptStore) findOverflow(key sessionKey) sessionEntry {
	if !s.mayHaveOverflowed(key) {
		return sessionEntry{}
	}
	if slices.Contains(s.voidedShards, int(key.shard)) {
		return s.buffers.active.receipts[key]
	}
	for _, overflow := range [...]map[sessionKey]sessionEntry{s.buffers.active.receipts, s.buffers.sealed.receipts, s.prefetched} {
		if entry, found := overflow[key]; found {
			return entry
		}
	}
	entry, err := s.readOverflow(key)
	s.checkStorage(err)
	return entry
}

// readOverflow returns the session's entry in the live layer, or a zero entry.
func (s *receiptStore) readOverflow(key sessionKey) (sessionEntry, error) {
	for age, filter := range s.filters {
		if !filter.mayHave(hashSession(key)) {
			continue
		}
		generation := s.generation - uint32(age)
		value, found, err := readValue(s.buffers.engine.live, nil, appendOverflowKey(make([]byte, 0, 32), s.buffers.group, generation, key))
		if err != nil {
			return sessionEntry{}, err
		}
		if found {
			var receipt change.Receipt
			err = wire.Unmarshal(value, &receipt)
			_, entry := splitReceipt(&receipt, generation)
			return entry, err
		}
	}
	return sessionEntry{}, nil
}

// addReadSession notes a session whose receipt this step will look for in the overflow.
func (s *receiptStore) addReadSession(shard int, request change.RequestID) {
	if key := (sessionKey{request.Session, uint32(shard)}); !request.IsZero() && s.mayHaveOverflowed(key) {
		if _, found := s.entries[key]; !found {
			s.misses = append(s.misses, key)
		}
	}
}

// prefetchReceipts reads the noted sessions' receipts in parallel. The write buffers do not change until the step ends.
func (s *receiptStore) prefetchReceipts() error {
	clear(s.prefetched)
	s.voidedShards = nil
	entries := make([]sessionEntry, len(s.misses))
	err := runLookups(len(s.misses), func(start, end int) (err error) {
		for i := start; i < end && err == nil; i++ {
			entries[i], err = s.readOverflow(s.misses[i])
		}
		return err
	})
	for i, key := range s.misses {
		s.prefetched[key] = entries[i]
	}
	s.misses = s.misses[:0]
	return err
}
