package replication

import (
	"context"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// committedBatch is consecutive entries. If locations is not nil, the entries have no data yet.
type committedBatch struct {
	entries   []*pb.Entry
	locations []entryLocation
}

// visitCommitted passes the entries in (after, through] to visit, in batches.
// The error is Truncated if one is compacted.
func (g *Group) visitCommitted(ctx context.Context, after, through uint64, visit func([]*pb.Entry) error) error {
	for after < through {
		entries, err := g.readCommitted(ctx, after, through)
		if err == nil {
			err = visit(entries)
		}
		if err != nil {
			return err
		}
		after += uint64(len(entries))
	}
	return nil
}

// readCommitted returns the first entries in (after, through]. It reads the disk outside the loop.
func (g *Group) readCommitted(ctx context.Context, after, through uint64) ([]*pb.Entry, error) {
	batch, err := callLoop(ctx, g.host.loop, func() (committedBatch, error) {
		return g.replica.locateCommitted(after, through)
	})
	for i, location := range batch.locations {
		data := make([]byte, location.size)
		if g.host.wal.ReadAt(data, location.position) != nil || crc32.Checksum(data, castagnoli) != location.checksum {
			// Only the loop can tell damage from a segment that was released meanwhile.
			return callLoop(ctx, g.host.loop, func() ([]*pb.Entry, error) {
				if err := g.replica.checkCommitted(after + 1); err != nil {
					return nil, err
				}
				return g.replica.readEntries(after+1, after+1+uint64(len(batch.entries)), maxMessageBytes), nil
			})
		}
		batch.entries[i].Data = data
	}
	return batch.entries, err
}

// checkCommitted returns nil if the entry at index is in the log, committed and synced.
func (r *replica) checkCommitted(index uint64) error {
	switch node := r.host.options.NodeName; {
	case r.isStopped:
		return r.group.newStoppedError()
	case index < r.log.firstIndex:
		return failure.New(failure.Truncated, "node %s has compacted entry %d of group %d", node, index, r.id)
	case index > r.dispatchedIndex && r.group.applier.appliedIndex.Load() >= max(index, r.log.getLastIndex()+1):
		return failure.New(failure.Truncated, "node %s has entry %d of group %d only in its state", node, index, r.id)
	case index > r.dispatchedIndex:
		return failure.New(failure.Unavailable, "node %s has not committed entry %d of group %d", node, index, r.id)
	}
	return nil
}

func (r *replica) locateCommitted(after, through uint64) (batch committedBatch, err error) {
	if err := r.checkCommitted(after + 1); err != nil {
		return batch, err
	}
	through = min(through, r.dispatchedIndex)
	if len(r.log.cache) > 0 && after+1 >= r.log.cache[0].GetIndex() {
		return committedBatch{entries: r.readEntries(after+1, through+1, maxMessageBytes)}, nil
	}
	for index, byteCount := after+1, int64(0); index <= through && byteCount < maxMessageBytes; index++ {
		location := r.log.getLocation(index)
		entry := newEntry(index, location.term, r.log.getEntryType(index), nil)
		batch.entries, batch.locations = append(batch.entries, entry), append(batch.locations, location)
		byteCount += int64(location.size) + computeCacheCost(entry)
	}
	return batch, nil
}
