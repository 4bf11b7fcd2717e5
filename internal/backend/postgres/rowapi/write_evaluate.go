package rowapi

import (
	"math"
	"slices"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// unmatchedVersion stands for the version of a row that does not match the request's condition.
var unmatchedVersion = change.Version{Epoch: math.MaxUint32}

// evaluate gives each request its outcome or error, and lists the log records.
func (g *writeGroup) evaluate() {
	state := &change.State{Self: g.store.Options.Log}
	var unconfirmedShards []int
	for _, owner := range *g.owners {
		if owner.IsUnconfirmed && meta.RequiresConfirmation(state.Self, owner.Ownership) {
			unconfirmedShards = append(unconfirmedShards, owner.Shard)
		}
		state.Shards = append(state.Shards, change.ShardState{Ownership: owner.Ownership})
	}
	g.records, g.hasRetry, g.lastRecords = g.records[:0], false, make(map[string]int, len(g.requests))
	for _, request := range g.requests {
		request.err = checkOwner(state, state.FindShard(request.shard), state.CheckWrite)
		if slices.Contains(unconfirmedShards, request.shard) {
			request.err = g.store.Confirmation.NewUnconfirmedError(request.shard)
		} else if request.err == nil && (*g.owners)[0].LacksMigration {
			request.err = meta.NewLostMigrationError(g.store)
		} else if request.err == nil && (*g.owners)[0].IsPaused {
			cause := failure.New(failure.Unavailable, "%s is paused for a migration", g.store.Name)
			request.err = meta.HeldError{Cause: cause, Timeout: meta.HoldTimeout}
		}
		if request.err == nil && g.isBatch && g.isLockedElsewhere(request.Key) {
			request.err = errRowLocked
		}
		if request.err != nil && g.isBatch {
			return
		}
	}
	for _, request := range g.requests {
		if request.err == nil && !request.Attempt.IsZero() {
			receipt := g.receipts[meta.ReceiptKey{Shard: request.shard, Session: request.Attempt.Session}]
			request.err = receipt.CheckAttempt(request.Attempt)
		}
		if request.err != nil {
			continue
		}
		if receipt, found := g.receipts[meta.ReceiptKey{Shard: request.shard, Session: request.Request.Session}]; found &&
			!request.Request.IsZero() {
			var isRetry bool
			if isRetry, request.err = request.checkRetry(receipt); isRetry || request.err != nil {
				request.result, g.hasRetry = receipt.Result, g.hasRetry || isRetry
				continue
			}
		}
		var record change.Record
		if record, request.err = g.evaluateRow(request, state.FindShard(request.shard).Epoch); request.err != nil && g.isBatch {
			g.records, g.hasRetry = g.records[:0], false
			return
		} else if request.err != nil {
			continue
		}
		record.Request = request.getReceiptID()
		rowapi.AssignPosition(state, state.FindShard(request.shard), &record)
		g.records = append(g.records, record)
		request.result = change.WriteResult{Outcome: record.Outcome, Version: record.Version}
		request.recordNumber = len(g.records)
	}
}

// isLockedElsewhere reports whether key has a row that the group has not locked.
func (g *writeGroup) isLockedElsewhere(key []byte) bool {
	_, isLive := g.live.Rows[string(key)]
	_, isLocked := g.values[string(key)]
	return isLive && !isLocked
}

func (g *writeGroup) evaluateRow(request *request, epoch uint32) (change.Record, error) {
	if request.rejection != nil {
		return change.Record{Kind: change.RecordReceipt, Request: request.Request, Outcome: change.OutcomeRejected}, nil
	}
	if request.hasRunningBatch || g.isLockedElsewhere(request.Key) {
		return change.Record{}, errRowLocked
	}
	value, isLive := g.values[string(request.Key)]
	stored := change.Row{Value: value, Version: unmatchedVersion, Deleted: !isLive}
	condition := change.ETag{Version: request.IfVersion, Validator: request.IfValidator}
	lastWrite := g.live.Rows[string(request.Key)]
	if isLive && !condition.Version.IsZero() && lastWrite.Matches(condition, request.Key, value, epoch) {
		stored.Version = condition.Version
	}
	index, isRepeated := g.lastRecords[string(request.Key)]
	if isRepeated {
		previous := &g.records[index]
		stored = change.Row{Value: previous.Value, Version: unmatchedVersion, Deleted: previous.Kind != change.RecordPut}
	}
	record, err := rowapi.EvaluateWrite(g.Schema, &request.Write, stored, nil)
	if err != nil || !record.IsRow() {
		return record, err
	}
	if err := checkMissingColumns(g.Binding, &request.Write, record.Value); err != nil {
		return record, err
	}
	if record.Outcome == change.OutcomeUpdated {
		if record.Value, err = keepIdentityValues(g.Binding, &request.Write, stored.Value, record.Value); err != nil {
			return record, err
		}
	}
	g.addChange(request, &record, !stored.Deleted)
	// The log has only the last change of a key.
	if isRepeated {
		g.records[index].Kind, g.records[index].Key = change.RecordReceipt, nil
	}
	g.lastRecords[string(request.Key)] = len(g.records)
	return record, nil
}
