package rowstore

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/replication"
	"github.com/tablesplit/tablesplit/internal/wire"
)

const (
	// lookupsPerWorker is the number of lookups on disk that is worth one more goroutine.
	lookupsPerWorker = 8
	maxLookupWorkers = 16
	// The working set keeps buffers between Apply calls up to these sizes.
	maxRetainedRows     = 4096
	maxRetainedRowBytes = 4096
)

// workingRow is the current state of a row that a command of this Apply call reads.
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
}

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

// workingSet is the rows that one Apply call reads. They are loaded before the first command,
// in parallel, and putRow keeps them current while the call's batch is not yet readable.
type workingSet struct {
	rows []workingRow
	// indexes maps a key's hash, or the next free number after a collision, to an index in rows.
	indexes map[uint64]int32
	misses  []int32
}

// locate returns the key's index in rows, or -1 and the map key at which to add it.
func (s *workingSet) locate(key []byte) (int32, uint64) {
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

func (s *workingSet) find(key []byte) *workingRow {
	if len(s.rows) == 0 {
		return nil
	}
	if index, _ := s.locate(key); index >= 0 {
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
		s.indexes = map[uint64]int32{}
	}
	s.indexes[hash] = int32(len(s.rows))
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
		s.rows[i].stored, s.rows[i].isLive = s.rows[i].stored[:0], false
	}
}

// workingSetPool shares the buffers among the tables. A set per table would keep the size of that table's largest Apply call.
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

// prefetchRows loads every row that commands will read. A malformed command fails when it is applied.
func (t *table) prefetchRows(commands []replication.Command) {
	// A chunk changes rows without putRow, so it ends every earlier hint. That includes the hints of its own call:
	// reloadBaseRows needs this replica's isLive, and the leader may have collected a tombstone that is still here.
	if slices.ContainsFunc(commands, isChunkCommand) {
		t.hints.floor = t.scratch.lastIndex
	}
	for i := range commands {
		if len(commands[i].Data) > 0 {
			t.addReadKeys(commandKind(commands[i].Data[0]), commands[i].Data[1:])
		}
	}
	s := &t.rows
	s.misses = s.misses[:0]
	for i := range s.rows {
		row := &s.rows[i]
		if row.isHinted {
			continue
		}
		if row.stored, row.isLive = t.engine.rowCache.Get(row.stored, t.namespace, row.key); row.isLive {
			continue
		}
		if t.checkStorage(t.buffers.readRow(row)); row.isLive {
			continue
		}
		highestKey, err := t.buffers.getHighestKey(t.generation)
		if t.checkStorage(err); bytes.Compare(row.key, highestKey) <= 0 {
			s.misses = append(s.misses, int32(i))
		}
	}
	if len(s.rows) > 0 {
		t.engine.metrics.cacheHits.Add(float64(len(s.rows) - len(s.misses)))
		t.engine.metrics.cacheMisses.Add(float64(len(s.misses)))
		t.checkStorage(t.loadMisses())
	}
}

func isChunkCommand(command replication.Command) bool {
	return len(command.Data) > 0 && commandKind(command.Data[0]) == commandChunk
}

func (t *table) addReadKeys(kind commandKind, body []byte) {
	var rows []change.Row
	part := partWhole
	switch kind {
	case commandWrite:
		var write change.Write
		var hint rowHint
		if shard, err := decodeWriteCommand(body, &hint, &write); err == nil {
			t.addReadSession(shard, write.Request)
			// The hint may be of an index within this call. It is right for the first command that reads the key even
			// so, because only such commands see the entry, and every change to the row before that one replaces it.
			if row := t.rows.add(write.Key, getNeededPart(&write)); row != nil && t.hints.isCurrent(write.Key, &hint) {
				row.stored, row.isLive, row.isHinted = append(row.stored, hint.stored...), hint.isLive, true
			}
		}
	case commandWriteBatch:
		if batch := new(change.WriteBatch); wire.Unmarshal(body, batch) == nil {
			rows, part = batch.Rows, partExistence
		}
	case commandPatch:
		if patch := new(change.Patch); wire.Unmarshal(body, patch) == nil {
			rows = patch.Rows
		}
	default:
	}
	for i := range rows {
		t.rows.add(rows[i].Key, part)
	}
}

// loadMisses reads the rows that the cache lacks from the layers.
func (t *table) loadMisses() error {
	s := &t.rows
	slices.SortFunc(s.misses, func(a, b int32) int { return bytes.Compare(s.rows[a].key, s.rows[b].key) })
	return runLookups(len(s.misses), func(start, end int) error {
		lookup, err := t.openLookup(&t.progress, end-start > 1)
		if err != nil {
			return err
		}
		defer lookup.close()
		for i := start; i < end && err == nil; i++ {
			err = lookup.readRow(&s.rows[s.misses[i]])
		}
		return err
	})
}

// runLookups divides the indexes below count into ranges, one for each goroutine that they are worth.
func runLookups(count int, lookUp func(start, end int) error) error {
	if count == 0 {
		return nil
	}
	errs := make([]error, max(min(count/lookupsPerWorker, maxLookupWorkers, runtime.GOMAXPROCS(0)), 1))
	var workers sync.WaitGroup
	for i := 1; i < len(errs); i++ {
		workers.Go(func() { errs[i] = lookUp(i*count/len(errs), (i+1)*count/len(errs)) })
	}
	errs[0] = lookUp(0, count/len(errs))
	workers.Wait()
	return errors.Join(errs...)
}

// reloadBaseRows updates the working set after an ingest.
func (t *table) reloadBaseRows() {
	t.buffers.highestKey = nil
	for i := range t.rows.rows {
		if row := &t.rows.rows[i]; !row.isLive {
			var err error
			t.scratch.key = appendBaseKey(t.scratch.key[:0], t.id, t.generation, row.key)
			row.stored, _, err = readValue(t.engine.base, row.stored[:0], t.scratch.key)
			t.checkStorage(err)
		}
	}
}

// getWorkingRow returns the entry of a prefetched key, and its row, which aliases the entry.
func (t *table) getWorkingRow(key []byte) (*workingRow, change.Row) {
	entry, row := t.rows.find(key), change.Row{Key: key}
	t.checkStorage(decodeStoredRow(entry.stored, &row))
	return entry, row
}
