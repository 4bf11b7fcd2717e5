package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// EstimateStoredBytes implements replication.SizedStateMachine. It returns the uncompressed size of the live rows.
func (t *table) EstimateStoredBytes() int64 {
	current := t.view.Load()
	return max(current.rowCount, 0) * current.getMeanRowBytes()
}

func (t *table) getStatistics() (change.Statistics, error) {
	current, e := t.view.Load(), t.engine
	statistics := change.Statistics{
		RowCount: max(current.rowCount, 0), TombstoneCount: max(current.tombstoneCount, 0), ReceiptCount: current.countReceipts(),
		LogByteLimit: current.log.EstimateByteLimit(), LogRetention: e.options.LogRetention,
	}
	statistics.RowBytes, statistics.IsRowCountExact = t.EstimateStoredBytes(), true
	statistics.LogStart, statistics.LogBytes = current.log.GetExtent()
	t.fillLoad(&statistics)
	if recordCount := current.state.CountPositionsAfter(statistics.LogStart); recordCount > 0 {
		statistics.LogBytesPerSecond = statistics.WritesPerSecond * float64(statistics.LogBytes) / float64(recordCount)
	}
	liveSpan, baseSpan := getLiveSpan(rowSpace, t.id), getAllBaseSpan(t.id)
	liveBytes, err := e.live.EstimateDiskUsage(liveSpan.Start, liveSpan.End)
	if err != nil {
		return statistics, err
	}
	baseBytes, err := e.base.EstimateDiskUsage(baseSpan.Start, baseSpan.End)
	statistics.DiskBytes = int64(liveBytes+baseBytes) + statistics.LogBytes
	// An in-memory file system has no disk usage.
	if usage, err := e.options.FS.GetDiskUsage(e.options.Directory); err == nil {
		statistics.FreeDiskBytes = int64(usage.AvailBytes)
	}
	return statistics, err
}
