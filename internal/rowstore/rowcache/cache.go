// Package rowcache keeps the most recently written values in a fixed amount of memory.
// It allocates nothing per entry, and the garbage collector neither scans nor counts its memory.
package rowcache

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const (
	partitionCount = 8
	// prefaultBytes is the size of a huge page.
	prefaultBytes = 2 << 20
	// bucketSlots is the number of index slots in one cache line.
	bucketSlots = 8
	// bytesPerSlot sizes the index for entries of about this many bytes or more.
	bytesPerSlot = 96
	// An entry is: namespace (8) | key length (4) | value length (4) | key | value, padded to a multiple of entryAlignment.
	entryHeaderBytes = 16
	entryAlignment   = 64
	// A slot is a tag from the key's hash, above the entry's offset divided by 8. Offsets never wrap: 2^48 slots address 2 PiB.
	offsetBits = 48
	offsetMask = 1<<offsetBits - 1
)

// Cache maps a namespace and key to a value. It evicts roughly in order of Put, and is safe for concurrent use.
type Cache struct {
	memory     []byte
	partitions [partitionCount]partition
	prefaults  sync.WaitGroup
}

type partition struct {
	mutex sync.Mutex
	slots []uint64
	ring  []byte
	// end is the offset of the next entry. An offset is valid until end is len(ring) past it, and offset 0 never is.
	end uint64
	// prefaulted is how much of ring has been or is being touched.
	prefaulted uint64
	_          [64]byte
}

// New returns a Cache of about byteCount bytes.
func New(byteCount int) (*Cache, error) {
	ringBytes := max(byteCount/partitionCount*bytesPerSlot/(bytesPerSlot+8), 4096) &^ 63
	slotCount := ringBytes / bytesPerSlot / bucketSlots * bucketSlots
	partitionBytes := ringBytes + 8*slotCount
	memory, err := unix.Mmap(-1, 0, partitionCount*partitionBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for the row cache: %w", byteCount, err)
	}
	adviseHugePages(memory)
	cache := &Cache{memory: memory}
	for i := range cache.partitions {
		p, own := &cache.partitions[i], memory[i*partitionBytes:]
		p.ring, p.end = own[:ringBytes], uint64(2*ringBytes)
		p.slots = unsafe.Slice((*uint64)(unsafe.Pointer(&own[ringBytes])), slotCount)
	}
	return cache, nil
}

// Close frees the memory. No other call may run during or after it.
func (c *Cache) Close() error {
	c.prefaults.Wait()
	return unix.Munmap(c.memory)
}

// prefault touches the next part of the ring in the background. The first touch of a huge page
// can take 10 ms in a virtual machine, which a write should not wait for.
func (c *Cache) prefault(p *partition) {
	part := p.ring[p.prefaulted:min(p.prefaulted+prefaultBytes, uint64(len(p.ring)))]
	p.prefaulted += uint64(len(part))
	c.prefaults.Go(func() {
		for offset := 0; offset < len(part); offset += 4096 {
			// Adding zero is a write that cannot disturb a concurrent Put.
			atomic.AddUint32((*uint32)(unsafe.Pointer(&part[offset])), 0)
		}
	})
}

// locate returns the partition, bucket and tag of a key.
func (c *Cache) locate(namespace uint64, key []byte) (*partition, []uint64, uint64) {
	hash := xxh3.HashSeed(key, namespace)
	p := &c.partitions[hash%partitionCount]
	first := uint64(uint32(hash>>8)) * uint64(len(p.slots)/bucketSlots) >> 32 * bucketSlots
	return p, p.slots[first : first+bucketSlots], hash &^ offsetMask
}

// find returns the index in bucket of the key's slot and its value, or -1.
func (p *partition) find(bucket []uint64, tag, namespace uint64, key []byte) (int, []byte) {
	for i, slot := range bucket {
		offset := (slot & offsetMask) * 8
		if slot&^offsetMask != tag || p.end-offset > uint64(len(p.ring)) {
			continue
		}
		entry := p.ring[offset%uint64(len(p.ring)):]
		keyEnd := entryHeaderBytes + binary.LittleEndian.Uint32(entry[8:])
		if binary.LittleEndian.Uint64(entry) == namespace && bytes.Equal(entry[entryHeaderBytes:keyEnd], key) {
			return i, entry[keyEnd : keyEnd+binary.LittleEndian.Uint32(entry[12:])]
		}
	}
	return -1, nil
}

// Get appends the key's value to dst, and reports whether the cache has it.
func (c *Cache) Get(dst []byte, namespace uint64, key []byte) ([]byte, bool) {
	p, bucket, tag := c.locate(namespace, key)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, value := p.find(bucket, tag, namespace, key)
	return append(dst, value...), index >= 0
}

func getEntryBytes(keyBytes, valueBytes int) uint64 {
	return uint64(entryHeaderBytes+keyBytes+valueBytes+entryAlignment-1) &^ (entryAlignment - 1)
}

// Put replaces the key's value. An entry too large for the cache only evicts the previous value.
func (c *Cache) Put(namespace uint64, key, value []byte) {
	p, bucket, tag := c.locate(namespace, key)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index, _ := p.find(bucket, tag, namespace, key)
	size, ringBytes := getEntryBytes(len(key), len(value)), uint64(len(p.ring))
	if index < 0 {
		index = 0
		for i, slot := range bucket {
			if slot&offsetMask < bucket[index]&offsetMask {
				index = i
			}
		}
	} else if offset := (bucket[index] & offsetMask) * 8; p.end-offset < ringBytes*3/4 {
		// Overwriting an entry that is not near eviction leaves no garbage, and touches memory that was just read.
		if entry := p.ring[offset%ringBytes:]; size <= getEntryBytes(len(key), int(binary.LittleEndian.Uint32(entry[12:]))) {
			binary.LittleEndian.PutUint32(entry[12:], uint32(len(value)))
			copy(entry[entryHeaderBytes+len(key):], value)
			return
		}
	}
	if size > ringBytes/4 {
		bucket[index] = 0
		return
	}
	start := p.end % ringBytes
	if start+size > ringBytes {
		p.end, start = p.end+ringBytes-start, 0
	}
	if p.prefaulted < ringBytes && start+size+prefaultBytes/2 > p.prefaulted {
		c.prefault(p)
	}
	entry := p.ring[start:]
	binary.LittleEndian.PutUint64(entry, namespace)
	binary.LittleEndian.PutUint32(entry[8:], uint32(len(key)))
	binary.LittleEndian.PutUint32(entry[12:], uint32(len(value)))
	copy(entry[entryHeaderBytes+copy(entry[entryHeaderBytes:], key):], value)
	bucket[index] = tag | p.end/8
	p.end += size
}
