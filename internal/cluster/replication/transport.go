package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

const (
	methodMessages = "raft.messages"
	methodPing     = "raft.ping"

	maxQueuedMessageBytes = 32 << 20
	maxQueuedPingBytes    = 256 << 10
	maxReusedBufferBytes  = 4 << 20
	// fullPacketBytes, plus one message, is within the size that rpc compresses. A follower
	// that is behind gets the largest packets, and would otherwise fall further behind.
	fullPacketBytes = 2 << 20
	redialDelay     = 20 * time.Millisecond
)

// peer is another node. Pings have their own connection, so that entries never delay them.
type peer struct {
	name     string
	id       uint64
	messages *sendQueue
	pings    *sendQueue
	// silentTicks counts the ticks since the last packet from the peer.
	silentTicks atomic.Int64
	// offerCount counts the attachments that the peer is fetching from this node.
	offerCount atomic.Int64
}

func (p *peer) isLive() bool { return p.silentTicks.Load() < electionTicks }

// sendQueue batches everything that is queued during one write into the next packets. Delivery is not guaranteed.
type sendQueue struct {
	limit int
	wake  wait.Signal
	// isFailing is true if the last send failed.
	isFailing atomic.Bool

	mutex  sync.Mutex
	writer wire.Writer
	// packetEnds has the offset in writer of the end of each full packet.
	packetEnds []int
}

func (h *Host) newPeer(name string) *peer {
	p := &peer{
		name: name, id: computeRaftID(name),
		messages: &sendQueue{limit: maxQueuedMessageBytes, wake: wait.NewSignal()},
		pings:    &sendQueue{limit: maxQueuedPingBytes, wake: wait.NewSignal()},
	}
	h.peersByName.Store(name, p)
	h.workers.Go(func() { h.runSender(name, methodMessages, p.messages) })
	h.workers.Go(func() { h.runSender(name, methodPing, p.pings) })
	return p
}

func (h *Host) findPeer(name string) *peer {
	value, _ := h.peersByName.Load(name)
	p, _ := value.(*peer)
	return p
}

// enqueue returns false, without calling encode, if the queue is full. The caller notifies q.wake.
func (q *sendQueue) enqueue(encode func(w *wire.Writer)) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.writer.Buffer) >= q.limit {
		return false
	}
	start := 0
	if count := len(q.packetEnds); count > 0 {
		start = q.packetEnds[count-1]
	}
	if len(q.writer.Buffer)-start >= fullPacketBytes {
		q.packetEnds = append(q.packetEnds, len(q.writer.Buffer))
	}
	encode(&q.writer)
	return true
}

// sendPackets empties the queue, which continues in spare, and calls send for each packet until it fails. It returns the queue's old buffer.
func (q *sendQueue) sendPackets(spare []byte, send func(packet []byte) error) (buffer []byte, err error) {
	q.mutex.Lock()
	buffer, ends := q.writer.Buffer, q.packetEnds
	q.writer.Buffer, q.packetEnds = spare[:0], nil
	q.mutex.Unlock()
	start := 0
	for _, end := range ends {
		if err := send(buffer[start:end]); err != nil {
			return buffer, err
		}
		start = end
	}
	if len(buffer) > 0 {
		err = send(buffer[start:])
	}
	return buffer, err
}

// flush wakes the sender if anything is queued.
func (q *sendQueue) flush() {
	q.mutex.Lock()
	isEmpty := len(q.writer.Buffer) == 0
	q.mutex.Unlock()
	if !isEmpty {
		q.wake.Notify()
	}
}

func (h *Host) runSender(node, method string, q *sendQueue) {
	header := appendRecipient(encodePacketHeader(h.options.NodeName), node)
	var buffer []byte
	// The pool ends a write to a peer that has stopped answering.
	send := func(packet []byte) error {
		return h.options.Pool.Send(h.ctx, h.options.ResolveAddress(node), method, header, packet)
	}
	context.AfterFunc(h.ctx, q.wake.Notify)
	for h.ctx.Err() == nil {
		<-q.wake
		var err error
		if buffer, err = q.sendPackets(buffer, send); len(buffer) == 0 {
			continue
		}
		if q.isFailing.Store(err != nil); err != nil {
			h.metrics.sendFailures.Inc()
			time.Sleep(redialDelay)
		} else {
			h.metrics.sentBytes.Add(float64(len(buffer)))
		}
		if cap(buffer) > maxReusedBufferBytes {
			buffer = nil
		}
	}
}

func (h *Host) newPacketHandler(isPing bool) func(rpc.Request, func([]byte, error)) {
	return func(request rpc.Request, reply func([]byte, error)) {
		decoded, err := decodePacket(request.Body, h.id, isPing)
		if err == nil {
			h.loop.post(true, func(events *events) { events.packets = append(events.packets, decoded) })
		} else if !errors.Is(err, errWrongRecipient) {
			h.options.Logger.Warn("dropped a malformed replication packet", "principal", request.Principal, "error", err)
		}
		reply(nil, err)
	}
}

// watchPeer returns a context that ends when p stops sending pings.
func watchPeer(ctx context.Context, p *peer) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		const maxSilentTicks = 4 * electionTicks
		ticker := time.NewTicker(5 * tickInterval)
		defer ticker.Stop()
		for p.silentTicks.Load() < maxSilentTicks {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
		}
		cancel()
	}()
	return ctx, cancel
}
