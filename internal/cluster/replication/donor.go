package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"sync"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

// The methods that a restoring replica calls on any complete one.
// Each takes a donorRequest and sends checksummed items.
const (
	// methodFetchEntries sends the entries in (after, through].
	methodFetchEntries = "raft.fetch_entries"
	// methodFetchSummary sends an index in (after, through] and a summary of the entries up to it, as one item.
	methodFetchSummary = "raft.fetch_summary"
	// methodOpenExport sends the id and the index of an Export, which stays open until the caller ends the call.
	methodOpenExport = "raft.open_export"
	// methodFetchExport sends the answer of the Export with exportID to body.
	methodFetchExport = "raft.fetch_export"
)

type donorRequest struct {
	node string
	// generation is that of the caller's history.
	generation     uint64
	after, through uint64
	exportID       uint64
	// isOverdue is restorePlan.isOverdue.
	isOverdue bool
	body      []byte
}

func (d *donorRequest) Encode(w *wire.Writer) {
	w.String(d.node)
	w.Uvarint(d.generation)
	w.Uvarint(d.after)
	w.Uvarint(d.through)
	w.Uint64(d.exportID)
	w.Bool(d.isOverdue)
	w.Bytes(d.body)
}

func (d *donorRequest) Decode(r *wire.Reader) {
	*d = donorRequest{
		node: r.String(), generation: r.Uvarint(), after: r.Uvarint(), through: r.Uvarint(),
		exportID: r.Uint64(), isOverdue: r.Bool(), body: r.Bytes(),
	}
}

func appendChecksummed(dst, data []byte) []byte {
	return binary.LittleEndian.AppendUint32(append(dst, data...), crc32.Checksum(data, castagnoli))
}

// stripChecksum returns the data that appendChecksummed was given, and whether the checksum matches.
func stripChecksum(item []byte) (data []byte, isValid bool) {
	end := len(item) - crc32.Size
	if end < 0 {
		return nil, false
	}
	return item[:end], crc32.Checksum(item[:end], castagnoli) == binary.LittleEndian.Uint32(item[end:])
}

type donorHandler func(ctx context.Context, g *Group, request *donorRequest, send func([]byte) error) error

func (h *Host) registerDonorHandlers() {
	for method, serve := range map[string]donorHandler{
		methodFetchEntries: serveEntries, methodFetchSummary: serveSummary,
		methodOpenExport: serveOpenExport, methodFetchExport: serveFetchExport,
	} {
		h.options.Server.HandleStream(method, rpc.RightNode,
			func(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
				return nil, h.serveDonorRequest(ctx, request, send, serve)
			})
	}
}

func (h *Host) serveDonorRequest(
	ctx context.Context, call rpc.Request, send func([]byte) error, serve donorHandler,
) error {
	var request donorRequest
	if err := wire.Unmarshal(call.Body, &request); err != nil {
		return err
	}
	return h.runForPeer(ctx, call.Group, request.node, func(ctx context.Context, g *Group, _ *peer) error {
		if err := g.callReplica(ctx, func(r *replica) error {
			if r.raft == nil || r.log.term>>generationShift != request.generation {
				return failure.New(failure.Unavailable,
					"the replica of group %d on node %s has not joined generation %d", r.id, h.options.NodeName, request.generation)
			}
			return nil
		}); err != nil {
			return err
		}
		var item []byte
		return serve(ctx, g, &request, func(data []byte) error {
			if err := ctx.Err(); err != nil {
				return err
			}
			item = appendChecksummed(item[:0], data)
			return send(item)
		})
	})
}

func serveEntries(ctx context.Context, g *Group, request *donorRequest, send func([]byte) error) error {
	var item wire.Writer
	return g.visitCommitted(ctx, request.after, request.through, func(entries []*pb.Entry) error {
		item.Buffer = item.Buffer[:0]
		encodeEntries(&item, entries, nil)
		return send(item.Buffer)
	})
}

func serveSummary(ctx context.Context, g *Group, request *donorRequest, send func([]byte) error) error {
	summary, through, found := g.summaries.read(request.after)
	if !found {
		var err error
		if summary, through, err = g.summarizeEntries(ctx, request.after, request.through); err != nil {
			return err
		}
	}
	return send(append(binary.AppendUvarint(nil, min(through, request.through)), summary...))
}

// openExport is an Export that requests can refer to. They read-lock mutex, and export is nil once it is closed.
type openExport struct {
	mutex  sync.RWMutex
	export Export
}

func serveOpenExport(ctx context.Context, g *Group, _ *donorRequest, send func([]byte) error) (err error) {
	machine, isIncremental := g.machine.(IncrementalStateMachine)
	if !isIncremental {
		return failure.New(failure.Invalid, "the state machine of group %d has no exports", g.id)
	}
	opened, id := &openExport{}, rand.Uint64()
	if err := g.captureState(func() (err error) {
		opened.export, err = machine.OpenExport()
		return err
	}); err != nil {
		return err
	}
	g.exports.Store(id, opened)
	if err = send(binary.AppendUvarint(binary.AppendUvarint(nil, id), opened.export.Index())); err == nil {
		<-ctx.Done()
	}
	g.exports.Delete(id)
	opened.mutex.Lock()
	defer opened.mutex.Unlock()
	err, opened.export = errors.Join(err, opened.export.Close()), nil
	return err
}

func serveFetchExport(ctx context.Context, g *Group, request *donorRequest, send func([]byte) error) error {
	if value, found := g.exports.Load(request.exportID); found {
		opened := value.(*openExport)
		opened.mutex.RLock()
		defer opened.mutex.RUnlock()
		if opened.export != nil && request.isOverdue {
			return opened.export.Serve(ctx, request.body, send)
		}
		if opened.export != nil {
			return admission.Run(ctx, admission.Urgent, func(work *admission.Work) error {
				return opened.export.Serve(ctx, request.body, work.WrapSender(send))
			})
		}
	}
	return failure.New(failure.Unavailable, "node %s has closed the export of group %d", g.host.options.NodeName, g.id)
}
