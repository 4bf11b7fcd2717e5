package opensearch

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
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

// copyLocations is where the started copies of an index are. Both lists are sorted.
type copyLocations struct {
	// replicaNodes has the ids of the nodes with a replica.
	replicaNodes []string
	// processes has the ephemeral ids of those nodes and the primary's. A node gets a new one each time that it starts.
	processes []string
}

func (p *Partition) locateCopies(ctx context.Context, current *record) (copies copyLocations, err error) {
	var response struct {
		Nodes map[string]struct {
			Process string `json:"ephemeral_id"`
		}
		Shards [][]struct {
			State, Node string
			Primary     bool
		}
	}
	path := "/" + current.getIndex() + "/_search_shards?local=true&filter_path=shards,nodes.*.ephemeral_id"
	if err := p.client.call(ctx, http.MethodGet, path, nil, &response); err != nil {
		return copies, err
	}
	for _, held := range slices.Concat(response.Shards...) {
		if !isStarted(held.State) {
			continue
		}
		if copies.processes = append(copies.processes, response.Nodes[held.Node].Process); !held.Primary {
			copies.replicaNodes = append(copies.replicaNodes, held.Node)
		}
	}
	slices.Sort(copies.replicaNodes)
	slices.Sort(copies.processes)
	p.replicaCount.Store(int64(len(copies.replicaNodes)))
	return copies, nil
}

// ListReplicas implements change.Sink. It returns the primary, and the replicas as of the last GetState or Compare.
func (p *Partition) ListReplicas() []change.Replica {
	copies := []change.Replica{shardCopy{p, 0}}
	for index := range int(p.replicaCount.Load()) {
		copies = append(copies, shardCopy{p, 1 + index})
	}
	return copies
}

// shardCopy is the primary if index is 0, and otherwise a replica, in the order of copyLocations.replicaNodes.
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
	copies, err := p.locateCopies(ctx, current)
	nodes := copies.replicaNodes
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
		filters = listKeyFilters(comparison.Keys)
	}
	differ, shards := change.NewDiffer(comparison, emit), comparison.ListShards()
	for i := 0; i < len(filters) && err == nil; i++ {
		after, err = p.listDocuments(ctx, after, shards, filters[i], false, func(page []*document) (err error) {
			for i := 0; i < len(page) && err == nil; i++ {
				err = differ.Add(before.codec.computeFingerprint(page[i]))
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

// listKeyFilters returns one filter for each page of keys.
func listKeyFilters(keys [][]byte) (filters []object) {
	for page := range slices.Chunk(keys, pageLength) {
		terms := make([]string, len(page))
		for i, key := range page {
			terms[i] = hex.EncodeToString(key)
		}
		filters = append(filters, object{"terms": object{keyField: terms}})
	}
	return filters
}
