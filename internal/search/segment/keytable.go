package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// keyTable is an open-addressing table from a key to its row. A 4-byte slot is 0, or a 16-bit tag of the key's hash above the row.
// A lookup of an absent key usually reads one cache line, and that of a present key one more.
type keyTable []byte

const slotBytes = 4

// HashKey returns the hash that Segment.FindRow takes.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

// computeTableSize leaves a third of the slots empty.
func computeTableSize(keyCount int) int { return slotBytes * (keyCount*3/2 + 1) }

// locate returns the offset of the first slot to probe, and the tag.
func (t keyTable) locate(hash uint64) (int, uint32) {
	index, _ := bits.Mul64(hash, uint64(len(t)/slotBytes))
	return slotBytes * int(index), max(1, uint32(uint16(hash)))
}

func (t keyTable) findRow(keys *storedStrings, key []byte, hash uint64) (int, bool) {
	offset, tag := t.locate(hash)
	// The bound matters only for a damaged table without an empty slot.
	for range len(t) / slotBytes {
		slot := binary.LittleEndian.Uint32(t[offset:])
		if slot == 0 {
			break
		}
		if row := int(uint16(slot)); slot>>16 == tag && bytes.Equal(keys.get(row), key) {
			return row, true
		}
		offset = t.advance(offset)
	}
	return 0, false
}

func (t keyTable) advance(offset int) int {
	if offset += slotBytes; offset < len(t) {
		return offset
	}
	return 0
}

func writeKeyTable(out *wire.Writer, keys *stringList) {
	table := keyTable(extend(out, computeTableSize(keys.getCount())))
	clear(table)
	for row := range keys.getCount() {
		offset, tag := table.locate(HashKey(keys.get(row)))
		for binary.LittleEndian.Uint32(table[offset:]) != 0 {
			offset = table.advance(offset)
		}
		binary.LittleEndian.PutUint32(table[offset:], tag<<16|uint32(row))
	}
}
