package block

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// sourceStart makes the blocks start within a page, as those of a file's second segment do.
const sourceStart = 100

type memoryFile struct {
	data      []byte
	readBytes atomic.Int64
}

func (f *memoryFile) GetPath() string { return "memory" }

func (f *memoryFile) ReadAt(target []byte, offset int64) (int, error) {
	f.readBytes.Add(int64(len(target)))
	return bytes.NewReader(f.data).ReadAt(target, offset)
}

func newRandomSource(cache *Cache, seed byte, size int) (*Source, *memoryFile) {
	file := &memoryFile{data: make([]byte, sourceStart+size)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(file.data)
	return new(cache.NewSource(file, sourceStart, size, AppendChecksums(nil, file.data[sourceStart:]))), file
}

func tryRead(r *Reader, source *Source, offset, size int) (data []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(ReadError)
		}
	}()
	return r.ReadBytes(source, offset, size), nil
}

func TestConcurrentReadsReturnTheFilesBytesWithAnyCacheSize(t *testing.T) {
	const size = 40*Size + 17
	for _, cacheBytes := range []int64{0, 30 * Size, 1000 * Size} {
		cache := NewCache(cacheBytes)
		var sources [3]*Source
		var files [3]*memoryFile
		for i := range sources {
			sources[i], files[i] = newRandomSource(cache, byte(i), size)
		}
		var readers sync.WaitGroup
		for seed := range uint64(4) {
			readers.Go(func() {
				random, r := rand.New(rand.NewPCG(seed, 0)), &Reader{BypassesCache: seed == 0}
				var previous, previousExpected []byte
				for step := range 3000 {
					i, offset := random.IntN(len(sources)), random.IntN(size)
					if step%50 == 0 {
						r.Reset()
						sources[i].EvictBlocks()
						previous, previousExpected = nil, nil
					}
					length := min(size-offset, random.IntN(1<<random.IntN(16)))
					actual, expected := r.ReadBytes(sources[i], offset, length), files[i].data[sourceStart+offset:][:length]
					if !bytes.Equal(actual, expected) || !bytes.Equal(previous, previousExpected) {
						t.Errorf("%d bytes at offset %d, or those of the previous read, differ from the file", length, offset)
						return
					}
					previous, previousExpected = actual, expected
				}
			})
		}
		readers.Wait()
	}
}

func TestEveryReadOfADamagedBlockFails(t *testing.T) {
	source, file := newRandomSource(NewCache(100*Size), 1, 4*Size)
	file.data[sourceStart+Size+9] ^= 4
	file.data = file.data[:len(file.data)-1]
	var r Reader
	// The second round would find unverified bytes that the first had kept.
	for range 2 {
		for _, read := range [][2]int{{2*Size - 1, 1}, {Size - 1, 2}, {0, 3 * Size}, {3 * Size, 1}} {
			if _, err := tryRead(&r, source, read[0], read[1]); !failure.Is(err, failure.Corrupt) {
				t.Fatalf("%d bytes at offset %d returned error %v; expected Corrupt", read[1], read[0], err)
			}
		}
		if _, err := tryRead(&r, source, 2*Size, Size); err != nil {
			t.Fatalf("an intact block returned %v", err)
		}
	}
}

func TestScansLargerThanTheCacheKeepFrequentlyReadBlocks(t *testing.T) {
	const cacheBytes, frequentBytes, scanBytes = 700 * Size, 100 * Size, 2000 * Size
	cache := NewCache(cacheBytes)
	frequent, file := newRandomSource(cache, 1, frequentBytes)
	scanned, _ := newRandomSource(cache, 2, scanBytes)
	var r Reader
	for range 20 {
		r.Reset()
		r.ReadBytes(frequent, 0, frequentBytes)
		r.ReadBytes(scanned, 0, scanBytes)
	}
	if readBytes := file.readBytes.Load(); readBytes != frequentBytes {
		t.Fatalf("%d bytes were read from a file of %d", readBytes, frequentBytes)
	}
}
