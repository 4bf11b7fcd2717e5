package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// exportPrefix describes the rows that an export has visited, from the start of its range.
type exportPrefix struct {
	// lastKey is nil if there are no rows.
	lastKey []byte
	// hashSum is the sum of change.HashRow over the rows.
	hashSum uint64
}

func (p *exportPrefix) addRows(rows []EncodedRow) {
	for i := range rows {
		p.hashSum += change.HashRow(rows[i].Key, rows[i].Value)
	}
	p.lastKey = slices.Clone(rows[len(rows)-1].Key)
}

// getEnd returns the lowest key above lastKey.
func (p *exportPrefix) getEnd() []byte { return append(slices.Clone(p.lastKey), 0) }

// joinSnapshots returns the bounds of a resumed export. before precedes its first scan, and after is its last scan.
//
// If the store may have lost commits between the two, the rows from before the interruption can be of another history
// than the others. They are then read again, and the export fails unless they are unchanged.
func (e *groupExport) joinSnapshots(ctx context.Context, scan change.Scan, before, after change.ScanResult) ([]change.Snapshot, error) {
	if !after.Continues(&before) {
		reread := groupExport{client: e.client, group: e.group, replica: e.replica, visit: func([]EncodedRow) error { return nil }}
		scan.Range.End = e.interrupted.getEnd()
		last, err := reread.scanWithRetries(ctx, scan, reread.receivePage)
		if err != nil {
			return nil, err
		}
		if reread.visited.hashSum != e.interrupted.hashSum || !last.Continues(&after) {
			return nil, fmt.Errorf("%w: %s may have lost writes in a restart, failover or recovery during the export, "+
				"and rows that were exported before it have changed; repeat the export", ErrUnavailable, routing.FormatGroup(e.group))
		}
		before, after = after, last
	}
	for index := range after.Snapshots {
		if low := before.Snapshots[index].Low; low.Less(after.Snapshots[index].Low) {
			after.Snapshots[index].Low = low
		}
	}
	return after.Snapshots, nil
}
