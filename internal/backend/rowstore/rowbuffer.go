package rowstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// extent is a part of rowBuffer.data.
type extent struct{ start, end int }

func (e extent) isEmpty() bool { return e.start == e.end }

// bufferedRow is the net change to one key. The commit stores the first of delta and stored that is not empty.
type bufferedRow struct {
	key extent
	// stored is the whole row or tombstone, which includes delta. Beside a delta it only saves a lookup, and may be empty.
	stored, delta extent
	// deletesDelta means that the live layer may have a delta that stored supersedes.
	deletesDelta bool
}

// rowBuffer is the changed rows of a writeBuffer. It has no pointer per row, so the garbage collector does not scan it.
type rowBuffer struct {
	data []byte
	rows []bufferedRow
	// indexes maps a key's hash, or the next free number after a collision, to an index in rows.
	indexes    map[uint64]int
	highestKey extent
	order      []sortedRow
	// compactedBytes is the length of data after the last compactData.
	compactedBytes int
}

// sortedRow is an index in rows, with the first 8 bytes of its key.
type sortedRow struct {
	prefix uint64
	index  int
}

func (b *rowBuffer) getBytes(part extent) []byte { return b.data[part.start:part.end] }

func (b *rowBuffer) appendBytes(data []byte) extent {
	start := len(b.data)
	b.data = append(b.data, data...)
	return extent{start, len(b.data)}
}

// compactData drops the bytes that later changes have replaced, if data has minBytes and has doubled since it last did.
// So the size of data depends on the rows' net changes, and not on how often they were changed.
func (b *rowBuffer) compactData(minBytes int) {
	if len(b.data) <= max(minBytes, 2*b.compactedBytes) {
		return
	}
	previous := b.data
	b.data = make([]byte, 0, minBytes)
	movePart := func(part extent) extent { return b.appendBytes(previous[part.start:part.end]) }
	b.highestKey = movePart(b.highestKey)
	for i := range b.rows {
		row := &b.rows[i]
		row.key, row.stored, row.delta = movePart(row.key), movePart(row.stored), movePart(row.delta)
	}
	b.compactedBytes = len(b.data)
}

// findRow returns the row with key, or nil and the map key at which to add it.
func (b *rowBuffer) findRow(key []byte) (*bufferedRow, uint64) {
	for hash := xxh3.Hash(key); ; hash++ {
		index, found := b.indexes[hash]
		if !found {
			return nil, hash
		}
		if row := &b.rows[index]; bytes.Equal(b.getBytes(row.key), key) {
			return row, hash
		}
	}
}

func (b *rowBuffer) addRow(key []byte, hash uint64) *bufferedRow {
	row := bufferedRow{key: b.appendBytes(key)}
	if bytes.Compare(key, b.getBytes(b.highestKey)) > 0 {
		b.highestKey = row.key
	}
	b.indexes[hash], b.rows = len(b.rows), append(b.rows, row)
	return &b.rows[len(b.rows)-1]
}

// writeToBatch adds the rows and then the deltas, each in key order.
// The memtable then starts each search from the previous key instead of from its root.
func (b *rowBuffer) writeToBatch(batch *pebble.Batch, group uint32) {
	b.order = b.order[:0]
	for i := range b.rows {
		var prefix [8]byte
		copy(prefix[:], b.getBytes(b.rows[i].key))
		b.order = append(b.order, sortedRow{binary.BigEndian.Uint64(prefix[:]), i})
	}
	slices.SortFunc(b.order, func(x, y sortedRow) int {
		if x.prefix != y.prefix {
			return cmp.Compare(x.prefix, y.prefix)
		}
		return bytes.Compare(b.getBytes(b.rows[x.index].key), b.getBytes(b.rows[y.index].key))
	})
	var key []byte
	for _, sorted := range b.order {
		if row := &b.rows[sorted.index]; row.delta.isEmpty() && !row.stored.isEmpty() {
			key = appendLiveKey(key[:0], rowSpace, group, b.getBytes(row.key))
			_ = batch.Set(key, b.getBytes(row.stored), nil)
		}
	}
	for _, sorted := range b.order {
		row := &b.rows[sorted.index]
		if key = appendLiveKey(key[:0], deltaSpace, group, b.getBytes(row.key)); !row.delta.isEmpty() {
			_ = batch.Merge(key, b.getBytes(row.delta), nil)
		} else if row.deletesDelta {
			_ = batch.Delete(key, nil)
		}
	}
}

// reset empties the buffer, and keeps its memory unless that is above maxRetainedBytes.
func (b *rowBuffer) reset(maxRetainedBytes int) {
	if b.indexes == nil || cap(b.data) > maxRetainedBytes {
		*b = rowBuffer{indexes: map[uint64]int{}}
	}
	b.data, b.rows, b.highestKey, b.compactedBytes = b.data[:0], b.rows[:0], extent{}, 0
	clear(b.indexes)
}
