package memorystore

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const (
	maxPageRows     = 64
	maxPageReceipts = 16
)

// HasRowVersions implements change.Source.
func (s *Store) HasRowVersions() bool { return true }

// SplitRanges implements change.Source.
func (s *Store) SplitRanges(ctx context.Context, targetBytes int) (ranges []change.KeyRange, err error) {
	err = s.readState(ctx, nil, func() error {
		var start []byte
		byteCount := 0
		for row := range s.replicas[0].iterate(change.KeyRange{}) {
			if byteCount > 0 && byteCount >= targetBytes {
				ranges = append(ranges, change.KeyRange{Start: start, End: row.Key})
				start, byteCount = row.Key, 0
			}
			byteCount += len(row.Key) + len(row.Value)
		}
		ranges = append(ranges, change.KeyRange{Start: start})
		return nil
	})
	return ranges, err
}

// Scan implements change.Source.
func (s *Store) Scan(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	result := change.ScanResult{Range: scan.Range}
	var rows []change.Row
	err := s.readState(ctx, nil, func() (err error) {
		if result.Snapshots, err = s.state.ListSnapshots(scan.Shards, true); err != nil {
			return err
		}
		byteCount := 0
		for row := range s.replicas[0].iterate(scan.Range) {
			if row.Deleted || len(scan.Shards) > 0 && !slices.Contains(scan.Shards, row.Shard) {
				continue
			}
			if scan.MaxBytes > 0 && byteCount >= scan.MaxBytes {
				result.Range.End = row.Key
				break
			}
			rows, byteCount = append(rows, row), byteCount+len(row.Key)+len(row.Value)
		}
		return nil
	})
	if err != nil {
		return change.ScanResult{}, err
	}
	for page := range slices.Chunk(rows, maxPageRows) {
		if err := receive(page); err != nil {
			return change.ScanResult{}, err
		}
	}
	return result, nil
}

// ReadRows implements change.Source. The patch has a snapshot for each shard of keys, or for all shards if there are no keys.
func (s *Store) ReadRows(ctx context.Context, keys [][]byte) (*change.Patch, error) {
	var shards []int
	for _, key := range keys {
		shards = append(shards, s.options.ComputeShard(key))
	}
	patch := &change.Patch{}
	err := s.readState(ctx, nil, func() (err error) {
		if patch.Snapshots, err = s.state.ListSnapshots(slices.Compact(slices.Sorted(slices.Values(shards))), true); err != nil {
			return err
		}
		for i, key := range keys {
			row, found := s.replicas[0].get(key)
			if !found || row.Deleted {
				row = change.Row{Shard: shards[i], Key: bytes.Clone(key), Version: s.state.GetCheckpoint(s.state.FindShard(shards[i])), Deleted: true}
			}
			patch.Rows = append(patch.Rows, row)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return patch, nil
}

// ScanReceipts implements change.Source.
func (s *Store) ScanReceipts(ctx context.Context, shards []int, receive func(*change.ReceiptPage) error) error {
	var snapshots []change.Snapshot
	var receipts []change.Receipt
	err := s.readState(ctx, nil, func() (err error) {
		for _, receipt := range s.receipts {
			if len(shards) == 0 || slices.Contains(shards, receipt.Shard) {
				receipts = append(receipts, receipt)
			}
		}
		snapshots, err = s.state.ListSnapshots(shards, true)
		return err
	})
	slices.SortFunc(receipts, func(a, b change.Receipt) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), a.Result.Version.Compare(b.Result.Version))
	})
	for isLast := false; err == nil && !isLast; {
		count := min(len(receipts), maxPageReceipts)
		isLast = count == len(receipts)
		err = receive(&change.ReceiptPage{Snapshots: snapshots, Receipts: receipts[:count], IsLast: isLast})
		receipts = receipts[count:]
	}
	return err
}
