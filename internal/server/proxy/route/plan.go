// Package route decides where a statement runs once a shard has been cut over (R25). It does no I/O.
//
// A Planner turns a text into a Query, which has one Statement per command. The Plan of a Statement depends on the
// text's shape alone, so texts that differ in their literals share it. Statement.Resolve then gives the keys and
// lookups of one execution.
//
// For the kinds Keyed and Lookup the planner has proved this: if all of Target.Keys, and all rows that match one of
// Target.Lookups, are in one shard, then that shard gives the answer of the unsplit database. If there are none, any
// shard does. Otherwise the statement runs as a CrossShardRead, or is refused if it has WritesShard or LocksShard.
package route

// Kind is the route of a statement.
type Kind uint8

const (
	// Tableless uses no table, as in SELECT 1, SHOW or an empty text. It binds no side.
	Tableless Kind = iota
	// Transaction is transaction control. See Plan.Control.
	Transaction
	// Setting is SET, RESET, SET TRANSACTION or SET CONSTRAINTS. Plan.Name has the setting.
	Setting
	// Source uses no co-located table. If it has only ReadsReference, a shard gives the same answer.
	Source
	// Keyed has only keys, or GeneratesKey.
	Keyed
	// Lookup has at least one lookup, and may have keys too.
	Lookup
	// CrossShardRead runs on the source after R26's wait. It can have WritesSource. Code that the planner cannot see
	// into has this kind too, and the source's fence refuses its writes of co-located tables.
	CrossShardRead
	// GroupDDL changes the definition of a co-located or reference table, or of an index, sequence or type of one.
	GroupDDL
	// Cursor is FETCH, MOVE, CLOSE or WHERE CURRENT OF. It runs where the cursor Plan.Name was declared. A DECLARE has
	// the kind of its query, and DeclaresCursor.
	Cursor
	// Prepare is SQL's PREPARE of Plan.Name. See Statement.GetPrepared.
	Prepare
	// Execute is SQL's EXECUTE of Plan.Name. See Statement.GetArguments.
	Execute
	// Refused gets TS005 with Plan.Refusal.
	Refused
)

func (k Kind) String() string {
	return [...]string{"no table", "transaction control", "setting", "source", "shard by key", "shard by lookup",
		"read across shards", "DDL on the group", "cursor", "prepare", "execute", "refused"}[k]
}

// Control is the command of a statement of the kind Transaction.
type Control uint8

// The values of Control. TwoPhase is PREPARE TRANSACTION, COMMIT PREPARED or ROLLBACK PREPARED.
const (
	Begin Control = iota + 1
	Commit
	Rollback
	Savepoint
	Release
	RollbackTo
	TwoPhase
)

// Flags are the properties of a statement, including those of the views, functions and triggers that it runs.
type Flags uint32

const (
	// ReadsShard is set for any use of a co-located table.
	ReadsShard Flags = 1 << iota
	// WritesShard means that the statement writes a co-located table.
	WritesShard
	// LocksShard means that it has a locking clause on a co-located table.
	LocksShard
	// ReadsReference is set for any use of a reference table.
	ReadsReference
	// WritesReference means that it writes a reference table. WritesSource is then set too.
	WritesReference
	// NeedsSource means that it uses an unsplit table, a catalog, or a function that shards lack.
	NeedsSource
	// WritesSource means that it writes or locks an unsplit or reference table, or is DDL.
	WritesSource
	// GeneratesKey means that it inserts rows whose shard key is the column's default.
	GeneratesKey
	// AssignsKey means that it sets a shard key to a value that may differ from the row's. See Target.AssignedKeys.
	AssignsKey
	// UsesSequence means that it calls nextval, currval, lastval or setval.
	UsesSequence
	// UsesAdvisoryLock means that it calls an advisory lock function. NeedsSource is then set too.
	UsesAdvisoryLock
	// Notifies means that it has NOTIFY or pg_notify. NeedsSource is then set too.
	Notifies
	// CallsSetConfig means that it calls set_config.
	CallsSetConfig
	// DeclaresCursor means that it declares the cursor Plan.Name.
	DeclaresCursor
	// IsLocal marks SET LOCAL, SET TRANSACTION and SET CONSTRAINTS.
	IsLocal
	// Chains marks COMMIT or ROLLBACK AND CHAIN.
	Chains
	// AcceptsNamedKey marks a CrossShardRead or Refused that one shard can run if the client names the key, by
	// KeySetting or by Query.NamedKey.
	AcceptsNamedKey
	// Listens means that it is a LISTEN on the channel Plan.Name.
	Listens
	// ReadsSystemColumn means that it reads xmin, ctid or the like of a co-located table, which only the write side has.
	ReadsSystemColumn
	// ReturnsStartTime means that a result column is computed from now() alone. UsesStartTime is set for any use of that,
	// also by a default or a trigger.
	ReturnsStartTime
	UsesStartTime
	// NeedsEvaluation means that Resolve may call Target.Evaluate.
	NeedsEvaluation
	// HasSeveralCommands marks a text that is one Statement for the router only. See planWrappedInsert.
	HasSeveralCommands
	// RunsUnknownCode means that it runs SQL which the planner cannot see. Only the server can tell what that has locked.
	RunsUnknownCode
	// MayLockShard means that such SQL has a locking clause, and may apply it to a co-located table.
	MayLockShard
	// namesMissingOperator is set for code with the symbol of an operator that the shards lack.
	namesMissingOperator
)

// KeySetting is the setting by which a client names the shard key. A comment does so as /* KeySetting='42' */.
const KeySetting = "tablesplit.shard_key"

// Isolation is a transaction's isolation level.
type Isolation uint8

// The values of Isolation. READ UNCOMMITTED is ReadCommitted, as in PostgreSQL.
const (
	UnspecifiedIsolation Isolation = iota
	ReadCommitted
	RepeatableRead
	Serializable
)

// Refusal is the message and the hint of a TS005. It has no value of the statement.
type Refusal struct{ Reason, Fix string }

func (r *Refusal) Error() string { return r.Reason }

// The refusals that depend on values or on the rest of the transaction.
var (
	ErrSeveralShards = &Refusal{"the statement writes or locks rows of several shards",
		"Send one statement and transaction for each shard key."}
	ErrTwoSides = &Refusal{"the transaction writes or locks rows of several shards, or of a shard and the source",
		"Use one transaction for each shard key and one for the other tables, or co-locate the unsplit table."}
	ErrReadAfterWrite = &Refusal{"the transaction reads across shards after it has written or locked rows of a shard",
		"Add the shard key to the read, or move the read before the first write or out of the transaction."}
	ErrSnapshotOnOtherSide = &Refusal{
		"above READ COMMITTED the transaction stays on the side of its first statement, which lacks these rows",
		"Use READ COMMITTED, or one transaction for each shard key."}
	ErrTwoPhase  = &Refusal{"a transaction that uses a shard cannot be prepared for two-phase commit", "Use COMMIT."}
	ErrKeyChange = &Refusal{"the statement changes a shard key",
		"Insert the row with the new shard key, and delete the old row in another transaction."}
	ErrUnknownValue = &Refusal{"the type or encoding of a value that selects the shard is not supported",
		"Send the value in the column's type, and in UTF-8. A timestamp needs ISO 8601, with an offset for timestamptz."}
	ErrSystemColumn = &Refusal{"the statement reads a system column such as xmin across shards, where it has other values",
		"Add the shard key or a unique column to the read, or use a version column of your own."}
	ErrStartTime = &Refusal{"the transaction returns now() from one side and uses it on another, where it differs",
		"Select statement_timestamp() instead, or select now() after the first write."}
)

// Plan is the route of all statements of one shape. It is immutable.
type Plan struct {
	Kind    Kind
	Flags   Flags
	Control Control
	// Isolation is the level that a BEGIN or SET TRANSACTION names.
	Isolation Isolation
	// Name is the setting in lower case, the savepoint, the cursor or the prepared statement. It is "" for ALL.
	Name string
	// Tables has the co-located and reference tables that the statement names.
	Tables []*Table
	// InsertedTables has the co-located tables into which it inserts. For each of SequenceTables, currval or lastval names
	// the row that the session has inserted last, whose shard counts like that of a key.
	InsertedTables, SequenceTables []*Table
	// IsUnparsed means that the planner has no parse tree of the statement, whose syntax may so be invalid.
	IsUnparsed bool
	// Refusal is set for the kind Refused.
	Refusal *Refusal
	// Shape is the text without values and comments, and without repetitions in lists. Fingerprint is its hash.
	Shape       string
	Fingerprint uint64

	start, end               position
	rewrites                 []rewrite
	keys, assignedKeys       []value
	lookups, assignedParents []lookupPlan
	writtenValues, children  []lookupPlan
	parentLookups            []parentLookupPlan
	// arguments has those of an EXECUTE, or the literal of a SET. settingValue is a SET's value that is no literal.
	arguments    []value
	settingValue string
	prepared     *Plan
	// repeatedParameters is sorted.
	repeatedParameters []int
	// dependsOnHoles keeps the plan out of the cache.
	dependsOnHoles bool
}

// Has reports whether the plan has any of flags.
func (p *Plan) Has(flags Flags) bool { return p.Flags&flags != 0 }

// StoresStartTime reports whether the statement may write the value of now() to a row.
func (p *Plan) StoresStartTime() bool { return p.Has(UsesStartTime) && p.Has(WritesShard|WritesSource) }

// Environment is the session state that the meaning of a text depends on.
type Environment struct {
	// SearchPath is the value of search_path, and User replaces "$user" in it.
	SearchPath, User string
	// TemporaryNames has, one on each line, the session's temporary relations that have the name of a table of the group.
	TemporaryNames string
	// TransformsNullEquals means that transform_null_equals is on.
	TransformsNullEquals bool
	// HasBackslashEscapes means that standard_conforming_strings is off.
	HasBackslashEscapes bool
	// HasOtherEncoding means that client_encoding is not UTF8.
	HasOtherEncoding bool
	// Encoding is client_encoding. It may be "" unless HasOtherEncoding.
	Encoding string
	// TextSearchConfiguration is default_text_search_config if the session has changed it, and otherwise "".
	TextSearchConfiguration string
}

// Parameter is one value of a Bind.
type Parameter struct {
	// Value is nil for NULL.
	Value    []byte
	IsBinary bool
	// TypeOID is from the server's ParameterDescription if there is one, and otherwise from the Parse, or 0.
	TypeOID uint32
}

// Target has the values of one execution, as the canonical text that check_key and pgroute.ComputeShard hash. It leaves
// out NULL, and values that the server will reject or that no row can have. It can have duplicates.
type Target struct {
	// Evaluate is the caller's, and applies one of PostgreSQL's functions from text to text. If it is nil, Resolve leaves
	// out the values that need it.
	Evaluate func(function, argument string) (string, error)

	Keys    []string
	Lookups []RowLookup
	// AssignedKeys has the known values of an AssignsKey. A row with another key makes the statement an ErrKeyChange,
	// so they are the best hint for a lookup.
	AssignedKeys []string
	// AssignedParents has the rows whose key an AssignsKey takes, where `prepare` has added the shard key.
	AssignedParents []RowLookup
	// WrittenValues has the values that it gives to unique keys, and that no other shard may have. IsDirect then means
	// that it inserts that one value for certain.
	WrittenValues []RowLookup
	// Children has the rows themselves that Lookups name by their parent. Their Columns are not a unique key.
	Children []RowLookup
	// Parents has the part of Lookups that only a foreign key reads, regardless of row-level security.
	Parents []ParentLookup
}

// ParentLookup names the rows that a statement's new rows of Child refer to.
type ParentLookup struct {
	RowLookup
	Child *Table
}

// RowLookup names the rows of Table in which each of Columns has one of its Values. Columns is a unique key. For a
// statement that names children by their parent's id, Table is the parent.
type RowLookup struct {
	Table   *Table
	Columns []*Column
	Values  [][]string
	// IsDirect means that the statement is a plain SELECT, UPDATE or DELETE whose only condition on the shard is this
	// lookup of one value on one of its own tables. A shard that returns or changes a row is therefore the right one.
	IsDirect bool
}
