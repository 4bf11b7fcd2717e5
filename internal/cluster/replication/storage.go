package replication

import (
	"hash/crc32"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/wal"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

// maxReadBytesPerIteration bounds how long reads of uncached entries delay the loop.
const maxReadBytesPerIteration = 8 << 20

// entryOverheadBytes is not less than what Raft adds to the size of an entry's data.
const entryOverheadBytes = 32

// storageError is a panic value that carries an error through Raft, which has no other way to return one.
type storageError struct{ error }

// raftStorage is the raft.Storage view of a replica. It also shows entries that
// are not synced yet; Raft reads those from its own unstable log.
type raftStorage struct{ *replica }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}, s.membership.buildConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error)       { return s.log.firstIndex, nil }
func (s raftStorage) LastIndex() (uint64, error)        { return s.log.getLastIndex(), nil }
func (s raftStorage) Term(index uint64) (uint64, error) { return s.log.getTerm(index) }

func (s raftStorage) Entries(low, high, maxBytes uint64) ([]*pb.Entry, error) {
	s.isReadDeferred = false
	if low < s.log.firstIndex {
		return nil, raft.ErrCompacted
	}
	isCached := len(s.log.cache) > 0 && low >= s.log.cache[0].GetIndex()
	exceedsIteration := !isCached && s.isSending && s.loop.readBytes > maxReadBytesPerIteration
	if exceedsIteration || maxBytes == maxMessageBytes && !s.admitCatchUp(low, high) {
		// Raft now asks for a snapshot, gets none, and retries after the next response or proposal.
		s.isReadDeferred = true
		return nil, raft.ErrCompacted
	}
	return s.readEntries(low, high, maxBytes), nil
}

// Snapshot returns only a lower bound. The state is captured when the follower asks for it.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	if s.isReadDeferred {
		s.isReadDeferred = false
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	term, err := s.log.getTerm(s.dispatchedIndex)
	return buildRaftSnapshot(entryID{term: term, index: s.dispatchedIndex}, s.membership), err
}

func buildRaftSnapshot(id entryID, members membership) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     wire.Marshal(&members),
		Metadata: &pb.SnapshotMetadata{Index: new(id.index), Term: new(id.term), ConfState: members.buildConfState()},
	}
}

// readEntries returns a prefix of the entries in [low, high) of at most maxBytes, but at least one entry.
func (r *replica) readEntries(low, high, maxBytes uint64) []*pb.Entry {
	var entries []*pb.Entry
	var byteCount uint64
	firstCachedIndex := r.log.getLastIndex() + 1 - uint64(len(r.log.cache))
	for index := low; index < high; index++ {
		byteCount += uint64(r.log.getLocation(index).size) + entryOverheadBytes
		if byteCount > maxBytes && index > low {
			break
		}
		if index >= firstCachedIndex {
			entries = append(entries, r.log.cache[index-firstCachedIndex])
		} else {
			entries = append(entries, r.loadEntry(index))
		}
	}
	return entries
}

func (r *replica) loadEntry(index uint64) *pb.Entry {
	const readCostBytes = 2048 // the cost of a system call, in bytes copied
	location := r.log.getLocation(index)
	data := make([]byte, location.size)
	if len(data) > 0 {
		if err := r.host.wal.ReadAt(data, location.position); err != nil {
			panic(storageError{err})
		}
	}
	if crc32.Checksum(data, castagnoli) != location.checksum {
		panic(storageError{failure.New(failure.Corrupt, "%s: checksum mismatch in entry %d of group %d",
			r.host.wal.FormatPosition(location.position), index, r.id)})
	}
	r.loop.readBytes += len(data) + readCostBytes
	return newEntry(index, location.term, r.log.getEntryType(index), data)
}

// writeRecord appends c, with the current hard state, to the write-ahead log and applies it to r.log.
func (r *replica) writeRecord(c record) {
	c.group, c.hardState, c.isRestoring = r.id, r.log.hardState, c.hasBase() && r.log.isRestoring
	r.loggedCommit = c.commit
	var err error
	r.host.wal.Append(func(w *wire.Writer, origin wal.Position) {
		r.log.applyRecordHeader(&c, origin.Segment())
		c.encode(w, func(entry *pb.Entry, offset int) {
			if entryErr := r.log.appendEntry(entry, origin+wal.Position(offset)); entryErr != nil {
				err = entryErr
			}
		})
	})
	if err != nil {
		panic(storageError{failure.New(failure.Corrupt, "group %d: malformed membership entry: %v", r.id, err)})
	}
	r.log.cacheEntries(c.entries)
	for _, entry := range c.entries {
		if reference, found := findAttachment(entry); found {
			r.host.attachments.retain(reference)
		}
	}
	r.trackWrite()
}

// trackWrite holds back the replica's later responses until the records appended so far are synced.
func (r *replica) trackWrite() {
	batch := r.loop.getSyncBatch()
	batch.droppedAttachments = append(batch.droppedAttachments, r.log.dropped...)
	r.log.dropped = nil
	r.lastSyncSequence = batch.sequence
}
