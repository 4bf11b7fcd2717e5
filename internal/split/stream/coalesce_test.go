package stream

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// summarizeRecords returns the last position of each row and the position of each receipt, through a position.
func summarizeRecords(records []change.Record, through uint64) (rows map[string]uint64, receipts []uint64) {
	rows = map[string]uint64{}
	for _, record := range records {
		if record.Position <= through && record.IsRow() {
			rows[string(append([]byte{byte(record.Shard)}, record.Key...))] = record.Position
		}
		if record.Position <= through && !record.Request.IsZero() {
			receipts = append(receipts, record.Position)
		}
	}
	return rows, receipts
}

func TestCoalescingPreservesTheStateWhereverASinkCanStop(t *testing.T) {
	var c coalescer
	droppedCount := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		epochs := map[int]uint32{0: 1, 1: 1}
		knownEpochs := maps.Clone(epochs)
		var records []change.Record
		var stops []uint64
		for position := range uint64(random.IntN(60)) {
			record := change.Record{
				Position: position + 1, Kind: change.RecordPut + change.RecordKind(random.IntN(3)), Origin: change.TotalLog,
				Shard: random.IntN(2), Key: []byte{byte(random.IntN(4))}, Request: change.RequestID{Sequence: random.Uint64N(2)},
			}
			switch random.IntN(30) {
			case 0:
				record.Kind, stops = change.RecordFence, append(stops, position)
			case 1:
				epochs[record.Shard], stops = epochs[record.Shard]+2, append(stops, position)
			}
			record.Version = change.Version{Epoch: epochs[record.Shard], Position: record.Position}
			records = append(records, record)
		}
		keepsReceipts := seed%2 == 0
		coalesced := c.coalesce(slices.Clone(records), knownEpochs, change.TotalLog, keepsReceipts)
		droppedCount += len(records) - len(coalesced)
		for _, stop := range append(stops, uint64(len(records))) {
			expectedRows, expectedReceipts := summarizeRecords(records, stop)
			rows, receipts := summarizeRecords(coalesced, stop)
			if !maps.Equal(rows, expectedRows) || keepsReceipts && !slices.Equal(receipts, expectedReceipts) {
				t.Fatalf("seed %d: the state at position %d differs", seed, stop)
			}
		}
		for _, stop := range stops {
			if !slices.ContainsFunc(coalesced, func(record change.Record) bool { return record.Position == stop+1 && record.Kind == records[stop].Kind }) {
				t.Fatalf("seed %d: the barrier at position %d was coalesced", seed, stop+1)
			}
		}
	}
	if droppedCount == 0 {
		t.Fatal("nothing was coalesced")
	}
}

func TestCoalescedRecordHasTheColumnsOfAllItsChanges(t *testing.T) {
	for expected, columnSets := range map[uint64][]uint64{0b1110: {0b0010, 0b1000, 0b0110}, 0: {0b0010, 0, 0b0100}} {
		var records []change.Record
		for _, columns := range columnSets {
			records = append(records, change.Record{Kind: change.RecordPut, Key: []byte{1}, ChangedColumns: columns})
		}
		coalesced := new(coalescer).coalesce(records, map[int]uint32{}, 0, false)
		if len(coalesced) != 1 || coalesced[0].ChangedColumns != expected {
			t.Errorf("changes to the columns %b became %+v, expected one with %b", columnSets, coalesced, expected)
		}
	}
}

func TestTimelineIsBoundedAndNeverUnderstatesLag(t *testing.T) {
	const count, interval = 1_000_000, 3 * time.Millisecond
	var arrivals timeline
	start := time.Now()
	for position := uint64(1); position <= count; position++ {
		arrivals.add(position, start.Add(time.Duration(position)*interval))
	}
	if len(arrivals) > maxTimelineLength {
		t.Fatalf("the timeline has %d entries", len(arrivals))
	}
	for cursor := uint64(0); cursor < count; cursor += 997 {
		expected := time.Duration(count-cursor-1) * interval
		if lag := arrivals.computeLag(cursor, start.Add(count*interval)); lag < expected || lag > expected+expected/10+timelineResolution {
			t.Fatalf("cursor %d has lag %s, expected about %s", cursor, lag, expected)
		}
	}
}
