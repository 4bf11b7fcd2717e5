package replication

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"sync"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

const methodFetchRemoteAttachment = "raft.fetch_remote_attachment"

// memoryAttachments has the attachments that other nodes may read from this process's memory. The zero value is ready.
type memoryAttachments struct {
	// buffers maps each attachment to its *memoryAttachment.
	buffers sync.Map
}

type memoryAttachment struct {
	mutex sync.RWMutex
	// data is nil once its owner may reuse it.
	data []byte
}

func newAttachment(size uint64, checksum uint32) attachment {
	return attachment{origin: rand.Uint64(), sequence: uint64(rand.Uint32()), size: size, checksum: checksum}
}

// register gives data a new reference. data is not used after unregister has returned.
func (m *memoryAttachments) register(data []byte) (reference attachment, unregister func()) {
	reference = newAttachment(uint64(len(data)), crc32.Checksum(data, castagnoli))
	buffer := &memoryAttachment{data: data}
	m.buffers.Store(reference, buffer)
	return reference, func() {
		m.buffers.Delete(reference)
		buffer.mutex.Lock()
		defer buffer.mutex.Unlock()
		buffer.data = nil
	}
}

// sendPrefix passes the attachment to send for as long as it stays registered, and returns the number of those bytes.
func (m *memoryAttachments) sendPrefix(reference attachment, send func([]byte) error) (sentBytes int, err error) {
	found, isFound := m.buffers.Load(reference)
	if !isFound {
		return 0, nil
	}
	buffer, chunk := found.(*memoryAttachment), chunkPool.Get().(*[chunkBytes]byte)
	defer chunkPool.Put(chunk)
	for err == nil {
		// The data is copied and not lent, so that a stalled receiver cannot block its owner.
		buffer.mutex.RLock()
		count := copy(chunk[:], buffer.data[min(sentBytes, len(buffer.data)):])
		buffer.mutex.RUnlock()
		if count == 0 {
			break
		}
		sentBytes, err = sentBytes+count, send(chunk[:count])
	}
	return sentBytes, err
}

// RemoteAttachment names an attachment in the memory of a node's AttachmentServer.
type RemoteAttachment struct {
	node      string
	reference attachment
}

// Encode implements wire.Message.
func (a *RemoteAttachment) Encode(w *wire.Writer) {
	w.String(a.node)
	a.reference.Encode(w)
}

// Decode implements wire.Message.
func (a *RemoteAttachment) Decode(r *wire.Reader) {
	a.node = r.String()
	a.reference.Decode(r)
}

// AttachmentServer lets every replica fetch an attachment from the node that built it. The leader would otherwise
// send it twice, and the leader of the largest group several times as much as the other nodes.
type AttachmentServer struct {
	nodeName string
	memory   memoryAttachments
}

// NewAttachmentServer registers its method with server.
func NewAttachmentServer(nodeName string, server *rpc.Server) *AttachmentServer {
	s := &AttachmentServer{nodeName: nodeName}
	server.HandleStream(methodFetchRemoteAttachment, rpc.RightNode, s.handleFetch)
	return s
}

// Publish serves data until withdraw is called.
func (s *AttachmentServer) Publish(data []byte) (published RemoteAttachment, withdraw func()) {
	reference, withdraw := s.memory.register(data)
	return RemoteAttachment{node: s.nodeName, reference: reference}, withdraw
}

func (s *AttachmentServer) handleFetch(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	var reference attachment
	if err := wire.Unmarshal(request.Body, &reference); err != nil {
		return nil, err
	}
	sentBytes, err := s.memory.sendPrefix(reference, admission.NewWork(ctx, admission.Bulk).WrapSender(send))
	if err == nil && uint64(sentBytes) < reference.size {
		err = failure.New(failure.Unavailable, "node %s has withdrawn attachment %s", s.nodeName, reference.formatName())
	}
	return nil, err
}

type attachmentServerKey struct{}

// WithAttachmentServer returns the context of a task whose attachments server may publish.
func WithAttachmentServer(ctx context.Context, server *AttachmentServer) context.Context {
	return context.WithValue(ctx, attachmentServerKey{}, server)
}

// FindAttachmentServer returns the server of WithAttachmentServer, or nil.
func FindAttachmentServer(ctx context.Context) *AttachmentServer {
	server, _ := ctx.Value(attachmentServerKey{}).(*AttachmentServer)
	return server
}
