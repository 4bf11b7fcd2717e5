package search

import (
	"context"
	"encoding/json"
	"sync"

	"github.com/tablesplit/tablesplit/internal/backend/search/segment"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// remote is the change.Sink of one partition. It sends only the search projection of each row.
type remote struct {
	router       *routing.Router
	group        uint32
	table        *schema.Schema
	encoders     sync.Pool // of *batchEncoder
	chunkBuffers chunkBufferPool
}

// NewRemote returns the sink of a partition of the index.
func NewRemote(router *routing.Router, partition int, table *schema.Schema) change.Sink {
	r := &remote{router: router, group: routing.SearchGroup(partition), table: table}
	r.chunkBuffers.layout = segment.NewLayout(table)
	r.encoders.New = func() any { return &batchEncoder{} }
	return r
}

func (r *remote) callMethod(ctx context.Context, method string, body []byte, result wire.Message) error {
	answer, err := r.router.Call(ctx, r.group, method, body)
	if err != nil || result == nil {
		return err
	}
	return wire.Unmarshal(answer, result)
}

func (r *remote) GetState(ctx context.Context) (*change.State, error) { return r.WaitState(ctx, nil) }

func (r *remote) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	state := &change.State{}
	if err := r.callMethod(ctx, methodState, wire.Marshal((*versionList)(&targets)), state); err != nil {
		return nil, err
	}
	return state, nil
}

func (r *remote) GetStatistics(ctx context.Context) (statistics change.Statistics, err error) {
	answer, err := r.router.Call(ctx, r.group, methodStatistics, nil)
	if err == nil {
		err = json.Unmarshal(answer, &statistics)
	}
	return statistics, err
}

func (r *remote) Join(ctx context.Context, join *change.Join) (result change.BatchResult, err error) {
	err = r.callMethod(ctx, methodCommit, appendCommand(nil, commandJoin, join), &result)
	return result, err
}

func (r *remote) Apply(ctx context.Context, batch *change.Batch) (result change.BatchResult, err error) {
	encoder := r.encoders.Get().(*batchEncoder)
	defer r.encoders.Put(encoder)
	err = r.callMethod(ctx, methodCommit, encoder.encodeBatch(r.table.GetLatest(), batch), &result)
	return result, err
}

type batchEncoder struct {
	records         []change.Record
	values, command []byte
}

// encodeBatch returns the command for batch, without the receipts, which an index does not keep.
func (e *batchEncoder) encodeBatch(table *schema.Schema, batch *change.Batch) []byte {
	projected := *batch
	projected.Records, e.values = e.records[:0], e.values[:0]
	for _, record := range batch.Records {
		if record.Kind == change.RecordReceipt {
			continue
		}
		start := len(e.values)
		if record.Kind == change.RecordPut {
			e.values = table.AppendProjection(e.values, record.Value)
		}
		record.Value, record.Request, record.Outcome = e.values[start:], change.RequestID{}, 0
		record.Validator = 0
		projected.Records = append(projected.Records, record)
	}
	e.records, e.command = projected.Records, appendCommand(e.command[:0], commandBatch, &projected)
	clear(e.records)
	return e.command
}

func (r *remote) Repair(ctx context.Context, patch *change.Patch) error {
	return r.callMethod(ctx, methodCommit, encodePatch(r.table.GetLatest(), patch), nil)
}

func encodePatch(table *schema.Schema, patch *change.Patch) []byte {
	projected := *patch
	projected.Rows = nil
	for _, row := range patch.Rows {
		if row.Deleted {
			row.Value = nil
		} else {
			row.Value = table.AppendProjection(nil, row.Value)
		}
		projected.Rows = append(projected.Rows, row)
	}
	return appendCommand(nil, commandPatch, &projected)
}

func (r *remote) Reset(ctx context.Context, reset *change.Reset) error {
	return r.callMethod(ctx, methodCommit, appendCommand(nil, commandReset, reset), nil)
}

// Amend implements change.Recoverable.
func (r *remote) Amend(ctx context.Context, amendment *change.Amendment) error {
	return r.callMethod(ctx, methodCommit, appendCommand(nil, commandAmend, amendment), nil)
}

func (r *remote) ListReplicas() []change.Replica {
	var replicas []change.Replica
	for _, replica := range r.router.Replicas(r.group) {
		replicas = append(replicas, &remoteReplica{pool: r.router.Pool(), group: r.group, replica: replica})
	}
	return replicas
}

type remoteReplica struct {
	pool    *rpc.Pool
	group   uint32
	replica routing.Replica
}

func (r *remoteReplica) Name() string { return r.replica.Name }

func (r *remoteReplica) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (result change.ComparisonResult, err error) {
	var page change.FingerprintPage
	answer, err := r.pool.Stream(ctx, r.replica.Address, r.group, methodCompare, wire.Marshal(comparison), func(item []byte) error {
		if err := wire.Unmarshal(item, &page); err != nil {
			return err
		}
		return emit(page.Fingerprints)
	})
	if err == nil {
		err = wire.Unmarshal(answer, &result)
	}
	return result, err
}
