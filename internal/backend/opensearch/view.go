package opensearch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

var errOldMarker = failure.New(failure.Unavailable, "a copy lacks committed writes; its node may be cut off from the cluster")

type hit struct {
	writeID
	Node           string   `json:"_node"`
	MatchedQueries []string `json:"matched_queries"`
	Source         document `json:"_source"`
	// Fields has the doc values that findPageEnd requests.
	Fields struct {
		Key       [1]string `json:"key"`
		ByteCount [1]int    `json:"byte_count"`
	}
}

type searchResponse struct {
	TimedOut bool `json:"timed_out"`
	Hits     struct {
		Total struct{ Value int64 }
		Hits  []hit
	}
	Aggregations map[string]aggregation
}

// view is one node's copy of a record's index, which has every row that the record has committed.
type view struct {
	*record
	client     *Client
	preference string
}

// openView returns the copy that preference selects, if it has the record's marker. A primary that has been replaced
// without its knowledge lacks it, and so does one whose shard has moved. Later requests name the node, so they cannot reach another copy.
func (c *Client) openView(ctx context.Context, current *record, preference string) (view, error) {
	opened := view{current, c, preference}
	if current.Marker == (writeID{}) {
		return opened, nil
	}
	// Only with explain does a hit name its node.
	response, err := opened.send(ctx, object{"query": matchID(markerID), "seq_no_primary_term": true, "explain": true})
	if err != nil {
		return opened, err
	}
	hits := response.Hits.Hits
	if len(hits) == 0 || hits[0].isBefore(current.Marker) {
		return opened, fmt.Errorf("opensearch: %s: %w", current.getIndex(), errOldMarker)
	}
	opened.preference = "_only_nodes:" + hits[0].Node
	return opened, nil
}

func (v view) send(ctx context.Context, request object) (*searchResponse, error) {
	response := &searchResponse{}
	err := v.client.call(ctx, http.MethodPost, "/"+v.getIndex()+"/_search?allow_partial_search_results=false&preference="+v.preference, request, response)
	if hasErrorType(err, "illegal_argument_exception") && strings.Contains(err.Error(), "no data nodes") {
		err = failure.New(failure.Unavailable, "%v", err) // The node no longer has a copy.
	} else if err == nil && response.TimedOut {
		err = failure.New(failure.Unavailable, "opensearch: the search of %s timed out", v.getIndex())
	}
	return response, err
}

// search returns errLateWrite if a late write could have changed the result. The same request looks for one,
// because it can land or be replaced at any time.
func (v view) search(ctx context.Context, request object) (*searchResponse, error) {
	const name = "late"
	late := v.Seal.matchLateWrites()
	request = maps.Clone(request)
	request["query"] = matchAny(request["query"], object{"bool": object{"filter": late, "_name": name}})
	// A request with aggregations also counts the documents that it does not return.
	if aggregations, isCounting := request["aggs"].(object); isCounting {
		aggregations = maps.Clone(aggregations)
		aggregations[name], request["aggs"] = object{"filter": late}, aggregations
	}
	response, err := v.send(ctx, request)
	if response.Aggregations[name].Count > 0 || slices.ContainsFunc(response.Hits.Hits, func(found hit) bool { return len(found.MatchedQueries) > 0 }) {
		return response, errLateWrite
	}
	return response, err
}

// read calls use with a view that has every row committed before the call, and returns the view's record.
// With needsCommit it also waits for the batches that use may have seen to commit: a copy shows a write before
// the others have it, so a failover could otherwise take back what a client was shown (R11).
// It returns NotReady while one of shownShards may be behind what it has shown (R13).
func (p shardCopy) read(ctx context.Context, shownShards []int, use func(view) (needsCommit bool, err error)) (*record, error) {
	before, err := p.loadRecord(ctx)
	if err == nil {
		err = before.state.CheckCaughtUp(shownShards...)
	}
	if err == nil {
		before, _, err = p.readAt(ctx, before, shownShards, use)
	}
	return before, err
}

// readAt is read for the rows that loaded has committed. It also returns the record after the read.
func (p shardCopy) readAt(
	ctx context.Context, loaded *record, shownShards []int, use func(view) (needsCommit bool, err error),
) (before, after *record, err error) {
	before = loaded
	// The nodes take turns, so another attempt avoids one that is cut off, or makes the transport avoid it.
	const maxAttemptCount = 3
	for attemptCount := 1; ; before, attemptCount = after, attemptCount+1 {
		if err := before.state.CheckExport(shownShards...); err != nil {
			return nil, nil, err
		}
		needsCommit, readErr := p.useView(ctx, before, use)
		if readErr == nil || errors.Is(readErr, errOldMarker) {
			readErr = cmp.Or(p.checkHistory(ctx, before), readErr)
		}
		if isDamage(readErr) {
			return nil, nil, p.discardIndex(ctx, before, readErr)
		}
		after, err = p.loadRecord(ctx)
		if err == nil && readErr == nil && len(shownShards) > 0 {
			if after, err = p.checkContinuity(ctx, after); err == nil {
				err = after.state.CheckExport(shownShards...)
			}
		}
		if err == nil && readErr == nil && needsCommit && !after.state.HasPassed(after.Ceilings...) {
			after, err = p.waitUntilDurable(ctx, after)
		}
		if err == nil && hasErrorType(readErr, "index_not_found_exception") && after.getIndex() == before.getIndex() {
			return nil, nil, p.discardIndexWithoutAlias(ctx, after, readErr)
		}
		// The read is repeated after a reset, a failover, or a seal whose late writes it did not look for.
		if err != nil || after.getIndex() == before.getIndex() && after.Marker.PrimaryTerm == before.Marker.PrimaryTerm && after.Seal.Generation == before.Seal.Generation {
			if err = cmp.Or(readErr, err); !failure.Is(readErr, failure.Unavailable) || attemptCount >= maxAttemptCount || after == nil {
				return before, after, err
			}
		}
	}
}

func (p shardCopy) useView(ctx context.Context, current *record, use func(view) (bool, error)) (bool, error) {
	preference, err := p.findPreference(ctx, current)
	if err != nil {
		return false, err
	}
	opened, err := p.client.openView(ctx, current, preference)
	if err != nil {
		return false, err
	}
	return use(opened)
}
