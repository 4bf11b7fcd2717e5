package wal

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

type testRecord struct {
	data     []byte
	position Position
}

func openLog(t testing.TB, fs vfs.FS) (*Log, []testRecord, error) {
	t.Helper()
	var records []testRecord
	log, err := Open(Options{
		FS: fs, Directory: "/", SegmentBytes: 32 << 10, MaxFreeSegments: 2,
		OnSync: func(int, time.Duration) {}, OnError: func(err error) { t.Error(err) },
	}, func(payload []byte, position Position) error {
		r := wire.NewReader(payload)
		for r.Len() > 0 && r.Err() == nil {
			data := r.Bytes()
			records = append(records, testRecord{bytes.Clone(data), position + Position(len(payload)-r.Len()-len(data))})
		}
		return r.Err()
	})
	return log, records, err
}

func mustOpenLog(t testing.TB, fs vfs.FS) (*Log, []testRecord) {
	t.Helper()
	log, records, err := openLog(t, fs)
	if err != nil {
		t.Fatal(err)
	}
	return log, records
}

func closeLog(t testing.TB, log *Log) {
	t.Helper()
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
}

func appendRecord(log *Log, data []byte) (record testRecord) {
	log.Append(func(w *wire.Writer, origin Position) {
		w.Bytes(data)
		record = testRecord{data, origin + Position(len(w.Buffer)-len(data))}
	})
	return record
}

func waitForSync(log *Log) {
	synced := make(chan struct{})
	log.AfterSync(func() { close(synced) })
	<-synced
}

func isEqualRecord(a, b testRecord) bool {
	return a.position == b.position && bytes.Equal(a.data, b.data)
}

func TestPowerLossKeepsEverySyncedRecord(t *testing.T) {
	for seed := range uint64(40) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), vfs.NewCrashableMem()
		var written []testRecord
		var syncedCount int
		var releaseLimit uint32
		for range 10 {
			log, replayed := mustOpenLog(t, fs)
			start := slices.IndexFunc(written, func(record testRecord) bool { return record.position.Segment() >= releaseLimit })
			replayed = slices.DeleteFunc(replayed, func(record testRecord) bool { return record.position.Segment() < releaseLimit })
			if start < 0 {
				start = len(written)
			}
			end := start + len(replayed)
			if end < syncedCount || end > len(written) || !slices.EqualFunc(replayed, written[start:end], isEqualRecord) {
				t.Fatalf("seed %d: replayed records %d to %d of %d, of which %d were synced, or different ones", seed, start, end, len(written), syncedCount)
			}
			written, syncedCount = replayed, len(replayed)
			for range random.IntN(40) {
				record := appendRecord(log, bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(12_000)))
				written = append(written, record)
				log.AfterSync(func() {})
				if random.IntN(4) > 0 {
					continue
				}
				waitForSync(log)
				syncedCount = len(written)
				data := make([]byte, len(record.data))
				if err := log.ReadAt(data, record.position); err != nil || !bytes.Equal(data, record.data) {
					t.Fatalf("seed %d: ReadAt returned other data or error %v", seed, err)
				}
				releaseLimit = max(releaseLimit, record.position.Segment()-1)
				log.Release(releaseLimit)
			}
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random})
			closeLog(t, log)
		}
	}
}

// writeSegments returns a disk with three frames in each of segments 1 to 3.
func writeSegments(t testing.TB) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	for range 3 {
		log, _ := mustOpenLog(t, fs)
		for range 3 {
			appendRecord(log, []byte("record"))
			waitForSync(log)
		}
		closeLog(t, log)
	}
	return fs
}

func editFile(t testing.TB, fs vfs.FS, path string, edit func([]byte) []byte) {
	t.Helper()
	file, err := fs.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	data, readErr := io.ReadAll(file)
	replacement, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	_, err = replacement.WriteAt(edit(data), 0)
	if err := errors.Join(readErr, err, file.Close(), replacement.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestEveryDamagedByteBeforeTheLastFrameIsDetected(t *testing.T) {
	const frameBytes = frameHeaderBytes + 1 + len("record")
	intact := writeSegments(t)
	for path, frameCount := range map[string]int{"/0000000001.wal": 3, "/0000000003.wal": 2} {
		for offset := range segmentHeaderBytes + frameCount*frameBytes {
			fs := intact.CrashClone(vfs.CrashCloneCfg{})
			editFile(t, fs, path, func(data []byte) []byte {
				data[offset] ^= 0x10
				return data
			})
			if _, _, err := openLog(t, fs); !failure.Is(err, failure.Corrupt) || !strings.Contains(err.Error(), path) {
				t.Fatalf("damage at offset %d of %s gives %v, expected Corrupt", offset, path, err)
			}
		}
	}
}

func TestMissingSegmentAndUnknownVersionAreRefused(t *testing.T) {
	fs := writeSegments(t)
	if err := fs.Remove("/0000000002.wal"); err != nil {
		t.Fatal(err)
	}
	if _, _, err := openLog(t, fs); err == nil || !strings.Contains(err.Error(), "0000000002.wal is missing") {
		t.Fatalf("got %v, expected a missing segment", err)
	}
	editFile(t, fs, "/0000000001.wal", func(data []byte) []byte {
		data[4] = 9
		return data
	})
	if _, _, err := openLog(t, fs); err == nil || !strings.Contains(err.Error(), "format version 9") {
		t.Fatalf("got %v, expected an unknown version", err)
	}
}

func TestReleasedSegmentReplacesAFreeFileOfTheSameName(t *testing.T) {
	fs := writeSegments(t)
	for _, path := range []string{"/0000000001.free", "/0000000008.free", "/0000000009.free"} {
		if err := fs.Link("/0000000001.wal", path); err != nil {
			t.Fatal(err)
		}
	}
	log, _ := mustOpenLog(t, fs)
	log.Release(2)
	waitForSync(log)
	closeLog(t, log)
	if _, err := fs.Stat("/0000000001.wal"); err == nil {
		t.Fatal("segment 1 was not released")
	}
	for _, path := range log.freePaths {
		if _, err := fs.Stat(path); err != nil {
			t.Errorf("the free file %s was removed: %v", path, err)
		}
	}
}

func FuzzReplay(f *testing.F) {
	intact := writeSegments(f)
	f.Add(uint8(40), []byte("overwritten"))
	f.Fuzz(func(t *testing.T, offset uint8, suffix []byte) {
		fs := intact.CrashClone(vfs.CrashCloneCfg{})
		editFile(t, fs, "/0000000003.wal", func(data []byte) []byte { return append(data[:min(int(offset), len(data))], suffix...) })
		log, records, err := openLog(t, fs)
		if err != nil {
			if !failure.Is(err, failure.Corrupt) {
				t.Fatal(err)
			}
			return
		}
		closeLog(t, log)
		if len(records) < 6 || slices.ContainsFunc(records, func(record testRecord) bool { return string(record.data) != "record" }) {
			t.Fatalf("replayed %v", records)
		}
	})
}

func TestGrowingLogContinuesInAZeroedFile(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := mustOpenLog(t, fs)
	appendRecord(log, make([]byte, log.options.SegmentBytes))
	waitForSync(log)
	for isZeroed := false; !isZeroed; time.Sleep(time.Millisecond) {
		// Callbacks run on the writer goroutine, which owns freePaths.
		log.AfterSync(func() { isZeroed = len(log.freePaths) > 0 })
		waitForSync(log)
	}
	appendRecord(log, []byte("record"))
	waitForSync(log)
	closeLog(t, log)
	if info, err := fs.Stat("/0000000002.wal"); err != nil || info.Size() < int64(log.options.SegmentBytes) {
		t.Fatalf("got %+v, %v; expected a file of a whole segment", info, err)
	}
	log, records := mustOpenLog(t, fs)
	if closeLog(t, log); len(records) != 2 {
		t.Fatalf("replayed %d records, expected 2", len(records))
	}
}
