// Package block reads immutable files in checksummed blocks, through a cache of bounded size.
// It returns no byte from a file before the checksum of its block has matched.
package block

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// Size is the number of bytes that one checksum covers. A smaller read would still cost the disk a whole page.
const Size = 4096

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// File is an immutable file.
type File interface {
	io.ReaderAt
	GetPath() string
}

// Source is a range of a File, with the checksums of its blocks.
type Source struct {
	file      File
	start     int64
	size      int
	checksums []byte
	cache     *Cache
	// firstTag plus a block's number identifies the block in this process. No tag is 0.
	firstTag uint64
}

var lastTag atomic.Uint64

func countBlocks(byteCount int) int { return (byteCount + Size - 1) / Size }

// ComputeChecksumsSize returns the length of the checksums of byteCount bytes.
func ComputeChecksumsSize(byteCount int) int { return checksumBytes * countBlocks(byteCount) }

// AppendChecksums appends the checksum of each block of data.
func AppendChecksums(dst, data []byte) []byte {
	for contents := range slices.Chunk(data, Size) {
		dst = binary.LittleEndian.AppendUint32(dst, crc32.Checksum(contents, castagnoli))
	}
	return dst
}

// NewSource returns the size bytes of file from start on. It retains checksums, which are from AppendChecksums.
func (c *Cache) NewSource(file File, start int64, size int, checksums []byte) Source {
	blockCount := uint64(countBlocks(size))
	firstTag := lastTag.Add(blockCount) - blockCount + 1
	return Source{file: file, start: start, size: size, checksums: checksums, cache: c, firstTag: firstTag}
}

// EvictBlocks frees the cache's copies of the source's blocks for other sources.
func (s *Source) EvictBlocks() {
	for number := range countBlocks(s.size) {
		s.cache.removeBlock(s.firstTag + uint64(number))
	}
}

var errUnreadable = failure.New(failure.Corrupt, "the file is unreadable")

// ReadUnverified fills target from file, for a caller that verifies the bytes itself.
func ReadUnverified(file File, target []byte, offset int64) error {
	if count, err := file.ReadAt(target, offset); count < len(target) {
		return fmt.Errorf("%w: %d bytes at offset %d: %w", errUnreadable, len(target), offset, err)
	}
	return nil
}

// ReadError is the value of the panic that a failed read causes. Reads are as frequent as array accesses, and
// no caller can continue after a failure, so it is recovered once per operation. It wraps a Corrupt error.
type ReadError struct{ error }

func (e ReadError) Unwrap() error { return e.error }

// readBlocks fills target with whole blocks from number first on, and verifies them.
func (s *Source) readBlocks(target []byte, first int) {
	err := ReadUnverified(s.file, target, s.start+int64(first)*Size)
	for number := first; len(target) > 0 && err == nil; number++ {
		contents := target[:min(Size, len(target))]
		actual := crc32.Checksum(contents, castagnoli)
		if expected := binary.LittleEndian.Uint32(s.checksums[checksumBytes*number:]); actual != expected {
			err = failure.New(failure.Corrupt, "the block at offset %d has checksum %08x; expected %08x",
				s.start+int64(number)*Size, actual, expected)
		}
		target = target[len(contents):]
	}
	if err != nil {
		panic(ReadError{fmt.Errorf("read %s: %w", s.file.GetPath(), err)})
	}
}
