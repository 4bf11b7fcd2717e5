package rowstore

import (
	"context"
	"math"

	"github.com/tablesplit/tablesplit/internal/cluster/replication"
	"github.com/tablesplit/tablesplit/internal/cluster/routing"
	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// The RPC methods that only nodes call. Each comment names the request, the streamed items if any, and the result.
const (
	methodPropose      = "rowstore.propose"       // a command; its result
	methodChunk        = "rowstore.chunk"         // an sstable, a command and the command's length (4); nothing
	methodRemoteChunk  = "rowstore.remote_chunk"  // replication.RemoteAttachment and a command; nothing
	methodWaitState    = "rowstore.wait_state"    // versionList; stateReply, which may not have passed the versions
	methodStatistics   = "rowstore.statistics"    // nothing; change.Statistics as JSON
	methodSplitRanges  = "rowstore.split_ranges"  // number; rangeList
	methodTail         = "rowstore.tail"          // number; change.Page items
	methodScan         = "rowstore.scan"          // change.Scan; change.RowPage items; change.ScanResult
	methodScanLost     = "rowstore.scan_lost"     // change.LostWriteScan; change.RowPage items
	methodReadRows     = "rowstore.read_rows"     // keyList; change.RowPage items; change.ScanResult
	methodReadStored   = "rowstore.read_stored"   // keyList; change.RowPage items
	methodScanReceipts = "rowstore.scan_receipts" // shardList; change.ReceiptPage items
	methodCompare      = "rowstore.compare"       // change.Comparison; change.FingerprintPage items; change.ComparisonResult
	// methodFindMalformed needs cluster version 5.
	methodFindMalformed = "rowstore.find_malformed" // change.KeyRange; a keyList with at most one key
)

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
		latest := t.engine.options.Schema.GetLatest()
		if err := latest.CheckShownColumns(latest.SelectDropped(scan.Columns), false); err != nil {
			return nil, failure.New(failure.NotReady, "%v", err)
		}
		result, err := t.scanRows(scan, true, send)
		return &result, err
	})

	s.handleAsync(methodPropose, rpc.RightNode, (*table).servePropose)
	s.handle(methodChunk, rpc.RightNode, (*table).serveChunk)
	s.handle(methodRemoteChunk, rpc.RightNode, (*table).serveRemoteChunk)
	s.handle(methodWaitState, rpc.RightNode, (*table).serveWaitState)
	s.handle(methodStatistics, rpc.RightNode, (*table).serveStatistics)
	handleRead(s, methodTail, rpc.RightNode, serveTail)
	handleRead(s, methodScanLost, rpc.RightNode, serveLostWrites)
	handleRead(s, methodReadStored, rpc.RightNode, serveStoredRows)
	handleRead(s, methodCompare, rpc.RightNode, serveCompare)
	handleRead(s, methodFindMalformed, rpc.RightNode, func(ctx context.Context, t *table, keys *change.KeyRange, _ sender) (wire.Message, error) {
		found, err := t.findMalformedKey(ctx, *keys)
		return &found, err
	})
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

func (s *service) findTable(id uint32, method string) (*table, error) {
	group, err := s.host.Group(id)
	if err != nil {
		return nil, err
	}
	found, ok := group.StateMachine().(*table)
	if !ok {
		return nil, failure.New(failure.Unavailable, "the replica of %s is not open", routing.FormatGroup(id))
	}
	return found, found.checkServes(method)
}

func (s *service) handleAsync(method string, right rpc.Right, serve func(t *table, body []byte, reply func([]byte, error))) {
	s.registrar.HandleAsync(method, right, func(request rpc.Request, reply func([]byte, error)) {
		if t, err := s.findTable(request.Group, method); err != nil {
			reply(nil, err)
		} else {
			serve(t, request.Body, reply)
		}
	})
}

func (s *service) handle(method string, right rpc.Right, serve func(t *table, ctx context.Context, body []byte) ([]byte, error)) {
	s.registrar.Handle(method, right, func(ctx context.Context, request rpc.Request) ([]byte, error) {
		t, err := s.findTable(request.Group, method)
		if err != nil {
			return nil, err
		}
		return serve(t, ctx, request.Body)
	})
}

// handleRead serves a streaming method on any replica, once that has confirmed that it is current.
func handleRead[T any, P messagePointer[T]](s *service, method string, right rpc.Right, serve func(context.Context, *table, P, sender) (wire.Message, error)) {
	s.registrar.HandleStream(method, right, func(ctx context.Context, request rpc.Request, send sender) ([]byte, error) {
		t, err := s.findTable(request.Group, method)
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
