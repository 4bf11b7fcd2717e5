package changelog

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	testLogCount    = 8
	testShareBytes  = 2 << 20
	testBudgetBytes = testLogCount * testShareBytes
	// testShareRecords is about how many records fill testShareBytes.
	testShareRecords = 2000
)

// openSharingLogs returns logs that have filled their shares of one budget with records that are not held.
func openSharingLogs(t *testing.T) (logs []*Log, head uint64) {
	t.Helper()
	budget, head := NewBudget(testBudgetBytes), 2*uint64(testShareRecords)
	for range testLogCount {
		log := openLog(t, Options{FS: vfs.NewMem(), Retention: time.Hour, ByteLimit: testShareBytes, Budget: budget}, 0)
		requireNoError(t, log.Truncate(math.MaxUint64))
		appendRecords(log, 0, head)
		requireNoError(t, log.Sync())
		requireNoError(t, log.Truncate(head))
		assertSize(t, log, testShareBytes/2, testShareBytes)
		logs = append(logs, log)
	}
	return logs, head
}

func assertSize(t *testing.T, log *Log, minBytes, maxBytes int64) {
	t.Helper()
	if _, byteCount := log.GetExtent(); byteCount < minBytes || byteCount > maxBytes {
		t.Fatalf("the log has %d bytes, expected %d to %d", byteCount, minBytes, maxBytes)
	}
}

func assertFilesFitBudget(t *testing.T, logs []*Log) {
	t.Helper()
	var byteCount int64
	for _, log := range logs {
		requireNoError(t, log.Sync())
	}
	for _, log := range logs {
		fs := log.options.FS
		names, err := fs.List(log.options.Directory)
		requireNoError(t, err)
		for _, name := range names {
			info, err := fs.Stat(fs.PathJoin(log.options.Directory, name))
			requireNoError(t, err)
			byteCount += info.Size()
		}
	}
	if byteCount > testBudgetBytes {
		t.Fatalf("the files have %d bytes, expected at most %d", byteCount, testBudgetBytes)
	}
}

func TestHeldRecordsUseTheSharesOfIdleLogs(t *testing.T) {
	logs, hold := openSharingLogs(t)
	hot, head := logs[0], hold+5*testShareRecords
	appendRecords(hot, hold, head)
	assertFilesFitBudget(t, logs)
	assertRecords(t, hot, hold, head)
	if _, byteCount := hot.GetExtent(); hot.EstimateByteLimit() <= byteCount || hot.EstimateByteLimit() > testBudgetBytes {
		t.Fatalf("the estimated limit is %d, expected %d to %d", hot.EstimateByteLimit(), byteCount, testBudgetBytes)
	}

	requireNoError(t, hot.Truncate(head))
	assertSize(t, hot, testShareBytes/2, testShareBytes)
}

func TestFullBudgetTruncatesTheLargestLog(t *testing.T) {
	logs, hold := openSharingLogs(t)
	var writers sync.WaitGroup
	writers.Go(func() { appendRecords(logs[0], hold, hold+12*testShareRecords) })
	writers.Go(func() { appendRecords(logs[1], hold, hold+2*testShareRecords) })
	writers.Go(func() { appendRecords(logs[2], hold, hold+testShareRecords/2) })
	writers.Wait()
	assertFilesFitBudget(t, logs)
	assertRecords(t, logs[1], hold, hold+2*testShareRecords)
	assertRecords(t, logs[2], hold, hold+testShareRecords/2)
	start, _ := logs[0].GetExtent()
	assertRecords(t, logs[0], start, hold+12*testShareRecords)
	assertSize(t, logs[0], 2*testShareBytes, 6*testShareBytes)
}

func TestClosedLogKeepsItsFiles(t *testing.T) {
	logs, hold := openSharingLogs(t)
	requireNoError(t, logs[1].Close())
	start, _ := logs[1].GetExtent()
	appendRecords(logs[0], hold, hold+12*testShareRecords)
	requireNoError(t, logs[0].Sync())
	assertRecords(t, logs[1], start, hold)
}
