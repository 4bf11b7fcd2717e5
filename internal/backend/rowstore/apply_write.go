package rowstore

import (
	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// errHandoffPending refuses a request that met a fence. The service holds such a request until the fence resolves.
var errHandoffPending = failure.New(failure.Unavailable,
	"the shard is fenced for a handoff, or its write side is not confirmed since a restart")

// checkWrite returns the state of a shard that state's store may write to.
func (t *table) checkWrite(state *change.State, number int) (*change.ShardState, error) {
	shard := state.FindShard(number)
	if shard == nil {
		return nil, newForeignShardError(t.id, number)
	}
	err := state.CheckWrite(shard)
	if failure.Is(err, failure.Unavailable) {
		err = errHandoffPending
	}
	return shard, err
}

func (a *applier) applyWrite(body []byte) ([]byte, error) {
	var write change.Write
	number, err := decodeWriteCommand(body, &rowHint{}, &write)
	if err != nil {
		return nil, err
	}
	shard, err := a.checkWrite(&a.state, number)
	if err == nil {
		err = a.checkAttempt(number, write.Attempt)
	}
	if err != nil {
		return nil, err
	}
	result, isRetry, err := a.checkRetry(number, write.Request)
	if err == nil && !isRetry {
		result, err = a.executeWrite(shard, &write)
	}
	if err != nil {
		return nil, err
	}
	out := a.startResult()
	result.Encode(out)
	return out.Buffer, nil
}

// checkAttempt returns an error if attempt is the change.Write.Attempt of a write that its client has abandoned.
func (a *applier) checkAttempt(shard int, attempt change.RequestID) error {
	if attempt.IsZero() {
		return nil
	}
	if receipt, found := a.sessions.findReceipt(shard, attempt.Session); found {
		return receipt.CheckAttempt(attempt)
	}
	return nil
}

// checkRetry returns the first result of a request that was already applied to shard.
func (a *applier) checkRetry(shard int, request change.RequestID) (change.WriteResult, bool, error) {
	if request.IsZero() {
		return change.WriteResult{}, false, nil
	}
	receipt, found := a.sessions.findReceipt(shard, request.Session)
	if !found {
		return change.WriteResult{}, false, nil
	}
	isRetry, err := receipt.CheckRetry(request)
	return receipt.Result, isRetry, err
}

// executeWrite evaluates a new write, and stores its row, log record and receipt.
func (a *applier) executeWrite(shard *change.ShardState, write *change.Write) (change.WriteResult, error) {
	entry, stored := a.getWorkingRow(write.Key)
	record, err := rowapi.EvaluateWrite(a.engine.options.Schema, write, stored, a.patched[:0])
	outcome := record.Outcome
	if err != nil || !record.IsRow() && write.Request.IsZero() {
		return change.WriteResult{Outcome: outcome}, err
	}
	rowapi.AssignPosition(&a.state, shard, &record)
	var patch []byte
	if record.IsRow() && write.Operation == change.OperationUpdate {
		a.patched = record.Value
		if a.writesDeltas {
			record.ChangedColumns = schema.GetPatchedColumns(write.Value)
		}
		if a.writesDeltas && isWorthDelta(write.Value, record.Value) {
			patch = write.Value
		}
	}
	a.log.Append(&record)
	if record.IsRow() {
		a.putRow(new(record.ToRow()), patch, entry, outcome == change.OutcomeCreated)
		a.countOutcome(outcome)
		if write.Operation == change.OperationUpdate {
			a.correctForUpdate(len(write.Key)+len(stored.Value), len(write.Key)+len(record.Value))
		}
	}
	receipt, hasRequest := record.GetReceipt()
	if hasRequest {
		a.putReceipt(&receipt)
	}
	return receipt.Result, nil
}

func (a *applier) applyWriteBatch(batch *change.WriteBatch) ([]byte, error) {
	// pending has each shard of the batch, with nil if an earlier attempt wrote its rows.
	pending := map[int]*change.ShardState{}
	for i := range batch.Rows {
		number := batch.Rows[i].Shard
		if _, isChecked := pending[number]; isChecked {
			continue
		}
		shard, err := a.checkWrite(&a.state, number)
		if err != nil {
			return nil, err
		}
		_, isRetry, err := a.checkRetry(number, batch.Request)
		if err != nil {
			return nil, err
		}
		if pending[number] = shard; isRetry {
			pending[number] = nil
		}
	}
	for i := range batch.Rows {
		row := &batch.Rows[i]
		if shard := pending[row.Shard]; shard != nil {
			// A put cannot fail.
			_, _ = a.executeWrite(shard, &change.Write{Request: batch.Request, Operation: change.OperationPut, Key: row.Key, Value: row.Value})
		}
	}
	return nil, nil
}
