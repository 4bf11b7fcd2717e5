package verify

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

const (
	// referenceRoundCount is how often a row must differ while the source keeps one value. A correct row that
	// alternates between two values does so in at most one round of four.
	referenceRoundCount = 8
	// maxConcurrentReferenceReads bounds the copies of the reference tables that a task has in memory.
	maxConcurrentReferenceReads = 4
)

// referenceComparer compares one sink's copy of the reference tables with the source.
type referenceComparer struct {
	topology *change.Topology
	target   *change.Target
	source   change.ReferenceReader
	sink     change.ReferenceSink
}

// newReferenceComparer returns nil for a target without a copy.
func newReferenceComparer(topology *change.Topology, target *change.Target) *referenceComparer {
	sink := topology.FindReferenceSink(target)
	if sink == nil {
		return nil
	}
	source := topology.Total.(change.ReferenceReader)
	return &referenceComparer{topology: topology, target: target, source: source, sink: sink}
}

// compareReferences compares every copy of the reference tables, and with repairs set, corrects them.
func compareReferences(ctx context.Context, topology *change.Topology, repairs bool) (Findings, error) {
	expected, err := topology.Total.(change.ReferenceReader).ReadReferences(ctx, nil, 0)
	if err != nil {
		return Findings{}, fmt.Errorf("read the reference tables of %s: %w", change.TotalLog, err)
	}
	findings := Findings{RowCount: int64(len(expected.Values)), ReplicaRowCount: int64(len(expected.Values))}
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReferenceReads)
	for i := range topology.Targets {
		c := newReferenceComparer(topology, &topology.Targets[i])
		if c == nil {
			continue
		}
		group.Go(func() error {
			found, err := c.compare(groupContext, expected, repairs)
			if err != nil {
				return fmt.Errorf("compare the reference tables of %s: %w", c.target.Name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			findings.add(found)
			return nil
		})
	}
	err = group.Wait()
	return findings, err
}

// RepairReferences makes the target's copy of the reference tables, if it has one, equal to the source.
func RepairReferences(ctx context.Context, topology *change.Topology, target *change.Target) error {
	c := newReferenceComparer(topology, target)
	if c == nil {
		return nil
	}
	expected, err := c.source.ReadReferences(ctx, nil, 0)
	if err != nil {
		return err
	}
	findings, err := c.compare(ctx, expected, true)
	if err == nil && findings.RepairedCount < findings.DifferenceCount {
		return failure.New(failure.Unavailable, "the reference tables of %s still differ after a repair", target.Name)
	}
	return err
}

func (c *referenceComparer) compare(ctx context.Context, expected change.ReferenceRows, repairs bool) (Findings, error) {
	actual, err := c.sink.ReadReferences(ctx, nil, expected.Position)
	if err != nil {
		return Findings{}, err
	}
	keys := slices.AppendSeq(slices.Collect(maps.Keys(expected.Values)), maps.Keys(actual.Values))
	suspects := listReferenceDifferences(keys, expected, actual)
	confirmed, err := c.confirm(ctx, suspects, actual.Position)
	if err != nil {
		return Findings{}, err
	}
	unrepaired := confirmed
	for attempt := 0; repairs && attempt < maxRepairCount && len(unrepaired) > 0; attempt++ {
		if unrepaired, err = c.repair(ctx, unrepaired); err != nil {
			return Findings{}, err
		}
	}
	findings := c.describeDifferences(confirmed, unrepaired)
	findings.ReplicaRowCount = int64(len(actual.Values))
	return findings, nil
}

// listReferenceDifferences returns those of keys whose values differ, sorted.
func listReferenceDifferences(keys []string, expected, actual change.ReferenceRows) (found []change.ReferenceRepair) {
	keys = slices.DeleteFunc(keys, func(key string) bool { return bytes.Equal(expected.Values[key], actual.Values[key]) })
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		found = append(found, change.ReferenceRepair{
			Key: []byte(key), Stored: actual.Values[key], Expected: expected.Values[key],
		})
	}
	return found
}

func listRepairKeys(repairs []change.ReferenceRepair) (keys [][]byte) {
	for _, repair := range repairs {
		keys = append(keys, repair.Key)
	}
	return keys
}

// confirm returns the suspects that no concurrent write explains. Each read of the sink lies between two of the source.
// A row that the source has changed is no suspect, because the stream replaces it.
func (c *referenceComparer) confirm(
	ctx context.Context, suspects []change.ReferenceRepair, sinkPosition uint64,
) ([]change.ReferenceRepair, error) {
	for round := 1; len(suspects) > 0; round++ {
		rangejob.ReportProgress(ctx)
		later, err := c.source.ReadReferences(ctx, listRepairKeys(suspects), sinkPosition)
		if err != nil {
			return nil, err
		}
		suspects = slices.DeleteFunc(suspects, func(suspect change.ReferenceRepair) bool {
			return !bytes.Equal(later.Values[string(suspect.Key)], suspect.Expected)
		})
		if len(suspects) == 0 || round == referenceRoundCount {
			break
		}
		if suspects, sinkPosition, err = c.rereadSink(ctx, suspects, later); err != nil {
			return nil, err
		}
	}
	return suspects, nil
}

// rereadSink returns the suspects for which the sink differs from expected once it has passed that read.
func (c *referenceComparer) rereadSink(
	ctx context.Context, suspects []change.ReferenceRepair, expected change.ReferenceRows,
) (differing []change.ReferenceRepair, sinkPosition uint64, err error) {
	actual, err := c.sink.ReadReferences(ctx, listRepairKeys(suspects), expected.Position)
	keys := make([]string, len(suspects))
	for i := range suspects {
		keys[i] = string(suspects[i].Key)
	}
	return listReferenceDifferences(keys, expected, actual), actual.Position, err
}

// repair returns the rows that still differ afterwards. The source can have changed a row to the very value that the
// sink had wrong, and the repair then undoes that change, so every key is compared afresh.
func (c *referenceComparer) repair(ctx context.Context, rows []change.ReferenceRepair) ([]change.ReferenceRepair, error) {
	if err := c.sink.RepairReferences(ctx, c.topology.Generation, rows); err != nil {
		return nil, err
	}
	expected, err := c.source.ReadReferences(ctx, listRepairKeys(rows), 0)
	if err != nil {
		return nil, err
	}
	suspects, sinkPosition, err := c.rereadSink(ctx, rows, expected)
	if err != nil {
		return nil, err
	}
	return c.confirm(ctx, suspects, sinkPosition)
}

func (c *referenceComparer) describeDifferences(confirmed, unrepaired []change.ReferenceRepair) Findings {
	isUnrepaired := map[string]bool{}
	for _, row := range unrepaired {
		isUnrepaired[string(row.Key)] = true
	}
	findings := Findings{DifferenceCount: int64(len(confirmed)), RepairedCount: int64(len(confirmed) - len(unrepaired))}
	for _, row := range confirmed {
		difference := Difference{
			Key: row.Key, Shard: change.ReferenceShard, Target: c.target.Name, Replica: c.target.Sink.ListReplicas()[0].Name(),
			Kind: KindCorrupt, IsRepaired: !isUnrepaired[string(row.Key)],
		}
		if row.Stored == nil {
			difference.Kind = KindMissing
		} else if row.Expected == nil {
			difference.Kind = KindExtra
		}
		findings.Differences = append(findings.Differences, difference)
	}
	return findings
}
