package block

import "time"

const (
	recentBlockCount = 8
	minArenaBytes    = 4 << 10
	// maxRetainedBytes is the largest arena that outlives a Reset.
	maxRetainedBytes = 4 << 20
	// A read has waited for the disk if it takes minDiskLatency more than maxCopyTime for each block.
	minDiskLatency, maxCopyTime = 50 * time.Microsecond, 2 * time.Microsecond
)

// DiskUsage sums the reads that the page cache has not served.
type DiskUsage struct {
	ReadCount int
	WaitTime  time.Duration
}

// Reader copies bytes of Sources into an arena of its own. The zero value is ready for use by one goroutine.
type Reader struct {
	// BypassesCache is for bulk work, which reads each block once and must not evict what queries use.
	BypassesCache bool
	DiskUsage     DiskUsage

	arena     []byte
	usedBytes int
	// recentBlocks has the last single blocks that were read from a file, by tag modulo recentBlockCount.
	// Nearby small reads therefore cost one system call, also when the cache does not admit the block.
	recentTags   [recentBlockCount]uint64
	recentBlocks *[recentBlockCount][Size]byte
}

// GetMark returns the argument with which Rewind invalidates the results of later reads.
func (r *Reader) GetMark() int { return r.usedBytes }

// Rewind reuses the memory of the reads since GetMark returned mark.
func (r *Reader) Rewind(mark int) { r.usedBytes = mark }

// Reset reuses the memory of all reads.
func (r *Reader) Reset() {
	if r.usedBytes = 0; len(r.arena) > maxRetainedBytes {
		r.arena = nil
	}
}

// allocateBytes never moves earlier results. They keep the previous arena alive if it is replaced.
func (r *Reader) allocateBytes(size int) []byte {
	start := r.usedBytes
	if r.usedBytes += size; r.usedBytes > len(r.arena) {
		r.arena = make([]byte, max(minArenaBytes, r.usedBytes*3/2))
	}
	return r.arena[start:r.usedBytes:r.usedBytes]
}

// ReadBytes returns size verified bytes of source from offset on. It panics with a ReadError if it cannot.
func (r *Reader) ReadBytes(source *Source, offset, size int) []byte {
	if size == 0 {
		return []byte{}
	}
	number, start := offset/Size, offset%Size
	if start+size > Size {
		return r.readAdjacentBlocks(source, number, countBlocks(offset+size))[start : start+size : start+size]
	}
	target, tag := r.allocateBytes(size), source.firstTag+uint64(number)
	slot := tag % recentBlockCount
	if r.recentTags[slot] != tag {
		if !r.BypassesCache && source.cache.copyBlock(target, tag, start) {
			return target
		}
		r.readRecentBlock(source, number)
	}
	copy(target, r.recentBlocks[slot][start:])
	return target
}

func (r *Reader) readTimed(source *Source, target []byte, first int) {
	start := time.Now()
	source.readBlocks(target, first)
	if elapsed := time.Since(start); elapsed >= minDiskLatency+maxCopyTime*time.Duration(countBlocks(len(target))) {
		r.DiskUsage.ReadCount++
		r.DiskUsage.WaitTime += elapsed
	}
}

func (r *Reader) readRecentBlock(source *Source, number int) {
	if r.recentBlocks == nil {
		r.recentBlocks = new([recentBlockCount][Size]byte)
	}
	tag := source.firstTag + uint64(number)
	slot := tag % recentBlockCount
	contents := r.recentBlocks[slot][:min(Size, source.size-number*Size)]
	r.recentTags[slot] = 0 // A failed read leaves unverified bytes in the slot.
	r.readTimed(source, contents, number)
	if r.recentTags[slot] = tag; !r.BypassesCache {
		source.cache.offerBlock(tag, contents, singleBlockWeight)
	}
}

// readAdjacentBlocks returns the blocks from first up to end. Each sequence of misses costs one system call.
func (r *Reader) readAdjacentBlocks(source *Source, first, end int) []byte {
	target := r.allocateBytes(min(end*Size, source.size) - first*Size)
	if r.BypassesCache {
		source.readBlocks(target, first)
		return target
	}
	sliceBlocks := func(from, to int) []byte { return target[(from-first)*Size : min((to-first)*Size, len(target))] }
	firstMiss := first
	for number := first; number <= end; number++ {
		if number < end && !source.cache.copyBlock(sliceBlocks(number, number+1), source.firstTag+uint64(number), 0) {
			continue
		}
		if firstMiss < number {
			r.readTimed(source, sliceBlocks(firstMiss, number), firstMiss)
		}
		for missed := firstMiss; missed < number; missed++ {
			source.cache.offerBlock(source.firstTag+uint64(missed), sliceBlocks(missed, missed+1), adjacentBlockWeight)
		}
		firstMiss = number + 1
	}
	return target
}
