package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// The key table is an open-addressing table from a key to its row. A slot is 0, or a 16-bit tag of the key's hash above
// the row. A lookup of an absent key usually reads one block, and that of a present key one more.
const (
	slotBytes = 4
	// probeBytes is the size and alignment of a lookup's reads.
	probeBytes = 128
)

// HashKey returns the hash that Reader.FindRow takes.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

// computeTableSize leaves a third of the slots empty.
func computeTableSize(keyCount int) int { return slotBytes * (keyCount*3/2 + 1) }

// locateSlot returns the offset of the first slot to probe, and the tag.
func locateSlot(tableSize int, hash uint64) (int, uint32) {
	index, _ := bits.Mul64(hash, uint64(tableSize/slotBytes))
	return slotBytes * int(index), max(1, uint32(uint16(hash)))
}

// FindRow returns the row with key, whose HashKey is hash, unless it is in excluded.
func (r *Reader) FindRow(key []byte, hash uint64, excluded Bitset) (int, bool) {
	table := &r.segment.keyTable
	size := int(table.size)
	offset, tag := locateSlot(size, hash)
	// The bound matters only for a malformed table without an empty slot.
	for remainingBytes := size; remainingBytes > 0; {
		slots := table.read(r, offset, min(probeBytes-offset%probeBytes, size-offset))
		if offset, remainingBytes = offset+len(slots), remainingBytes-len(slots); offset == size {
			offset = 0
		}
		for ; len(slots) >= slotBytes; slots = slots[slotBytes:] {
			slot := binary.LittleEndian.Uint32(slots)
			if slot == 0 {
				return 0, false
			}
			if row := int(uint16(slot)); slot>>16 == tag && !excluded.Contains(row) && bytes.Equal(r.GetKey(row), key) {
				return row, true
			}
		}
	}
	return 0, false
}

func writeKeyTable(out sectionWriter, keys *stringList) {
	table := out.allocateSection(computeTableSize(keys.getCount()))
	clear(table)
	for row := range keys.getCount() {
		offset, tag := locateSlot(len(table), HashKey(keys.get(row)))
		for binary.LittleEndian.Uint32(table[offset:]) != 0 {
			if offset += slotBytes; offset == len(table) {
				offset = 0
			}
		}
		binary.LittleEndian.PutUint32(table[offset:], tag<<16|uint32(row))
	}
}
