package rowstore

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	// The working set keeps buffers between steps up to these sizes.
	maxRetainedRows     = 4096
	maxRetainedRowBytes = 4096
	// A step loads up to 1/workingSetDivisor of Options.MemoryBytes ahead. A shard gets a share, and at least minWorkingSetBytes.
	workingSetDivisor  = 32
	minWorkingSetBytes = 1 << 20
)

// workingRow is the current state of a row that a command of this step reads.
type workingRow struct {
	key []byte
	// stored is the row's encoding, or empty if there is neither row nor tombstone.
	stored []byte
	// isLive means that the live layer has the row or a delta, so that no chunk changes the row.
	isLive bool
	// delta is the change in the write buffers, which a row from the layers may lack.
	delta []byte
	// part is what the commands need of stored. The rest may be missing.
	part rowPart
	// isHinted means that stored came from a rowHint, and need not be loaded.
	isHinted bool
	// isDeferred means that the entry has only key and part. Each command that needs the row then reads it by itself.
	isDeferred bool
}

func (w *workingRow) deferLoad() { *w = workingRow{key: w.key, part: w.part, isDeferred: true} }

// applyDelta keeps the entry current after a stream has patched its row.
func (w *workingRow) applyDelta(patcher *rowPatcher, delta []byte) (err error) {
	if w.isLive = true; w.part == partWhole {
		w.stored, err = patcher.updateRow(w.stored, delta)
		return err
	}
	row := change.Row{Key: w.key}
	if err = decodeStoredRow(w.stored, &row); err == nil && !row.Deleted {
		row.Version, _, err = decodeDelta(delta)
		w.stored = appendStoredRow(w.stored[:0], &change.Row{Shard: row.Shard, Version: row.Version})
	}
	return err
}

// workingSet is the rows that one step reads. As many as fit are loaded before the first command,
// in parallel, and putRow keeps those current.
type workingSet struct {
	rows []workingRow
	// indexes maps a key's hash, or the next free number after a collision, to an index in rows.
	indexes map[uint64]int
	misses  []int
}

// locate returns the key's index in rows, or -1 and the map key at which to add it.
func (s *workingSet) locate(key []byte) (int, uint64) {
	for hash := xxh3.Hash(key); ; hash++ {
		index, found := s.indexes[hash]
		if !found {
			return -1, hash
		}
		if bytes.Equal(s.rows[index].key, key) {
			return index, hash
		}
	}
}

// find returns the entry that a change to key must keep current, or nil.
func (s *workingSet) find(key []byte) *workingRow {
	if len(s.rows) == 0 {
		return nil
	}
	if index, _ := s.locate(key); index >= 0 && !s.rows[index].isDeferred {
		return &s.rows[index]
	}
	return nil
}

// add returns the key's new entry, or nil if it has one already.
// A row that several commands read is loaded whole, since a later one may find it unchanged.
func (s *workingSet) add(key []byte, part rowPart) *workingRow {
	index, hash := s.locate(key)
	if index >= 0 {
		if row := &s.rows[index]; row.part != partWhole {
			row.part, row.isHinted, row.stored = partWhole, false, row.stored[:0]
		}
		return nil
	}
	if s.indexes == nil {
		s.indexes = map[uint64]int{}
	}
	s.indexes[hash] = len(s.rows)
	if len(s.rows) == cap(s.rows) {
		s.rows = append(s.rows, workingRow{})
	} else {
		s.rows = s.rows[:len(s.rows)+1]
	}
	row := &s.rows[len(s.rows)-1]
	row.key, row.part = key, part
	return row
}

// forgetValues makes every row absent.
func (s *workingSet) forgetValues() {
	for i := range s.rows {
		row := &s.rows[i]
		row.stored, row.isLive, row.isDeferred = row.stored[:0], false, false
	}
}

// deferBaseRows follows an ingest, which may have changed each row that is not live.
func (s *workingSet) deferBaseRows() {
	for i := range s.rows {
		if !s.rows[i].isLive {
			s.rows[i].deferLoad()
		}
	}
}

// workingSetPool shares the buffers among the tables. A set per table would keep the size of that table's largest step.
var workingSetPool = sync.Pool{New: func() any { return new(workingSet) }}

// borrowBuffers fills the empty set s from the pool. Its result goes to returnBuffers.
func (s *workingSet) borrowBuffers() *workingSet {
	pooled := workingSetPool.Get().(*workingSet)
	*s = *pooled
	return pooled
}

func (s *workingSet) returnBuffers(pooled *workingSet) {
	s.reset()
	*pooled, *s = *s, workingSet{}
	workingSetPool.Put(pooled)
}

func (s *workingSet) reset() {
	if len(s.rows) > maxRetainedRows {
		*s = workingSet{}
	}
	for i := range s.rows {
		if s.rows[i] = (workingRow{stored: s.rows[i].stored[:0]}); cap(s.rows[i].stored) > maxRetainedRowBytes {
			s.rows[i].stored = nil
		}
	}
	s.rows = s.rows[:0]
	clear(s.indexes)
}
