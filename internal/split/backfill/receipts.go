package backfill

import (
	"context"
	"fmt"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/rangejob"
)

// copyReceipts scans each owner's receipts once, and adds each page to the stores that need its shards.
func copyReceipts(ctx context.Context, topology *change.Topology, task Task, destinations []*destination) error {
	states := make([]*change.State, len(destinations))
	forEachDestination(destinations, func(i int, d *destination) (err error) {
		ctx, cancel := context.WithTimeout(ctx, task.CommitTimeout)
		defer cancel()
		states[i], err = d.target.Sink.GetState(ctx)
		return err
	})
	for owner, shards := range rangejob.GroupByOwner(task.listShards(), task.Owners) {
		err := topology.GetStore(owner).ScanReceipts(ctx, shards, func(page *change.ReceiptPage) error {
			forEachDestination(destinations, func(i int, d *destination) error {
				ctx, cancel := context.WithTimeout(ctx, task.CommitTimeout)
				defer cancel()
				return addReceipts(ctx, topology, d, states[i], page)
			})
			return ctx.Err()
		})
		if err != nil {
			return fmt.Errorf("scan the receipts of %s: %w", owner, err)
		}
	}
	return nil
}

// addReceipts adds one page. before is the state of d before the first.
func addReceipts(
	ctx context.Context, topology *change.Topology, d *destination, before *change.State, page *change.ReceiptPage,
) error {
	own := &change.ReceiptPage{
		Snapshots: rangejob.FilterSnapshots(page.Snapshots, d.shards), IsLast: page.IsLast, Generation: topology.Generation,
	}
	own.Revisions = before.SumRevisions(own.Snapshots)
	for _, receipt := range page.Receipts {
		if _, found := slices.BinarySearch(d.shards, receipt.Shard); found {
			own.Receipts = append(own.Receipts, receipt)
		}
	}
	if len(own.Snapshots) == 0 || len(own.Receipts) == 0 && !own.IsLast {
		return nil
	}
	return topology.GetStore(d.target.Log).AddReceipts(ctx, own)
}
