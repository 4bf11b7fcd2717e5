package search

import (
	"bytes"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	arenaBlockBytes = 64 << 10
	// A memtable is also full at maxMeanRowBytes for each row of its capacity, but not below minMemtableBytes.
	maxMeanRowBytes, minMemtableBytes = 192, 8 << 20
	minMemtableRows, maxMemtableRows  = 16 << 10, 60 << 10
	// The partitions' active memtables take about memtablePercent of the memory, at memtableRowBytes with their blocks.
	memtablePercent, memtableRowBytes = 10, 400
)

// computeMemtableRows uses the memory that there is, because each factor of mergeFanIn saves a rewrite of every change.
func computeMemtableRows(memoryBytes int64, partitionCount int) int {
	rowCount := memoryBytes * memtablePercent / 100 / int64(partitionCount) / memtableRowBytes
	return int(min(max(rowCount, minMemtableRows), maxMemtableRows))
}

// memtable holds recent rows and tombstones in order of arrival. It only grows, so a view keeps a prefix of rows.
type memtable struct {
	rows []change.Row
	// prefixes has readPrefix of each row's key. It has its full length from the start, so that views can read it.
	prefixes []uint64
	// slots is an open-addressing table from a key to its latest row: 16 bits of the hash above the row's number plus one.
	slots     []uint32
	arena     []byte
	byteCount int

	// blocks has an entry, or nil, for every blockRows rows. Queries use these fields without the partition's mutex.
	blocks     []atomic.Pointer[memtableBlock]
	blockRows  int
	blockMutex sync.Mutex
}

// newMemtable returns a memtable for fewer than 65,536 rows.
func newMemtable(capacity int) *memtable {
	blockRows := min(max(4, capacity/minBlocksPerMemtable), maxBlockRows)
	return &memtable{
		rows: make([]change.Row, 0, capacity), slots: make([]uint32, 2<<bits.Len(uint(capacity-1))),
		prefixes: make([]uint64, capacity),
		blocks:   make([]atomic.Pointer[memtableBlock], capacity/blockRows+1), blockRows: blockRows,
	}
}

func (m *memtable) isFull() bool {
	return len(m.rows) == cap(m.rows) || m.byteCount >= max(minMemtableBytes, maxMeanRowBytes*cap(m.rows))
}

// findSlot returns the slot of key, or the empty one where it belongs.
func (m *memtable) findSlot(key []byte, hash uint64) *uint32 {
	mask := uint64(len(m.slots) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		if slot := m.slots[i]; slot == 0 || slot>>16 == uint32(hash>>48) && bytes.Equal(m.rows[uint16(slot)-1].Key, key) {
			return &m.slots[i]
		}
	}
}

func (m *memtable) findRow(key []byte, hash uint64) (int, bool) {
	slot := *m.findSlot(key, hash)
	return int(uint16(slot)) - 1, slot != 0
}

// add copies row.
func (m *memtable) add(row change.Row, hash uint64) {
	size := len(row.Key) + len(row.Value)
	if size > cap(m.arena)-len(m.arena) {
		m.arena = make([]byte, 0, max(size, arenaBlockBytes))
	}
	m.arena = append(append(m.arena, row.Key...), row.Value...)
	stored := m.arena[len(m.arena)-size:]
	row.Key, row.Value = stored[:len(row.Key)], stored[len(row.Key):]
	m.prefixes[len(m.rows)] = readPrefix(row.Key)
	m.rows, m.byteCount = append(m.rows, row), m.byteCount+size
	*m.findSlot(row.Key, hash) = uint32(hash>>48)<<16 | uint32(len(m.rows))
}
