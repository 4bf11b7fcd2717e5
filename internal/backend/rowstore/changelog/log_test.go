package changelog

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t *testing.T, options Options, head uint64) *Log {
	t.Helper()
	options.Directory, options.OnError = "/data/log", func(err error) { t.Error(err) }
	log, err := Open(options, head)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, log.Close()) })
	return log
}

// newRecord returns the record at position, with about 1 KB that does not compress.
func newRecord(position uint64) change.Record {
	value := make([]byte, 1+position*7919%2000)
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], position)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return change.Record{Position: position, Kind: change.RecordPut, Key: []byte("key"), Value: value}
}

func appendRecords(log *Log, after, through uint64) {
	for position := after + 1; position <= through; position++ {
		record := newRecord(position)
		log.Append(&record)
	}
	log.Publish()
}

// readRecords checks the records after position, and returns the position at which the log ended or failed.
func readRecords(t *testing.T, log *Log, position uint64) (uint64, error) {
	t.Helper()
	reader := log.NewReader(position)
	defer reader.Close()
	for {
		encoded, err := reader.ReadPage(math.MaxUint64)
		if encoded == nil {
			return position, err
		}
		var page change.Page
		requireNoError(t, wire.Unmarshal(encoded, &page))
		if page.After != position || page.Through != position+uint64(len(page.Records)) {
			t.Fatalf("the page after %d is (%d, %d] with %d records", position, page.After, page.Through, len(page.Records))
		}
		for _, record := range page.Records {
			if position++; record.Position != position || !bytes.Equal(record.Value, newRecord(position).Value) {
				t.Fatalf("the record at position %d is wrong", position)
			}
		}
	}
}

func assertRecords(t *testing.T, log *Log, after, through uint64) {
	t.Helper()
	if end, err := readRecords(t, log, after); err != nil || end != through {
		t.Fatalf("the read after %d ended at %d with error %v, expected %d", after, end, err, through)
	}
}

func TestSyncedRecordsSurvivePowerLoss(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(3, 4)), vfs.NewCrashableMem()
	var head uint64
	for range 30 {
		log := openLog(t, Options{FS: fs, Retention: time.Hour, ByteLimit: 16 << 20, MemoryBytes: random.IntN(3) * blockBytes}, head)
		synced := head + random.Uint64N(500)
		appendRecords(log, head, synced)
		requireNoError(t, log.Sync())
		end := synced + random.Uint64N(500)
		appendRecords(log, synced, end)
		assertRecords(t, log, 0, end)
		assertRecords(t, log, random.Uint64N(end+1), end)
		// The owner's durable head can be anywhere up to the last Sync.
		fs, head = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), head+random.Uint64N(synced-head+1)
	}
}

func TestHoldOverridesAgeButNotTheByteLimit(t *testing.T) {
	const byteLimit = 4 << 20
	log := openLog(t, Options{FS: vfs.NewMem(), Retention: time.Nanosecond, ByteLimit: byteLimit}, 0)
	appendRecords(log, 0, 2000)
	requireNoError(t, log.Truncate(0))
	assertRecords(t, log, 0, 2000)

	requireNoError(t, log.Truncate(1200))
	if start, _ := log.GetExtent(); start == 0 || start > 1200 {
		t.Fatalf("the log starts after %d with a hold at 1200", start)
	}
	assertRecords(t, log, 1200, 2000)

	appendRecords(log, 2000, 12_000)
	requireNoError(t, log.Truncate(1200))
	start, byteCount := log.GetExtent()
	if byteCount > byteLimit || byteCount < byteLimit/2 {
		t.Fatalf("the log has %d bytes, expected a little under %d", byteCount, byteLimit)
	}
	assertRecords(t, log, start, 12_000)
	if _, err := readRecords(t, log, start-1); !failure.Is(err, failure.Truncated) {
		t.Fatalf("a read before the start returned %v, expected Truncated", err)
	}

	requireNoError(t, log.Truncate(math.MaxUint64))
	if start, byteCount := log.GetExtent(); start != 12_000 || byteCount != 0 {
		t.Fatalf("the expired log starts after %d and has %d bytes", start, byteCount)
	}
}

func TestYoungRecordsAreKeptWithoutAHold(t *testing.T) {
	log := openLog(t, Options{FS: vfs.NewMem(), Retention: time.Hour, ByteLimit: 4 << 20}, 0)
	appendRecords(log, 0, 2000)
	requireNoError(t, log.Sync())
	requireNoError(t, log.Truncate(math.MaxUint64))
	assertRecords(t, log, 0, 2000)
}

func TestRecordAboveTheCompressorsLimit(t *testing.T) {
	log := openLog(t, Options{FS: vfs.NewMem(), Retention: time.Hour, ByteLimit: 1 << 30}, 0)
	record := change.Record{Position: 1, Kind: change.RecordPut, Key: []byte("key"), Value: bytes.Repeat([]byte("large"), 2<<20)}
	log.Append(&record)
	log.Publish()
	requireNoError(t, log.Sync())
	reader := log.NewReader(0)
	defer reader.Close()
	encoded, err := reader.ReadPage(1)
	requireNoError(t, err)
	if !bytes.Equal(encoded, wire.Marshal(&change.Page{Through: 1, Records: []change.Record{record}})) {
		t.Fatal("the record changed on disk")
	}
}

func TestDamagedSegmentIsReportedAsCorrupt(t *testing.T) {
	for _, offset := range []int64{7, 8, 17, 25, 30, 32, 1000, 200_000} {
		fs := vfs.NewMem()
		log := openLog(t, Options{FS: fs, Retention: time.Hour, ByteLimit: 1 << 30}, 0)
		appendRecords(log, 0, 500)
		requireNoError(t, log.Sync())
		file, err := fs.OpenReadWrite(log.options.getSegmentPath(0), "")
		requireNoError(t, err)
		_, err = file.WriteAt([]byte{0xee}, offset)
		requireNoError(t, err)
		if _, err := readRecords(t, log, 0); !failure.Is(err, failure.Corrupt) {
			t.Fatalf("damage at offset %d gave error %v, expected Corrupt", offset, err)
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	record := newRecord(1)
	data := wire.Marshal(&record)
	f.Add(appendFrame(nil, &block{data: data, ends: []uint32{uint32(len(data))}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if len(frame) < frameHeaderBytes {
			return
		}
		frame = bytes.Clone(frame)
		binary.LittleEndian.PutUint64(frame, xxh3.Hash(frame[8:]))
		var decoded, again block
		if decoded.decodeFrame(frame) == nil {
			if err := again.decodeFrame(appendFrame(nil, &decoded)); err != nil || !bytes.Equal(again.data, decoded.data) {
				t.Fatalf("the block changed in a round trip: %v", err)
			}
		}
	})
}
