package opensearch

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Partition is one partition of the search index. It implements change.Sink.
type Partition struct {
	client *Client
	number int
	codec  *documentCodec
	layout string
	// creating and updating keep this process's own calls from conflicting with each other. Correctness needs neither.
	creating, updating *semaphore.Weighted
	// cleanAlias is the alias whose predecessors are known to be removed.
	cleanAlias atomic.Pointer[string]
	// replicaCount is the started replicas of the index, besides the primary, as last seen.
	replicaCount atomic.Int64
	// stalledCeilings are the last ceilings that a read has waited for in vain.
	stalledCeilings atomic.Pointer[[]change.ShardVersion]
}

var _ change.Recoverable = (*Partition)(nil)

func newPartition(client *Client, number int) *Partition {
	options := &client.options
	definition := options.Schema.Definition()
	columns, _ := json.Marshal([]any{definition.Columns, definition.PrimaryKey, definition.ShardKey})
	return &Partition{
		client: client, number: number, codec: newDocumentCodec(options.Schema),
		layout:   fmt.Sprintf("%d/%d/%x", options.ShardCount, options.PartitionCount, xxh3.Hash(columns)),
		creating: semaphore.NewWeighted(1), updating: semaphore.NewWeighted(1),
	}
}

// GetState implements change.Sink.
func (p *Partition) GetState(ctx context.Context) (*change.State, error) {
	current, err := p.loadRecord(ctx)
	if err != nil {
		return nil, err
	}
	checked, err := p.checkContinuity(ctx, current)
	if hasErrorType(err, "index_not_found_exception") {
		return current.state, nil // A deleted index must not prevent a Reset.
	} else if err != nil {
		return nil, err
	}
	return checked.state, nil
}

// WaitState implements change.Sink.
func (p *Partition) WaitState(ctx context.Context, targets []change.ShardVersion) (*change.State, error) {
	current, err := p.waitForRecord(ctx, targets)
	if err != nil {
		return nil, err
	}
	return current.state, nil
}

// GetStatistics implements change.Sink.
func (p *Partition) GetStatistics(ctx context.Context) (change.Statistics, error) {
	current, err := p.loadRecord(ctx)
	if err != nil {
		return change.Statistics{}, err
	}
	var tombstones struct{ Count int64 }
	if err := p.client.call(ctx, http.MethodPost, "/"+current.getIndex()+"/_count", object{"query": matchTerm(deletedField, true)}, &tombstones); err != nil {
		return change.Statistics{}, err
	}
	var statistics struct {
		All struct {
			Primaries struct {
				Docs  struct{ Count int64 }
				Store struct {
					Bytes int64 `json:"size_in_bytes"`
				}
			}
		} `json:"_all"`
	}
	err = p.client.call(ctx, http.MethodGet, "/"+current.getIndex()+"/_stats/docs,store", nil, &statistics)
	primaries := statistics.All.Primaries
	const markerCount = 1
	return change.Statistics{RowCount: max(0, primaries.Docs.Count-tombstones.Count-markerCount), TombstoneCount: tombstones.Count, DiskBytes: primaries.Store.Bytes}, err
}
