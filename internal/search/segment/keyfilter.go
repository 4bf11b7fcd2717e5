package segment

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// keyFilter is a Bloom filter that keeps the five bits of a key in one 64-bit word, so a probe is one load.
type keyFilter []byte

// keysPerFilterWord gives 16 bits per key, and about 0.5% false positives.
const keysPerFilterWord = 4

// HashKey returns the hash that Segment.FindRow takes.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

func computeFilterSize(keyCount int) int { return 8 * (keyCount/keysPerFilterWord + 1) }

func (f keyFilter) locate(hash uint64) (word []byte, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/8))
	return f[8*index:], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f keyFilter) mayContain(hash uint64) bool {
	word, mask := f.locate(hash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}

func writeKeyFilter(out *wire.Writer, keys *stringList) {
	filter := keyFilter(extend(out, computeFilterSize(keys.getCount())))
	clear(filter)
	for i := range keys.getCount() {
		word, mask := filter.locate(HashKey(keys.get(i)))
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
	}
}
