package postgres

import (
	"math"
	"slices"

	"github.com/tablesplit/tablesplit/internal/change"
	"github.com/tablesplit/tablesplit/internal/failure"
)

// pendingVersion stands for the version of a row that an earlier request of the group wrote. No client can know it.
var pendingVersion = change.Version{Epoch: math.MaxUint32}

// evaluate gives each request its outcome or error, and lists the log records.
func (g *writeGroup) evaluate() {
	state := &change.State{Self: g.store.options.Log}
	var unconfirmedShards []int
	for _, owner := range *g.owners {
		if owner.isUnconfirmed && requiresConfirmation(state.Self, owner.Ownership) {
			unconfirmedShards = append(unconfirmedShards, owner.Shard)
		}
		state.Shards = append(state.Shards, change.ShardState{Ownership: owner.Ownership})
	}
	g.records, g.hasRetry, g.lastRecords = g.records[:0], false, make(map[string]int, len(g.requests))
	for _, request := range g.requests {
		if request.err = checkOwner(state, state.FindShard(request.shard), state.CheckWrite); slices.Contains(
			unconfirmedShards,
			request.shard,
		) {
			request.err = g.store.newUnconfirmedError(request.shard)
		}
		if request.err == nil && g.isBatch && g.isLockedElsewhere(request.Key) {
			request.err = errRowLocked
		}
		if request.err != nil && g.isBatch {
			return
		}
	}
	for _, request := range g.requests {
		if request.err != nil {
			continue
		}
		if receipt, found := g.receipts[receiptKey{request.shard, request.Request.Session}]; found &&
			!request.Request.IsZero() {
			var isRetry bool
			if isRetry, request.err = receipt.CheckRetry(request.Request); isRetry || request.err != nil {
				request.result, g.hasRetry = receipt.Result, g.hasRetry || isRetry
				continue
			}
		}
		record := state.AppendRecord(change.RecordReceipt, state.FindShard(request.shard))
		if request.err = g.evaluateRow(request, &record); request.err != nil {
			state.Head--
			continue
		}
		g.records = append(g.records, record)
		request.result, request.recordNumber = change.WriteResult{
			Outcome: record.Outcome,
			Version: record.Version,
		}, len(
			g.records,
		)
	}
}

// isLockedElsewhere reports whether key has a row that the group has not locked.
func (g *writeGroup) isLockedElsewhere(key []byte) bool {
	_, isLive := g.live.rows[string(key)]
	_, isLocked := g.values[string(key)]
	return isLive && !isLocked
}

func (g *writeGroup) evaluateRow(request *request, record *change.Record) (err error) {
	if g.isLockedElsewhere(request.Key) {
		return errRowLocked
	}
	value, isLive := g.values[string(request.Key)]
	current := g.live.getVersion(request.Key, value)
	previous, isRepeated := g.lastRecords[string(request.Key)]
	if isRepeated {
		value, isLive, current = g.records[previous].Value, g.records[previous].Kind == change.RecordPut, pendingVersion
	}
	if !isLive {
		current = change.Version{}
	}
	record.Request, record.Outcome = request.Request, request.Evaluate(current)
	if request.Operation != change.OperationUpdate {
		value = request.Value
	} else if record.Outcome.IsApplied() {
		if value, err = g.Schema.ApplyPatch(nil, value, request.Value); err != nil {
			return failure.New(failure.Invalid, "%v", err)
		}
		if g.Schema.ValidateSize(len(request.Key)+len(value)) != nil {
			record.Outcome = change.OutcomeTooLarge
		}
	}
	if !record.Outcome.IsApplied() {
		return nil
	}
	record.Kind, record.Key, record.Value = change.RecordPut, request.Key, value
	if record.Outcome == change.OutcomeDeleted {
		record.Kind, record.Value = change.RecordDelete, nil
	}
	if isRepeated {
		g.records[previous].Kind, g.records[previous].Key = change.RecordReceipt, nil
	}
	g.lastRecords[string(request.Key)] = len(g.records)
	return nil
}
