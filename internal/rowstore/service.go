package rowstore

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/replication"
	"github.com/tablesplit/tablesplit/internal/routing"
	"github.com/tablesplit/tablesplit/internal/rowstore/changelog"
	"github.com/tablesplit/tablesplit/internal/rpc"
	"github.com/tablesplit/tablesplit/internal/wire"
)

// The RPC methods that only nodes call. Each comment names the request, the streamed items if any, and the result.
const (
	methodPropose      = "rowstore.propose"       // a command; its result
	methodChunk        = "rowstore.chunk"         // an sstable, a command and the command's length (4); nothing
	methodWaitState    = "rowstore.wait_state"    // versionList; stateReply, which may not have passed the versions
	methodStatistics   = "rowstore.statistics"    // nothing; change.Statistics as JSON
	methodSplitRanges  = "rowstore.split_ranges"  // number; rangeList
	methodTail         = "rowstore.tail"          // number; change.Page items
	methodScan         = "rowstore.scan"          // change.Scan; change.RowPage items; change.ScanResult
	methodReadRows     = "rowstore.read_rows"     // keyList; change.RowPage items; change.ScanResult
	methodScanReceipts = "rowstore.scan_receipts" // shardList; change.ReceiptPage items
	methodCompare      = "rowstore.compare"       // change.Comparison; change.FingerprintPage items; change.ComparisonResult
)

// pollTimeout is how long a replica waits for news before it checks again that it is current.
const pollTimeout = 500 * time.Millisecond

// tailCheckInterval is how often an idle tail checks that its replica is still the leader.
const tailCheckInterval = 200 * time.Millisecond

// shardPageInterval is how long a shard's tail collects commits into one page. With many shards, a page per commit
// costs more in system calls and wake-ups than its records do. See journal/stream-reader.md.
const shardPageInterval = 20 * time.Millisecond

type sender = func([]byte) error

// service finds the table of each request.
type service struct {
	registrar rpc.Registrar
	host      *replication.Host
}

// Register serves the row API and the node-only methods for the row store groups of host.
func (e *Engine) Register(server *rpc.Server, host *replication.Host) {
	s := &service{registrar: server.ForGroups(routing.IsRowStoreGroup), host: host}
	s.handleAsync(change.MethodWrite, rpc.RightWrite, (*table).serveWrite)
	s.handle(change.MethodWriteBatch, rpc.RightWrite, (*table).serveWriteBatch)
	s.handle(change.MethodRead, rpc.RightRead, (*table).serveRead)
	handleRead(s, change.MethodExport, rpc.RightRead, func(_ context.Context, t *table, scan *change.Scan, send sender) (wire.Message, error) {
		result, err := t.scanRows(scan, true, send)
		return &result, err
	})

	s.handleAsync(methodPropose, rpc.RightNode, (*table).servePropose)
	s.handle(methodChunk, rpc.RightNode, (*table).serveChunk)
	s.handle(methodWaitState, rpc.RightNode, (*table).serveWaitState)
	s.handle(methodStatistics, rpc.RightNode, (*table).serveStatistics)
	handleRead(s, methodTail, rpc.RightNode, serveTail)
	handleRead(s, methodCompare, rpc.RightNode, serveCompare)
	handleRead(s, methodSplitRanges, rpc.RightNode, func(_ context.Context, t *table, targetBytes *number, _ sender) (wire.Message, error) {
		ranges, err := t.splitRanges(int64(min(max(*targetBytes, 1), math.MaxInt64)))
		return &ranges, err
	})
	handleRead(s, methodScan, rpc.RightNode, func(_ context.Context, t *table, scan *change.Scan, send sender) (wire.Message, error) {
		result, err := t.scanRows(scan, false, send)
		return &result, err
	})
	handleRead(s, methodReadRows, rpc.RightNode, func(_ context.Context, t *table, keys *keyList, send sender) (wire.Message, error) {
		result, err := t.readPatch(*keys, send)
		return &result, err
	})
	handleRead(s, methodScanReceipts, rpc.RightNode, func(_ context.Context, t *table, shards *shardList, send sender) (wire.Message, error) {
		return shards, t.scanReceipts(*shards, func(page *change.ReceiptPage) error { return send(wire.Marshal(page)) })
	})
}

func (s *service) findTable(id uint32) (*table, error) {
	group, err := s.host.Group(id)
	if err != nil {
		return nil, err
	}
	found, ok := group.StateMachine().(*table)
	if !ok {
		return nil, failure.New(failure.Unavailable, "the replica of %s is not open", routing.FormatGroup(id))
	}
	return found, nil
}

func (s *service) handleAsync(method string, right rpc.Right, serve func(t *table, body []byte, reply func([]byte, error))) {
	s.registrar.HandleAsync(method, right, func(request rpc.Request, reply func([]byte, error)) {
		if t, err := s.findTable(request.Group); err != nil {
			reply(nil, err)
		} else {
			serve(t, request.Body, reply)
		}
	})
}

func (s *service) handle(method string, right rpc.Right, serve func(t *table, ctx context.Context, body []byte) ([]byte, error)) {
	s.registrar.Handle(method, right, func(ctx context.Context, request rpc.Request) ([]byte, error) {
		t, err := s.findTable(request.Group)
		if err != nil {
			return nil, err
		}
		return serve(t, ctx, request.Body)
	})
}

// handleRead serves a streaming method on any replica, once that has confirmed that it is current.
func handleRead[T any, P messagePointer[T]](s *service, method string, right rpc.Right, serve func(context.Context, *table, P, sender) (wire.Message, error)) {
	s.registrar.HandleStream(method, right, func(ctx context.Context, request rpc.Request, send sender) ([]byte, error) {
		t, err := s.findTable(request.Group)
		if err != nil {
			return nil, err
		}
		input := P(new(T))
		if err := wire.Unmarshal(request.Body, input); err != nil {
			return nil, err
		}
		if _, err := t.confirmView(ctx); err != nil {
			return nil, err
		}
		result, err := serve(ctx, t, input, send)
		if err != nil {
			return nil, err
		}
		return wire.Marshal(result), nil
	})
}

func (t *table) servePropose(command []byte, reply func([]byte, error)) {
	if len(command) == 0 {
		reply(nil, failure.New(failure.Invalid, "the command is empty"))
		return
	}
	switch kind := commandKind(command[0]); kind {
	case commandHandoff:
		go func() { reply(t.proposeHandoff(command)) }()
	case commandHold:
		// A reader repeats its hold every second, so a deposed leader's answer does no lasting harm.
		var position number
		if wire.Unmarshal(command[1:], &position) == nil && uint64(position) == t.view.Load().hold && t.group.IsLeader() {
			reply(nil, nil)
		} else {
			t.group.ProposeAsync(command, reply)
		}
	case commandBatch, commandCompressedBatch, commandJoin, commandPatch, commandReset, commandReceipts, commandRelease, commandRaiseFloors:
		t.group.ProposeAsync(command, reply)
	default:
		reply(nil, failure.New(failure.Invalid, "a command of kind %d cannot be proposed directly", kind))
	}
}

func (t *table) proposeHandoff(command []byte) ([]byte, error) {
	var steps handoffList
	if err := wire.Unmarshal(command[1:], &steps); err != nil {
		return nil, err
	}
	if err := t.group.CheckLeader(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), holdTimeout)
	defer cancel()
	if len(steps) > 0 && steps[0].Kind == change.RecordFence {
		// A retry of a fence that an earlier leader committed must not start its timeout again.
		if _, err := t.confirmView(ctx); err != nil {
			return nil, err
		}
	}
	t.noteFenceRequests(steps, t.view.Load())
	return t.group.Propose(ctx, command)
}

func (t *table) serveChunk(ctx context.Context, body []byte) ([]byte, error) {
	attachment, command, err := splitChunkRequest(body)
	if err != nil {
		return nil, err
	}
	if len(attachment) == 0 {
		return t.group.Propose(ctx, command)
	}
	return t.group.ProposeAttachment(ctx, command, attachment)
}

func (t *table) serveWaitState(ctx context.Context, body []byte) ([]byte, error) {
	var targets versionList
	if err := wire.Unmarshal(body, &targets); err != nil {
		return nil, err
	}
	if _, err := t.confirmView(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	// The caller checks the state, and asks again.
	current, _ := t.waitForView(ctx, targets)
	return wire.Marshal(&stateReply{generation: current.generation, state: current.state}), nil
}

func (t *table) serveStatistics(context.Context, []byte) ([]byte, error) {
	if err := t.group.CheckLeader(); err != nil {
		return nil, err
	}
	statistics, err := t.getStatistics()
	if err != nil {
		return nil, err
	}
	return json.Marshal(statistics)
}

func serveCompare(ctx context.Context, t *table, comparison *change.Comparison, send sender) (wire.Message, error) {
	for {
		waitContext, cancel := context.WithTimeout(ctx, pollTimeout)
		_, err := t.waitForView(waitContext, comparison.After)
		if cancel(); err == nil {
			break
		}
		if _, err := t.confirmView(ctx); err != nil || t.isClosed.Load() {
			return nil, t.newClosedError()
		}
	}
	var out wire.Writer
	result, err := t.compareRows(comparison, func(fingerprints []change.Fingerprint) error {
		out.Buffer = out.Buffer[:0]
		wire.EncodeList(&out, fingerprints)
		return send(out.Buffer)
	})
	return &result, err
}

// serveTail streams the log. A follower learns of commits late, so once it has sent what it has, it refers the caller to
// the leader. So does a leader that is cut off, which steps down. The RPC layer's pings detect a paused or dead replica.
func serveTail(ctx context.Context, t *table, after *number, send sender) (wire.Message, error) {
	log := t.view.Load().log
	reader := log.NewReader(uint64(*after))
	defer reader.Close()
	ticker := time.NewTicker(tailCheckInterval)
	defer ticker.Stop()
	for {
		page, err := reader.ReadPage(math.MaxUint64)
		if page != nil {
			err = send(page)
		}
		if err != nil {
			return nil, t.checkLogError(log, err)
		}
		published := log.Watch(reader.Position())
		if published == nil {
			continue
		}
		if err := t.group.CheckLeader(); err != nil {
			return nil, err
		}
		if page != nil && t.id != routing.TotalGroup {
			t.fences.sleepUnlessFenced(shardPageInterval)
		}
		select {
		case <-published:
		case <-ctx.Done():
			return nil, failure.New(failure.Unavailable, "the tail of %s ended: %v", routing.FormatGroup(t.id), ctx.Err())
		case <-ticker.C:
			if t.isClosed.Load() || t.view.Load().log != log {
				return nil, t.newClosedError()
			}
		}
	}
}

// checkLogError stops the node if err is corruption in the table's current log, and returns the error for the caller.
func (t *table) checkLogError(log *changelog.Log, err error) error {
	if !failure.Is(err, failure.Corrupt) {
		return err
	}
	t.layerMutex.RLock()
	defer t.layerMutex.RUnlock()
	if t.isClosed.Load() || t.view.Load().log != log {
		return t.newClosedError()
	}
	return t.engine.fail(err)
}
