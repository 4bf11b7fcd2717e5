package replication

import (
	"context"
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

const (
	// maxGroupPendingBytes is one group's limit within Options.PendingBytes.
	maxGroupPendingBytes = 64 << 20
	// commandOverheadBytes is what a waiting command holds besides its data. It also keeps the queue under a second long.
	commandOverheadBytes = 1024
	// fullEntryBytes closes an entry. An entry that is not full waits while
	// maxUncommittedEntries are in flight, so that batches grow with the load.
	fullEntryBytes        = 256 << 10
	maxUncommittedEntries = 4
)

// proposal is the commands that share one entry.
type proposal struct {
	data      wire.Writer
	callbacks []func([]byte, error)
	cost      int64
	isFull    bool
	id        entryID
	// expansionBytes is what decompression adds to the commands in data.
	expansionBytes int
}

var proposalPool = sync.Pool{New: func() any { return new(proposal) }}

// ProposeAsync copies command and calls done with what Apply returned for it,
// after a majority has synced it. It never blocks. NotLeader, Overloaded and
// TooLarge mean that the command was not applied; OutcomeUnknown means that it may be.
func (g *Group) ProposeAsync(command []byte, done func(result []byte, err error)) {
	g.enqueueProposal(command, len(command), nil, done)
}

// ProposeCompressedAsync is ProposeAsync for a command that has decompressedBytes when it is applied.
// That size counts towards the limits of its entry and of the pending proposals.
func (g *Group) ProposeCompressedAsync(command []byte, decompressedBytes int, done func(result []byte, err error)) {
	g.enqueueProposal(command, max(decompressedBytes, len(command)), nil, done)
}

// Propose is ProposeAsync that waits. If ctx ends first, the error is OutcomeUnknown.
func (g *Group) Propose(ctx context.Context, command []byte) ([]byte, error) {
	return waitForResult(ctx, g.host, func(done func([]byte, error)) { g.ProposeAsync(command, done) })
}

func (g *Group) checkProposal(command []byte) error {
	switch {
	case len(command) > MaxCommandBytes:
		return failure.New(failure.TooLarge, "the command has %d bytes; the limit is %d", len(command), MaxCommandBytes)
	case !g.IsLeader():
		return g.newNotLeaderError()
	case g.pendingBytes.Load() > maxGroupPendingBytes || g.host.pendingBytes.Load() > g.host.options.PendingBytes:
		return failure.New(failure.Overloaded, "group %d has %d bytes of proposals that are not applied yet, and its node has %d",
			g.id, g.pendingBytes.Load(), g.host.pendingBytes.Load())
	case g.isOnlyCopy.Load():
		return failure.New(failure.Unavailable, "group %d accepts no write until a second replica is restored", g.id)
	case g.isLogFull.Load():
		return failure.New(failure.Overloaded, "the log of group %d is full until its state machine flushes", g.id)
	}
	return nil
}

func (g *Group) enqueueProposal(command []byte, decompressedBytes int, reference *attachment, done func([]byte, error)) {
	if err := g.checkProposal(command); err != nil {
		done(nil, err)
		return
	}
	g.mutex.Lock()
	if !g.IsLeader() {
		g.mutex.Unlock()
		done(nil, g.newNotLeaderError())
		return
	}
	count := len(g.proposals)
	if count == 0 || g.proposals[count-1].isFull || reference != nil {
		g.proposals = append(g.proposals, newProposal(reference))
	}
	last := g.proposals[len(g.proposals)-1]
	last.data.Bytes(command)
	last.callbacks = append(last.callbacks, done)
	last.expansionBytes += decompressedBytes - len(command)
	last.isFull = reference != nil || len(last.data.Buffer)+last.expansionBytes >= fullEntryBytes
	cost := int64(decompressedBytes) + commandOverheadBytes
	last.cost += cost
	g.addPendingBytes(cost)
	isFull := last.isFull
	isFirst := len(last.callbacks) == 1
	g.mutex.Unlock()
	if isFirst || isFull {
		g.host.loop.scheduleRound(g.replica, isFull)
	}
}

func newProposal(reference *attachment) *proposal {
	p := proposalPool.Get().(*proposal)
	if reference == nil {
		p.data.Byte(entryWithCommands)
	} else {
		p.data.Byte(entryWithAttachment)
		reference.Encode(&p.data)
	}
	return p
}

func (g *Group) addPendingBytes(delta int64) {
	g.pendingBytes.Add(delta)
	g.host.pendingBytes.Add(delta)
}

// releaseProposal recycles p after its callbacks have run.
func (g *Group) releaseProposal(p *proposal) {
	g.addPendingBytes(-p.cost)
	if cap(p.data.Buffer) <= 2*fullEntryBytes {
		*p = proposal{data: wire.Writer{Buffer: p.data.Buffer[:0]}, callbacks: clearSlice(p.callbacks)}
		proposalPool.Put(p)
	}
}

func (g *Group) failProposals(proposals []*proposal, err error) {
	for _, p := range proposals {
		for _, done := range p.callbacks {
			done(nil, err)
		}
		g.releaseProposal(p)
	}
}

func (g *Group) newOutcomeUnknownError() error {
	return failure.New(failure.OutcomeUnknown, "node %s lost the leadership of group %d before the command was applied", g.host.options.NodeName, g.id)
}

// failProposals gives up on the proposals that are in the log but not known to be committed.
func (r *replica) failProposals() {
	if len(r.proposals) > 0 {
		go r.group.failProposals(r.proposals, r.group.newOutcomeUnknownError())
		r.proposals = nil
	}
}

// submitProposals moves queued proposals into the log.
func (r *replica) submitProposals() {
	g := r.group
	for r.mayPropose && r.state == raft.StateLeader && !r.leadership.isTransferring {
		var next *proposal
		hasWindow := r.log.getLastIndex()-r.log.commit < maxUncommittedEntries
		g.mutex.Lock()
		if len(g.proposals) > 0 && (hasWindow || len(g.proposals) > 1 || g.proposals[0].isFull) {
			next = g.proposals[0]
			g.proposals = slices.Delete(g.proposals, 0, 1)
		}
		r.mayPropose = len(g.proposals) > 0
		g.mutex.Unlock()
		if next == nil {
			return
		}
		r.proposeCommands(next)
	}
}

var compressionBufferPool = sync.Pool{New: func() any { return new(wire.Writer) }}

func (r *replica) proposeCommands(p *proposal) {
	buffer := compressionBufferPool.Get().(*wire.Writer)
	defer compressionBufferPool.Put(buffer)
	data := compressEntry(buffer, p.data.Buffer, len(p.callbacks))
	r.propose(p, &pb.Entry{Data: data})
}

// propose appends entry, which Raft copies. Raft must have no pending Ready, so that the entry's index is known.
func (r *replica) propose(p *proposal, entry *pb.Entry) {
	p.id = entryID{term: r.log.term, index: r.log.getLastIndex() + 1}
	if err := r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &r.host.id, Entries: []*pb.Entry{entry}}); err != nil {
		go r.group.failProposals([]*proposal{p}, r.group.newNotLeaderError())
		return
	}
	r.countRequests(len(p.callbacks))
	r.host.metrics.entries.Inc()
	r.host.metrics.commands.Add(float64(len(p.callbacks)))
	r.proposals = append(r.proposals, p)
	r.handleReady()
}
