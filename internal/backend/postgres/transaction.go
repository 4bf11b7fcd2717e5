package postgres

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// The first byte of a logical message says what it is.
const (
	// messageReplicated starts a transaction whose changes originated elsewhere (R6).
	messageReplicated = 'R'
	// messageRequests starts a transaction of the row API. Its marker lists its records.
	messageRequests = 'A'
	// messageMarker is written by append_marker.
	messageMarker = 'M'
	// messageProbe is written by emit_probe.
	messageProbe = 'P'
)

const emitMessage = "SELECT FROM pg_logical_emit_message(true, $1, $2::bytea)"

// transaction changes the state of some shards together with their rows.
type transaction struct {
	*binding
	connection *pgx.Conn
	state      *storedState
	// batch has the statements that are sent with the next flush or with COMMIT.
	batch *pgx.Batch
	// markerRecords are handoff records to add to the log.
	markerRecords []change.Record
	// needsMarker is true once the transaction has moved the log's head.
	needsMarker bool
	// needsMessage is true until a store with a log has emitted messageReplicated.
	needsMessage bool
	// roundsRows is true for a combined copy, whose source may have values that PostgreSQL cannot store exactly.
	roundsRows bool
	// plainKeys has the replicated rows whose write side shows their content version. See etag.go.
	// It is nil in a combined copy, which is never a write side, and before cluster version 3.
	plainKeys map[string]bool
}

// setPlain adds key to plainKeys, or removes it.
func (t *transaction) setPlain(key []byte, isPlain bool) {
	if isPlain && t.plainKeys != nil {
		t.plainKeys[string(key)] = true
	} else {
		delete(t.plainKeys, string(key))
	}
}

// update locks the state of shards, calls modify, and commits the state and what modify queued.
func (st *stateTable) update(ctx context.Context, shards []int, modify func(*transaction) error) error {
	return st.store.binder.connectBound(ctx, st.store.pools.sink, st.newUpdate(ctx, shards, false, modify))
}

// updateMetadata is update through connectMetadata, for a transaction that does not touch the table's rows.
func (st *stateTable) updateMetadata(ctx context.Context, shards []int, modify func(*transaction) error) error {
	return st.store.binder.connectMetadata(ctx, st.store.pools.sink, st.newUpdate(ctx, shards, false, modify))
}

// newUpdate returns the function that runs an update's transaction. Only a confirmation sets allowsUnconfirmed.
func (st *stateTable) newUpdate(
	ctx context.Context, shards []int, allowsUnconfirmed bool, modify func(*transaction) error,
) func(*pgx.Conn, *binding) error {
	s := st.store
	return func(connection *pgx.Conn, bound *binding) error {
		t := &transaction{binding: bound, connection: connection, batch: &pgx.Batch{}, needsMessage: s.hasLog(), roundsRows: !s.hasLog()}
		t.batch.Queue("BEGIN")
		t.state = st.queueStateRead(t.batch, bound.lockState, shards)
		t.state.allowsUnconfirmed = allowsUnconfirmed
		if err := t.flush(ctx); err != nil {
			if hasSQLState(err, lockNotAvailable) {
				s.pools.terminateStalledSessions(ctx, connection)
			}
			return err
		}
		if err := modify(t); err != nil {
			return err
		}
		// The tail learns the epoch of plain SQL changes from the last marker.
		if hasGainedShard := bound.queueStateWrite(t.batch, t.state); hasGainedShard || t.needsMarker {
			t.batch.Queue(bound.appendMarker, len(t.markerRecords), encodeMarkerRecords(t.markerRecords))
		}
		t.batch.Queue("COMMIT")
		return t.flush(ctx)
	}
}

func (t *transaction) flush(ctx context.Context) error {
	batch := t.batch
	t.batch = &pgx.Batch{}
	return t.connection.SendBatch(ctx, batch).Close()
}

// markReplicated must precede the transaction's first change to the table.
func (t *transaction) markReplicated() {
	if t.needsMessage {
		t.batch.Queue(emitMessage, t.messagePrefix, []byte{messageReplicated})
	}
	t.needsMessage = false
}

const unknownColumnQuery = `SELECT min(attname::text) FROM pg_attribute
	WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname::text <> ALL($2::text[])`

// queueColumnCheck fails t if the table has a column that no migration has added to the schema yet. The rows that t
// writes would get that column's present default, which need not be their value on the write side.
// t must hold a lock on the table.
func queueColumnCheck(t *transaction, s *Store) {
	t.batch.Queue(unknownColumnQuery, t.Table.OID, t.WrittenColumnNames).QueryRow(func(row pgx.Row) error {
		var name *string
		if err := row.Scan(&name); name == nil {
			return err
		}
		return failure.New(failure.Halted, "the table of %s has the new column %q. To resume, run tablesplit migrate",
			s.name, *name)
	})
}

// round replaces the values of rows with what the table can store, and returns their remainders.
func (t *transaction) round(rows []change.Row) (remainders [][]byte) {
	if !t.roundsRows {
		return nil
	}
	codec, remainders := t.NewCodec(), make([][]byte, len(rows))
	for i := range rows {
		rows[i].Value, remainders[i] = codec.Round(rows[i].Key, rows[i].Value)
	}
	return remainders
}

// queueRows stores rows and tombstones, which have distinct keys. With deletesFirst it deletes every key and then inserts,
// so that rows can exchange the values of a unique index.
func (t *transaction) queueRows(rows []change.Row, deletesFirst bool) error {
	if len(rows) == 0 {
		return nil
	}
	// An update cannot set a column that is GENERATED ALWAYS AS IDENTITY.
	deletesFirst = deletesFirst || slices.ContainsFunc(t.Table.Columns, func(column pgtable.Column) bool {
		return column.Identity == "a" && !slices.Contains(t.Table.PrimaryKey, column.Name)
	})
	remainders := t.round(rows)
	var deleted [][]byte
	var live []change.Row
	for _, row := range rows {
		if (row.Deleted || deletesFirst) && t.canStoreKey(row.Key) {
			deleted = append(deleted, row.Key)
		}
		if !row.Deleted {
			live = append(live, row)
		}
	}
	t.markReplicated()
	t.state.replicatedRowCount += len(deleted) + len(live)
	if err := t.queueKeys(t.batch, t.deleteRows, deleted); err != nil {
		return err
	}
	t.queueVersions(t.batch, absolutePositions, rows, remainders, t.plainKeys)
	return queueRowArray(t.batch, t.mergeRows, t.NewCodec(), live)
}

// queueKeys queues a statement that takes the arrays of key columns.
func (b *binding) queueKeys(batch *pgx.Batch, statement string, keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	arguments, err := b.BuildKeyArguments(keys)
	batch.Queue(statement, arguments...)
	return err
}

// queueRowArray queues a statement that takes an array of rows.
func queueRowArray(batch *pgx.Batch, statement string, codec *pgtable.Codec, rows []change.Row) (err error) {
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
			return describeRow(codec, rows[i].Key, err)
		}
	}
	batch.Queue(statement, codec.BuildArrayArgument(array))
	return nil
}
