package change

import (
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// ApplyBatch advances the state over a batch, and calls accept for each row change and receipt that passes the guard (R2).
// An accepted version is above the shard's checkpoint and so above the stored row's: accept needs no read.
func (s *State) ApplyBatch(batch *Batch, accept func(*Record)) (BatchResult, error) {
	if err := s.CheckGeneration(batch.Generation); err != nil {
		return BatchResult{}, err
	}
	cursor := s.FindCursor(batch.Log)
	if cursor == nil {
		return BatchResult{}, failure.New(failure.Gap, "the sink has not joined log %s", batch.Log)
	}
	if err := cursor.CheckTerm(batch.ReaderTerm); err != nil {
		return BatchResult{}, err
	}
	if cursor.Position < batch.After {
		return BatchResult{}, failure.New(failure.Gap, "the batch of log %s starts after %d, but the cursor is %d", batch.Log, batch.After, cursor.Position)
	}
	if err := cmp.Or(s.checkCompared(s.findSharedShard(batch.Log)), batch.checkJumps(cursor.Position)); err != nil {
		return BatchResult{}, err
	}
	cursor.ReaderTerm = batch.ReaderTerm
	through, checkedTransaction := batch.Through, uint64(0)
	for i := range batch.Records {
		record := &batch.Records[i]
		if record.Kind == RecordJump && record.Position > cursor.Position {
			s.passJump(batch.Log, record.Position)
			continue
		}
		shard := s.FindShard(record.Shard)
		if record.Position <= cursor.Position || shard == nil && !record.IsReference() {
			continue
		}
		if record.Origin != batch.Log {
			// The origin's own stream delivers the change in order, or this store is the origin.
			if record.IsRow() {
				s.EchoedChangeCount++
			}
			continue
		}
		if record.IsHandoff() && record.Position <= shard.Recovery.PeerHead {
			continue // The record may be from lost commits.
		}
		if record.Kind == RecordSkip {
			// Only an Amendment makes a store the owner of a skipped-to epoch.
			if epoch := record.Version.Epoch; epoch > shard.Epoch && OwnerLog(shard.Shard, epoch) != s.Self {
				s.skipToEpoch(shard, epoch)
			}
			continue
		}
		lacksEpoch := shard != nil && record.Version.Epoch > shard.Epoch
		if !record.IsHandoff() && record.Transaction != 0 && record.Transaction != checkedTransaction {
			lacksEpoch, checkedTransaction = s.lacksTransactionEpoch(batch.Records[i:]), record.Transaction
		}
		if lacksEpoch {
			// The end of the previous epoch is still on its way through the other side's log.
			through = record.Position - 1
			break
		}
		if shard == nil {
			accept(record) // The cursor alone orders the changes of reference tables.
		} else if s.GetCheckpoint(shard).Less(record.Version) {
			shard.applyRecord(record, accept)
		}
	}
	cursor.Position = max(cursor.Position, through)
	return BatchResult{Cursor: cursor.Position}, nil
}

// lacksTransactionEpoch reports whether the first transaction of records has a change of an epoch that has not begun here.
func (s *State) lacksTransactionEpoch(records []Record) bool {
	for i := range FindTransactionEnd(records) {
		record := &records[i]
		if shard := s.FindShard(record.Shard); !record.IsHandoff() && shard != nil && record.Version.Epoch > shard.Epoch {
			return true
		}
	}
	return false
}

func (s *ShardState) applyRecord(record *Record, accept func(*Record)) {
	if record.IsHandoff() {
		s.applyHandoff(record.Kind, record.Position)
		return
	}
	s.HasRows = s.HasRows || record.IsRow()
	s.Recovery.recordChange(record.Version)
	accept(record)
}

// CheckTerm returns Superseded if the sink has seen a reader with a term above term.
func (c *Cursor) CheckTerm(term uint64) error {
	if term < c.ReaderTerm {
		return failure.New(failure.Superseded, "reader term %d of log %s was superseded by term %d", term, c.Log, c.ReaderTerm)
	}
	return nil
}

// ApplyJoin moves the cursor to join.Position without the records before it. Each shard that may have
// had changes among them becomes incomplete until it is copied or repaired.
func (s *State) ApplyJoin(join *Join) (BatchResult, error) {
	if err := s.CheckGeneration(join.Generation); err != nil {
		return BatchResult{}, err
	}
	if join.Log == s.Self || join.Log == NoLog {
		return BatchResult{}, failure.New(failure.Invalid, "store %s cannot join log %s", s.Self, join.Log)
	}
	i, isJoined := s.searchCursor(join.Log)
	if isJoined {
		cursor := s.Cursors[i]
		if err := cursor.CheckTerm(join.ReaderTerm); err != nil {
			return BatchResult{}, err
		}
		if cursor.Position != join.Previous || cursor.Position >= join.Position {
			return BatchResult{Cursor: cursor.Position}, nil
		}
	}
	shared := s.findSharedShard(join.Log)
	if shared != nil && join.Position < shared.Recovery.PeerHead {
		return BatchResult{}, failure.New(failure.Unavailable,
			"the join at position %d of log %s precedes a recovery", join.Position, join.Log)
	}
	if err := cmp.Or(s.checkCompared(shared), s.checkReleases(join)); err != nil {
		return BatchResult{}, err
	}
	s.clearPassedShown()
	if !isJoined {
		s.Cursors = slices.Insert(s.Cursors, i, Cursor{})
	}
	s.Cursors[i] = Cursor{Log: join.Log, Position: join.Position, ReaderTerm: join.ReaderTerm}
	s.Description = cmp.Or(join.Description, s.Description)
	for _, owner := range join.Owners {
		if shard := s.FindShard(owner.Shard); shard != nil {
			s.joinShard(shard, owner, join)
		}
	}
	return BatchResult{Cursor: join.Position}, nil
}

// checkReleases refuses to open a shard whose fence the store does not have. The store has then lost its data.
func (s *State) checkReleases(join *Join) error {
	for _, owner := range join.Owners {
		shard := s.FindShard(owner.Shard)
		if shard != nil && OwnerLog(owner.Shard, owner.Epoch) == s.Self && owner.Epoch > shard.Epoch && (shard.Fence == 0 || owner.Epoch != shard.Epoch+1) {
			return failure.New(failure.Halted, "log %s released shard %d to %s for epoch %d, but that store is in epoch %d and lacks the fence: restore its data",
				join.Log, owner.Shard, s.Self, owner.Epoch, shard.Epoch)
		}
	}
	return nil
}

func (s *State) joinShard(shard *ShardState, owner Ownership, join *Join) {
	logIsOwner := OwnerLog(owner.Shard, owner.Epoch) == join.Log
	switch {
	case owner.Epoch < shard.Epoch, owner.Epoch == shard.Epoch && !logIsOwner:
		// The sink had the log's last Release of this shard.
	case owner == shard.Ownership && owner.Fence != 0:
		// The sink had the fence, and no write passed it.
	case OwnerLog(owner.Shard, owner.Epoch) == s.Self:
		// The log released the shard to this store, which it does only after the store had the fence.
		shard.applyHandoff(RecordRelease, 0)
	default:
		shard.Epoch, shard.Fence = owner.Epoch, 0
		if logIsOwner {
			shard.Fence = owner.Fence
		}
		s.invalidate(shard)
		if shard.NeedsReceipts = s.Self != NoLog; join.VoidsReceipts {
			s.voidReceipts(shard)
		}
	}
}

// invalidate forgets what is copied, and rejects whatever was read before now.
func (s *State) invalidate(shard *ShardState) {
	shard.Copied, shard.Stale = nil, shard.HasRows
	if !shard.HasRows {
		shard.clearCompleteness()
	}
	checkpoint := s.GetCheckpoint(shard)
	shard.Recovery.recordChange(checkpoint) // A copy or a repair can bring any version through it.
	if shard.Floor.Less(checkpoint) {
		shard.Floor = checkpoint
	}
}

// RaiseFloor allows the shard's tombstones with versions through the result to be deleted, in this commit or a later one (R4).
// The result is the lower of limit and the checkpoint, so no stream can still deliver an older change.
func (s *State) RaiseFloor(shard *ShardState, limit Version) Version {
	if checkpoint := s.GetCheckpoint(shard); checkpoint.Less(limit) {
		limit = checkpoint
	}
	if shard.Floor.Less(limit) {
		shard.Floor = limit
	}
	return limit
}
