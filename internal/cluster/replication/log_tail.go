package replication

import (
	"bytes"
	"context"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/cluster/rpc"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// A restoring replica acknowledges writes, but cannot be the survivor of a forced recovery. So the survivor first
// fetches the entries by which another reachable log is ahead of its own.

const (
	// methodFetchLogTail takes a donorRequest, and returns a logTail from its index after, or else from the log's base.
	methodFetchLogTail = "raft.fetch_log_tail"
	// maxLogTailBytes limits the entries that a survivor fetches, because it appends them at once.
	maxLogTailBytes = 1 << 30
)

// logTail is consecutive entries, which need not be committed.
type logTail struct {
	// sender describes the log that they are from.
	sender   probe
	previous entryID
	entries  []*pb.Entry
}

func (t *logTail) Encode(w *wire.Writer) {
	t.sender.Encode(w)
	w.Uvarint(t.previous.term)
	w.Uvarint(t.previous.index)
	encodeEntries(w, t.entries, nil)
}

func (t *logTail) Decode(r *wire.Reader) {
	t.sender.Decode(r)
	t.previous = entryID{term: r.Uvarint(), index: r.Uvarint()}
	t.entries = decodeEntries(r, nil)
}

func (t *logTail) getLastID() entryID {
	if len(t.entries) == 0 {
		return t.previous
	}
	last := t.entries[len(t.entries)-1]
	return entryID{term: last.GetTerm(), index: last.GetIndex()}
}

func (h *Host) handleFetchLogTail(ctx context.Context, call rpc.Request) ([]byte, error) {
	var request donorRequest
	if err := wire.Unmarshal(call.Body, &request); err != nil {
		return nil, err
	}
	return h.callReplica(ctx, call, nil, func(r *replica, done func([]byte, error)) {
		index := min(max(request.after, r.log.base.index), r.log.getLastIndex())
		term, err := r.log.getTerm(index)
		done(wire.Marshal(&logTail{
			sender: *r.buildProbe(0), previous: entryID{term: term, index: index},
			entries: r.readEntries(index+1, r.log.getLastIndex()+1, maxMessageBytes),
		}), err)
	})
}

// fetchLatestLogTail returns the latest continuation of the replica's log that another member has, or an empty logTail.
func (g *Group) fetchLatestLogTail(ctx context.Context) (latest logTail, err error) {
	var own *probe
	var members []*peer
	if err := g.callReplica(ctx, func(r *replica) error {
		own = r.buildProbe(0)
		own.commit = r.log.commit
		for _, member := range r.others {
			if !r.log.isRestoring && !r.hasServingLeader() {
				members = append(members, member.peer)
			}
		}
		return nil
	}); err != nil {
		return latest, err
	}
	for _, member := range members {
		tail, err := g.fetchLogTail(ctx, member, own)
		if err != nil {
			g.logger.Warn("a forced recovery could not fetch all later entries of a member", "member", member.name, "error", err)
		}
		if latest.getLastID().isBefore(tail.getLastID()) {
			latest = tail
		}
	}
	return latest, ctx.Err()
}

// fetchLogTail returns the entries of member after own's commit index, with their attachments stored.
// After an error the result has those up to it.
func (g *Group) fetchLogTail(ctx context.Context, member *peer, own *probe) (tail logTail, err error) {
	ctx, cancel := watchPeer(ctx, member)
	defer cancel()
	options, request := &g.host.options, donorRequest{after: own.commit}
	for byteCount := 0; byteCount < maxLogTailBytes; request.after = tail.getLastID().index {
		var page logTail
		body, err := options.Pool.Call(ctx, options.ResolveAddress(member.name), g.id, methodFetchLogTail, wire.Marshal(&request))
		if err == nil {
			err = wire.Unmarshal(bytes.Clone(body), &page)
		}
		isSameHistory := page.sender.term>>generationShift == own.term>>generationShift && !page.sender.divergesFrom(own)
		if err != nil || !isSameHistory || !own.last.isBefore(page.sender.last) || len(page.entries) == 0 {
			return tail, err
		}
		if len(tail.entries) == 0 && page.previous.index <= own.last.index {
			tail.previous = page.previous
		}
		if page.previous != tail.getLastID() {
			return tail, failure.New(failure.Truncated, "its log continues only after index %d", page.previous.index)
		}
		for _, entry := range page.entries {
			if reference, found := findAttachment(entry); found {
				if err := g.host.fetchAttachment(ctx, member, reference); err != nil {
					return tail, err
				}
			}
			tail.entries = append(tail.entries, entry)
		}
		byteCount += len(body)
	}
	return tail, failure.New(failure.TooLarge, "they exceed %d bytes", maxLogTailBytes)
}

// limitLogTail returns the part of tail that the replica can append, or a logTail without entries at its own last one.
func (r *replica) limitLogTail(tail logTail) logTail {
	for i, entry := range tail.entries {
		if reference, found := findAttachment(entry); found && !r.host.attachments.isSynced(reference) {
			tail.entries = tail.entries[:i]
			break
		}
	}
	term, err := r.log.getTerm(tail.previous.index)
	if last := r.log.getLastID(); err != nil || term != tail.previous.term || tail.previous.index < r.log.commit ||
		r.log.isRestoring || !last.isBefore(tail.getLastID()) {
		return logTail{previous: last}
	}
	return tail
}
