package apply

import (
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// writeCountQuery selects a number that rises by one for each row of the table that the session writes.
// It is -1 if the server does not count them.
const writeCountQuery = `SELECT CASE WHEN current_setting('track_counts')::bool
	THEN coalesce(sum(pg_stat_get_xact_tuples_inserted(relation) + pg_stat_get_xact_tuples_updated(relation)
		+ pg_stat_get_xact_tuples_deleted(relation)), 0) ELSE -1 END::int8 FROM {meta}.list_relations()`

// queueCheckedWrites calls queueWrites, whose statements write the table with MERGE, and fails the transaction if a
// trigger or a rule of the user can have changed the result.
//
// An online rewrite such as pg_repack logs each change with an AFTER trigger that is enabled always, and needs the
// replicated ones too. Such a trigger is accepted as long as the table gets no other writes than those statements'.
// Without countsWrites it checks nothing, and queueDefinitionChecks fails the attempt if there is such a trigger.
func (w *rowWriter) queueCheckedWrites(queueWrites func() error) error {
	if !w.store.HasLog() || !w.countsWrites {
		return queueWrites()
	}
	var expectedCount int64
	var hasNoNestedWrites bool
	countQuery := w.store.Expand(writeCountQuery)
	w.Batch.Queue(countQuery).QueryRow(func(row pgx.Row) error { return row.Scan(&expectedCount) })
	first := w.Batch.Len()
	if err := queueWrites(); err != nil {
		return err
	}
	for _, queued := range w.Batch.QueuedQueries[first:] {
		if strings.HasPrefix(queued.SQL, "MERGE") {
			queued.Exec(func(tag pgconn.CommandTag) error {
				expectedCount += tag.RowsAffected()
				return nil
			})
		}
	}
	w.Batch.Queue(countQuery).QueryRow(func(row pgx.Row) error {
		var count int64
		err := row.Scan(&count)
		hasNoNestedWrites = count >= 0 && count == expectedCount
		return err
	})
	tabledef.QueueTriggerCheckUnless(w.Transaction, w.store, &hasNoNestedWrites)
	return nil
}
