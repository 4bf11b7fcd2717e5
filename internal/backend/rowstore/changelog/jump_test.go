package changelog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func readPositions(t *testing.T, log *Log, after uint64) (positions []uint64, err error) {
	reader := log.NewReader(after)
	defer reader.Close()
	for {
		encoded, err := reader.ReadPage(math.MaxUint64)
		if encoded == nil {
			return positions, err
		}
		var page change.Page
		if requireNoError(t, wire.Unmarshal(encoded, &page)); page.After != after {
			t.Fatalf("the page starts after position %d, expected %d", page.After, after)
		}
		for _, record := range page.Records {
			positions = append(positions, record.Position)
		}
		after = page.Through
	}
}

func TestLogIsReadAcrossJumpsAndNotFromWithinThem(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		options := Options{FS: vfs.NewMem(), Retention: time.Hour, ByteLimit: 1 << 30, MemoryBytes: random.IntN(3) * blockBytes}
		log, positions, lostPositions := openLog(t, options, 0), []uint64{0}, []uint64{}
		for range 12 {
			switch head := positions[len(positions)-1]; random.IntN(4) {
			case 0:
				appendRecords(log, head, head+2)
				positions = append(positions, head+1, head+2)
			case 1:
				jump := change.Record{Position: head + change.MinJump, Kind: change.RecordJump}
				jump.Version.Position = head
				log.Append(&jump)
				log.Publish()
				positions, lostPositions = append(positions, jump.Position), append(lostPositions, head+1, jump.Position-1)
			case 2:
				requireNoError(t, log.Sync())
			default:
				requireNoError(t, log.Close())
				log = openLog(t, options, head)
			}
			for i, after := range positions {
				if actual, err := readPositions(t, log, after); err != nil || !slices.Equal(actual, positions[i+1:]) {
					t.Fatalf("seed %d: got %v and error %v after %d, expected %v", seed, actual, err, after, positions[i+1:])
				}
			}
			for _, after := range lostPositions {
				if actual, err := readPositions(t, log, after); !failure.Is(err, failure.Truncated) {
					t.Fatalf("seed %d: got %v and error %v after %d, expected Truncated", seed, actual, err, after)
				}
			}
		}
	}
}
