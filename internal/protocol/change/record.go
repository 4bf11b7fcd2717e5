package change

// RecordKind says what a log record means.
type RecordKind uint8

// The record kinds.
const (
	// RecordPut carries a whole row.
	RecordPut RecordKind = iota + 1
	// RecordDelete is a tombstone.
	RecordDelete
	// RecordReceipt carries only a request's result: that of a write that changed no row,
	// or of a change that coalescing replaced with a later one.
	RecordReceipt
	// RecordFence stops the shard's writes (R9).
	RecordFence
	// RecordRelease ends Version.Epoch. The other side owns the next epoch.
	RecordRelease
	// RecordAbort lifts the fence, and the epoch continues.
	RecordAbort
	// RecordSkip starts Version.Epoch without a Release, after a table has lost commits (R13).
	RecordSkip
	// RecordJump is for every sink of the log. It follows the record at Version.Position; see Jump.
	RecordJump
)

// Record is one entry of a change log.
type Record struct {
	// Position rises strictly within a log, from 1. It need not be dense.
	Position uint64
	Kind     RecordKind
	// Origin is the store where the change was first written (R6).
	Origin LogID
	Shard  int
	// Version is the shard's epoch and the record's position at its origin.
	Version    Version
	Key, Value []byte
	// Request is zero for a change without a request id. Otherwise the request's result is Outcome and Version.
	Request RequestID
	Outcome Outcome
	// Validator is that of the request's WriteResult. Only a PostgreSQL log has it.
	Validator uint64
	// ChangedColumns, unless 0, is a schema.ColumnSet outside which a RecordPut's row equals the previous one:
	// that of the key's previous record in the page or batch, or else the row at its start.
	ChangedColumns uint64
	// IsPatch means that a RecordPut's Value is only a schema patch of that previous row.
	// No log or Sink.Apply has such a record. A sink's client may make one for a store that has the previous row.
	IsPatch bool
	// Transaction is equal in the consecutive records of one source transaction. A replay of the log may merge more.
	// It is 0 for a record that is a transaction by itself. Only an AtomicSink needs it, so Encode omits it (R20).
	Transaction uint64
	// KeptColumns, unless empty, makes a RecordReceipt an update of Key whose Value lacks these columns, which kept
	// their values. A later record has the whole row or its tombstone, so only an AtomicSink needs it. Encode omits it.
	KeptColumns []int
}

// ReferenceShard is the Shard of a change of a reference table. Only the total log has such records. They are for
// each of its sinks in every epoch, and State does not track their rows.
const ReferenceShard = -1

// IsReference reports whether the record changes a reference table.
func (r *Record) IsReference() bool { return r.Shard == ReferenceShard && !r.IsHandoff() }

// IsPartialUpdate reports whether the record has KeptColumns.
func (r *Record) IsPartialUpdate() bool { return len(r.KeptColumns) > 0 }

// FindTransactionEnd returns the index after the last of records that is in the transaction of the first.
func FindTransactionEnd(records []Record) int {
	end := 1
	for records[0].Transaction != 0 && end < len(records) && records[end].Transaction == records[0].Transaction {
		end++
	}
	return end
}

// IsRow reports whether the record changes a row.
func (r *Record) IsRow() bool { return r.Kind == RecordPut || r.Kind == RecordDelete }

// IsHandoff reports whether the record is a step of a handoff or of a recovery.
func (r *Record) IsHandoff() bool { return r.Kind >= RecordFence }

// ToRow returns the row or tombstone of a record for which IsRow is true. It shares Key and Value with the record.
func (r *Record) ToRow() Row {
	return Row{Shard: r.Shard, Key: r.Key, Value: r.Value, Version: r.Version, Deleted: r.Kind == RecordDelete}
}

// GetReceipt returns the request's result, if the record has one.
func (r *Record) GetReceipt() (Receipt, bool) {
	result := WriteResult{Outcome: r.Outcome, Version: r.Version, Validator: r.Validator}
	return Receipt{Shard: r.Shard, Request: r.Request, Result: result}, !r.Request.IsZero()
}

// Page is all of a log's records with positions in (After, Through].
type Page struct {
	After, Through uint64
	Records        []Record
	// IsPartial means that the last transaction so far may continue after Through. A later page without it, even an
	// empty one, ends that transaction. A partial page has records of at most one transaction. Encode omits it.
	IsPartial bool
}

// Batch is a Page reduced to one sink's shards. Coalescing may have dropped a row's earlier changes,
// but never across a handoff record.
type Batch struct {
	Log LogID
	// ReaderTerm is the reader's lease term. A sink rejects a term below the highest that it has seen.
	ReaderTerm uint64
	Page
	// Generation is the sender's Topology.Generation.
	Generation uint64
}

// BatchResult is a sink's answer to a Batch or a Join.
type BatchResult struct {
	// Cursor is the sink's durable position in the batch's log. It is below Batch.Through if the sink
	// stopped before a transaction in an epoch whose Release it has yet to get from another log.
	// Send the rest again later.
	Cursor uint64
}

// Join attaches a sink to a log at Position, the first time or after a gap (R3, R8).
type Join struct {
	Log        LogID
	ReaderTerm uint64
	// Previous is the sink's cursor as the reader last saw it, or 0 if it had none.
	Previous uint64
	Position uint64
	// Owners is the ownership that the log's store had at exactly Position.
	Owners []Ownership
	// VoidsReceipts is false only in a Raft entry of cluster version 1. See State.TakeVoidedReceipts.
	VoidsReceipts bool
	// Description, unless empty, is the result of DescribedStore.DescribeIndexedValues. It needs cluster version 4.
	Description string
	// Generation is the sender's Topology.Generation.
	Generation uint64
}

// Ownership is a store's view of who may write a shard.
type Ownership struct {
	Shard int
	// Epoch determines the owner: OwnerLog(Shard, Epoch).
	Epoch uint32
	// Fence is the position in the owner's log of a RecordFence that is not yet released or aborted, or 0.
	Fence uint64
}

// Handoff is one step of R9 on one shard, for the old owner to commit.
type Handoff struct {
	// Kind is RecordFence, RecordRelease or RecordAbort.
	Kind RecordKind
	// Ownership is what the caller expects. The step does nothing if the store's differs.
	Ownership
	// Generation is the sender's Topology.Generation. Only RecordFence needs it, because the other steps name a fence.
	Generation uint64
}
