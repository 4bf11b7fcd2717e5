package replication

import (
	"context"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
	"github.com/tablesplit/tablesplit/internal/system/admission"
)

const (
	methodOfferAttachment = "raft.offer_attachment"
	methodFetchAttachment = "raft.fetch_attachment"

	// stragglerTimeout is how long a proposal waits for the other followers once a majority has the file.
	// A follower that misses it fetches its files from the leader one at a time, and so falls further behind.
	stragglerTimeout = 2 * time.Second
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
	// The followers read data from memory while the leader is still writing its file.
	reference, unregister := g.host.attachments.proposing.register(data)
	defer unregister()
	offer := attachmentOffer{leader: g.host.options.NodeName, reference: reference}
	return g.proposeOffer(ctx, command, offer, func() error {
		return g.host.attachments.store(ctx, reference, func(write func([]byte) error) error { return write(data) })
	})
}

// ProposeRemoteAttachment is ProposeAttachment for a file that every replica fetches from another node.
func (g *Group) ProposeRemoteAttachment(ctx context.Context, command []byte, remote RemoteAttachment) ([]byte, error) {
	// The caller can propose remote again, and no two entries may share a file.
	reference := newAttachment(remote.reference.size, remote.reference.checksum)
	offer := attachmentOffer{leader: g.host.options.NodeName, reference: reference, remote: &remote}
	return g.proposeOffer(ctx, command, offer, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.ctx, cancel)()
		return g.host.fetchAttachmentAs(ctx, methodFetchRemoteAttachment, remote, reference)
	})
}

func (g *Group) proposeOffer(
	ctx context.Context, command []byte, offer attachmentOffer, storeLocally func() error,
) ([]byte, error) {
	if err := g.checkProposal(command); err != nil {
		return nil, err
	}
	if err := g.waitForAdmission(ctx, offer.reference.size); err != nil {
		return nil, err
	}
	if err := g.addWorker(); err != nil {
		return nil, err
	}
	store, reference := g.host.attachments, offer.reference
	err := g.distributeAttachment(ctx, offer, storeLocally)
	if err == nil {
		store.retain(reference)
	}
	g.workers.Done()
	if err != nil {
		return nil, failure.New(failure.Unavailable, "store the attachment of group %d: %v", g.id, err)
	}
	return waitForResult(ctx, g.host, func(done func([]byte, error)) {
		g.enqueueProposal(command, len(command), &reference, func(result []byte, err error) {
			store.release([]attachment{reference})
			done(result, err)
		})
	})
}

// attachmentOffer tells a follower to fetch an attachment from remote or, if that is nil, from leader.
type attachmentOffer struct {
	leader    string
	reference attachment
	remote    *RemoteAttachment
}

func (o *attachmentOffer) Encode(w *wire.Writer) {
	w.String(o.leader)
	if o.reference.Encode(w); o.remote != nil {
		o.remote.Encode(w)
	}
}

func (o *attachmentOffer) Decode(r *wire.Reader) {
	o.leader = r.String()
	if o.reference.Decode(r); r.Len() > 0 {
		o.remote = new(RemoteAttachment)
		o.remote.Decode(r)
	}
}

// distributeAttachment calls storeLocally while the followers fetch their files.
// A follower that misses it fetches it from the leader when the entry arrives.
func (g *Group) distributeAttachment(ctx context.Context, offer attachmentOffer, storeLocally func() error) error {
	h := g.host
	g.mutex.Lock()
	followers, neededCount := slices.Clone(g.followers), g.voterCount/2
	g.mutex.Unlock()
	followers = slices.DeleteFunc(followers, func(p *peer) bool { return !p.isLive() || p.offerCount.Load() >= maxOffersPerPeer })
	body := wire.Marshal(&offer)
	results := make(chan error, len(followers))
	for _, follower := range followers {
		follower.offerCount.Add(1)
		go func() {
			defer follower.offerCount.Add(-1)
			ctx, cancel := watchPeer(g.ctx, follower)
			defer cancel()
			_, err := h.options.Pool.Call(ctx, h.options.ResolveAddress(follower.name), g.id, methodOfferAttachment, body)
			results <- err
		}()
	}
	if err := storeLocally(); err != nil {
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
	var offer attachmentOffer
	if err := wire.Unmarshal(request.Body, &offer); err != nil {
		return nil, err
	}
	return nil, h.runForPeer(ctx, request.Group, offer.leader, func(ctx context.Context, _ *Group, leader *peer) error {
		if offer.remote != nil {
			return h.fetchAttachmentAs(ctx, methodFetchRemoteAttachment, *offer.remote, offer.reference)
		}
		return h.fetchAttachment(ctx, leader, offer.reference)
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
	return h.fetchAttachmentAs(ctx, methodFetchAttachment, RemoteAttachment{source.name, reference}, reference)
}

// fetchAttachmentAs stores source as reference.
func (h *Host) fetchAttachmentAs(
	ctx context.Context, method string, source RemoteAttachment, reference attachment,
) error {
	address, request := h.options.ResolveAddress(source.node), wire.Marshal(&source.reference)
	return h.attachments.store(ctx, reference, func(write func([]byte) error) error {
		var digest attachmentDigest
		_, err := h.options.Pool.Stream(ctx, address, 0, method, request, func(chunk []byte) error {
			digest.update(chunk)
			if err := admission.AdmitTransfer(ctx, admission.Bulk, len(chunk)); err != nil {
				return err
			}
			return write(chunk)
		})
		if err != nil {
			return err
		}
		return digest.check(reference, "the attachment from node "+source.node)
	})
}

func (h *Host) handleFetchAttachment(ctx context.Context, request rpc.Request, send func([]byte) error) ([]byte, error) {
	var reference attachment
	if err := wire.Unmarshal(request.Body, &reference); err != nil {
		return nil, err
	}
	send = admission.NewWork(ctx, admission.Bulk).WrapSender(send)
	s := h.attachments
	sentBytes, err := s.proposing.sendPrefix(reference, send)
	if err != nil || uint64(sentBytes) == reference.size {
		return nil, err
	}
	s.mutex.Lock()
	file := s.files[reference]
	isSynced := file != nil && file.isSynced
	s.mutex.Unlock()
	if !isSynced {
		return nil, failure.New(failure.Unavailable, "node %s does not have attachment %s",
			h.options.NodeName, reference.formatName())
	}
	return nil, s.readFile(reference, func(chunk []byte) error {
		skipped := min(sentBytes, len(chunk))
		if sentBytes -= skipped; skipped == len(chunk) {
			return nil
		}
		return send(chunk[skipped:])
	})
}
