package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// localMessage is a response from storage or the applier, to be stepped by the loop.
type localMessage struct {
	replica *replica
	message *pb.Message
}

type remoteMessage struct {
	peer    *peer
	message message
}

// syncBatch is what waits for the records of one loop iteration to be synced.
type syncBatch struct {
	sequence           uint64
	remote             []remoteMessage
	local              []localMessage
	calls              []func()
	droppedAttachments []attachment
}

// events is the loop's input from other goroutines.
type events struct {
	packets []packet
	synced  []*syncBatch
	applied []localMessage
	// submitted and urgent have new proposals or reads.
	submitted, urgent []*replica
	calls             []func()
}

// loop is the one goroutine that owns every replica's Raft state. It never
// waits for a sync, a state machine or a socket. Whatever arrives during one
// iteration is handled together in the next, so batches grow with the load.
type loop struct {
	host *Host
	wake wait.Signal

	mutex sync.Mutex
	inbox events
	// isRoundScheduled is written by the loop. While it is set, new requests do not wake the loop.
	isRoundScheduled bool

	replicas   map[uint32]*replica
	tombstones map[uint32]tombstone
	// inTransition has the groups whose state machine is being opened or destroyed.
	inTransition map[uint32]bool
	peers        map[uint64]*peer
	peerList     []*peer

	pacer pacer
	tick  int64
	dirty []*replica
	// readBytes counts the uncached entries read in this iteration.
	readBytes      int
	batch          *syncBatch
	batchSequence  uint64
	syncedSequence uint64
	releasedBelow  uint32
}

// post adds to the inbox. Without wake, the event waits for another event or the next tick.
func (l *loop) post(wake bool, add func(*events)) {
	l.mutex.Lock()
	if l.host.ctx.Err() == nil {
		add(&l.inbox)
	}
	l.mutex.Unlock()
	if wake {
		l.wake.Notify()
	}
}

func (l *loop) postCall(call func()) {
	l.post(true, func(events *events) { events.calls = append(events.calls, call) })
}

// callLoop runs call on the loop and waits for its result.
func callLoop[T any](ctx context.Context, l *loop, call func() (T, error)) (T, error) {
	return waitForResult(ctx, l.host, func(done func(T, error)) {
		l.postCall(func() { done(call()) })
	})
}

// waitForResult calls start and waits for it to call done. If ctx ends or the host stops first, the outcome is unknown.
func waitForResult[T any](ctx context.Context, h *Host, start func(done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	outcomes := make(chan outcome, 1)
	start(func(value T, err error) { outcomes <- outcome{value, err} })
	var cause error
	select {
	case result := <-outcomes:
		return result.value, result.err
	case <-ctx.Done():
		cause = context.Cause(ctx)
	case <-h.ctx.Done():
		cause = context.Cause(h.ctx)
	}
	select {
	case result := <-outcomes:
		return result.value, result.err
	default:
		var zero T
		return zero, failure.New(failure.OutcomeUnknown, "node %s did not complete the request: %v", h.options.NodeName, cause)
	}
}

func (l *loop) run() {
	defer func() {
		if value := recover(); value != nil {
			cause, isStorageError := value.(storageError)
			if !isStorageError {
				panic(value)
			}
			l.host.fail(cause.error)
		}
		for _, r := range l.replicas {
			r.stop()
		}
	}()
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	l.pacer.timer = time.NewTimer(0)
	defer l.pacer.timer.Stop()
	var current events
	for isTick := true; l.host.ctx.Err() == nil; {
		l.mutex.Lock()
		current, l.inbox = l.inbox, current
		l.mutex.Unlock()
		l.readBytes = 0
		l.handleEvents(&current)
		l.startRound()
		l.processDirty()
		if isTick {
			l.handleTick()
			l.processDirty()
		}
		l.flushOutput()
		isTick = false
		select {
		case <-l.wake:
		case <-l.pacer.timer.C:
			l.handleRoundTimer()
		case <-ticker.C:
			isTick = true
		}
	}
}

func (l *loop) handleEvents(current *events) {
	for _, batch := range current.synced {
		l.syncedSequence = batch.sequence
		for _, local := range batch.local {
			local.replica.step(local.message)
		}
		l.host.attachments.release(batch.droppedAttachments)
		for _, call := range batch.calls {
			call()
		}
	}
	for _, local := range current.applied {
		local.replica.acknowledgeApply(local.message)
	}
	for _, received := range current.packets {
		l.handlePacket(received)
	}
	l.pacer.waiting = append(l.pacer.waiting, current.submitted...)
	for _, r := range current.urgent {
		r.admitRequests()
	}
	for _, call := range current.calls {
		call()
	}
	*current = events{
		packets: clearSlice(current.packets), synced: clearSlice(current.synced), applied: clearSlice(current.applied),
		submitted: clearSlice(current.submitted), urgent: clearSlice(current.urgent), calls: clearSlice(current.calls),
	}
}

func clearSlice[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func (l *loop) handlePacket(received packet) {
	sender := l.getPeer(received.sender)
	sender.silentTicks.Store(0)
	for _, m := range received.messages {
		if r := l.replicas[m.group]; r != nil {
			r.handleMessage(sender, m)
		} else {
			l.handleUnknownGroup(sender, m)
		}
	}
	for _, p := range received.reports {
		if r := l.replicas[p.group]; r != nil {
			r.handleReport(sender, p)
		}
	}
}

func (l *loop) getPeer(name string) *peer {
	p := l.peers[computeRaftID(name)]
	if p == nil {
		p = l.host.newPeer(name)
		l.peers[p.id] = p
		l.peerList = append(l.peerList, p)
	}
	return p
}

func (l *loop) processDirty() {
	count := 0
	for count < len(l.dirty) && (count == 0 || l.readBytes <= 2*maxReadBytesPerIteration) {
		l.dirty[count].process()
		count++
	}
	if l.dirty = slices.Delete(l.dirty, 0, count); len(l.dirty) > 0 {
		l.wake.Notify()
	}
}

func (l *loop) handleTick() {
	l.tick++
	l.pacer.updateInterval(len(l.replicas))
	for _, p := range l.peerList {
		p.silentTicks.Add(1)
	}
	for _, r := range l.replicas {
		r.handleTick()
	}
	for _, p := range l.peerList {
		p.pings.flush()
	}
	l.evictCaches()
	if l.tick%compactionTicks == 0 {
		l.compactLogs()
		l.host.attachments.collectOrphans()
	}
}

func (l *loop) getSyncBatch() *syncBatch {
	if l.batch == nil {
		l.batchSequence++
		l.batch = &syncBatch{sequence: l.batchSequence}
	}
	return l.batch
}

// flushOutput starts the sends and the sync together. Acknowledgements go from
// the log writer straight to the senders, without a pass through the loop.
func (l *loop) flushOutput() {
	for _, p := range l.peerList {
		p.messages.flush()
	}
	batch := l.batch
	if batch == nil {
		return
	}
	l.batch = nil
	l.host.wal.AfterSync(func() {
		for _, remote := range batch.remote {
			remote.peer.messages.enqueue(remote.message.encode)
		}
		for _, remote := range batch.remote {
			remote.peer.messages.wake.Notify()
		}
		l.post(true, func(events *events) { events.synced = append(events.synced, batch) })
	})
}
