package history

import (
	"math"
	"math/bits"
	"sync/atomic"
)

// Model holds the contents that every copy must have once the clients have stopped and the sinks have caught up.
// It has a row only for each key with an operation, which is a few percent of a large table.
type Model struct {
	table Table
	log   *Log
	// recordedKeys is a bitmap of the keys with an operation, and ranks has the number of them before each word.
	recordedKeys []uint64
	ranks        []uint32
	// rows and hasOpaqueVersion are indexed by rank. The zero modelRow is the key's initial state.
	rows []modelRow
	// hasOpaqueVersion is set for a key whose final version may differ between the copies.
	hasOpaqueVersion []bool
	// versionDigests has, for each block of keys, the keyBlock.versionDigest of the first copy that was finished.
	versionDigests []atomic.Uint64
}

type modelRow struct {
	value   Value
	version atomic.Uint64
}

// deletedValue marks a key whose last write was a delete.
var deletedValue = Value{Last: math.MaxUint32}

// newModel takes the result of partitionLog.
func newModel(table Table, log *Log, partitions [][]uint64) *Model {
	wordCount := table.KeyCount/64 + 1
	m := &Model{
		table: table, log: log, recordedKeys: make([]uint64, wordCount), ranks: make([]uint32, wordCount),
		versionDigests: make([]atomic.Uint64, table.KeyCount/keyBlockLength+1),
	}
	for _, entries := range partitions {
		for _, entry := range entries {
			if key := uint32(entry >> 32); key < table.KeyCount {
				m.recordedKeys[key/64] |= 1 << (key % 64)
			}
		}
	}
	var rowCount uint32
	for index, word := range m.recordedKeys {
		m.ranks[index], rowCount = rowCount, rowCount+uint32(bits.OnesCount64(word))
	}
	m.rows, m.hasOpaqueVersion = make([]modelRow, rowCount), make([]bool, rowCount)
	return m
}

// HasOperations reports whether the history says anything about key. If not, key never left its initial state.
func (m *Model) HasOperations(key uint32) bool {
	return key < m.table.KeyCount && m.recordedKeys[key/64]&(1<<(key%64)) != 0
}

// getRank returns the index in rows of a key with operations.
func (m *Model) getRank(key uint32) int {
	return int(m.ranks[key/64]) + bits.OnesCount64(m.recordedKeys[key/64]&(1<<(key%64)-1))
}

// setRow is safe for concurrent use with different keys.
func (m *Model) setRow(key uint32, state register, hasOpaqueVersion bool) {
	if !m.HasOperations(key) {
		return
	}
	rank := m.getRank(key)
	row := &m.rows[rank]
	row.value, m.hasOpaqueVersion[rank] = state.value, hasOpaqueVersion
	row.version.Store(uint64(state.version))
	if !state.present && (state.version != 0 || key < m.table.PreloadedCount) {
		row.value = deletedValue
	}
}

// Get returns the final contents of key, and whether the row exists.
func (m *Model) Get(key uint32) (Value, bool) {
	var value Value
	if m.HasOperations(key) {
		value = m.rows[m.getRank(key)].value
	}
	return value, value != deletedValue && (value != Value{} || key < m.table.PreloadedCount)
}

// describeWrite returns a clause with the record of the write with id, whose outcome tells a late write from a lost or
// repeated one. It is empty for the preloaded row, and for a write of another client machine.
func (m *Model) describeWrite(key, id uint32) string {
	if id == 0 || int(id) > m.log.Len() {
		return ""
	}
	if write := m.log.Get(id); write.Kind.IsWrite() && write.Key == key && write.Value.Last == id {
		return "; the row is from " + write.String()
	}
	return ""
}

// CountKeys returns the number of keys, present or not.
func (m *Model) CountKeys() uint32 { return m.table.KeyCount }
