package opensearch

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// pageLength is the documents per request of a scan. OpenSearch's default limit is 10,000.
const pageLength = 2000

func matchTerm(field string, value any) object { return object{"term": object{field: value}} }

func matchAll(clauses ...any) object { return object{"bool": object{"filter": clauses}} }

func matchAny(clauses ...any) object {
	return object{"bool": object{"should": clauses, "minimum_should_match": 1}}
}

type searchResponse struct {
	TimedOut bool `json:"timed_out"`
	Hits     struct {
		Total struct{ Value int64 }
		Hits  []struct {
			Source document `json:"_source"`
		}
	}
	Aggregations map[string]aggregation
}

// primaryPreference serves the applications, because each copy refreshes by itself and a second search could show older documents.
const primaryPreference = "_primary"

func (c *Client) search(ctx context.Context, index, preference string, request object) (*searchResponse, error) {
	response := &searchResponse{}
	err := c.call(ctx, http.MethodPost, "/"+index+"/_search?allow_partial_search_results=false&preference="+preference, request, response)
	if err == nil && response.TimedOut {
		err = failure.New(failure.Unavailable, "opensearch: the search of %s timed out", index)
	}
	return response, err
}

// finishRead returns the record after a read that began at before and ended with err.
// The error is Unavailable if the read's index has been replaced meanwhile.
func (p *Partition) finishRead(ctx context.Context, before *record, err error) (*record, error) {
	after, loadErr := p.loadRecord(ctx)
	if loadErr == nil && after.getIndex() != before.getIndex() {
		return nil, failure.New(failure.Unavailable, "opensearch: partition %d was reset during the read", p.number)
	}
	if err != nil {
		return nil, err
	}
	return after, loadErr
}

// confirmRead is finishRead, and also waits for the batches that the read may have seen to commit. The primary shows a
// write before the other copies have it, so a failover could otherwise take back what a client was shown (R11).
func (p *Partition) confirmRead(ctx context.Context, before *record, err error) error {
	after, err := p.finishRead(ctx, before, err)
	if err == nil && !after.state.HasPassed(after.Ceilings...) {
		_, err = p.waitForRecord(ctx, after.Ceilings)
	}
	return err
}

// Read answers an application's read of the index's copy of a row.
func (p *Partition) Read(ctx context.Context, read *change.Read) (change.ReadResult, error) {
	before, err := p.loadRecord(ctx)
	if err != nil {
		return change.ReadResult{}, err
	}
	shard := before.state.FindShard(p.codec.schema.ComputeShard(read.Key, p.client.options.ShardCount))
	if shard == nil || read.OwnerOnly {
		return change.ReadResult{}, failure.New(failure.Invalid, "search partition %d is not the write side or a copy of key %s", p.number, p.codec.schema.FormatKey(read.Key))
	}
	stored, err := getDocument[document](ctx, p.client, before.getIndex(), formatID(read.Key))
	if err != nil || stored != nil && stored.Version > computeRank(before.state.GetCheckpoint(shard)) {
		if err := p.confirmRead(ctx, before, err); err != nil {
			return change.ReadResult{}, err
		}
	}
	if stored == nil {
		return change.ReadResult{}, shard.CheckAbsence(read.Key)
	}
	row, err := p.codec.decodeRow(&stored.Source)
	if err != nil || row.Deleted {
		return change.ReadResult{}, err
	}
	return change.ReadResult{Version: row.Version, Value: row.Value}, nil
}

// listDocuments passes the live documents of shards that match filter to receive, in key order, a page at a time.
// The pages are separate searches, so each document is read at some time during the call.
func (p *Partition) listDocuments(ctx context.Context, current *record, preference string, shards []int, filter object, receive func([]*document) error) error {
	request := object{
		"query": matchAll(matchTerm(deletedField, false), object{"terms": object{shardField: shards}}, filter),
		"sort":  []string{keyField}, "size": pageLength, "track_total_hits": false,
	}
	for {
		response, err := p.client.search(ctx, current.getIndex(), preference, request)
		if err != nil || len(response.Hits.Hits) == 0 {
			return err
		}
		page := make([]*document, len(response.Hits.Hits))
		for i := range page {
			page[i] = &response.Hits.Hits[i].Source
		}
		if err := receive(page); err != nil || len(page) < pageLength {
			return err
		}
		request["search_after"] = []string{page[len(page)-1].Key}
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
		index := slices.IndexFunc(after.Ceilings, func(ceiling change.ShardVersion) bool { return ceiling.Shard == snapshots[i].Shard })
		snapshots[i].High = after.Ceilings[index].Version
	}
	return snapshots, err
}

// Export passes the live rows of scan to receive in key order. It ignores scan.MaxBytes.
func (p *Partition) Export(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (change.ScanResult, error) {
	before, err := p.loadRecord(ctx)
	if err != nil {
		return change.ScanResult{}, err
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
	err = p.listDocuments(ctx, before, primaryPreference, shards, matchKeyRange(scan.Range), func(page []*document) (err error) {
		rows := make([]change.Row, len(page))
		for i := range page {
			if rows[i], err = p.codec.decodeRow(page[i]); err != nil {
				return err
			}
		}
		if err := p.confirmRead(ctx, before, nil); err != nil {
			return err
		}
		return receive(rows)
	})
	after, err := p.finishRead(ctx, before, err)
	if err != nil {
		return change.ScanResult{}, err
	}
	snapshots, err = listSnapshots(shards, before, after)
	return change.ScanResult{Range: scan.Range, Snapshots: snapshots}, err
}
