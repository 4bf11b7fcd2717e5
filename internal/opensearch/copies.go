package opensearch

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// copyStatus is one copy's entry in the statistics of an index.
type copyStatus struct {
	Routing struct {
		State   string
		Primary bool
	}
	Commit struct {
		UserData struct {
			// History survives failovers and relocations. A restore, or a forced stale or empty primary, replaces it.
			History string `json:"history_uuid"`
		} `json:"user_data"`
	}
	Progress struct {
		GlobalCheckpoint int64 `json:"global_checkpoint"`
	} `json:"seq_no"`
}

func isStarted(routingState string) bool {
	return routingState == "STARTED" || routingState == "RELOCATING"
}

func (c *Client) fetchPrimaryStatus(ctx context.Context, index string) (copyStatus, error) {
	var statistics struct {
		Indices map[string]struct{ Shards map[string][]copyStatus }
	}
	if err := c.call(ctx, http.MethodGet, "/"+index+"/_stats/flush?level=shards", nil, &statistics); err != nil {
		return copyStatus{}, err
	}
	for _, held := range statistics.Indices[index].Shards["0"] {
		if held.Routing.Primary && isStarted(held.Routing.State) && held.Commit.UserData.History != "" {
			return held, nil
		}
	}
	return copyStatus{}, failure.New(failure.Unavailable, "opensearch: %s has no started primary", index)
}

// replicaCountLifetime is how long GetState relies on a count of the replicas.
const replicaCountLifetime = 2 * time.Second

// replicaCount is the number of started replicas of a partition's index, besides the primary.
type replicaCount struct {
	count  int
	readAt time.Time
}

// listReplicaNodes returns the sorted ids of the nodes that hold a started replica of current's index.
func (p *Partition) listReplicaNodes(ctx context.Context, current *record) ([]string, error) {
	var response struct {
		Shards [][]struct {
			State, Node string
			Primary     bool
		}
	}
	if err := p.client.call(ctx, http.MethodGet, "/"+current.getIndex()+"/_search_shards?local=true&filter_path=shards", nil, &response); err != nil {
		return nil, err
	}
	var nodes []string
	for _, held := range slices.Concat(response.Shards...) {
		if !held.Primary && isStarted(held.State) {
			nodes = append(nodes, held.Node)
		}
	}
	slices.Sort(nodes)
	p.replicas.Store(&replicaCount{len(nodes), time.Now()})
	return nodes, nil
}

// refreshReplicaCount keeps ListReplicas current. A deleted index has no replica, and must not prevent a Reset.
func (p *Partition) refreshReplicaCount(ctx context.Context, current *record) error {
	if known := p.replicas.Load(); known != nil && time.Since(known.readAt) < replicaCountLifetime {
		return nil
	}
	if _, err := p.listReplicaNodes(ctx, current); !hasErrorType(err, "index_not_found_exception") {
		return err
	}
	return nil
}

// ListReplicas implements change.Sink. It returns the primary, and the replicas as of the last GetState or Compare.
func (p *Partition) ListReplicas() []change.Replica {
	copies := []change.Replica{shardCopy{p, 0}}
	if known := p.replicas.Load(); known != nil {
		for index := range known.count {
			copies = append(copies, shardCopy{p, 1 + index})
		}
	}
	return copies
}

// shardCopy is the primary if index is 0, and otherwise a replica, in the order of listReplicaNodes.
type shardCopy struct {
	*Partition
	index int
}

func (p shardCopy) Name() string {
	if p.index == 0 {
		return "primary"
	}
	return "replica-" + strconv.Itoa(p.index)
}

// findPreference returns the search preference that selects this copy alone.
func (p shardCopy) findPreference(ctx context.Context, current *record) (string, error) {
	if p.index == 0 {
		return "_primary", nil
	}
	nodes, err := p.listReplicaNodes(ctx, current)
	if err != nil {
		return "", err
	}
	if p.index > len(nodes) {
		return "", failure.New(failure.Unavailable, "opensearch: partition %d has %d started replicas, and so no %s", p.number, len(nodes), p.Name())
	}
	return "_only_nodes:" + nodes[p.index-1], nil
}

func (p shardCopy) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (change.ComparisonResult, error) {
	before, err := p.waitForRecord(ctx, comparison.After)
	if err != nil {
		return change.ComparisonResult{}, err
	}
	// A repair relies on this read, so a write from before the gap must precede it, or be found as late.
	after, err := p.invalidate(ctx, func(*record) error { return nil })
	if err != nil {
		return change.ComparisonResult{}, err
	}
	filters := []object{matchKeyRange(comparison.Range)}
	if len(comparison.Keys) > 0 {
		filters = nil
		for keys := range slices.Chunk(comparison.Keys, pageLength) {
			terms := make([]string, len(keys))
			for i, key := range keys {
				terms[i] = hex.EncodeToString(key)
			}
			filters = append(filters, object{"terms": object{keyField: terms}})
		}
	}
	differ, shards := change.NewDiffer(comparison, emit), comparison.ListShards()
	for i := 0; i < len(filters) && err == nil; i++ {
		after, err = p.listDocuments(ctx, after, shards, filters[i], false, func(page []*document) (err error) {
			for i := 0; i < len(page) && err == nil; i++ {
				err = differ.Add(p.codec.computeFingerprint(page[i]))
			}
			return err
		})
	}
	if err != nil {
		return change.ComparisonResult{}, err
	}
	if after.getIndex() != before.getIndex() {
		return change.ComparisonResult{}, p.newResetError()
	}
	snapshots, err := listSnapshots(shards, before, after)
	if err != nil {
		return change.ComparisonResult{}, err
	}
	return differ.Finish(snapshots)
}
