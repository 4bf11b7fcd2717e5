package replication

import (
	"hash/crc32"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/protocol/wire"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/wal"
)

// entryID identifies a log entry. Raft orders logs by the entryID of their last entry.
type entryID struct{ term, index uint64 }

func (id entryID) isBefore(other entryID) bool {
	return id.term < other.term || id.term == other.term && id.index < other.index
}

// bootstrapID is the base of every initial replica. It stands for the initial
// membership and an empty state machine, so it is a prefix of every history.
var bootstrapID = entryID{term: 1, index: 1}

type hardState struct{ term, vote, commit uint64 }

// entryLocation is where an entry's data is in the write-ahead log.
type entryLocation struct {
	term     uint64
	position wal.Position
	size     uint32
	checksum uint32
}

type loggedAttachment struct {
	index uint64
	attachment
}

// groupLog is the in-memory index of one group's records in the write-ahead log.
type groupLog struct {
	hardState
	// base is the last compacted entry.
	base           entryID
	baseMembership membership
	// isRestoring means that the state machine may be behind base; see restore.go.
	isRestoring bool
	// baseSegment holds the latest record with base and baseMembership.
	baseSegment uint32

	// locations[i] is entry firstIndex+i. Outside replay, firstIndex is base.index+1.
	firstIndex  uint64
	locations   []entryLocation
	memberships []membership
	attachments []loggedAttachment
	// dropped collects the attachments of removed entries until the caller takes them.
	dropped []attachment

	// cache is a suffix of the log.
	cache      []*pb.Entry
	cacheBytes int64
}

func (l *groupLog) getLastIndex() uint64 { return l.firstIndex + uint64(len(l.locations)) - 1 }

func (l *groupLog) getLastID() entryID {
	if len(l.locations) == 0 {
		return l.base
	}
	return entryID{term: l.locations[len(l.locations)-1].term, index: l.getLastIndex()}
}

func (l *groupLog) getLocation(index uint64) entryLocation { return l.locations[index-l.firstIndex] }

func (l *groupLog) getTerm(index uint64) (uint64, error) {
	switch {
	case index < l.base.index:
		return 0, raft.ErrCompacted
	case index == l.base.index:
		return l.base.term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getLocation(index).term, nil
}

// getMembership returns the membership as of index, which must not be compacted.
func (l *groupLog) getMembership(index uint64) membership {
	for _, logged := range slices.Backward(l.memberships) {
		if logged.index <= index {
			return logged
		}
	}
	return l.baseMembership
}

func (l *groupLog) getEntryType(index uint64) pb.EntryType {
	if slices.ContainsFunc(l.memberships, func(logged membership) bool { return logged.index == index }) {
		return pb.EntryConfChange
	}
	return pb.EntryNormal
}

func (l *groupLog) getLastMembership() membership { return l.getMembership(l.getLastIndex()) }

// countEntriesBelow returns the number of entries in segments below segment.
func (l *groupLog) countEntriesBelow(segment uint32) int {
	return sort.Search(len(l.locations), func(i int) bool { return l.locations[i].position.Segment() >= segment })
}

// appendEntry adds entry, and first removes the entries from its index on.
func (l *groupLog) appendEntry(entry *pb.Entry, position wal.Position) error {
	index := entry.GetIndex()
	if index < l.firstIndex || index > l.getLastIndex()+1 {
		// Replay started in the middle of the log. A later base record covers the gap.
		l.truncateSuffix(l.firstIndex)
		l.firstIndex = index
	} else if index <= l.getLastIndex() {
		l.truncateSuffix(index)
	}
	l.locations = append(l.locations, entryLocation{
		term: entry.GetTerm(), position: position,
		size: wire.ToUint32(len(entry.Data)), checksum: crc32.Checksum(entry.Data, castagnoli),
	})
	if reference, found := findAttachment(entry); found {
		l.attachments = append(l.attachments, loggedAttachment{index, reference})
	}
	if entry.GetType() == pb.EntryConfChange {
		logged, err := decodeMembershipEntry(index, entry.Data)
		l.memberships = append(l.memberships, logged)
		return err
	}
	return nil
}

// truncateSuffix removes the entries from index on.
func (l *groupLog) truncateSuffix(index uint64) {
	l.locations = l.locations[:index-l.firstIndex]
	for len(l.cache) > 0 && l.cache[len(l.cache)-1].GetIndex() >= index {
		l.cacheBytes -= computeCacheCost(l.cache[len(l.cache)-1])
		l.cache = l.cache[:len(l.cache)-1]
	}
	l.dropMetadata(func(candidate uint64) bool { return candidate >= index })
}

// setBase removes the entries up to base, or all of them if reset is true.
func (l *groupLog) setBase(base entryID, members membership, reset bool) {
	l.base, l.baseMembership = base, members
	if reset || len(l.locations) == 0 || base.index >= l.getLastIndex() {
		l.truncateSuffix(l.firstIndex)
		l.firstIndex, l.locations = base.index+1, nil
	} else if base.index >= l.firstIndex {
		l.evictCache(base.index)
		l.firstIndex, l.locations = base.index+1, l.locations[base.index+1-l.firstIndex:]
		l.dropMetadata(func(candidate uint64) bool { return candidate <= base.index })
	}
}

func (l *groupLog) dropMetadata(isRemoved func(index uint64) bool) {
	l.memberships = slices.DeleteFunc(l.memberships, func(logged membership) bool { return isRemoved(logged.index) })
	l.attachments = slices.DeleteFunc(l.attachments, func(logged loggedAttachment) bool {
		if isRemoved(logged.index) {
			l.dropped = append(l.dropped, logged.attachment)
		}
		return isRemoved(logged.index)
	})
}

// cacheEntries caches entries that were just appended.
func (l *groupLog) cacheEntries(entries []*pb.Entry) {
	l.cache = append(l.cache, entries...)
	for _, entry := range entries {
		l.cacheBytes += computeCacheCost(entry)
	}
}

// evictCache drops the cached entries up to index.
func (l *groupLog) evictCache(index uint64) {
	count := 0
	for count < len(l.cache) && l.cache[count].GetIndex() <= index {
		l.cacheBytes -= computeCacheCost(l.cache[count])
		count++
	}
	l.cache = slices.Delete(l.cache, 0, count)
}

func computeCacheCost(entry *pb.Entry) int64 { return int64(len(entry.Data)) + 128 }
