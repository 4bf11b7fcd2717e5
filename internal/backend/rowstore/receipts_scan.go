package rowstore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const receiptPageLength = 8192

// scanReceipts passes the receipts of shards, which the table must own, to receive.
// A session can have several, of which the receiver keeps the one that supersedes the others.
func (t *table) scanReceipts(shards []int, receive func(*change.ReceiptPage) error) error {
	var page change.ReceiptPage
	var isIncluded [change.MaxShardCount]bool
	var inMemory []change.Receipt
	var overflow *pebble.Iterator
	err := t.runDrained(func() (err error) {
		if page.Snapshots, err = t.state.ListSnapshots(shards, true); err != nil {
			return err
		}
		for _, snapshot := range page.Snapshots {
			isIncluded[snapshot.Shard] = true
		}
		for key, entry := range t.sessions.entries {
			if isIncluded[key.shard] {
				inMemory = append(inMemory, joinReceipt(key, entry))
			}
		}
		overflow, err = t.engine.live.NewIter(newIteratorOptions(getLiveSpan(overflowSpace, t.id), change.KeyRange{}))
		return err
	})
	if err != nil {
		return err
	}
	defer closeQuietly(overflow)
	add := func(receipt change.Receipt) error {
		if page.Receipts = append(page.Receipts, receipt); len(page.Receipts) < receiptPageLength {
			return nil
		}
		defer func() { page.Receipts = page.Receipts[:0] }()
		return receive(&page)
	}
	for _, receipt := range inMemory {
		if err := add(receipt); err != nil {
			return err
		}
	}
	for isValid := overflow.First(); isValid; isValid = overflow.Next() {
		var receipt change.Receipt
		if err := wire.Unmarshal(overflow.Value(), &receipt); err != nil {
			return t.engine.fail(fmt.Errorf("a stored receipt: %w", err))
		}
		if !isIncluded[receipt.Shard] {
			continue
		}
		if err := add(receipt); err != nil {
			return err
		}
	}
	if err := t.engine.fail(overflow.Error()); err != nil {
		return err
	}
	page.IsLast = true
	return receive(&page)
}
