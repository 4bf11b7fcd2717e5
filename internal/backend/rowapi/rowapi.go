// Package rowapi validates and evaluates an application's write, in the same way for every store.
package rowapi

import (
	"errors"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// ValidateWrite checks what does not depend on the stored row.
func ValidateWrite(table *schema.Schema, write *change.Write) error {
	var err error
	switch write.Operation {
	case change.OperationPut, change.OperationInsert:
		err = table.Validate(write.Key, write.Value)
	case change.OperationUpdate:
		if err = table.ValidateKey(write.Key); err == nil {
			err = table.ValidatePatch(write.Value)
		}
	case change.OperationDelete:
		if err = table.ValidateKey(write.Key); err == nil && len(write.Value) > 0 {
			err = errors.New("a delete has a value")
		}
	default:
		return failure.New(failure.Invalid, "write operation %d is unknown", write.Operation)
	}
	return ConvertSchemaError(table, write.Key, err)
}

// ConvertSchemaError returns the failure for an error of table about the row with key, or nil if err is nil.
func ConvertSchemaError(table *schema.Schema, key []byte, err error) error {
	if err == nil {
		return nil
	}
	const format = "row %.200s: %v"
	code := failure.Invalid
	if errors.Is(err, schema.ErrTooLarge) {
		code = failure.TooLarge
	} else if errors.Is(err, schema.ErrUnknownColumn) {
		return failure.NewRowUnavailable(format, table.FormatKey(key), err)
	}
	return failure.New(code, format, table.FormatKey(key), err)
}

// EvaluateWrite returns the log record of a write that is not a retry, without its shard, position and version.
// The record of a write that changes no row is a RecordReceipt. stored is zero or a tombstone if there is no live row.
// A patched value is appended to buffer. If table is nil, values are opaque and an update replaces the whole value.
func EvaluateWrite(table *schema.Schema, write *change.Write, stored change.Row, buffer []byte) (change.Record, error) {
	if stored.Deleted {
		stored.Version = change.Version{}
	}
	record := change.Record{Kind: change.RecordReceipt, Request: write.Request, Outcome: write.Evaluate(stored.Version)}
	value := write.Value
	if record.Outcome.IsApplied() && write.Operation == change.OperationUpdate && table != nil {
		var err error
		if value, err = table.ApplyPatch(buffer, stored.Value, write.Value); err != nil {
			return record, failure.New(failure.Invalid, "the patch does not apply to row %s: %v", table.FormatKey(write.Key), err)
		}
		if table.ValidateSize(len(write.Key)+len(value)) != nil {
			record.Outcome = change.OutcomeTooLarge
		}
	}
	if record.Outcome == change.OutcomeDeleted {
		record.Kind, record.Key = change.RecordDelete, write.Key
	} else if record.Outcome.IsApplied() {
		record.Kind, record.Key, record.Value = change.RecordPut, write.Key, value
	}
	return record, nil
}

// AssignPosition makes record, a result of EvaluateWrite, the next one in the log of state.
func AssignPosition(state *change.State, shard *change.ShardState, record *change.Record) {
	next := state.AppendRecord(record.Kind, shard)
	record.Shard, record.Origin, record.Position, record.Version = next.Shard, next.Origin, next.Position, next.Version
}
