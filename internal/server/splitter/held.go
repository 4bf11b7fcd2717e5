package splitter

import (
	"cmp"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/server/admin"
)

const (
	// A row that is held for less than minConflictAge usually only waits for another shard's log.
	minConflictAge = time.Second
	// maxListedConflictCount limits the problems of one sink. Its statistics list more.
	maxListedConflictCount = 5
)

// listConflicts returns the held rows of sink that need the operator, oldest first.
func listConflicts(sink *admin.SinkStatus) []change.HeldRow {
	rows := slices.DeleteFunc(slices.Clone(sink.Statistics.HeldRows), func(row change.HeldRow) bool {
		return row.Age < minConflictAge
	})
	slices.SortStableFunc(rows, func(a, b change.HeldRow) int { return cmp.Compare(b.Age, a.Age) })
	return rows
}

func hasConflicts(status *admin.Status) bool {
	return slices.ContainsFunc(status.Sinks, func(sink admin.SinkStatus) bool { return len(listConflicts(&sink)) > 0 })
}

// addHeldRows reports the conflicts of sink. A held row counts as lag, although the sink's cursor has passed it.
func addHeldRows(status *admin.Status, sink *admin.SinkStatus) {
	for _, row := range sink.Statistics.HeldRows {
		shard := &status.Shards[row.Shard]
		shard.LagSeconds = max(shard.LagSeconds, row.Age.Seconds())
		sink.LagSeconds = max(sink.LagSeconds, row.Age.Seconds())
	}
	rows := listConflicts(sink)
	rows = rows[:min(len(rows), maxListedConflictCount)]
	for _, row := range rows {
		addProblem(status, "%s holds back a row: %s", sink.Name, row)
	}
	if len(rows) > 0 && sink.Statistics.HeldRowCount > int64(len(rows)) {
		addProblem(status, "%s holds back %d rows in all", sink.Name, sink.Statistics.HeldRowCount)
	}
}
