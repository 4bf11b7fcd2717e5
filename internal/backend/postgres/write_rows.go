package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/pgtable"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// A group's requests are evaluated together, against the rows as they were before any of them. The server then executes
// every one, so that its constraints and triggers see each. If a trigger or a cascade changes another row of the table,
// or skips a row, that evaluation may be wrong, and each request runs again in a transaction of its own.

// rowChange is the statement's input for an applied request. A patch has the columns that it leaves alone as
// OmittedColumns, if the table has triggers.
type rowChange struct {
	change.Row
	operation change.Operation
	wasLive   bool
}

// triggerStatus is the result of triggerStatusQuery.
type triggerStatus struct {
	// hasTriggers means that the table has a trigger of the user's, or a foreign key's action.
	hasTriggers bool
	// tupleCount is the number of the table's rows that the session has changed since it last reported its statistics.
	tupleCount int
}

var triggerStatusQuery = `SELECT coalesce(bool_or(EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relid AND tgenabled IN ('O', 'A')
    AND tgname NOT LIKE 'tablesplit\_%' AND (NOT tgisinternal OR tgfoid::regproc::text ~ '^"RI_FKey_(cascade|set)'))), false),
  coalesce(sum(pg_stat_get_xact_tuples_inserted(relid) + pg_stat_get_xact_tuples_updated(relid)
    + pg_stat_get_xact_tuples_deleted(relid)), 0)::int8 FROM (` + tableRelations + `) relations`

var (
	errSkippedRow = newRejection(errors.New("a trigger skipped the write"))
	// errInterference is only for a lane's group of several requests.
	errInterference = failure.NewRowUnavailable("a trigger or a cascade changed or skipped a row of the group")
)

func (g *writeGroup) queueTriggerStatus(batch *pgx.Batch, status *triggerStatus) {
	batch.Queue(triggerStatusQuery, g.Table.OID).
		QueryRow(func(row pgx.Row) error { return row.Scan(&status.hasTriggers, &status.tupleCount) })
}

// addChange appends the change of an applied request to the last segment, or to a new one if that has the key.
func (g *writeGroup) addChange(request *request, record *change.Record, wasLive bool) {
	next := rowChange{Row: record.ToRow(), operation: request.Operation, wasLive: wasLive}
	if next.OmittedColumns = request.OmittedColumns; request.Operation == change.OperationUpdate && g.triggers.hasTriggers {
		patched := schema.ListPatchedColumns(request.Value)
		next.OmittedColumns = slices.DeleteFunc(slices.Clone(g.Schema.ValueColumns()),
			func(index int) bool { return slices.Contains(patched, index) })
	}
	if len(g.segments) == 0 || g.segmentKeys[string(next.Key)] {
		g.segments, g.segmentKeys = append(g.segments, nil), map[string]bool{}
	}
	last := &g.segments[len(g.segments)-1]
	*last, g.segmentKeys[string(next.Key)] = append(*last, next), true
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
		// row that the next segment replaces. The deferred triggers of format 1 must take their positions after the marker.
		if !g.mayBeFormat1 && (!g.isBatch || index == len(g.segments)-1) {
			batch.Queue("SET CONSTRAINTS ALL IMMEDIATE")
		}
	}
	return nil
}

func (g *writeGroup) queueSegment(batch *pgx.Batch, segment []rowChange, counts *rowCounts) error {
	var inserted, replaced, patched []change.Row
	var deleted, stored [][]byte
	for _, row := range segment {
		switch {
		case row.Deleted:
			deleted = append(deleted, row.Key)
			continue
		case !row.wasLive:
			// A row that appeared since the read makes this a unique violation, and the group is evaluated again.
			inserted = append(inserted, row.Row)
		case row.operation == change.OperationUpdate && g.triggers.hasTriggers:
			patched = append(patched, row.Row)
		default:
			replaced = append(replaced, row.Row)
		}
		stored = append(stored, row.Key)
	}
	counts.givenCount += len(segment)
	if err := g.queueKeys(batch, g.deleteRows, deleted); err != nil {
		return err
	} else if len(deleted) > 0 {
		onShortRowCount(batch, len(deleted), func() { counts.hasSkippedRow = true })
	}
	skipUpdate := func(rows []change.Row) { counts.skippedUpdates = append(counts.skippedUpdates, rows) }
	return errors.Join(
		g.queueWithDefaults(batch, g.updateRows, g.buildPatch, patched, skipUpdate),
		g.queueWithDefaults(batch, g.updateRows, g.buildUpdate, replaced, skipUpdate),
		g.queueWithDefaults(batch, g.insertRows, g.buildInsert, inserted, func([]change.Row) { counts.hasSkippedRow = true }),
		g.queueKeys(batch, g.requireRows, stored),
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
	if !isExact && !g.isBatch && len(g.requests) > 1 {
		return errInterference
	} else if counts.hasSkippedRow {
		return errSkippedRow
	}
	// A trigger such as suppress_redundant_updates_trigger skips an update whose values the row has already.
	checks := &pgx.Batch{}
	for _, rows := range counts.skippedUpdates {
		if err := queueRowArray(checks, g.buildSkipCheck(rows[0].OmittedColumns), g.NewCodec(), rows); err != nil {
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

// buildSkipCheck returns a query for the given rows that the transaction has written, or that have the given values.
func (b *binding) buildSkipCheck(omitted []int) string {
	conditions := []string{"true"}
	for _, index := range b.Schema.ValueColumns() {
		if column := b.GetColumn(index); column.IsAssignable() && !slices.Contains(omitted, index) {
			// Not every type has an equality operator.
			conditions = append(conditions, fmt.Sprintf(`stored.%[1]s::text COLLATE "C" IS NOT DISTINCT FROM given.%[1]s::%[2]s::text`,
				pgtable.Quote(column.Name), column.SQLType))
		}
	}
	return b.expandFragments("SELECT FROM {rows} WHERE EXISTS (SELECT FROM {table} stored WHERE {match} AND ") +
		"(stored.xmin = pg_current_xact_id()::xid OR " + strings.Join(conditions, " AND ") + ") OFFSET 0)"
}
