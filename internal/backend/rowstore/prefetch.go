package rowstore

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// lookupsPerWorker is the number of lookups on disk that is worth one more goroutine.
	lookupsPerWorker = 8
	maxLookupWorkers = 16
)

// prefetchRows loads every row that commands will read. A malformed command fails when it is applied.
func (a *applier) prefetchRows(commands []replication.Command) {
	// A chunk changes rows without putRow, so it ends every earlier hint. That includes the hints of its own call:
	// reloadBaseRows needs this replica's isLive, and the leader may have collected a tombstone that is still here.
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
	for i := range s.rows {
		row := &s.rows[i]
		if row.isHinted {
			continue
		}
		if row.stored, row.isLive = a.engine.rowCache.Get(row.stored, a.namespace, row.key); row.isLive {
			continue
		}
		if a.checkStorage(a.buffers.readRow(row)); row.isLive {
			continue
		}
		highestKey, err := a.buffers.getHighestKey(a.generation)
		if a.checkStorage(err); bytes.Compare(row.key, highestKey) <= 0 {
			s.misses = append(s.misses, int32(i))
		}
	}
	if len(s.rows) > 0 {
		a.engine.metrics.cacheHits.Add(float64(len(s.rows) - len(s.misses)))
		a.engine.metrics.cacheMisses.Add(float64(len(s.misses)))
		a.checkStorage(a.loadMisses())
	}
}

func isChunkCommand(command replication.Command) bool {
	return len(command.Data) > 0 && commandKind(command.Data[0]) == commandChunk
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
			// The hint may be of an index within this call. It is right for the first command that reads the key even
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

// loadMisses reads the rows that the cache lacks from the layers.
func (a *applier) loadMisses() error {
	s := &a.rows
	slices.SortFunc(s.misses, func(x, y int32) int { return bytes.Compare(s.rows[x].key, s.rows[y].key) })
	return runLookups(len(s.misses), func(start, end int) error {
		lookup, err := a.openLookup(&a.progress, end-start > 1)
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
func (a *applier) reloadBaseRows() {
	a.buffers.highestKey = nil
	for i := range a.rows.rows {
		if row := &a.rows.rows[i]; !row.isLive {
			var err error
			a.key = appendBaseKey(a.key[:0], a.id, a.generation, row.key)
			row.stored, _, err = readValue(a.engine.base, row.stored[:0], a.key)
			a.checkStorage(err)
		}
	}
}

// getWorkingRow returns the entry of a prefetched key, and its row, which aliases the entry.
func (a *applier) getWorkingRow(key []byte) (*workingRow, change.Row) {
	entry, row := a.rows.find(key), change.Row{Key: key}
	a.checkStorage(decodeStoredRow(entry.stored, &row))
	return entry, row
}
