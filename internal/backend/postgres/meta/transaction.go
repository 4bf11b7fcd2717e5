package meta

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

const EmitMessage = "SELECT FROM pg_logical_emit_message(true, $1, $2::bytea)"

// Transaction changes the state of some shards together with their rows.
type Transaction struct {
	// Binding is that of the main table, except during ForEachTable and WithTable.
	*Binding
	Connection *pgx.Conn
	State      *StoredState
	// Batch has the statements that are sent with the next flush or with COMMIT.
	Batch *pgx.Batch
	// pendingResults is nil except between SendBatch and ReceiveResults.
	pendingResults pgx.BatchResults
	// MarkerRecords are handoff records to add to the log.
	MarkerRecords []change.Record
	// needsMarker is true once the transaction has moved the log's head.
	needsMarker bool
	// needsMessage is true until a store with a log has emitted MessageReplicated.
	needsMessage bool
	// RoundsRows is true for a combined copy, whose source may have values that PostgreSQL cannot store exactly.
	RoundsRows bool
	// PlainKeys has the replicated rows whose write side shows their content version. See etag.go.
	// It is nil in a combined copy, which is never a write side.
	PlainKeys map[string]bool
	// batchVersions has the highest version, by shard, of the rows without an entry. It is nil until UseBatchVersions.
	batchVersions map[int]change.Version
}

// SetPlain adds key to PlainKeys, or removes it.
func (t *Transaction) SetPlain(key []byte, isPlain bool) {
	if isPlain && t.PlainKeys != nil {
		t.PlainKeys[string(key)] = true
	} else {
		delete(t.PlainKeys, string(key))
	}
}

// ForEachTable calls use for each table that has some of rows, with those rows, and with t bound to that table.
func (t *Transaction) ForEachTable(rows []change.Row, use func([]change.Row) error) error {
	for table, tableRows := range t.PartitionByTable(rows) {
		if err := t.WithTable(table, func() error { return use(tableRows) }); err != nil {
			return err
		}
	}
	return nil
}

// WithTable calls use with t bound to table.
func (t *Transaction) WithTable(table *Binding, use func() error) error {
	defer func(previous *Binding) { t.Binding = previous }(t.Binding)
	t.Binding = table
	return use()
}

// Update locks the state of shards, calls modify, and commits the state and what modify queued.
func (st *stateTable) Update(ctx context.Context, shards []int, modify func(*Transaction) error) error {
	return st.store.Binder.ConnectBound(ctx, st.store.Pools.Sink, st.NewUpdate(ctx, shards, false, modify))
}

// UpdateMetadata is update through ConnectMetadata, for a transaction that does not touch the table's rows.
func (st *stateTable) UpdateMetadata(ctx context.Context, shards []int, modify func(*Transaction) error) error {
	return st.store.Binder.ConnectMetadata(ctx, st.store.Pools.Sink, st.NewUpdate(ctx, shards, false, modify))
}

// NewUpdate returns the function that runs an update's transaction. Only a confirmation sets allowsUnconfirmed.
func (st *stateTable) NewUpdate(
	ctx context.Context, shards []int, allowsUnconfirmed bool, modify func(*Transaction) error,
) func(*pgx.Conn, *Binding) error {
	s := st.store
	return func(connection *pgx.Conn, bound *Binding) error {
		t := st.begin(connection, bound)
		t.State = st.QueueStateRead(t.Batch, bound.lockState, shards)
		t.State.allowsUnconfirmed = allowsUnconfirmed
		if err := t.Flush(ctx); err != nil {
			if conn.HasSQLState(err, conn.LockNotAvailable) {
				s.Pools.TerminateStalledSessions(ctx, connection)
			}
			return err
		}
		if err := modify(t); err != nil {
			return err
		}
		return st.commit(ctx, t)
	}
}

func (st *stateTable) begin(connection *pgx.Conn, bound *Binding) *Transaction {
	hasLog := st.store.HasLog()
	t := &Transaction{Binding: bound, Connection: connection, Batch: &pgx.Batch{}, needsMessage: hasLog, RoundsRows: !hasLog}
	t.Batch.Queue("BEGIN")
	return t
}

func (st *stateTable) commit(ctx context.Context, t *Transaction) error {
	t.queueBatchVersions()
	// The tail learns the epoch of plain SQL changes from the last marker.
	if hasGainedShard := t.queueStateWrite(t.Batch, t.State); hasGainedShard || t.needsMarker {
		t.Batch.Queue(t.AppendMarker, len(t.MarkerRecords), EncodeMarkerRecords(t.MarkerRecords))
	}
	t.Batch.Queue("COMMIT")
	if err := t.Flush(ctx); err != nil {
		return err
	}
	st.cache.record(t.State)
	return nil
}

// Flush runs the queued statements.
func (t *Transaction) Flush(ctx context.Context) error {
	if err := t.SendBatch(ctx); err != nil {
		return err
	}
	return t.ReceiveResults()
}

// SendBatch is Flush that does not wait for the statements, whose arguments it no longer needs on return.
// Nothing may use Connection until the next ReceiveResults or Flush, which returns their error.
func (t *Transaction) SendBatch(ctx context.Context) error {
	if err := t.ReceiveResults(); err != nil {
		return err
	}
	t.pendingResults, t.Batch = t.Connection.SendBatch(ctx, t.Batch), &pgx.Batch{}
	return nil
}

// ReceiveResults waits for the statements of the last SendBatch.
func (t *Transaction) ReceiveResults() error {
	results := t.pendingResults
	if t.pendingResults = nil; results == nil {
		return nil
	}
	return results.Close()
}

// MarkReplicated must precede the transaction's first change to the table.
func (t *Transaction) MarkReplicated() {
	if t.needsMessage {
		t.Batch.Queue(EmitMessage, t.MessagePrefix, []byte{MessageReplicated})
	}
	t.needsMessage = false
}

// QueueColumnCheck fails t if its table has a column that no migration has added to the schema yet.
// t must hold a lock on the table.
func QueueColumnCheck(t *Transaction, s *Store) {
	s.Binder.QueueWriteCheck(t.Batch, t.Binding, func(WriteHazards) error { return nil })
}

// Round replaces the values of rows with what the table can store, and returns their remainders.
func (t *Transaction) Round(rows []change.Row) (remainders [][]byte) {
	if !t.RoundsRows {
		return nil
	}
	codec, remainders := t.NewCodec(), make([][]byte, len(rows))
	for i := range rows {
		rows[i].Value, remainders[i] = codec.Round(rows[i].Key, rows[i].Value)
	}
	return remainders
}

// QueueRows stores rows and tombstones of t's table, which have distinct keys. With deletesFirst it deletes every key and
// then inserts, so that rows can exchange the values of a unique index.
func (t *Transaction) QueueRows(rows []change.Row, deletesFirst bool) error {
	if len(rows) == 0 {
		return nil
	}
	// An update cannot set a column that is GENERATED ALWAYS AS IDENTITY.
	deletesFirst = deletesFirst || slices.ContainsFunc(t.Table.Columns, func(column pgtable.Column) bool {
		return column.Identity == "a" && !slices.Contains(t.Table.PrimaryKey, column.Name)
	})
	remainders := t.Round(rows)
	var deleted [][]byte
	var live []change.Row
	for _, row := range rows {
		if (row.Deleted || deletesFirst) && t.CanStoreKey(row.Key) {
			deleted = append(deleted, row.Key)
		}
		if !row.Deleted {
			live = append(live, row)
		}
	}
	t.MarkReplicated()
	t.State.replicatedRowCount += len(deleted) + len(live)
	if err := t.QueueKeys(t.Batch, t.DeleteReplicatedRows, deleted); err != nil {
		return err
	}
	t.queueVersionWrites(rows, remainders)
	return QueueRowArray(t.Batch, t.mergeRows, t.NewCodec(), live)
}

// QueueKeys queues a statement that takes the arrays of key columns.
func (b *Binding) QueueKeys(batch *pgx.Batch, statement string, keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	arguments, err := b.BuildKeyArguments(keys)
	batch.Queue(statement, arguments...)
	return err
}

// QueueRowArray queues a statement that takes an array of rows.
func QueueRowArray(batch *pgx.Batch, statement string, codec *pgtable.Codec, rows []change.Row) (err error) {
	if len(rows) == 0 {
		return nil
	}
	byteCount := 0
	for i := range rows {
		byteCount += len(rows[i].Key) + len(rows[i].Value) + 8*len(codec.Table.Columns) + 32
	}
	array := make([]byte, 0, byteCount)
	for i := range rows {
		if array, err = codec.AppendArrayRow(array, rows[i].Key, rows[i].Value); err != nil {
			return DescribeRow(codec, rows[i].Key, err)
		}
	}
	batch.Queue(statement, codec.BuildArrayArgument(array))
	return nil
}

// RunInSavepoint flushes t's batch and calls write, whose effects it undoes if write returns an error.
func RunInSavepoint(ctx context.Context, t *Transaction, write func() error) error {
	t.Batch.Queue("SAVEPOINT resolution")
	if err := t.Flush(ctx); err != nil {
		return err
	}
	err := write()
	if err == nil {
		t.Batch.Queue("RELEASE resolution")
		return t.Flush(ctx)
	}
	if _, undoErr := t.Connection.Exec(ctx, "ROLLBACK TO resolution; RELEASE resolution"); undoErr != nil {
		return undoErr
	}
	return err
}

// CanStoreKey reports whether the table of key can store it exactly.
func (t *Transaction) CanStoreKey(key []byte) bool {
	return !t.RoundsRows || t.FindTable(key).ValidateKey(key) == nil
}
