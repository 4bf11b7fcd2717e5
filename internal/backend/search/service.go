package search

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/table/query"
)

// The methods between nodes.
const (
	// methodCommit takes a command and returns its result.
	methodCommit = "search.commit"
	// methodCommitChunk takes the segments, then a chunk command, then the command's 4-byte length.
	methodCommitChunk = "search.commit_chunk"
	// methodState takes a versionList, and returns the change.State once it has passed them.
	methodState = "search.state"
	// methodStatistics returns change.Statistics as JSON.
	methodStatistics = "search.statistics"
	// methodCompare takes a change.Comparison, streams change.FingerprintPages and returns a change.ComparisonResult.
	methodCompare = "search.compare"
	// methodScanLost takes a change.LostWriteScan, and streams change.RowPages.
	methodScanLost = "search.scan_lost"
	// methodReadStored takes a change.Comparison with only Keys, and streams change.RowPages.
	methodReadStored = "search.read_stored"
)

// reconfirmInterval is how often a waiting request checks that its replica still hears from the group.
const reconfirmInterval = 500 * time.Millisecond

// call is one request to one replica.
type call struct {
	*partition
	group *replication.Group
	body  []byte
	send  func([]byte) error
}

// Register serves the search groups of host.
func (e *Engine) Register(server *rpc.Server, host *replication.Host) {
	dispatch := func(ctx context.Context, request rpc.Request, send func([]byte) error, serve func(*call, context.Context) ([]byte, error)) ([]byte, error) {
		group, err := host.Group(request.Group)
		if err != nil {
			return nil, err
		}
		p := group.StateMachine().(*partition)
		sendChecked := func(item []byte) error {
			if err := p.checkRestored(); err != nil {
				return err
			}
			return send(item)
		}
		result, err := serve(&call{partition: p, group: group, body: request.Body, send: sendChecked}, ctx)
		if err == nil {
			err = p.checkRestored()
		}
		if cause := context.Cause(p.ctx); cause != nil && (errors.Is(err, cause) || failure.Is(err, failure.Corrupt)) {
			return nil, failure.New(failure.Unavailable, "%v", cause) // the caller tries another replica
		}
		return result, err
	}
	registrar := server.ForGroups(routing.IsSearchGroup)
	handle := func(method string, right rpc.Right, serve func(*call, context.Context) ([]byte, error)) {
		registrar.Handle(method, right, func(ctx context.Context, request rpc.Request) ([]byte, error) {
			return dispatch(ctx, request, nil, serve)
		})
	}
	handleStream := func(method string, right rpc.Right, serve func(*call, context.Context) ([]byte, error)) {
		registrar.HandleStream(method, right, func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
			return dispatch(ctx, request, send, serve)
		})
	}
	handle(query.MethodQuery, rpc.RightRead, (*call).serveQuery)
	handle(change.MethodRead, rpc.RightRead, (*call).serveRead)
	handleStream(change.MethodExport, rpc.RightRead, (*call).serveExport)
	handle(methodCommit, rpc.RightNode, (*call).serveCommit)
	handle(methodCommitChunk, rpc.RightNode, (*call).serveChunk)
	handle(methodState, rpc.RightNode, (*call).serveState)
	handle(methodStatistics, rpc.RightNode, (*call).serveStatistics)
	handleStream(methodScanLost, rpc.RightNode, (*call).serveLostWrites)
	handleStream(methodReadStored, rpc.RightNode, (*call).serveStoredRows)
	handleStream(methodCompare, rpc.RightNode, (*call).serveComparison)
}

// checkRestored must precede each answer.
func (p *partition) checkRestored() error {
	if p.IsPartial() {
		return failure.New(failure.Unavailable, "the replica of search/%d is being restored", p.number)
	}
	return nil
}

// confirmPassed returns once the replica is current (R11) and has passed targets.
func (c *call) confirmPassed(ctx context.Context, targets []change.ShardVersion) error {
	for {
		if err := c.group.ConfirmRead(ctx); err != nil || len(targets) == 0 {
			return err
		}
		waitContext, cancel := context.WithTimeout(ctx, reconfirmInterval)
		err := c.waitUntil(waitContext, func() bool { return c.state.HasPassed(targets...) })
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
	}
}

// startRead decodes the request and confirms that the replica is current.
func (c *call) startRead(ctx context.Context, request wire.Message) error {
	if err := wire.Unmarshal(c.body, request); err != nil {
		return err
	}
	return c.group.ConfirmRead(ctx)
}

// serveQuery on a busy node declines some queries. A client then asks the next replica at once, and stays there, so the
// clients spread over the replicas until none is busier than the others. A light load stays with one replica's cache.
func (c *call) serveQuery(ctx context.Context) ([]byte, error) {
	const declinedShare = 0.3
	if c.engine.scheduler.isBusy() && rand.Float64() < declinedShare {
		return nil, failure.New(failure.Unavailable, "this replica of search/%d is busy with other queries", c.number)
	}
	var q query.Query
	if err := c.startRead(ctx, &q); err != nil {
		return nil, err
	}
	start := time.Now()
	result, err := c.runQuery(ctx, &q)
	if err != nil {
		return nil, err
	}
	c.engine.metrics.querySeconds.Observe(time.Since(start).Seconds())
	return wire.Marshal(result), nil
}

func (c *call) serveRead(ctx context.Context) ([]byte, error) {
	var read change.Read
	if err := c.startRead(ctx, &read); err != nil {
		return nil, err
	}
	result, err := c.readRow(&read)
	return wire.Marshal(&result), err
}

func (c *call) serveExport(ctx context.Context) ([]byte, error) {
	var scan change.Scan
	if err := c.startRead(ctx, &scan); err != nil {
		return nil, err
	}
	result, err := c.exportRows(ctx, &scan, c.send)
	return wire.Marshal(&result), err
}

func (c *call) serveComparison(ctx context.Context) ([]byte, error) {
	var comparison change.Comparison
	if err := wire.Unmarshal(c.body, &comparison); err != nil {
		return nil, err
	}
	if err := c.confirmPassed(ctx, comparison.After); err != nil {
		return nil, err
	}
	result, err := c.compareRows(ctx, &comparison, func(fingerprints []change.Fingerprint) error {
		return c.send(wire.Marshal(&change.FingerprintPage{Fingerprints: fingerprints}))
	})
	return wire.Marshal(&result), err
}

func (c *call) serveState(ctx context.Context) ([]byte, error) {
	var targets versionList
	if err := wire.Unmarshal(c.body, &targets); err != nil {
		return nil, err
	}
	if err := c.confirmPassed(ctx, targets); err != nil {
		return nil, err
	}
	return wire.Marshal(c.copyState()), nil
}

func (c *call) serveStatistics(context.Context) ([]byte, error) {
	if err := c.group.CheckLeader(); err != nil {
		return nil, err
	}
	size := c.measureSize()
	statistics := change.Statistics{RowCount: size.rowCount, RowBytes: size.diskBytes, DiskBytes: size.diskBytes, TombstoneCount: size.tombstoneCount}
	if usage, err := c.directory.fs.GetDiskUsage(c.directory.path); err == nil {
		statistics.FreeDiskBytes = int64(usage.AvailBytes)
	}
	return json.Marshal(statistics)
}

// waitForSnapshots returns once the leader has passed snapshots, or Invalid if the partition lacks one of their shards.
func (c *call) waitForSnapshots(ctx context.Context, snapshots []change.Snapshot) error {
	if err := c.group.CheckLeader(); err != nil {
		return err
	}
	state, targets := c.copyState(), change.ListTargets(snapshots)
	for _, target := range targets {
		if state.FindShard(target.Shard) == nil {
			return failure.New(failure.Invalid, "search/%d does not hold shard %d", c.number, target.Shard)
		}
	}
	if state.HasPassed(targets...) {
		return nil
	}
	return c.confirmPassed(ctx, targets)
}

// serveCommit refuses a malformed row before it is replicated, because no replica could flush it.
func (c *call) serveCommit(ctx context.Context) ([]byte, error) {
	message, err := decodeCommand(c.body)
	if err != nil {
		return nil, err
	}
	checker := rowChecker{table: c.layout.Load().GetSchema()}
	switch message := message.(type) {
	case *change.Batch:
		for i := range message.Records {
			if record := &message.Records[i]; record.IsRow() {
				checker.check(record.Key, record.Value)
			}
		}
	case *change.Patch:
		for i := range message.Rows {
			checker.check(message.Rows[i].Key, message.Rows[i].Value)
		}
		if err := c.waitForSnapshots(ctx, message.Snapshots); err != nil {
			return nil, err
		}
	}
	if checker.err != nil {
		return nil, checker.err
	}
	return c.group.Propose(ctx, c.body)
}

func (c *call) serveChunk(ctx context.Context) ([]byte, error) {
	end := len(c.body) - 4
	if end < 0 || int(binary.LittleEndian.Uint32(c.body[end:])) > end {
		return nil, failure.New(failure.Invalid, "the chunk request of %d bytes is truncated", len(c.body))
	}
	start := end - int(binary.LittleEndian.Uint32(c.body[end:]))
	segments, command := c.body[:start], c.body[start:end]
	message, err := decodeCommand(command)
	chunk, isChunk := message.(*change.Chunk)
	if err != nil || !isChunk {
		return nil, failure.New(failure.Invalid, "the chunk request has no chunk command")
	}
	// A damaged attachment would stop every replica.
	if _, err := c.layout.Load().Parse(segments); err != nil {
		return nil, failure.New(failure.Invalid, "the chunk: %v", err)
	}
	if err := c.waitForSnapshots(ctx, chunk.Snapshots); err != nil {
		return nil, err
	}
	if len(segments) == 0 {
		return c.group.Propose(ctx, command)
	}
	return c.group.ProposeAttachment(ctx, command, segments)
}
