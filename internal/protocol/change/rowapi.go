package change

// The RPC methods that applications call, through package client.
const (
	// MethodWrite takes a Write and returns a WriteResult.
	MethodWrite = "row.write"
	// MethodWriteBatch takes a WriteBatch and returns nothing. If the store does not own the shard of one
	// of the rows, it applies none and returns WrongOwner.
	MethodWriteBatch = "row.write_batch"
	// MethodRead takes a Read and returns a ReadResult.
	MethodRead = "row.read"
	// MethodExport takes a Scan, streams RowPages and returns a ScanResult. Any replica serves it, whether or not
	// its store is the owner. It returns NotReady for a range that is not copied.
	MethodExport = "row.export"
)

// Operation is the kind of a Write.
type Operation uint8

// The write operations.
const (
	OperationPut Operation = iota + 1
	OperationInsert
	OperationUpdate
	OperationDelete
)

// Write changes one row. The store derives the shard from Key.
type Write struct {
	Request   RequestID
	Operation Operation
	Key       []byte
	// Value is the row's value for OperationPut and OperationInsert, and a schema patch for OperationUpdate.
	Value []byte
	// IfVersion, unless zero, is the version that the row must have.
	IfVersion Version
	// IfValidator completes IfVersion to an ETag.
	IfValidator uint64
	// NeedsValidator asks a PostgreSQL store for WriteResult.Validator.
	NeedsValidator bool
	// OmittedColumns is as in Row.
	OmittedColumns []int
	// Attempt, in a write with an idempotency key, is a session's id that tells this call from its repeats, so that it alone
	// can be cancelled. The write leaves no receipt for it. It needs cluster version 3.
	Attempt RequestID
}

// Outcome is the definite result of a Write.
type Outcome uint8

// The outcomes. Only the first three change a row.
const (
	OutcomeCreated Outcome = iota + 1
	OutcomeUpdated
	OutcomeDeleted
	OutcomeNotFound
	OutcomePreconditionFailed
	// OutcomeTooLarge is an update that would take the row over the schema's size limit.
	OutcomeTooLarge
	// OutcomeRejected is a write with an idempotency key that a PostgreSQL table has refused. It needs cluster version 3.
	// Only records and receipts have it: a client gets Invalid.
	OutcomeRejected
)

// IsApplied reports whether the write changed a row.
func (o Outcome) IsApplied() bool { return o >= OutcomeCreated && o <= OutcomeDeleted }

// Evaluate returns the outcome of the write on a row with version current, which is zero if there is no live row.
func (w *Write) Evaluate(current Version) Outcome {
	exists := !current.IsZero()
	switch {
	case !exists && (w.Operation == OperationUpdate || w.Operation == OperationDelete):
		return OutcomeNotFound
	case !w.IfVersion.IsZero() && w.IfVersion != current, exists && w.Operation == OperationInsert:
		return OutcomePreconditionFailed
	case w.Operation == OperationDelete:
		return OutcomeDeleted
	case exists:
		return OutcomeUpdated
	default:
		return OutcomeCreated
	}
}

// WriteResult answers a Write. Version is that of the write's log record, and so of the row if it changed.
type WriteResult struct {
	Outcome Outcome
	Version Version
	// Validator completes Version to the ETag of the row that the write has left.
	Validator uint64
}

// WriteBatch is a list of unconditional puts, of which only Key, Value and OmittedColumns are used. It has one request id per attempt
// to write it, which a store records for the shard of every row.
type WriteBatch struct {
	Request RequestID
	Rows    []Row
}

// Read asks for one row.
type Read struct {
	Key []byte
	// OwnerOnly makes a store that is not the write side answer WrongOwner instead of reading its copy.
	OwnerOnly bool
	// ExpectedColumns are those that the copy holds according to the caller's schema.
	ExpectedColumns []int
	// NeedsValidator asks a PostgreSQL store for ReadResult.Validator.
	NeedsValidator bool
}

// ReadResult answers a Read. Version is zero if there is no live row.
type ReadResult struct {
	Version Version
	Value   []byte
	// AbsentColumns are the Read.ExpectedColumns that the copy does not hold. Their cells in Value are not the row's.
	AbsentColumns []int
	// Validator completes Version to the row's ETag.
	Validator uint64
}
