package opensearch

import (
	"context"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// decodeIntactRows leaves out the malformed documents. They hold no write, and must not prevent their own repair.
func (c *documentCodec) decodeIntactRows(page []*document) (rows []change.Row) {
	for _, stored := range page {
		if row, err := c.decodeRow(stored); err == nil {
			rows = append(rows, row)
		}
	}
	return rows
}

// ScanLostWrites implements change.LostWriteSink.
func (p *Partition) ScanLostWrites(
	ctx context.Context, scan *change.LostWriteScan, receive func([]change.Row) error,
) error {
	current, err := p.loadRecord(ctx)
	if err != nil {
		return err
	}
	allKeys := matchKeyRange(change.KeyRange{})
	_, err = shardCopy{p, 0}.listStoredDocuments(ctx, current, scan.Shards, allKeys, false, func(page []*document) error {
		isKept := func(stored *document) bool { return !scan.Matches(stored.Shard, stored.Version) }
		return receive(current.codec.decodeIntactRows(slices.DeleteFunc(page, isKept)))
	})
	return err
}

// ReadStoredRows implements change.RowReplica.
func (p shardCopy) ReadStoredRows(ctx context.Context, keys [][]byte) (rows []change.Row, err error) {
	current, err := p.loadRecord(ctx)
	if err != nil {
		return nil, err
	}
	shards := change.ListShards(p.client.options.ShardCount, p.number, p.client.options.PartitionCount)
	for _, filter := range listKeyFilters(keys) {
		if _, err := p.listDocuments(ctx, current, shards, filter, false, func(page []*document) error {
			rows = append(rows, current.codec.decodeIntactRows(page)...)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return rows, nil
}
