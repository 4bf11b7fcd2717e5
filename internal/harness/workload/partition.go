package workload

import (
	"fmt"
	"time"

	"github.com/tablesplit/tablesplit/internal/harness/history"
)

// Partition is one client machine's share of a workload: the keys, clients, schedule lanes and
// preload batches whose number modulo Count is Index. So each key's history has one clock.
type Partition struct{ Index, Count int }

// countOwned returns how many of the numbers below total belong to the partition.
func (p Partition) countOwned(total int) int { return (total - p.Index + p.Count - 1) / p.Count }

// getOwned returns the partition's number of the given rank.
func (p Partition) getOwned(rank int) int { return rank*p.Count + p.Index }

func (p Partition) validate(spec *Spec) error {
	switch {
	case p.Index < 0 || p.Index >= p.Count:
		return fmt.Errorf("client machine %d is outside 0 to %d", p.Index, p.Count-1)
	case spec.Clients < p.Count:
		return fmt.Errorf("clients is %d: expected at least one for each of the %d client machines", spec.Clients, p.Count)
	case spec.RowSelection.HotRowShare > 0 && spec.RowSelection.HotRows < p.Count:
		return fmt.Errorf("row_selection.hot_rows is %d: expected at least one for each of the %d client machines", spec.RowSelection.HotRows, p.Count)
	}
	return nil
}

// Summary is what a stopped Generator has recorded beside its Log and Anomalies.
type Summary struct {
	OperationCount int
	// KeyCount is above every key of the partition.
	KeyCount    uint32
	LagSamples  []LagSample
	Searches    []*searchRecord
	ErrorCounts map[string]int
}

// Summarize returns the Summary after Stop.
func (g *Generator) Summarize() Summary {
	return Summary{
		OperationCount: g.Log.Len(), KeyCount: g.countKeys(),
		LagSamples: g.ListLagSamples(), Searches: g.searches, ErrorCounts: g.CountErrors(),
	}
}

func (g *Generator) countKeys() uint32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return max(g.mergedKeyCount, g.selection.keyCount.Load()*uint32(g.partition.Count))
}

// MergeSummary adds the Summary of another partition, whose times plus clockOffset are times of g. Call it after Stop.
func (g *Generator) MergeSummary(summary Summary, clockOffset time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.mergedKeyCount = max(g.mergedKeyCount, summary.KeyCount)
	for _, sample := range summary.LagSamples {
		sample.Acknowledged += clockOffset
		sample.Visible += clockOffset
		g.lag.samples = append(g.lag.samples, sample)
	}
	for _, search := range summary.Searches {
		search.Called += clockOffset
		search.Returned += clockOffset
		g.searches = append(g.searches, search)
	}
	for message, count := range summary.ErrorCounts {
		g.errorCounts[message] += count
	}
}

// MergeOperations appends the next operations of another partition to Log, as MergeSummary does.
// The write ids in their values stay those of their partition, which is enough because ids are compared only within a key.
func (g *Generator) MergeOperations(operations []history.Operation, from Partition, clockOffset time.Duration) {
	for _, operation := range operations {
		operation.Scheduled += clockOffset
		operation.Called += clockOffset
		operation.Returned += clockOffset
		for index := range from.Index {
			operation.Client += uint16(Partition{Index: index, Count: from.Count}.countOwned(g.spec.Clients))
		}
		_, record := g.Log.Append()
		*record = operation
	}
}
