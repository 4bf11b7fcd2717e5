package rowstore

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// lookupsPerWorker is the number of lookups on disk that is worth one more goroutine.
	lookupsPerWorker = 8
	maxLookupWorkers = 16
)

// prefetchRows loads the rows that commands will read. A malformed command fails when it is applied.
func (a *applier) prefetchRows(commands []replication.Command) {
	// A chunk changes rows without putRow, so it ends every earlier hint. That includes the hints of its own step:
	// deferBaseRows needs this replica's isLive, and the leader may have collected a tombstone that is still here.
	if slices.ContainsFunc(commands, isChunkCommand) {
		a.hints.floor = a.lastIndex
	}
	for i := range commands {
		if len(commands[i].Data) > 0 {
			a.addReadKeys(commandKind(commands[i].Data[0]), commands[i].Data[1:])
		}
	}
	s := &a.rows
	s.misses = s.misses[:0]
	freeBytes := a.workingSetBytes
	for i := range s.rows {
		switch row := &s.rows[i]; {
		case row.isHinted:
		case freeBytes <= 0:
			row.deferLoad()
		default:
			if !a.loadFromMemory(row) {
				s.misses = append(s.misses, i)
			}
			freeBytes -= int64(len(row.stored) + len(row.delta))
		}
	}
	if len(s.rows) > 0 {
		a.engine.metrics.cacheHits.Add(float64(len(s.rows) - len(s.misses)))
		a.engine.metrics.cacheMisses.Add(float64(len(s.misses)))
		a.checkStorage(a.loadMisses(freeBytes))
	}
}

// loadFromMemory reports whether it has loaded row. Otherwise rowLookup.readRow completes it.
func (a *applier) loadFromMemory(row *workingRow) bool {
	if row.stored, row.isLive = a.engine.rowCache.Get(row.stored, a.namespace, row.key); row.isLive {
		return true
	}
	if a.checkStorage(a.buffers.readRow(row)); row.isLive {
		return true
	}
	highestKey, err := a.buffers.getHighestKey(a.generation)
	a.checkStorage(err)
	return bytes.Compare(row.key, highestKey) > 0
}

func isChunkCommand(command replication.Command) bool {
	return isCommandOfKind(command.Data, commandChunk)
}

func (a *applier) addReadKeys(kind commandKind, body []byte) {
	var rows []change.Row
	part := partWhole
	switch kind {
	case commandWrite:
		var write change.Write
		var hint rowHint
		if shard, err := decodeWriteCommand(body, &hint, &write); err == nil {
			a.sessions.addReadSession(shard, write.Request)
			a.sessions.addReadSession(shard, write.Attempt)
			// The hint may be of an index within this step. It is right for the first command that reads the key even
			// so, because only such commands see the entry, and every change to the row before that one replaces it.
			if row := a.rows.add(write.Key, getNeededPart(&write)); row != nil && a.hints.isCurrent(write.Key, &hint) {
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
		a.rows.add(rows[i].Key, part)
	}
}

// loadMisses reads the rows that the cache lacks from the layers, and defers those after the first maxBytes.
func (a *applier) loadMisses(maxBytes int64) error {
	s := &a.rows
	slices.SortFunc(s.misses, func(x, y int) int { return bytes.Compare(s.rows[x].key, s.rows[y].key) })
	var byteCount atomic.Int64
	return runLookups(len(s.misses), func(start, end int) error {
		lookup, err := a.openLookup(&a.progress, end-start > 1)
		if err != nil {
			return err
		}
		defer lookup.close()
		for i := start; i < end && err == nil; i++ {
			if row := &s.rows[s.misses[i]]; byteCount.Load() >= maxBytes {
				row.deferLoad()
			} else {
				err = lookup.readRow(row)
				// A part of a row keeps the memory of the whole.
				byteCount.Add(int64(cap(row.stored)))
			}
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

// getWorkingRow returns the row of a prefetched key, which is valid until the next call or putRow,
// and the entry to pass to putRow.
func (a *applier) getWorkingRow(key []byte) (*workingRow, change.Row) {
	index, _ := a.rows.locate(key)
	entry, row := &a.rows.rows[index], change.Row{Key: key}
	stored := entry.stored
	if entry.isDeferred {
		stored, entry = a.readDeferredRow(key, entry.part), nil
	}
	a.checkStorage(decodeStoredRow(stored, &row))
	return entry, row
}

func (a *applier) readDeferredRow(key []byte, part rowPart) []byte {
	row := workingRow{key: key, part: part, stored: a.deferredRow[:0]}
	if !a.loadFromMemory(&row) {
		lookup, err := a.openLookup(&a.progress, false)
		if err == nil {
			err = lookup.readRow(&row)
			lookup.close()
		}
		a.checkStorage(err)
	}
	a.deferredRow = row.stored
	return row.stored
}
