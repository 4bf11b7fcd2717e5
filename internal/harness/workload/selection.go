package workload

import (
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

const (
	// recentDivisor makes the newest 5% of the keys the recent ones.
	recentDivisor = 20
	keyRingSize   = 1024
	maxPickCount  = 4
)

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
	hints    keyHints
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

// recordWrite notes the outcome of write.
func (s *keySelection) recordWrite(write *history.Operation) {
	if s.hints.recordWrite(write); write.Outcome != history.OK {
		return
	}
	if write.Kind == history.Delete {
		select {
		case s.deleted <- write.Key:
		default:
		}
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
		if attempt == maxPickCount || !s.hints.getHint(key).isDeleted() {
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
	hint := s.hints.getHint(write.Key)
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
