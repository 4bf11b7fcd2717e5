package rowapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// A group's requests are evaluated together, against the rows as they were before any of them. The server then executes
// every one, so that its constraints see each. If a cascade changes another row of the table, or a built-in trigger
// skips a row, that evaluation may be wrong, and each request runs again in a transaction of its own. Other triggers never
// see a group: see user_code.go.

// rowChange is the statement's input for an applied request. Its OmittedColumns are as buildUpdate takes them.
type rowChange struct {
	change.Row
	wasLive bool
}

// triggerStatus is the result of TriggerStatusQuery.
type triggerStatus struct {
	// hasTriggers means that the table has a trigger of the user's, or a foreign key's action.
	hasTriggers bool
	// hasUserCode is the result of userCodeCondition.
	hasUserCode bool
	// tupleCount is the number of the table's rows that the session has changed since it last reported its statistics.
	tupleCount int
}

// These are conditions on pg_trigger.
const (
	isUserTrigger      = "tgenabled IN ('O', 'A') AND tgname !~ '^[!~]?tablesplit_'"
	isForeignKeyAction = `tgfoid::regproc::text ~ '^"RI_FKey_(cascade|set)'`
)

var TriggerStatusQuery = `SELECT coalesce(bool_or(EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relid AND ` + isUserTrigger + `
    AND (NOT tgisinternal OR ` + isForeignKeyAction + `))), false), ` + userCodeCondition + `,
  coalesce(sum(pg_stat_get_xact_tuples_inserted(relid) + pg_stat_get_xact_tuples_updated(relid)
    + pg_stat_get_xact_tuples_deleted(relid)), 0)::int8 FROM (` + catalog.TableRelations + `) relations`

var (
	errSkippedRow = newRejection(errors.New("a trigger skipped the write"))
	// errInterference is only for a lane's group of several requests.
	errInterference = failure.NewRowUnavailable("a trigger or a cascade changed or skipped a row of the group")
)

func (g *writeGroup) queueTriggerStatus(batch *pgx.Batch, status *triggerStatus) {
	batch.Queue(TriggerStatusQuery, g.Table.OID).
		QueryRow(func(row pgx.Row) error { return row.Scan(&status.hasTriggers, &status.hasUserCode, &status.tupleCount) })
}

// addChange appends the change of an applied request to the last segment, or to a new one if that has the key, or
// if the order matters.
func (g *writeGroup) addChange(request *request, record *change.Record, wasLive bool) {
	next := rowChange{Row: record.ToRow(), wasLive: wasLive}
	next.OmittedColumns = change.ExpandOmittedColumns(request.OmittedColumns, len(g.Schema.Columns()))
	if request.Operation == change.OperationUpdate && g.triggers.hasTriggers {
		next.OmittedColumns = slices.Concat(next.OmittedColumns, listUnassigned(g.Binding, schema.ListPatchedColumns(request.Value)))
	}
	if len(g.segments) == 0 || g.segmentKeys[string(next.Key)] || g.isBatch && g.mustFollowSegment(next) {
		g.segments, g.segmentKeys = append(g.segments, nil), map[string]bool{}
	}
	last := &g.segments[len(g.segments)-1]
	*last, g.segmentKeys[string(next.Key)] = append(*last, next), true
}

// mustFollowSegment reports whether a trigger or a sequence could show that next ran before a row of the last segment.
// A segment has one statement for each kind of change, and the user's planner settings may reorder the rows of an update.
func (g *writeGroup) mustFollowSegment(next rowChange) bool {
	segment := g.segments[len(g.segments)-1]
	previous := segment[len(segment)-1]
	if next.wasLive == previous.wasLive && slices.Equal(next.OmittedColumns, previous.OmittedColumns) {
		return g.triggers.hasUserCode && next.wasLive
	}
	return g.triggers.hasUserCode || slices.ContainsFunc(next.OmittedColumns, func(index int) bool {
		return index < len(g.ColumnNames) && g.GetColumn(index).Sequence != ""
	})
}

// rowCounts compares what a group's statements were given with what they changed.
type rowCounts struct {
	givenCount int
	// hasSkippedRow is for a delete or an insert. skippedUpdates has the input of each update that skipped a row.
	hasSkippedRow  bool
	skippedUpdates [][]change.Row
}

// queueChanges queues the statements of every segment.
func (g *writeGroup) queueChanges(batch *pgx.Batch, counts *rowCounts) error {
	for index, segment := range g.segments {
		if err := g.queueSegment(batch, segment, counts); err != nil {
			return err
		}
		// A deferred constraint must not wait for a lock at the commit, which holds the commit lock, nor miss a request's
		// row that the next segment replaces.
		if !g.isBatch || index == len(g.segments)-1 {
			batch.Queue("SET CONSTRAINTS ALL IMMEDIATE")
		}
	}
	return nil
}

func (g *writeGroup) queueSegment(batch *pgx.Batch, segment []rowChange, counts *rowCounts) error {
	var inserted, replaced []change.Row
	var deleted, stored [][]byte
	for _, row := range segment {
		switch {
		case row.Deleted:
			deleted = append(deleted, row.Key)
			continue
		case !row.wasLive:
			// A row that appeared since the read makes this a unique violation, and the group is evaluated again.
			inserted = append(inserted, row.Row)
		default:
			replaced = append(replaced, row.Row)
		}
		stored = append(stored, row.Key)
	}
	counts.givenCount += len(segment)
	if err := g.QueueKeys(batch, g.DeleteRows, deleted); err != nil {
		return err
	} else if len(deleted) > 0 {
		onShortRowCount(batch, len(deleted), func() { counts.hasSkippedRow = true })
	}
	skipUpdate := func(rows []change.Row) { counts.skippedUpdates = append(counts.skippedUpdates, rows) }
	return errors.Join(
		queueWithDefaults(g.Binding, batch, g.UpdateRows, buildUpdate, replaced, skipUpdate),
		queueWithDefaults(g.Binding, batch, g.InsertRows, buildInsert, inserted, func([]change.Row) { counts.hasSkippedRow = true }),
		g.QueueKeys(batch, g.RequireRows, stored),
	)
}

// onShortRowCount calls report if the last statement of batch changes fewer than expectedCount rows.
func onShortRowCount(batch *pgx.Batch, expectedCount int, report func()) {
	batch.QueuedQueries[batch.Len()-1].Exec(func(tag pgconn.CommandTag) error {
		if tag.RowsAffected() < int64(expectedCount) {
			report()
		}
		return nil
	})
}

// sendChanges sends batch, which has the group's changes, and gives each record of a stored row its validator.
// Defaults, triggers and the columns' types can make that row differ from the request.
func (g *writeGroup) sendChanges(ctx context.Context, connection *pgx.Conn, batch *pgx.Batch, counts *rowCounts) error {
	var keys [][]byte
	for i := range g.records {
		// A batch returns no ETag.
		if g.records[i].Kind == change.RecordPut && !g.isBatch {
			keys = append(keys, g.records[i].Key)
		}
	}
	var values map[string][]byte
	var err error
	if len(keys) > 0 {
		if values, err = g.QueueRowRead(batch, g.SelectRows, keys); err != nil {
			return err
		}
	}
	if g.triggers.hasTriggers {
		err = g.runTriggers(ctx, connection, batch, counts)
	} else {
		err = connection.SendBatch(ctx, batch).Close()
	}
	for i := range g.records {
		record := &g.records[i]
		if value, isStored := values[string(record.Key)]; isStored && record.Kind == change.RecordPut {
			record.Validator = meta.ComputeContentValidator(record.Key, value)
		}
	}
	return err
}

// runTriggers sends batch, which has the changes of a table with triggers, and returns an error unless each had the
// effect that was evaluated.
func (g *writeGroup) runTriggers(ctx context.Context, connection *pgx.Conn, batch *pgx.Batch, counts *rowCounts) error {
	var after triggerStatus
	g.queueTriggerStatus(batch, &after)
	if err := connection.SendBatch(ctx, batch).Close(); err != nil {
		return err
	}
	isExact := !counts.hasSkippedRow && len(counts.skippedUpdates) == 0 &&
		after.tupleCount-g.triggers.tupleCount == counts.givenCount
	if !isExact && !g.isIndivisible() {
		return errInterference
	} else if counts.hasSkippedRow {
		return errSkippedRow
	} else if isExact {
		return nil
	}
	if err := g.checkSkippedUpdates(ctx, connection, counts); err != nil {
		return err
	}
	return g.rewriteForeignRows(ctx, connection)
}

// checkSkippedUpdates returns errSkippedRow unless each skipped update would have changed nothing.
func (g *writeGroup) checkSkippedUpdates(ctx context.Context, connection *pgx.Conn, counts *rowCounts) error {
	// A trigger such as suppress_redundant_updates_trigger skips an update whose values the row has already.
	checks := &pgx.Batch{}
	for _, rows := range counts.skippedUpdates {
		if err := meta.QueueRowArray(checks, buildSkipCheck(g.Binding, rows[0].OmittedColumns), g.NewCodec(), rows); err != nil {
			return err
		}
		onShortRowCount(checks, len(rows), func() { counts.hasSkippedRow = true })
	}
	if checks.Len() == 0 {
		return nil
	}
	if err := connection.SendBatch(ctx, checks).Close(); err != nil || !counts.hasSkippedRow {
		return err
	}
	return errSkippedRow
}

// rewriteForeignRows updates, without a change and without triggers, each row of the group whose xmin is not the transaction's
// own id: a trigger has skipped it, or has written it in a subtransaction. Its version would not count otherwise.
func (g *writeGroup) rewriteForeignRows(ctx context.Context, connection *pgx.Conn) error {
	var rows []change.Row
	for i := range g.records {
		if g.records[i].Kind == change.RecordPut {
			rows = append(rows, g.records[i].ToRow())
		}
	}
	var transactionID uint32
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_current_xact_id()::xid").QueryRow(func(row pgx.Row) error { return row.Scan(&transactionID) })
	live, err := g.QueueLiveRowRead(batch, meta.ListKeys(rows))
	if err == nil {
		err = connection.SendBatch(ctx, batch).Close()
	}
	rows = slices.DeleteFunc(rows, func(row change.Row) bool {
		stored, isLive := live.Rows[string(row.Key)]
		return !isLive || stored.WriterID == transactionID
	})
	if err != nil || len(rows) == 0 {
		return err
	}
	batch = &pgx.Batch{}
	batch.Queue("SET LOCAL session_replication_role = replica")
	if err := meta.QueueRowArray(batch, buildUpdate(g.Binding, listUnassigned(g.Binding, nil)), g.NewCodec(), rows); err != nil {
		return err
	}
	batch.Queue("SET LOCAL session_replication_role TO DEFAULT")
	return connection.SendBatch(ctx, batch).Close()
}

// buildSkipCheck returns a query for the given rows that the transaction has written, or that have the given values.
func buildSkipCheck(b *meta.Binding, omitted []int) string {
	conditions := []string{"true"}
	for _, index := range b.Schema.ValueColumns() {
		if column := b.GetColumn(index); column.IsAssignable() && !slices.Contains(omitted, index) && !slices.Contains(omitted, ^index) {
			// Not every type has an equality operator.
			conditions = append(conditions, fmt.Sprintf(`stored.%[1]s::text COLLATE "C" IS NOT DISTINCT FROM given.%[1]s::%[2]s::text`,
				pgtable.Quote(column.Name), column.SQLType))
		}
	}
	return b.ExpandFragments("SELECT FROM {rows} WHERE EXISTS (SELECT FROM {table} stored WHERE {match} AND ") +
		"(stored.xmin = pg_current_xact_id()::xid OR " + strings.Join(conditions, " AND ") + ") OFFSET 0)"
}
