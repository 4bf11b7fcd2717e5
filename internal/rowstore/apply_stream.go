package rowstore

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
	"github.com/tablesplit/tablesplit/internal/wire"
)

func (t *table) applyBatch(body []byte) ([]byte, error) {
	batch := change.Batch{Page: change.Page{Records: t.scratch.records}}
	in := wire.NewReader(body)
	batch.Decode(in)
	t.scratch.records = batch.Records
	// The records alias body, which they must not keep alive.
	defer clear(batch.Records)
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if err := t.checkPatches(batch.Records); err != nil {
		return nil, err
	}
	result, err := t.state.ApplyBatch(&batch, t.acceptRecord)
	if err != nil {
		return nil, err
	}
	out := t.startResult()
	result.Encode(out)
	return out.Buffer, nil
}

// checkPatches returns Refused unless the table has the previous version of each row that records has a patch for.
// A copied range holds exactly the rows at the checkpoint, and only a handoff record can end that within a batch.
func (t *table) checkPatches(records []change.Record) error {
	needsWholeRows := t.engine.options.LogReplicatedChanges || slices.ContainsFunc(records, isHandoffRecord)
	for i := range records {
		if record := &records[i]; record.IsPatch && (needsWholeRows || !acceptsPatch(&t.state, record)) {
			return failure.New(failure.Refused, "the record at position %d must have its whole row", record.Position)
		}
	}
	return nil
}

func (t *table) acceptRecord(record *change.Record) {
	if record.IsPatch {
		t.checkStorage(t.patchRow(record))
	} else if record.IsRow() {
		t.putRow(new(record.ToRow()), nil, t.rows.find(record.Key), record.Outcome == change.OutcomeCreated)
	}
	// A chunk counts the rows of a range that is not copied yet.
	if record.Outcome != change.OutcomeUpdated && t.state.FindShard(record.Shard).Copied.Contains(record.Key) {
		t.countOutcome(record.Outcome)
	}
	if receipt, ok := record.GetReceipt(); ok {
		t.putReceipt(&receipt)
	}
	if t.engine.options.LogReplicatedChanges && record.IsRow() {
		t.state.Head++
		logged := *record
		logged.Position = t.state.Head
		t.log.Append(&logged)
	}
}

func (t *table) applyRaiseFloors(limits *versionList) ([]byte, error) {
	for _, limit := range *limits {
		if shard := t.state.FindShard(limit.Shard); shard != nil {
			t.state.RaiseFloor(shard, limit.Version)
		}
	}
	return nil, nil
}
