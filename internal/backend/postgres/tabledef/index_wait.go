package tabledef

import (
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
)

// blockedBuildQuery selects the process for which a concurrent index build on the table has waited for a while.
// The CASE keeps it from reading pg_locks unless a build waits.
const blockedBuildQuery = `SELECT min(current_locker_pid) FROM pg_stat_progress_create_index build
	WHERE CASE WHEN datname = current_database() AND current_locker_pid <> 0
		THEN relid IN (SELECT relation FROM {meta}.list_relations())
			AND EXISTS (SELECT FROM pg_locks WHERE pid = build.pid AND waitstart < now() - interval '3s') END`

// QueueBlockedBuildRead sets problem if an index build waits for another transaction. A build that does not block the
// streams has to outlast every older snapshot in its database, whichever tables that reads.
func QueueBlockedBuildRead(batch *pgx.Batch, s *meta.Store, problem *string) {
	batch.Queue(s.Expand(blockedBuildQuery)).QueryRow(func(row pgx.Row) error {
		var processID *int
		if err := row.Scan(&processID); processID == nil {
			return err
		}
		*problem = fmt.Sprintf("an index build waits until the older transaction of process %d ends, "+
			"such as a report or a dump; pg_stat_activity shows it", *processID)
		return nil
	})
}
