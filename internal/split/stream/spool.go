package stream

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var errSpoolFull = errors.New("the spool is full")

// spool stores blocks in the fixed-size slots of one unlinked file, which is open only while a slot is in use.
// The index and the checksums stay in memory, so the file has no format, is never synced, and leaves nothing after a crash.
// It allows one write at a time, beside any number of reads.
type spool struct {
	directory string
	slotBytes int
	slotLimit int

	mutex     sync.Mutex
	file      *os.File
	slotCount int
	freeSlots []int
}

// extent locates one block. The zero extent holds nothing.
type extent struct {
	file     *os.File
	slots    []int
	length   int
	checksum uint64
}

func (s *spool) getUsedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return int64(s.slotCount-len(s.freeSlots)) * int64(s.slotBytes)
}

// allocate reserves slots for length bytes. The result has no file if the spool was empty.
func (s *spool) allocate(length int) (extent, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := (length + s.slotBytes - 1) / s.slotBytes
	if s.slotCount-len(s.freeSlots)+count > s.slotLimit {
		return extent{}, errSpoolFull
	}
	reusedFrom := max(len(s.freeSlots)-count, 0)
	slots := slices.Clone(s.freeSlots[reusedFrom:])
	s.freeSlots = s.freeSlots[:reusedFrom]
	for ; len(slots) < count; s.slotCount++ {
		slots = append(slots, s.slotCount)
	}
	return extent{file: s.file, slots: slots, length: length}, nil
}

func (s *spool) createFile() (*os.File, error) {
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(s.directory, "spool-")
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	s.file = file
	s.mutex.Unlock()
	return file, os.Remove(file.Name())
}

func (s *spool) write(data []byte) (extent, error) {
	written, err := s.allocate(len(data))
	if err == nil && written.file == nil {
		written.file, err = s.createFile()
	}
	if err == nil {
		written.checksum = xxh3.Hash(data)
		err = s.transfer(written.slots, data, written.file.WriteAt)
	}
	if err != nil {
		s.free(written)
		return extent{}, err
	}
	return written, nil
}

// read returns the bytes of stored, reusing the capacity of buffer.
func (s *spool) read(stored extent, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], stored.length)[:stored.length]
	if err := s.transfer(stored.slots, buffer, stored.file.ReadAt); err != nil {
		return buffer, fmt.Errorf("read the spool: %w", err)
	}
	if xxh3.Hash(buffer) != stored.checksum {
		return buffer, failure.New(failure.Corrupt, "the spool block in slot %d fails its checksum", stored.slots[0])
	}
	return buffer, nil
}

func (s *spool) transfer(slots []int, data []byte, transferAt func([]byte, int64) (int, error)) error {
	for i, slot := range slots {
		part := data[i*s.slotBytes : min((i+1)*s.slotBytes, len(data))]
		if _, err := transferAt(part, int64(slot)*int64(s.slotBytes)); err != nil {
			return err
		}
	}
	return nil
}

// free releases the slots of stored. It does not block.
func (s *spool) free(stored extent) {
	if len(stored.slots) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeSlots = append(s.freeSlots, stored.slots...)
	if len(s.freeSlots) < s.slotCount {
		return
	}
	if file := s.file; file != nil {
		// Closing frees gigabytes of page cache, which is slow. The contents are obsolete, so an error loses nothing.
		go func() { _ = file.Close() }()
	}
	s.file, s.slotCount, s.freeSlots = nil, 0, nil
}
