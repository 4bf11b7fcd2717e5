package replication

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/tablesplit/tablesplit/internal/cluster/replication/wal"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

type recordKind byte

const (
	// recordAppend holds the hard state and entries.
	recordAppend recordKind = iota + 1
	// recordCompact also holds a base and removes the entries up to it.
	recordCompact
	// recordReset also holds a base and replaces the whole log.
	recordReset
	// recordDestroying is a tombstone whose state machine may still exist.
	recordDestroying
	// recordDestroyed is a tombstone. It keeps InitialGroups from re-creating the replica.
	recordDestroyed
)

// restoringFlag is set in the kind of a record with isRestoring.
const restoringFlag = 0x80

// record is one atomic change to a group in the write-ahead log.
type record struct {
	kind  recordKind
	group uint32
	hardState
	base           entryID
	baseMembership membership
	isRestoring    bool
	entries        []*pb.Entry
}

func (c *record) hasBase() bool { return c.kind == recordCompact || c.kind == recordReset }

func (c *record) encode(w *wire.Writer, onData func(entry *pb.Entry, offset int)) {
	w.Byte(byte(c.kind) | encodeFlag(c.isRestoring, restoringFlag))
	w.Uvarint(uint64(c.group))
	w.Uvarint(c.term)
	w.Uint64(c.vote)
	w.Uvarint(c.commit)
	if c.hasBase() {
		w.Uvarint(c.base.term)
		w.Uvarint(c.base.index)
		c.baseMembership.Encode(w)
	}
	encodeEntries(w, c.entries, onData)
}

func (c *record) decode(r *wire.Reader, onData func(distance int)) {
	kind := r.Byte()
	*c = record{kind: recordKind(kind &^ restoringFlag), isRestoring: kind&restoringFlag != 0, group: readUint32(r)}
	c.hardState = hardState{term: r.Uvarint(), vote: r.Uint64(), commit: r.Uvarint()}
	if c.kind < recordAppend || c.kind > recordDestroyed {
		r.Fail()
	}
	if c.hasBase() {
		c.base = entryID{term: r.Uvarint(), index: r.Uvarint()}
		c.baseMembership.Decode(r)
	}
	c.entries = decodeEntries(r, onData)
}

// applyRecordHeader applies everything in c except its entries.
func (l *groupLog) applyRecordHeader(c *record, segment uint32) {
	l.hardState = c.hardState
	if c.hasBase() {
		l.setBase(c.base, c.baseMembership, c.kind == recordReset)
		l.baseSegment, l.isRestoring = segment, c.isRestoring
	}
}

// tombstone marks a replica that was removed from this node.
type tombstone struct {
	kind    recordKind
	segment uint32
	// isMember means that only the replica's state was discarded. Its record has a term, which earlier releases ignore.
	isMember bool
}

// storedState is the result of replaying the write-ahead log.
type storedState struct {
	logs       map[uint32]*groupLog
	tombstones map[uint32]tombstone
}

func (s *storedState) replayRecords(records []byte, position wal.Position) error {
	end := position + wal.Position(len(records))
	var positions []wal.Position
	for r := wire.NewReader(records); r.Len() > 0; {
		var c record
		positions = positions[:0]
		c.decode(r, func(distance int) { positions = append(positions, end-wal.Position(distance)) })
		if err := r.Err(); err != nil {
			return err
		}
		if c.kind >= recordDestroying {
			delete(s.logs, c.group)
			s.tombstones[c.group] = tombstone{kind: c.kind, segment: position.Segment(), isMember: c.term != 0}
			continue
		}
		delete(s.tombstones, c.group)
		log := s.logs[c.group]
		if log == nil {
			log = &groupLog{firstIndex: 1}
			s.logs[c.group] = log
		}
		log.applyRecordHeader(&c, position.Segment())
		for i, entry := range c.entries {
			if err := log.appendEntry(entry, positions[i]); err != nil {
				return fmt.Errorf("group %d, entry %d: %w", c.group, entry.GetIndex(), err)
			}
		}
		log.dropped = nil
	}
	return nil
}

// validate detects the loss of the oldest segments.
func (s *storedState) validate(directory string) error {
	for group, log := range s.logs {
		if log.baseSegment == 0 || log.firstIndex != log.base.index+1 || log.commit > log.getLastIndex() {
			return failure.New(failure.Corrupt, "the log in %s is incomplete for group %d: compacted to %d, entries %d to %d, committed %d",
				directory, group, log.base.index, log.firstIndex, log.getLastIndex(), log.commit)
		}
	}
	return nil
}
