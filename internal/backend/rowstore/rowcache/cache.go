// Package rowcache keeps recently written values in a fixed amount of memory.
// It allocates nothing per entry, and the garbage collector neither scans nor counts its memory.
package rowcache

import (
	"bytes"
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
	bytesPerSlot = 128
	// An entry is a header, the key and the value, padded to a multiple of entryAlignment.
	headerBytes    = uint64(unsafe.Sizeof(header{}))
	entryAlignment = 32
	// A slot is a tag from the key's hash, above the entry's offset divided by entryAlignment. Offsets never wrap.
	offsetMask = 1<<48 - 1
	// maxMovedCount bounds the entries that one Put moves to make room.
	maxMovedCount = 32
)

type header struct {
	namespace  uint64
	entryBytes uint32
	valueBytes uint32
	keyBytes   uint32
	// isReused is set if the key was written again since the entry was added or moved. Padding and replaced entries lack it.
	isReused bool
}

// Cache maps a namespace and key to a value. It is safe for concurrent use.
//
// Each partition is a ring of entries. When the oldest entry was written again since it was added, it is moved to the end,
// and otherwise evicted. Its slot then stays in the index for a while, which lets Offer recognize a key that returns.
type Cache struct {
	memory     []byte
	partitions [partitionCount]partition
	prefaults  sync.WaitGroup
}

type partition struct {
	mutex sync.Mutex
	slots []uint64
	ring  []byte
	// start and end are the offsets of the oldest and of the next entry. They only rise, from far above the empty slot's 0.
	start, end uint64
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
		p.ring, p.start, p.end = own[:ringBytes], uint64(8*ringBytes), uint64(8*ringBytes)
		p.slots = unsafe.Slice((*uint64)(unsafe.Pointer(&own[ringBytes])), slotCount)
	}
	return cache, nil
}

// Close frees the memory. No other call may run during or after it.
func (c *Cache) Close() error {
	c.prefaults.Wait()
	return unix.Munmap(c.memory)
}

// Get appends the key's value to dst, and reports whether the cache has it.
func (c *Cache) Get(dst []byte, namespace uint64, key []byte) ([]byte, bool) {
	hash := xxh3.HashSeed(key, namespace)
	p := &c.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, entry := p.find(hash, namespace, key)
	if entry == nil {
		return dst, false
	}
	return append(dst, entry.getData()[len(key):][:entry.valueBytes]...), true
}

// Has reports whether the cache has the key.
func (c *Cache) Has(namespace uint64, key []byte) bool {
	hash := xxh3.HashSeed(key, namespace)
	p := &c.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, entry := p.find(hash, namespace, key)
	return entry != nil
}

// Remove evicts the key's value.
func (c *Cache) Remove(namespace uint64, key []byte) {
	hash := xxh3.HashSeed(key, namespace)
	p := &c.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.start == p.end {
		return
	}
	if slot, entry := p.find(hash, namespace, key); entry != nil {
		*slot, entry.isReused = 0, false
	}
}

// Put replaces or adds the key's value. A value too large for the cache only evicts the previous one.
func (c *Cache) Put(namespace uint64, key, value []byte) { c.store(namespace, key, value, true) }

// Offer is Put, but once the cache is filling up, it adds only a key that was put or offered recently.
// Keys that are written once then evict nothing.
func (c *Cache) Offer(namespace uint64, key, value []byte) { c.store(namespace, key, value, false) }

func (c *Cache) store(namespace uint64, key, value []byte, addsUnknownKey bool) {
	hash := xxh3.HashSeed(key, namespace)
	p := &c.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot, entry := p.find(hash, namespace, key)
	size, ringBytes := (headerBytes+uint64(len(key)+len(value))+entryAlignment-1)&^(entryAlignment-1), uint64(len(p.ring))
	if entry != nil {
		if size <= uint64(entry.entryBytes) {
			entry.isReused, entry.valueBytes = true, uint32(len(value))
			copy(entry.getData()[len(key):], value)
			return
		}
		entry.isReused = false
	}
	isKnown := p.recordKey(slot, hash) || entry != nil
	if size > ringBytes/4 || !isKnown && !addsUnknownKey && p.end-p.start > ringBytes/2 {
		return
	}
	if p.prefaulted < ringBytes && p.end%ringBytes+size+prefaultBytes/2 > p.prefaulted {
		c.prefault(p)
	}
	p.makeRoom(size)
	isReused := entry != nil
	entry = p.getEntry(p.end)
	*entry = header{namespace: namespace, entryBytes: uint32(size), valueBytes: uint32(len(value)), keyBytes: uint32(len(key)), isReused: isReused}
	copy(entry.getData()[copy(entry.getData(), key):], value)
	*slot = hash&^offsetMask | p.end/entryAlignment
	p.end += size
}

// Remember is Offer without a value. It reports whether the key is not cached, and was offered recently.
func (c *Cache) Remember(namespace uint64, key []byte) bool {
	hash := xxh3.HashSeed(key, namespace)
	p := &c.partitions[hash%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot, entry := p.find(hash, namespace, key)
	return entry == nil && p.recordKey(slot, hash)
}

// recordKey makes slot name no entry, but the key with hash. It reports whether slot had a recent record of that key.
func (p *partition) recordKey(slot *uint64, hash uint64) bool {
	isKnown := *slot&^offsetMask == hash&^offsetMask && (*slot&offsetMask)*entryAlignment+uint64(len(p.ring)) > p.start
	*slot = hash&^offsetMask | (p.start/entryAlignment - 1)
	return isKnown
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

func (p *partition) getEntry(offset uint64) *header {
	return (*header)(unsafe.Pointer(&p.ring[offset%uint64(len(p.ring))]))
}

func (h *header) getBytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(h)), h.entryBytes) }

func (h *header) getData() []byte { return h.getBytes()[headerBytes:] }

// find returns the key's slot and entry. If there is no entry, the slot is the key's last one or else the bucket's oldest.
func (p *partition) find(hash, namespace uint64, key []byte) (*uint64, *header) {
	first := uint64(uint32(hash>>8)) * uint64(len(p.slots)/bucketSlots) >> 32 * bucketSlots
	bucket := p.slots[first : first+bucketSlots]
	oldest := &bucket[0]
	var evicted *uint64
	for i := range bucket {
		slot, offset := &bucket[i], (bucket[i]&offsetMask)*entryAlignment
		switch {
		case *slot&^offsetMask != hash&^offsetMask:
		case offset < p.start:
			evicted = slot
		default:
			if entry := p.getEntry(offset); entry.namespace == namespace && bytes.Equal(entry.getData()[:entry.keyBytes], key) {
				return slot, entry
			}
		}
		if *slot&offsetMask < *oldest&offsetMask {
			oldest = slot
		}
	}
	if evicted != nil {
		return evicted, nil
	}
	return oldest, nil
}

// makeRoom frees size contiguous bytes at end.
func (p *partition) makeRoom(size uint64) {
	ringBytes := uint64(len(p.ring))
	for movedCount := 0; ; {
		free, contiguous := ringBytes-(p.end-p.start), ringBytes-p.end%ringBytes
		switch {
		case free >= size && contiguous >= size:
			return
		case free >= contiguous:
			*p.getEntry(p.end) = header{entryBytes: uint32(contiguous)}
			p.end += contiguous
			continue
		}
		// The free bytes lie directly before the oldest entry, so that fits at end.
		oldest, offset := p.getEntry(p.start), p.start
		entryBytes := uint64(oldest.entryBytes)
		var slot *uint64
		if oldest.isReused && movedCount < maxMovedCount {
			key := oldest.getData()[:oldest.keyBytes]
			slot, _ = p.find(xxh3.HashSeed(key, oldest.namespace), oldest.namespace, key)
		}
		if p.start += entryBytes; slot != nil && (*slot&offsetMask)*entryAlignment == offset {
			oldest.isReused = false
			copy(p.ring[p.end%ringBytes:], oldest.getBytes())
			*slot = *slot&^offsetMask | p.end/entryAlignment
			p.end, movedCount = p.end+entryBytes, movedCount+1
		}
	}
}
