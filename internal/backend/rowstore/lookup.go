package rowstore

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// filterBytesPerRow bounds the Bloom filter bits of a row and of its delta.
const filterBytesPerRow = 3

// rowPart is how much of a stored row a reader needs.
type rowPart uint8

const (
	partWhole rowPart = iota
	// partVersion lacks the value.
	partVersion
	// partExistence also has placeholderVersion for the version of a live row.
	partExistence
)

var (
	placeholderVersion = change.Version{Epoch: 1, Position: 1}
	placeholderRow     = appendStoredRow(nil, &change.Row{Version: placeholderVersion})
)

func getNeededPart(write *change.Write) rowPart {
	switch {
	case write.Operation == change.OperationUpdate:
		return partWhole
	case !write.IfVersion.IsZero():
		return partVersion
	default:
		return partExistence
	}
}

// rowLookup reads single rows from the layers. It sees the live layer as of its opening,
// so a row and its delta belong together. Its user holds applyMutex or layerMutex.
type rowLookup struct {
	engine            *Engine
	group, generation uint32
	hasBaseRows       bool
	// options is for the live layer.
	options, baseOptions pebble.IterOptions
	// deltas is nil if the table has none, and base until it is needed.
	rows, deltas *pebble.Iterator
	base         rowIterator
	patcher      rowPatcher
	key          []byte
}

var lookupPool = sync.Pool{New: func() any { return new(rowLookup) }}

// openLookup returns a lookup in the layers of current. With isBatch, it is faster for many ascending keys.
func (t *table) openLookup(current *progress, isBatch bool) (l *rowLookup, err error) {
	l = lookupPool.Get().(*rowLookup)
	l.engine, l.patcher.schema = t.engine, t.engine.options.Schema
	l.group, l.generation, l.hasBaseRows = t.id, current.generation, current.baseRowCount > 0
	// A filter of the last level spares an absent key the read of a block. But it is far larger than a block,
	// so it pays only while the block cache holds all filters.
	cacheBytes := t.scaleToShards(t.engine.options.MemoryBytes*blockCachePercent/100, 0)
	l.baseOptions.UseL6Filters = current.rowCount*filterBytesPerRow <= cacheBytes
	// The live layer of a copied table has only the rows that were written since, and most keys are absent from it.
	liveRowBound := min(current.rowCount, current.writtenCount-current.baseRowCount)
	l.options.UseL6Filters = liveRowBound*filterBytesPerRow <= cacheBytes
	if l.rows, err = t.engine.live.NewIter(&l.options); err != nil || !t.buffers.hasDeltas.Load() {
		return l, err
	}
	if l.deltas = l.rows; isBatch {
		if l.deltas, err = l.rows.Clone(pebble.CloneOptions{}); err != nil {
			l.close()
		}
	}
	return l, err
}

func (l *rowLookup) close() {
	if l.deltas == l.rows {
		l.deltas = nil
	}
	for _, iterator := range [...]*pebble.Iterator{l.rows, l.deltas} {
		if iterator != nil {
			closeQuietly(iterator)
		}
	}
	if l.base != nil {
		closeQuietly(l.base)
	}
	l.engine, l.rows, l.deltas, l.base = nil, nil, nil, nil
	lookupPool.Put(l)
}

// seekValue returns the value of key, which is valid until iterator moves, and reports whether there is one.
func seekValue(iterator rowIterator, key []byte) ([]byte, bool, error) {
	if !iterator.SeekPrefixGE(key) {
		return nil, false, iterator.Error()
	}
	value, err := iterator.ValueAndErr()
	return value, true, err
}

// readRow sets entry.stored to entry.part of the row in the layers with entry.delta applied, and sets entry.isLive.
func (l *rowLookup) readRow(entry *workingRow) error {
	err := l.readUnpatchedRow(entry)
	if err == nil && len(entry.stored) > 0 && entry.part != partExistence {
		err = l.applyDeltas(entry)
	}
	if err == nil && entry.part != partWhole {
		row := change.Row{Key: entry.key}
		err = decodeStoredRow(entry.stored, &row)
		entry.stored = entry.stored[:len(entry.stored)-len(row.Value)]
	}
	return err
}

func (l *rowLookup) readUnpatchedRow(entry *workingRow) (err error) {
	var stored []byte
	l.key = appendLiveKey(l.key[:0], rowSpace, l.group, entry.key)
	switch entry.isLive = l.rows.SeekPrefixGE(l.key); {
	case !entry.isLive:
		if err = l.rows.Error(); err == nil {
			stored, err = l.readBaseRow(entry.key)
		}
	case entry.part == partExistence && new(l.rows.LazyValue()).Len() > maxTombstoneBytes:
		// The value may be in a blob file, which is then not read.
		stored = placeholderRow
	default:
		stored, err = l.rows.ValueAndErr()
	}
	entry.stored = append(entry.stored[:0], stored...)
	return err
}

// readDelta returns the delta in the live layer, which is valid until the next read, or nil.
func (l *rowLookup) readDelta(key []byte) (delta []byte, err error) {
	if l.deltas != nil {
		l.key = appendLiveKey(l.key[:0], deltaSpace, l.group, key)
		delta, _, err = seekValue(l.deltas, l.key)
	}
	return delta, err
}

func (l *rowLookup) applyDeltas(entry *workingRow) error {
	storedDelta, err := l.readDelta(entry.key)
	for _, delta := range [...][]byte{storedDelta, entry.delta} {
		if len(delta) > 0 && err == nil {
			entry.stored, err = l.patcher.updateRow(entry.stored, delta)
			entry.isLive = true
		}
	}
	return err
}

// readBaseRow returns the stored row in the base layer, which is valid until the next read, or nil.
func (l *rowLookup) readBaseRow(key []byte) (stored []byte, err error) {
	if !l.hasBaseRows {
		return nil, nil
	}
	if l.base == nil {
		if l.base, err = openBaseIterator(l.engine.base, l.group, l.generation, &l.baseOptions); err != nil {
			return nil, err
		}
	}
	l.key = appendBaseKey(l.key[:0], l.group, l.generation, key)
	stored, _, err = seekValue(l.base, l.key)
	return stored, err
}

// readRow returns the stored row or tombstone of key, and a view that is no newer than the read.
func (t *table) readRow(key []byte) (row change.Row, current *view, err error) {
	var stored []byte
	if stored, _, current, err = t.readUnbuffered(nil, key); current == nil && err == nil {
		stored, current, err = t.readBuffered(key)
	}
	if row.Key = key; err == nil {
		err = t.engine.fail(decodeStoredRow(stored, &row))
	}
	return row, current, err
}

// readUnbuffered reads a row into the memory of buffer, without applyMutex.
// It returns no view if a write buffer may have a change to the row.
func (t *table) readUnbuffered(buffer, key []byte) (stored []byte, isLive bool, current *view, err error) {
	t.layerMutex.RLock()
	defer t.layerMutex.RUnlock()
	current = t.view.Load()
	if t.isClosed.Load() || t.engine.getFatalError() != nil {
		return nil, false, nil, t.newClosedError()
	}
	if stored, isCached := t.engine.rowCache.Get(buffer[:0], current.namespace, key); isCached {
		return stored, true, current, nil
	}
	if t.buffers.mayHaveKey(key) {
		return nil, false, nil, nil
	}
	entry := workingRow{key: key, stored: buffer}
	lookup, err := t.openLookup(&current.progress, false)
	if err == nil {
		err = lookup.readRow(&entry)
		lookup.close()
	}
	return entry.stored, entry.isLive, current, t.engine.fail(err)
}

// readBuffered reads a row that a write buffer may have. If that has only a delta, Apply continues during the lookup.
func (t *table) readBuffered(key []byte) (stored []byte, current *view, err error) {
	entry := workingRow{key: key}
	var lookup *rowLookup
	err = t.runExclusively(func() error {
		current = t.view.Load()
		err := t.buffers.readRow(&entry)
		if err == nil && !entry.isLive {
			if lookup, err = t.openLookup(&t.progress, false); err == nil {
				t.layerMutex.RLock()
			}
		}
		return t.engine.fail(err)
	})
	if err == nil && lookup != nil {
		defer t.layerMutex.RUnlock()
		defer lookup.close()
		err = t.engine.fail(lookup.readRow(&entry))
	}
	return entry.stored, current, err
}

// readLastKey returns the highest key in span without the prefix span.Start, or nil if there is none.
func readLastKey(layer *pebble.DB, span pebble.KeyRange) (key []byte, err error) {
	iterator, err := layer.NewIter(newIteratorOptions(span, change.KeyRange{}))
	if err != nil {
		return nil, err
	}
	if iterator.Last() {
		key = append([]byte{}, iterator.Key()[len(span.Start):]...)
	}
	return key, iterator.Close()
}
