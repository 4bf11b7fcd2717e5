package changelog

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds for the model test")

// logModel is the reference model of a log. A position that is appended again after a power loss gets another value,
// so a reader that returns a discarded frame fails.
type logModel struct {
	t       *testing.T
	random  *rand.Rand
	options Options
	log     *Log
	// values has the value of position i+1 at index i.
	values      [][]byte
	durableHead uint64
	readers     []*Reader
	// The counts are of the thresholds that were crossed.
	overtakenCount, fileReadCount, discardCount int
}

func (m *logModel) getHead() uint64 { return uint64(len(m.values)) }

func (m *logModel) appendRecords() {
	source := rand.NewChaCha8([32]byte{byte(m.random.Uint32()), byte(m.random.Uint32())})
	for range 1 + m.random.IntN(60) {
		value := make([]byte, 1+m.random.IntN([]int{20, 2000, 2000, 8000}[m.random.IntN(4)]))
		if m.random.IntN(300) == 0 {
			value = make([]byte, 3*blockBytes)
		}
		_, _ = source.Read(value[:m.random.IntN(len(value)+1)])
		m.values = append(m.values, value)
		m.log.Append(&change.Record{Position: m.getHead(), Kind: change.RecordPut, Key: []byte("key"), Value: value})
	}
	m.log.Publish()
}

// readPage checks the next page of reader, and reports whether the log still has its position.
func (m *logModel) readPage(reader *Reader) bool {
	position := reader.Position()
	limit := position + m.random.Uint64N(100)
	encoded, err := reader.ReadPage(limit)
	if start, _ := m.log.GetExtent(); failure.Is(err, failure.Truncated) && position < start {
		return false
	}
	requireNoError(m.t, err)
	if isAtEnd := position >= min(limit, m.getHead()); isAtEnd != (encoded == nil) {
		m.t.Fatalf("the page after %d has %d bytes with limit %d and head %d", position, len(encoded), limit, m.getHead())
	}
	if encoded == nil {
		return true
	}
	var page change.Page
	requireNoError(m.t, wire.Unmarshal(encoded, &page))
	if page.After != position || page.Through != position+uint64(len(page.Records)) || page.Through > limit {
		m.t.Fatalf("the page (%d, %d] has %d records, expected a part of (%d, %d]",
			page.After, page.Through, len(page.Records), position, limit)
	}
	for _, record := range page.Records {
		if position++; record.Position != position || !bytes.Equal(record.Value, m.values[position-1]) {
			m.t.Fatalf("the record at position %d is not the last one appended there", position)
		}
	}
	if reader.file != nil {
		m.fileReadCount++
	}
	return true
}

func (m *logModel) advanceReaders() {
	m.readers = slices.DeleteFunc(m.readers, func(reader *Reader) bool {
		if m.random.IntN(3) > 0 || m.readPage(reader) {
			return false
		}
		reader.Close()
		m.overtakenCount++
		return true
	})
	if len(m.readers) < 4 {
		start, _ := m.log.GetExtent()
		m.readers = append(m.readers, m.log.NewReader(start+m.random.Uint64N(m.getHead()-start+1)))
	}
}

// truncate checks that age alone deletes no held record.
func (m *logModel) truncate() {
	// Sync ends the background writes, which could delete segments too.
	requireNoError(m.t, m.log.Sync())
	previousStart, byteCount := m.log.GetExtent()
	hold := previousStart + m.random.Uint64N((m.getHead()-previousStart)/4+1)
	requireNoError(m.t, m.log.Truncate(hold))
	if start, _ := m.log.GetExtent(); start > hold && byteCount < m.options.ByteLimit/2 {
		m.t.Fatalf("the log of %d bytes starts after position %d with a hold at %d", byteCount, start, hold)
	}
}

func (m *logModel) reopen(isPowerLoss bool) {
	for _, reader := range m.readers {
		reader.Close()
	}
	if isPowerLoss {
		random := rand.New(rand.NewPCG(m.random.Uint64(), 0))
		crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
		m.options.FS = m.options.FS.(*vfs.MemFS).CrashClone(crash)
		if m.durableHead < m.getHead() {
			m.discardCount++
		}
		m.values = m.values[:m.durableHead]
	}
	requireNoError(m.t, m.log.Close())
	previousStart, _ := m.log.GetExtent()
	m.log, m.readers, m.durableHead = openLog(m.t, m.options, m.getHead()), nil, m.getHead()
	start, _ := m.log.GetExtent()
	if start > previousStart {
		m.t.Fatalf("the log starts after position %d, and before it was reopened after %d", start, previousStart)
	}
	reader := m.log.NewReader(start)
	defer reader.Close()
	for reader.Position() < m.getHead() {
		if !m.readPage(reader) {
			m.t.Fatalf("the reopened log lacks position %d", reader.Position()+1)
		}
	}
}

func (m *logModel) runStep() {
	switch choice := m.random.IntN(100); {
	case choice < 80:
		m.appendRecords()
	case choice < 92:
		requireNoError(m.t, m.log.Sync())
		// The owner's durable head can be anywhere up to the last Sync.
		m.durableHead += m.random.Uint64N(m.getHead() - m.durableHead + 1)
	case choice < 96:
		m.truncate()
	default:
		m.reopen(choice > 96)
	}
	m.advanceReaders()
}

func TestOpenReadersReturnTheRecordsOfTheModel(t *testing.T) {
	const minStepCount, maxStepCount = 400, 5000
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &logModel{t: t, random: rand.New(rand.NewPCG(seed, 0))}
			m.options = Options{
				FS: vfs.NewCrashableMem(), Retention: []time.Duration{time.Nanosecond, time.Hour}[seed%2],
				ByteLimit: 1 << 20, MemoryBytes: m.random.IntN(3) * blockBytes,
			}
			m.log = openLog(t, m.options, 0)
			for step := 0; step < minStepCount || min(m.overtakenCount, m.fileReadCount, m.discardCount) < 2; step++ {
				if step == maxStepCount {
					t.Fatalf("%d readers were overtaken, %d pages came from files, and %d tails were discarded; expected 2 of each",
						m.overtakenCount, m.fileReadCount, m.discardCount)
				}
				m.runStep()
			}
			m.reopen(false)
		})
	}
}
