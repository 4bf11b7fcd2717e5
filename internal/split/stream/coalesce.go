package stream

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// coalescer drops the changes that a later change to the same row supersedes within one batch.
type coalescer struct {
	// table is an open-addressing hash table from a row to 1 + the index of its latest record.
	table []int32
}

// coalesce compacts records in place. With keepsReceipts, a superseded change that has a request id becomes a RecordReceipt.
//
// Nothing is coalesced across a barrier: a handoff record, or a record in an epoch above epochs[shard]. A sink may stop
// at the latter, and its cursor must then cover only changes that it has applied. coalesce raises epochs accordingly.
func (c *coalescer) coalesce(records []change.Record, epochs map[int]uint32, log change.LogID, keepsReceipts bool) []change.Record {
	// A sink stops before the whole transaction of such a record, so no earlier record may be dropped either.
	firstBarrier := -1
	for i := range records {
		if records[i].Transaction != 0 && records[i].Version.Epoch > epochs[records[i].Shard] {
			firstBarrier = i
		}
	}
	tableLength := 2 << bits.Len(uint(len(records)))
	c.table = slices.Grow(c.table[:0], tableLength)[:tableLength]
	clear(c.table)
	barrier, droppedCount := firstBarrier, 0
	for i := range records {
		record := &records[i]
		if record.Origin != log {
			continue
		}
		if record.IsHandoff() || record.Version.Epoch > epochs[record.Shard] {
			barrier, epochs[record.Shard] = max(barrier, i), max(epochs[record.Shard], record.Version.Epoch)
			continue
		}
		if !record.IsRow() {
			continue
		}
		previous := c.replaceLatest(records, i)
		if previous <= barrier {
			continue
		}
		superseded := &records[previous]
		if record.ChangedColumns != 0 && superseded.ChangedColumns != 0 {
			record.ChangedColumns |= superseded.ChangedColumns
		} else {
			record.ChangedColumns = 0
		}
		if superseded.ChangedColumns = 0; keepsReceipts && !superseded.Request.IsZero() {
			superseded.Kind, superseded.Key, superseded.Value = change.RecordReceipt, nil, nil
		} else {
			superseded.Kind = 0
			droppedCount++
		}
	}
	if droppedCount == 0 {
		return records
	}
	return slices.DeleteFunc(records, func(record change.Record) bool { return record.Kind == 0 })
}

// replaceLatest makes records[index] the latest record of its row, and returns the index of the previous one, or -1.
func (c *coalescer) replaceLatest(records []change.Record, index int) int {
	record, mask := &records[index], uint64(len(c.table)-1)
	for slot := xxh3.Hash(record.Key) & mask; ; slot = (slot + 1) & mask {
		previous := int(c.table[slot]) - 1
		if previous < 0 || records[previous].Shard == record.Shard && bytes.Equal(records[previous].Key, record.Key) {
			c.table[slot] = int32(index + 1)
			return previous
		}
	}
}
