package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/change"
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
	result, err := t.state.ApplyBatch(&batch, t.acceptRecord)
	if err != nil {
		return nil, err
	}
	out := t.startResult()
	result.Encode(out)
	return out.Buffer, nil
}

func (t *table) acceptRecord(record *change.Record) {
	if record.IsRow() {
		row := record.ToRow()
		t.putRow(&row, t.rows.find(record.Key), record.Outcome == change.OutcomeCreated)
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
