package opensearch

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func matchTerm(field string, value any) object { return object{"term": object{field: value}} }

func matchAll(clauses ...any) object { return object{"bool": object{"filter": clauses}} }

func matchAny(clauses ...any) object {
	return object{"bool": object{"should": clauses, "minimum_should_match": 1}}
}

func matchRange(field, operator string, bound any) object {
	return object{"range": object{field: object{operator: bound}}}
}

func matchID(id string) object { return object{"ids": object{"values": []string{id}}} }

// Read answers an application's read of the index's copy of a row.
func (p *Partition) Read(ctx context.Context, read *change.Read) (change.ReadResult, error) {
	number := p.codec.schema.ComputeShard(read.Key, p.client.options.ShardCount)
	if number%p.client.options.PartitionCount != p.number || read.OwnerOnly {
		return change.ReadResult{}, failure.New(failure.Invalid, "search partition %d is not the write side or a copy of key %s", p.number, p.codec.schema.FormatKey(read.Key))
	}
	var hits []hit
	before, err := shardCopy{p, 0}.read(ctx, []int{number}, func(view view) (needsCommit bool, err error) {
		response, err := view.search(ctx, object{"query": matchID(formatID(read.Key))})
		shard := view.state.FindShard(number)
		if hits = response.Hits.Hits; len(hits) == 0 {
			// A chunk's row may have lost to an uncommitted write, which a failover then took back.
			return shard.Copied.Contains(read.Key), err
		}
		return hits[0].Source.Rank > computeRank(view.state.GetCheckpoint(shard)), err
	})
	if err != nil {
		return change.ReadResult{}, err
	}
	if len(hits) == 0 {
		return change.ReadResult{}, before.state.FindShard(number).CheckAbsence(read.Key)
	}
	row, err := before.codec.decodeRow(&hits[0].Source)
	if err != nil || row.Deleted {
		return change.ReadResult{}, err
	}
	absentColumns := before.codec.schema.SelectUnprojected(read.ExpectedColumns)
	return change.ReadResult{Version: row.Version, Value: row.Value, AbsentColumns: absentColumns}, nil
}

func (p *Partition) newResetError() error {
	return failure.New(failure.Unavailable, "opensearch: partition %d was reset during the read", p.number)
}

// hasNewRevision reports whether one of shards may have lost commits between two records.
func hasNewRevision(before, after *record, shards []int) bool {
	return slices.ContainsFunc(shards, func(shard int) bool {
		return before.state.FindShard(shard).Recovery.Revision != after.state.FindShard(shard).Recovery.Revision
	})
}

// listDocuments passes the live documents of shards that match filter to receive, in key order, a page at a time.
// The pages are separate reads of first's index, so each document is read at some time after first. It returns the record after the last.
func (p shardCopy) listDocuments(ctx context.Context, first *record, shards []int, filter object, needsCommit bool, receive func([]*document) error) (*record, error) {
	filter = matchAll(matchTerm(deletedField, false), filter)
	return p.listStoredDocuments(ctx, first, shards, filter, needsCommit, receive)
}

// listStoredDocuments is listDocuments with the tombstones.
func (p shardCopy) listStoredDocuments(
	ctx context.Context, first *record, shards []int, filter object, needsCommit bool, receive func([]*document) error,
) (*record, error) {
	filter = matchAll(object{"terms": object{shardField: shards}}, filter)
	var shownShards []int
	if needsCommit {
		shownShards = shards
	}
	for after, afterKey, length := first, "", firstPageLength; ; {
		var page []*document
		var lastKey string
		var err error
		_, after, err = p.readAt(ctx, after, shownShards, func(view view) (_ bool, err error) {
			page, lastKey, err = view.readPage(ctx, filter, afterKey, length)
			return needsCommit, err
		})
		if err == nil && (after.getIndex() != first.getIndex() || hasNewRevision(first, after, shownShards)) {
			err = p.newResetError()
		}
		if err == nil && len(page) > 0 {
			length, err = computePageLength(page), receive(page)
		}
		if err != nil || lastKey == "" {
			return after, err
		}
		afterKey = lastKey
	}
}

func matchKeyRange(keyRange change.KeyRange) object {
	bounds := object{"gte": hex.EncodeToString(keyRange.Start)}
	if len(keyRange.End) > 0 {
		bounds["lt"] = hex.EncodeToString(keyRange.End)
	}
	return object{"range": object{keyField: bounds}}
}

// listSnapshots returns the snapshots of a read of shards between two records.
func listSnapshots(shards []int, before, after *record) ([]change.Snapshot, error) {
	snapshots, err := before.state.ListSnapshots(shards, false)
	for i := range snapshots {
		snapshots[i].High = after.findCeiling(snapshots[i].Shard).Version
	}
	return snapshots, err
}

// Export passes the live rows of scan to receive in key order. It ignores scan.MaxBytes.
func (p *Partition) Export(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	before, err := p.loadRecord(ctx)
	if err != nil {
		return change.ScanResult{}, err
	}
	if err := before.codec.schema.CheckShownColumns(scan.Columns, true); err != nil {
		return change.ScanResult{}, failure.New(failure.NotReady, "%v", err)
	}
	snapshots, err := before.state.ListSnapshots(scan.Shards, false)
	if err != nil {
		return change.ScanResult{}, err
	}
	var shards []int
	for _, snapshot := range snapshots {
		if shards = append(shards, snapshot.Shard); !before.state.FindShard(snapshot.Shard).Copied.Covers(scan.Range) {
			return change.ScanResult{}, failure.New(failure.NotReady, "the range of shard %d is not copied yet", snapshot.Shard)
		}
	}
	after, err := shardCopy{p, 0}.listDocuments(ctx, before, shards, matchKeyRange(scan.Range), true, func(page []*document) (err error) {
		rows := make([]change.Row, len(page))
		for i := range page {
			if rows[i], err = before.codec.decodeRow(page[i]); err != nil {
				return err
			}
		}
		return receive(rows)
	})
	if err != nil {
		return change.ScanResult{}, err
	}
	snapshots, err = listSnapshots(shards, before, after)
	historyID := before.state.ComputeHistoryID(scan, snapshots, 0)
	return change.ScanResult{Range: scan.Range, Snapshots: snapshots, HistoryID: historyID}, err
}
