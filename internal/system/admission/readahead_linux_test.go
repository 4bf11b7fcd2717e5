package admission

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// openUncachedFile returns a file of random contents, whose size is not aligned, and of which no page is cached.
func openUncachedFile(t *testing.T, fs vfs.FS) (*readaheadFile, []byte) {
	contents, path := make([]byte, 16*windowBytes+1234), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	requireNoError(t, os.WriteFile(path, contents, 0o600))
	file, err := fs.Open(path, vfs.RandomReadsOption)
	requireNoError(t, err)
	requireNoError(t, errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)))
	opened := file.(*readaheadFile)
	opened.mapOnce.Do(opened.createMapping)
	return opened, contents
}

func TestScanLeavesNothingInThePageCache(t *testing.T) {
	const blockBytes = 9001
	file, expected := openUncachedFile(t, NewReadaheadFS(vfs.Default, 4*windowBytes))
	defer file.Close()
	if _, err := readDirect(file.Fd(), file.fs.freeBuffers[0], 0); err != nil || file.isCached(0, 1) {
		t.Skip("the file system of the temporary directory has no O_DIRECT, or is in memory")
	}
	actual := make([]byte, len(expected))
	for offset, prefetchedEnd := 0, minRunBytes+blockBytes; offset < len(actual); offset += blockBytes {
		if offset+blockBytes >= prefetchedEnd {
			requireNoError(t, file.Prefetch(int64(offset), windowBytes))
			prefetchedEnd = offset + windowBytes
		}
		_, err := file.ReadAt(actual[offset:min(offset+blockBytes, len(actual))], int64(offset))
		requireNoError(t, err)
	}
	if !bytes.Equal(actual, expected) {
		t.Fatal("the scan returned other bytes than the file has")
	}
	for offset := int64(2 * minRunBytes); offset < int64(len(expected)); offset += directAlignment {
		if file.isCached(offset, offset+1) {
			t.Fatalf("the page at offset %d is cached", offset)
		}
	}
	_, err := file.ReadAt(actual, 0)
	requireNoError(t, err)
	_, err = file.ReadAt(actual[:minRunBytes], 0)
	if requireNoError(t, errors.Join(err, file.Prefetch(minRunBytes, windowBytes))); file.hasWindows.Load() {
		t.Fatal("a scan reads cached pages from the disk")
	}
}

func TestSortedLookupsReadOnlyTheirBlocks(t *testing.T) {
	const strideBytes = 32 * directAlignment
	file, contents := openUncachedFile(t, NewReadaheadFS(vfs.Default, 4*windowBytes))
	defer file.Close()
	block := make([]byte, directAlignment)
	for offset := int64(0); offset+strideBytes < int64(len(contents)); offset += strideBytes {
		requireNoError(t, file.Prefetch(offset, windowBytes))
		_, err := file.ReadAt(block, offset)
		if requireNoError(t, err); file.hasWindows.Load() {
			t.Fatalf("the lookup at offset %d has read a window", offset)
		}
	}
}

func TestConcurrentScansReadRightBytesWithTooFewWindows(t *testing.T) {
	const windowCount = 3
	file, contents := openUncachedFile(t, NewReadaheadFS(vfs.Default, windowCount*windowBytes))
	var scans sync.WaitGroup
	for seed := range uint64(8) {
		scans.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 100 {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				offset := random.IntN(len(contents))
				var err error
				for end := offset + random.IntN(2*windowBytes); offset < end && err == nil; {
					_ = file.Prefetch(int64(offset), windowBytes>>random.IntN(3))
					var count int
					block := make([]byte, 1+random.IntN(70_000))
					count, err = file.ReadAt(block, int64(offset))
					expected := contents[offset:min(offset+len(block), len(contents))]
					if !bytes.Equal(block[:count], expected) || (count < len(block)) != errors.Is(err, io.EOF) {
						t.Errorf("a read of %d bytes at %d returned %d bytes that differ: %v",
							len(block), offset, count, err)
						return
					}
					offset += count
				}
			}
		})
	}
	scans.Wait()
	if requireNoError(t, file.Close()); len(file.fs.freeBuffers) != windowCount {
		t.Fatalf("%d of %d buffers are free after Close", len(file.fs.freeBuffers), windowCount)
	}
}
