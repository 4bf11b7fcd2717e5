package replication

import (
	"context"
	"hash/crc32"
	"slices"
	"sync"
	"time"

	"github.com/tablesplit/tablesplit/internal/admission"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/rpc"
	"github.com/tablesplit/tablesplit/internal/wire"
)

const (
	methodOfferAttachment = "raft.offer_attachment"
	methodFetchAttachment = "raft.fetch_attachment"

	// stragglerTimeout is how long a proposal waits for the other followers once a majority has the file.
	stragglerTimeout = 250 * time.Millisecond
	maxOffersPerPeer = 128
)

// ProposeAttachment is Propose for a command with a file, which each replica
// writes once, outside the log. The entry is appended only after the replicas
// have synced the file, so the transfer delays no other command, and commands
// proposed meanwhile are applied first. data is not used after the call returns.
func (g *Group) ProposeAttachment(ctx context.Context, command, data []byte) ([]byte, error) {
	if len(data) > MaxAttachmentBytes {
		return nil, failure.New(failure.TooLarge, "the attachment has %d bytes; the limit is %d", len(data), MaxAttachmentBytes)
	}
	if err := g.checkProposal(command); err != nil {
		return nil, err
	}
	if err := g.addWorker(); err != nil {
		return nil, err
	}
	store := g.host.attachments
	reference, unregister := store.registerProposal(data, g.host.instance)
	err := g.distributeAttachment(ctx, reference, data)
	if err == nil {
		store.retain(reference)
	}
	unregister()
	g.workers.Done()
	if err != nil {
		return nil, failure.New(failure.Unavailable, "store the attachment of group %d: %v", g.id, err)
	}
	return waitForResult(ctx, g.host, func(done func([]byte, error)) {
		g.enqueueProposal(command, &reference, func(result []byte, err error) {
			store.release([]attachment{reference})
			done(result, err)
		})
	})
}

// proposingData is an attachment that followers read from memory while the leader is still writing its file.
type proposingData struct {
	mutex sync.RWMutex
	// data is nil once the proposer may reuse it, by which time the file is complete.
	data []byte
}

func (s *attachmentStore) registerProposal(data []byte, origin uint64) (reference attachment, unregister func()) {
	reference = attachment{origin: origin, size: uint64(len(data)), checksum: crc32.Checksum(data, castagnoli)}
	source := &proposingData{data: data}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sequence++
	reference.sequence = s.sequence
	s.proposing[reference] = source
	return reference, func() {
		source.mutex.Lock()
		source.data = nil
		source.mutex.Unlock()
		s.mutex.Lock()
		delete(s.proposing, reference)
		s.mutex.Unlock()
	}
}

// distributeAttachment writes the local file while the followers fetch theirs.
// A follower that misses it fetches it when the entry arrives.
func (g *Group) distributeAttachment(ctx context.Context, reference attachment, data []byte) error {
	h := g.host
	g.mutex.Lock()
	followers, neededCount := slices.Clone(g.followers), g.voterCount/2
	g.mutex.Unlock()
	followers = slices.DeleteFunc(followers, func(p *peer) bool { return !p.isLive() || p.offerCount.Load() >= maxOffersPerPeer })
	body := wire.Writer{}
	body.String(h.options.NodeName)
	reference.Encode(&body)
	results := make(chan error, len(followers))
	for _, follower := range followers {
		follower.offerCount.Add(1)
		go func() {
			defer follower.offerCount.Add(-1)
			ctx, cancel := watchPeer(g.ctx, follower)
			defer cancel()
			_, err := h.options.Pool.Call(ctx, h.options.ResolveAddress(follower.name), g.id, methodOfferAttachment, body.Buffer)
			results <- err
		}()
	}
	if err := h.attachments.store(ctx, reference, func(write func([]byte) error) error { return write(data) }); err != nil {
		return err
	}
	var timeout <-chan time.Time
	for range followers {
		if neededCount <= 0 && timeout == nil {
			timeout = time.After(stragglerTimeout)
		}
		select {
		case err := <-results:
			if err == nil {
				neededCount--
			}
		case <-timeout:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (h *Host) handleOfferAttachment(ctx context.Context, request rpc.Request) ([]byte, error) {
	r := wire.NewReader(request.Body)
	sender := r.String()
	var reference attachment
	reference.Decode(r)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return nil, h.runForPeer(ctx, request.Group, sender, func(ctx context.Context, _ *Group, leader *peer) error {
		return h.fetchAttachment(ctx, leader, reference)
	})
}

// runForPeer runs work as a worker of group. Its context ends if the replica stops or the sender falls silent.
func (h *Host) runForPeer(ctx context.Context, group uint32, sender string, work func(context.Context, *Group, *peer) error) error {
	g, err := h.Group(group)
	if err != nil {
		return err
	}
	leader := h.findPeer(sender)
	if leader == nil {
		return failure.New(failure.Unavailable, "node %s has had no contact with node %q", h.options.NodeName, sender)
	}
	if err := g.addWorker(); err != nil {
		return err
	}
	defer g.workers.Done()
	ctx, cancel := watchPeer(ctx, leader)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	return work(ctx, g, leader)
}

func (h *Host) fetchAttachment(ctx context.Context, source *peer, reference attachment) error {
	return h.attachments.store(ctx, reference, func(write func([]byte) error) error {
		var digest attachmentDigest
		_, err := h.options.Pool.Stream(ctx, h.options.ResolveAddress(source.name), 0, methodFetchAttachment, wire.Marshal(&reference), func(chunk []byte) error {
			digest.update(chunk)
			if err := admission.AdmitTransfer(ctx, admission.Bulk, len(chunk)); err != nil {
				return err
			}
			return write(chunk)
		})
		if err != nil {
			return err
		}
		return digest.check(reference, "the attachment from node "+source.name)
	})
}

func (h *Host) handleFetchAttachment(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	var reference attachment
	if err := wire.Unmarshal(request.Body, &reference); err != nil {
		return nil, err
	}
	send = admission.NewWork(ctx, admission.Bulk).WrapSender(send)
	s := h.attachments
	s.mutex.Lock()
	source, file := s.proposing[reference], s.files[reference]
	isSynced := file != nil && file.isSynced
	s.mutex.Unlock()
	if source == nil && !isSynced {
		return nil, failure.New(failure.Unavailable, "node %s does not have attachment %s", h.options.NodeName, reference.formatName())
	}
	sentBytes := 0
	if source != nil {
		chunk := chunkPool.Get().(*[chunkBytes]byte)
		defer chunkPool.Put(chunk)
		for count := source.copyAt(chunk[:], 0); count > 0; count = source.copyAt(chunk[:], sentBytes) {
			if err := send(chunk[:count]); err != nil {
				return nil, err
			}
			sentBytes += count
		}
	}
	if uint64(sentBytes) == reference.size {
		return nil, nil
	}
	return nil, s.readFile(reference, func(chunk []byte) error {
		skipped := min(sentBytes, len(chunk))
		if sentBytes -= skipped; skipped == len(chunk) {
			return nil
		}
		return send(chunk[skipped:])
	})
}

// copyAt copies instead of lending the data, so that a stalled follower cannot block the proposer.
func (d *proposingData) copyAt(chunk []byte, offset int) int {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return copy(chunk, d.data[min(offset, len(d.data)):])
}
