package workload

import (
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/history"
)

const (
	// recentDivisor makes the newest 5% of the keys the recent ones.
	recentDivisor = 20
	keyBlockBits  = 18
	keyRingSize   = 1024
	maxPickCount  = 4
)

// keyHint is the highest acknowledged version of a key, shifted left by one, and
// whether it is a delete. It only steers the load; the checker never uses it.
type keyHint uint64

func (h keyHint) getVersion() history.Version { return history.Version(h >> 1) }
func (h keyHint) isDeleted() bool             { return h&1 != 0 }

// keyRing holds the most recently added keys.
type keyRing struct {
	count atomic.Uint32
	keys  [keyRingSize]atomic.Uint32
}

func (r *keyRing) add(key uint32) { r.keys[(r.count.Add(1)-1)%keyRingSize].Store(key) }

func (r *keyRing) pick(source *random) (uint32, bool) {
	count := min(r.count.Load(), keyRingSize)
	return r.keys[source.nextBelow(int(count))].Load(), count > 0
}

// keySelection chooses the keys of the load, among those of its partition.
type keySelection struct {
	spec      *Spec
	partition Partition
	// keyCount is the number of the partition's keys that have been used.
	keyCount atomic.Uint32
	hints    [1 << (32 - keyBlockBits)]atomic.Pointer[[1 << keyBlockBits]atomic.Uint64]
	// deleted is a queue of keys to reinsert.
	deleted chan uint32
	// written has recently written keys, and watched the keys that sink reads return to.
	written, watched keyRing
}

func newKeySelection(spec *Spec, partition Partition) *keySelection {
	selection := &keySelection{spec: spec, partition: partition, deleted: make(chan uint32, 1<<16)}
	selection.keyCount.Store(uint32(partition.countOwned(spec.Rows)))
	return selection
}

func (s *keySelection) findHint(key uint32) *atomic.Uint64 {
	index := key / uint32(s.partition.Count)
	block := &s.hints[index>>keyBlockBits]
	if block.Load() == nil {
		block.CompareAndSwap(nil, new([1 << keyBlockBits]atomic.Uint64))
	}
	return &block.Load()[index%(1<<keyBlockBits)]
}

func (s *keySelection) getHint(key uint32) keyHint { return keyHint(s.findHint(key).Load()) }

// recordWrite notes the outcome of write.
func (s *keySelection) recordWrite(write *history.Operation) {
	hint, isDelete := s.findHint(write.Key), write.Kind == history.Delete
	if write.Outcome == history.Unknown && isDelete {
		hint.Or(1)
	}
	if write.Outcome != history.OK {
		return
	}
	next := uint64(write.Version) << 1
	if isDelete {
		next |= 1
		select {
		case s.deleted <- write.Key:
		default:
		}
	}
	for current := hint.Load(); current < next && !hint.CompareAndSwap(current, next); {
		current = hint.Load()
	}
	s.written.add(write.Key)
}

func (s *keySelection) allocateKey() uint32 {
	return uint32(s.partition.getOwned(int(s.keyCount.Add(1) - 1)))
}

// pickHotKey returns one of the hot rows, which are spread evenly over the preloaded keys.
func (s *keySelection) pickHotKey(source *random) (uint32, bool) {
	rules := s.spec.RowSelection
	if source.nextFloat() >= rules.HotRowShare {
		return 0, false
	}
	hotCount := s.partition.countOwned(rules.HotRows)
	return uint32(s.partition.getOwned(source.nextBelow(hotCount) * (s.partition.countOwned(s.spec.Rows) / hotCount))), true
}

// pickKey returns a key that has been used, and usually one that is not deleted.
func (s *keySelection) pickKey(source *random) uint32 {
	count := int(s.keyCount.Load())
	if count == 0 {
		return s.allocateKey()
	}
	span := count
	if source.nextFloat() < s.spec.RowSelection.RecentShare {
		span = max(1, count/recentDivisor)
	}
	for attempt := 1; ; attempt++ {
		key := uint32(s.partition.getOwned(count - 1 - source.nextBelow(span)))
		if attempt == maxPickCount || !s.getHint(key).isDeleted() {
			return key
		}
	}
}

// planWrite fills in the Kind, Key and Condition of a write.
func (s *keySelection) planWrite(source *random, write *history.Operation) {
	mix, draw := s.spec.Mix, source.nextFloat()
	write.Kind = history.Insert
	if draw < mix.Reinsert {
		select {
		case write.Key = <-s.deleted:
		default:
			write.Key = s.allocateKey()
		}
		return
	}
	if draw < mix.Reinsert+mix.Insert {
		write.Key = s.allocateKey()
		return
	}
	var isHot bool
	if write.Key, isHot = s.pickHotKey(source); !isHot {
		write.Key = s.pickKey(source)
	}
	hint := s.getHint(write.Key)
	// Of the updates, 30% replace the row. A fifth of all are conditional where a version is known.
	switch {
	case isHot && hint.isDeleted():
		write.Kind = history.Put
	case draw < mix.Reinsert+mix.Insert+mix.Delete:
		write.Kind = history.Delete
	case source.nextFloat() < 0.3:
		write.Kind = history.Put
	default:
		write.Kind = history.Patch
	}
	if source.nextFloat() < 0.2 && !hint.isDeleted() {
		write.Condition = hint.getVersion()
	}
}
