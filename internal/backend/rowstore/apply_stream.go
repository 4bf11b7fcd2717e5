package rowstore

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/protocol/wire"
)

func (a *applier) applyBatch(body []byte) ([]byte, error) {
	batch := change.Batch{Page: change.Page{Records: a.records}}
	in := wire.NewReader(body)
	batch.Decode(in)
	a.records = batch.Records
	// The records alias body, which they must not keep alive.
	defer clear(batch.Records)
	if err := in.Finish(); err != nil {
		return nil, err
	}
	if err := a.checkPatches(batch.Records); err != nil {
		return nil, err
	}
	result, err := a.state.ApplyBatch(&batch, a.acceptRecord)
	if err != nil {
		return nil, err
	}
	out := a.startResult()
	result.Encode(out)
	return out.Buffer, nil
}

// checkPatches returns Refused unless the table has the previous version of each row that records has a patch for.
// A copied range holds exactly the rows at the checkpoint, and only a handoff record can end that within a batch.
func (a *applier) checkPatches(records []change.Record) error {
	needsWholeRows := a.engine.options.LogReplicatedChanges || slices.ContainsFunc(records, isHandoffRecord)
	for i := range records {
		if record := &records[i]; record.IsPatch && (needsWholeRows || !acceptsPatch(&a.state, record)) {
			return failure.New(failure.Refused, "the record at position %d must have its whole row", record.Position)
		}
	}
	return nil
}

func (a *applier) acceptRecord(record *change.Record) {
	if record.IsPatch {
		a.checkStorage(a.patchRow(record))
	} else if record.IsRow() {
		a.putRow(new(record.ToRow()), nil, a.rows.find(record.Key), record.Outcome == change.OutcomeCreated)
	}
	// A chunk counts the rows of a range that is not copied yet.
	if record.Outcome != change.OutcomeUpdated && a.state.FindShard(record.Shard).Copied.Contains(record.Key) {
		a.countOutcome(record.Outcome)
	}
	if receipt, ok := record.GetReceipt(); ok {
		a.putReceipt(&receipt)
	}
	if a.engine.options.LogReplicatedChanges && record.IsRow() {
		a.state.Head++
		logged := *record
		logged.Position = a.state.Head
		a.log.Append(&logged)
	}
}

func (a *applier) applyRaiseFloors(limits *versionList) ([]byte, error) {
	for _, limit := range *limits {
		if shard := a.state.FindShard(limit.Shard); shard != nil {
			a.state.RaiseFloor(shard, limit.Version)
		}
	}
	return nil, nil
}
