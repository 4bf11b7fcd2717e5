//go:build linux

package rowstore

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/minio/minlz"
	"golang.org/x/sys/unix"

	"github.com/tablesplit/tablesplit/internal/wire"
)

// valueLog is a prototype of a log that is also the value store. It is good enough to time, and has no recovery.
// A pointer is: file (4) | offset of the block (4) | offset in the block (4).
type valueLog struct {
	b                  *testing.B
	directory          string
	files              []*os.File
	oldest, size       int
	block, frame       []byte
	loaded, loadedFrom []byte
	rowCount           int64
}

const valueLogBlockBytes, valueLogFileBytes = 16 << 10, 64 << 20

func (l *valueLog) appendRow(key, value []byte) []byte {
	if len(l.block) >= valueLogBlockBytes {
		l.writeBlock()
	}
	if len(l.files) == 0 || l.size >= valueLogFileBytes {
		file, err := os.Create(filepath.Join(l.directory, fmt.Sprint(len(l.files), ".values")))
		requireNoError(l.b, err)
		l.files, l.size = append(l.files, file), 0
	}
	pointer := encodePointer(len(l.files)-1, l.size, len(l.block))
	out := wire.Writer{Buffer: l.block}
	out.Bytes(key)
	out.Bytes(value)
	l.block, l.rowCount = out.Buffer, l.rowCount+1
	return pointer
}

func encodePointer(fields ...int) (pointer []byte) {
	for _, field := range fields {
		pointer = binary.BigEndian.AppendUint32(pointer, uint32(field))
	}
	return pointer
}

func (l *valueLog) writeBlock() {
	l.frame, _ = minlz.AppendEncoded(append(l.frame[:0], 0, 0, 0, 0), l.block, minlz.LevelFastest)
	binary.BigEndian.PutUint32(l.frame, uint32(len(l.frame)))
	_, err := l.files[len(l.files)-1].Write(l.frame)
	requireNoError(l.b, err)
	if l.size, l.block = l.size+len(l.frame), l.block[:0]; l.size >= valueLogFileBytes {
		requireNoError(l.b, l.files[len(l.files)-1].Sync())
	}
}

func (l *valueLog) readValue(pointer []byte) []byte {
	if string(pointer[:8]) != string(l.loadedFrom) {
		l.frame = slices.Grow(l.frame[:0], valueLogBlockBytes)[:valueLogBlockBytes]
		_, _ = l.files[binary.BigEndian.Uint32(pointer)].ReadAt(l.frame, int64(binary.BigEndian.Uint32(pointer[4:])))
		var err error
		l.loaded, err = minlz.Decode(l.loaded[:cap(l.loaded)], l.frame[4:binary.BigEndian.Uint32(l.frame)])
		requireNoError(l.b, err)
		l.loadedFrom = append(l.loadedFrom[:0], pointer[:8]...)
	}
	in := wire.NewReader(l.loaded[binary.BigEndian.Uint32(pointer[8:]):])
	in.Bytes()
	return in.Bytes()
}

// collectOldestFile moves the live rows of the oldest file to the end of the log.
func (l *valueLog) collectOldestFile(index *pebble.DB) {
	data, err := os.ReadFile(l.files[l.oldest].Name())
	requireNoError(l.b, err)
	batch := index.NewBatch()
	for offset := 0; offset < len(data); offset += int(binary.BigEndian.Uint32(data[offset:])) {
		block, err := minlz.Decode(nil, data[offset:][4:binary.BigEndian.Uint32(data[offset:])])
		requireNoError(l.b, err)
		for in := wire.NewReader(block); in.Len() > 0; l.rowCount-- {
			pointer := encodePointer(l.oldest, offset, len(block)-in.Len())
			key, value := in.Bytes(), in.Bytes()
			current, _, err := readValue(index, nil, key)
			if requireNoError(l.b, err); string(current) == string(pointer) {
				_ = batch.Set(key, l.appendRow(key, value), nil)
			}
		}
	}
	requireNoError(l.b, batch.Commit(pebble.NoSync))
	requireNoError(l.b, os.Remove(l.files[l.oldest].Name()))
	requireNoError(l.b, l.files[l.oldest].Close())
	l.oldest++
}

// BenchmarkValuePlacement stores the reference workload's whole rows in a log, and either again in Pebble or only there,
// with at most 40% of garbage. It then scans the table in key order. Run it with -benchtime 1x.
func BenchmarkValuePlacement(b *testing.B) {
	const roundCount, writeCount, scannedCount = 4, 2_000_000, 300_000
	for _, name := range []string{"sequential/pebble", "sequential/log", "random/pebble", "random/log"} {
		b.Run(name, func(b *testing.B) {
			load, options, usesLog := newBenchmarkLoad(0.8), newTestOptions(b), filepath.Base(name) == "log"
			if filepath.Dir(name) == "random" {
				load.recentShare, load.hasRandomKeys = 0, true
			}
			options.Directory, options.MemoryBytes = b.TempDir(), 280<<20
			engine, err := Open(options)
			requireNoError(b, err)
			defer closeQuietly(engine)
			log := &valueLog{b: b, directory: b.TempDir()}
			writeRows := func(count, insertPercent int) {
				for range count / 2000 {
					batch := engine.live.NewBatch()
					for range 2000 {
						id := load.rowCount
						if load.random.IntN(100) < insertPercent {
							load.rowCount++
						} else {
							id = load.pickID()
						}
						row := load.newRow(id)
						key := appendLiveKey(nil, rowSpace, 1, row.Key)
						if pointer := log.appendRow(key, row.Value); usesLog {
							row.Value = pointer
						}
						_ = batch.Set(key, row.Value, nil)
					}
					requireNoError(b, batch.Commit(pebble.NoSync))
					closeQuietly(batch)
					if usesLog && 6*log.rowCount > 10*load.rowCount {
						log.collectOldestFile(engine.live)
					} else if !usesLog && log.oldest < len(log.files)-1 {
						requireNoError(b, log.files[log.oldest].Truncate(0))
						log.oldest++
					}
				}
			}
			writeRows(benchmarkRowCount, 100)
			for round := range roundCount {
				b.Run(fmt.Sprint("write=", round), func(b *testing.B) {
					measureCost(b, writeCount, func() { writeRows(writeCount, 35) })
				})
			}
			log.writeBlock()
			unix.Sync()
			for _, cache := range []string{"warm", "cold"} {
				b.Run("scan="+cache, func(b *testing.B) {
					measureCost(b, scannedCount, func() {
						count, span := 0, getLiveSpan(rowSpace, 1)
						if !load.hasRandomKeys {
							span.Start = appendLiveKey(nil, rowSpace, 1, load.newKey(benchmarkRowCount))
						}
						requireNoError(b, visitSpan(engine.live, span, func(iterator *pebble.Iterator) (bool, error) {
							value, err := iterator.ValueAndErr()
							if count++; usesLog {
								log.readValue(value)
							}
							return count < scannedCount, err
						}))
					})
				})
				logFiles, _ := filepath.Glob(filepath.Join(log.directory, "*"))
				layerFiles, _ := filepath.Glob(filepath.Join(options.Directory, "live", "*"))
				for _, path := range slices.Concat(logFiles, layerFiles) {
					if file, err := os.Open(path); err == nil {
						requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
						closeQuietly(file)
					}
				}
			}
		})
	}
}
