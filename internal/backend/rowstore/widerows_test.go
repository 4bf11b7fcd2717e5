package rowstore

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const narrowRowCount = 5000

// addNarrowRows applies the inserts of narrowRowCount rows, whose ids are above those of the wide rows.
func (l *amplifiedLog) addNarrowRows() {
	for id := range int64(narrowRowCount) {
		l.addWrite(change.OperationPut, wideRowCount+id, newValue("narrow"))
	}
	l.replica.applyEntries(l.entries...)
	l.entries = nil
}

func TestUpdatesOfAWideRowDoNotRaiseTheEstimatedSize(t *testing.T) {
	t.Parallel()
	l := startAmplifiedLog(t, change.TotalLog)
	l.addNarrowRows()
	l.addWideRows(1)
	l.addPatches(1)
	l.addWrite(change.OperationUpdate, 0, newPatch("carrier", strings.Repeat("c", wideRowBytes)))
	l.replica.applyEntries(l.entries...)
	var expected int64
	for key, row := range l.rows {
		expected += int64(len(key) + len(row.Value))
	}
	if actual := l.replica.EstimateStoredBytes(); actual < expected*95/100 || actual > expected*105/100 {
		t.Fatalf("the estimated size is %d bytes, expected about %d", actual, expected)
	}
}

func TestRangesCountWideRowsByTheirSize(t *testing.T) {
	t.Parallel()
	const rowCount, rowBytes, rangeRowCount = 16, 900 << 10, 4
	l := startAmplifiedLog(t, change.TotalLog)
	l.addNarrowRows()
	for id := range int64(rowCount) {
		l.replica.write(newPut(id, strings.Repeat("w", rowBytes)))
	}
	ranges, err := l.replica.splitRanges(rangeRowCount * rowBytes)
	if requireNoError(t, err); len(ranges) < rowCount/rangeRowCount {
		t.Fatalf("the table has %d ranges, expected at least %d", len(ranges), rowCount/rangeRowCount)
	}
}

// hotKeyDonor has one summary per entry, each of which names the same key.
type hotKeyDonor struct {
	replication.Export
	fetchedKeyCount atomic.Int64
}

func (*hotKeyDonor) NodeName() string { return "donor" }

func (*hotKeyDonor) RoundDuration() time.Duration { return time.Hour }

func (*hotKeyDonor) ReadSummary(_ context.Context, after uint64) ([]byte, uint64, error) {
	return wire.Marshal(&changeSummary{keys: [][]byte{newKey(0, 0)}}), after + 1, nil
}

func (d *hotKeyDonor) Fetch(ctx context.Context, request []byte, receive func([]byte) error) error {
	if keys := new(keyList); request[0] == byte(exportRows) && wire.Unmarshal(request[1:], keys) == nil {
		d.fetchedKeyCount.Add(int64(len(*keys)))
	}
	return d.Serve(ctx, request, func(item []byte) error { return receive(slices.Clone(item)) })
}

func TestRestoreFetchesAHotKeyOncePerRound(t *testing.T) {
	t.Parallel()
	source, outdated := startReplica(t, change.TotalLog), startReplica(t, change.TotalLog)
	outdated.write(newPut(0, "0"))
	for revision := range strings.SplitSeq("0123456789", "") {
		source.write(newPut(0, revision))
	}
	export, err := source.OpenExport()
	requireNoError(t, err)
	defer closeQuietly(export)
	donor := &hotKeyDonor{Export: export}
	requireNoError(t, outdated.RunRestoreRound(t.Context(), donor))
	assertEqualRows(t, outdated.listRows(), source.listRows())
	if count := donor.fetchedKeyCount.Load(); count != 1 {
		t.Fatalf("the restore fetched %d keys, expected 1", count)
	}
}
