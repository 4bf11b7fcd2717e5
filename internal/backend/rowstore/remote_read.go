package rowstore

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// streamCall is one streaming request. It can be tried on one replica after another until it has delivered an item.
type streamCall struct {
	remote  *remote
	method  string
	request []byte
	receive func([]byte) error
	// isStarted is set by the first item. err and result are the outcome of the last attempt.
	isStarted bool
	err       error
	result    []byte
}

// attempt calls the replica at address, and returns an error only if another replica can be tried.
func (c *streamCall) attempt(ctx context.Context, address string) error {
	c.result, c.err = c.remote.router.Pool().Stream(ctx, address, c.remote.group, c.method, c.request, func(item []byte) error {
		c.isStarted = true
		return c.receive(item)
	})
	if c.isStarted || !failure.IsTransient(c.err) {
		return nil
	}
	return c.err
}

func (c *streamCall) decodeResult(result wire.Message) error {
	if c.err != nil {
		return c.err
	}
	return wire.Unmarshal(c.result, result)
}

// leaderCheckInterval bounds how long bulk reads go to a new leader in the belief that it is a follower.
const leaderCheckInterval = 5 * time.Second

// getLeader returns the leader's address, as last seen. Any replica serves a read, so a node that only reads would never
// learn of a new leader. Once per leaderCheckInterval, a call that only the leader answers updates the router in the background.
func (r *remote) getLeader() string {
	last, now := r.leaderCheckTime.Load(), time.Now().UnixNano()
	if time.Duration(now-last).Abs() >= leaderCheckInterval && r.leaderCheckTime.CompareAndSwap(last, now) {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), confirmTimeout)
			defer cancel()
			_, _ = r.GetStatistics(ctx) // After an error, the next check tries again.
		}()
	}
	return r.router.GetLeader(r.group)
}

// streamFromFollower runs a read on a follower if one is current, so that the leader keeps its latency, and otherwise on any replica.
func (r *remote) streamFromFollower(ctx context.Context, method string, request, result wire.Message, receive func([]byte) error) error {
	call := &streamCall{remote: r, method: method, request: wire.Marshal(request), receive: receive}
	leader := r.getLeader()
	followers := slices.DeleteFunc(slices.Clone(r.router.Replicas(r.group)), func(replica routing.Replica) bool { return replica.Address == leader })
	if len(followers) == 0 || call.attempt(ctx, followers[r.scanCount.Add(1)%uint32(len(followers))].Address) != nil {
		if _, err := r.router.Retry(ctx, r.group, func(address string) error { return call.attempt(ctx, address) }); err != nil {
			return err
		}
	}
	return call.decodeResult(result)
}

func (r *remote) SplitRanges(ctx context.Context, targetBytes int) ([]change.KeyRange, error) {
	var ranges rangeList
	target := number(max(targetBytes, 1))
	err := r.streamFromFollower(ctx, methodSplitRanges, &target, &ranges, func([]byte) error { return nil })
	return ranges, err
}

func (r *remote) Scan(ctx context.Context, scan *change.Scan, receive func([]change.Row) error) (result change.ScanResult, err error) {
	err = r.streamFromFollower(ctx, methodScan, scan, &result, change.DecodeRowPages(receive))
	return result, err
}

// maxReadRowsBytes is above the widest row. The caller chooses the keys without knowing the sizes of their rows.
const maxReadRowsBytes = 32 << 20

func (r *remote) ReadRows(ctx context.Context, keys [][]byte) (*change.Patch, error) {
	var patch change.Patch
	var result change.ScanResult
	collectPage, byteCount := change.CollectRowPages(&patch.Rows), 0
	err := r.streamFromFollower(ctx, methodReadRows, (*keyList)(&keys), &result, func(item []byte) error {
		if byteCount += len(item); byteCount > maxReadRowsBytes {
			return failure.New(failure.TooLarge, "the rows of %d keys have over %d bytes", len(keys), maxReadRowsBytes)
		}
		return collectPage(item)
	})
	if err != nil {
		return nil, err
	}
	patch.Snapshots = result.Snapshots
	return &patch, nil
}

var _ change.ColumnHasher = (*remote)(nil)

func (r *remote) HashRowColumns(row *change.Row) change.ColumnHashes {
	hashes, _ := hashColumns(r.schema, row, nil)
	return hashes
}

func (r *remote) ScanReceipts(ctx context.Context, shards []int, receive func(*change.ReceiptPage) error) error {
	var page change.ReceiptPage
	return r.streamFromFollower(ctx, methodScanReceipts, (*shardList)(&shards), new(shardList), func(item []byte) error {
		if err := wire.Unmarshal(item, &page); err != nil {
			return err
		}
		return receive(&page)
	})
}

// Tail follows the leader. A replica that was restored from a snapshot may lack older records that the others have,
// so Truncated is final only when no other replica serves the next record.
func (r *remote) Tail(ctx context.Context, after uint64, receive func(change.Page) error) error {
	var receiveErr error
	tailReplica := func(address string) (hasAdvanced bool, err error) {
		position := number(after)
		_, err = r.router.Pool().Stream(ctx, address, r.group, methodTail, wire.Marshal(&position), func(item []byte) error {
			var page change.Page
			if receiveErr = decodePage(bytes.Clone(item), &page); receiveErr == nil {
				after, receiveErr = page.Through, receive(page)
			}
			return receiveErr
		})
		return after > uint64(position), err
	}
	for receiveErr == nil && ctx.Err() == nil {
		_, err := r.router.Retry(ctx, r.group, func(address string) error {
			if _, err := tailReplica(address); receiveErr == nil {
				return err
			}
			return nil
		})
		if failure.Is(err, failure.Truncated) && slices.ContainsFunc(r.router.Replicas(r.group), func(replica routing.Replica) bool {
			hasAdvanced, _ := tailReplica(replica.Address)
			return hasAdvanced || receiveErr != nil
		}) {
			continue
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	if receiveErr != nil {
		return receiveErr
	}
	return ctx.Err()
}

// remoteReplica implements change.RaftReplica and change.InspectableReplica.
type remoteReplica struct {
	remote  *remote
	replica routing.Replica
}

func (r *remote) ListReplicas() []change.Replica {
	var replicas []change.Replica
	for _, replica := range r.router.Replicas(r.group) {
		replicas = append(replicas, &remoteReplica{r, replica})
	}
	return replicas
}

func (r *remoteReplica) Name() string { return r.replica.Name }

func (r *remoteReplica) IsLeader() bool {
	return r.remote.getLeader() == r.replica.Address
}

var _ change.InspectableReplica = (*remoteReplica)(nil)

func (r *remoteReplica) HasMalformedRow(ctx context.Context, keys change.KeyRange) (bool, error) {
	call := &streamCall{remote: r.remote, method: methodFindMalformed, request: wire.Marshal(&keys), receive: func([]byte) error { return nil }}
	_ = call.attempt(ctx, r.replica.Address) // decodeResult returns the error.
	var found keyList
	err := call.decodeResult(&found)
	return len(found) > 0, err
}

// Compare makes one attempt, so that the caller can turn to another replica if this one is down.
func (r *remoteReplica) Compare(ctx context.Context, comparison *change.Comparison, emit func([]change.Fingerprint) error) (result change.ComparisonResult, err error) {
	var page change.FingerprintPage
	request := *comparison
	request.SchemaRevision = r.remote.schema.GetLatest().GetRevision()
	call := &streamCall{remote: r.remote, method: methodCompare, request: wire.Marshal(&request), receive: func(item []byte) error {
		if err := wire.Unmarshal(item, &page); err != nil {
			return err
		}
		return emit(page.Fingerprints)
	}}
	_ = call.attempt(ctx, r.replica.Address) // decodeResult returns the error.
	err = call.decodeResult(&result)
	return result, err
}
