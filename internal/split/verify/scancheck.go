package verify

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// ScanCheck confirms rows that were scanned from one replica of each owner with two of its replicas (R15).
// A refill needs that: its target has shown these rows before, and must not lose one to a damaged replica.
type ScanCheck struct {
	topology *change.Topology
	owners   []change.LogID
	scanned  reading
}

// NewScanCheck starts the check of a scan of shards. owners is the write side of every shard.
func NewScanCheck(topology *change.Topology, owners []change.LogID, shards []int) *ScanCheck {
	check := &ScanCheck{topology: topology, owners: owners, scanned: make(reading, len(owners))}
	for _, shard := range shards {
		check.scanned[shard] = &shardReading{}
	}
	return check
}

// AddRows takes the scan's next rows, and does not retain them.
func (s *ScanCheck) AddRows(rows []change.Row) error {
	page := make([]change.Fingerprint, len(rows))
	for i, row := range rows {
		page[i] = change.Fingerprint{
			Shard: row.Shard, Key: row.Key, Version: row.Version, Hash: change.HashRow(row.Key, row.Value),
		}
	}
	return s.scanned.addPage(page)
}

// Confirm returns an error unless two replicas of each owner hold the rows. The caller then repeats the scan,
// which the store sends to another replica. It raises result.Snapshots in place, as compareOwnerReplica explains.
func (s *ScanCheck) Confirm(ctx context.Context, result change.ScanResult) error {
	var shards []int
	for _, snapshot := range result.Snapshots {
		s.scanned[snapshot.Shard].snapshot, shards = snapshot, append(shards, snapshot.Shard)
	}
	c := newComparer(s.topology, result.Range, s.owners)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for owner, owned := range rangejob.GroupByOwner(shards, s.owners) {
		if len(c.candidates[owner]) >= requiredVoteCount {
			group.Go(func() error { return c.confirmScan(ctx, owner, owned, s.scanned) })
		}
	}
	err := group.Wait()
	for i, snapshot := range result.Snapshots {
		result.Snapshots[i] = s.scanned[snapshot.Shard].snapshot
	}
	return err
}

func (c *comparer) confirmScan(ctx context.Context, owner change.LogID, shards []int, scanned reading) error {
	voteCount := 0
	var lastErr error
	for index := range c.candidates[owner] {
		if err := c.checkScanOnReplica(ctx, owner, index, shards, scanned); err != nil {
			lastErr = err
		} else if voteCount++; voteCount == requiredVoteCount {
			return nil
		}
	}
	return fmt.Errorf("confirm a scan with %d replicas of %s: %w", requiredVoteCount, owner, lastErr)
}

// checkScanOnReplica returns nil if later writes explain every difference between scanned and the replica at index.
func (c *comparer) checkScanOnReplica(
	ctx context.Context, owner change.LogID, index int, shards []int, scanned reading,
) error {
	replicas := c.candidates[owner]
	compareContext, cancel := context.WithTimeout(ctx, rangejob.CallTimeout)
	defer cancel()
	suspects, err := c.compareOwnerReplica(compareContext, owner, index, shards, scanned)
	if err != nil || len(suspects) == 0 {
		return err
	}
	differenceErr := failure.New(failure.Unavailable, "replica %s differs in %d keys, such as %x",
		replicas[index].Name(), len(suspects), suspects[0].key)
	if slices.ContainsFunc(suspects, func(s suspect) bool { return s.actual.row != nil }) {
		return differenceErr
	}
	// The replica only lacks rows. They were deleted since the scan unless a reachable replica still has them.
	for offset := 1; offset < len(replicas); offset++ {
		other := *c
		other.referenceIndex = index + offset
		readContext, cancel := context.WithTimeout(ctx, rangejob.CallTimeout)
		later, err := other.readOwnerKeys(readContext, suspects)
		cancel()
		if err == nil && slices.ContainsFunc(suspects, func(s suspect) bool {
			return s.view.matches(s.expected.row, later[s.shard].find(s.key))
		}) {
			return differenceErr
		}
	}
	return ctx.Err()
}
