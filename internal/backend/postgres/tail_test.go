package postgres_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// Before the cutover a shard's log gets no record, and after it the source's gets none.
func TestErrorOfALogWithoutRecordsEndsWithItsCause(t *testing.T) {
	s := newShipmentsSplit(t).start()
	interruptReader := func(log change.LogID, target, other *pgxpool.Pool) {
		name := s.queryText(target, "SELECT current_database()")
		target.Reset()
		s.exec(other, "ALTER DATABASE "+name+" ALLOW_CONNECTIONS false")
		s.exec(other, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = $1", name)
		s.waitForMessage(log, "tail the log")
		s.exec(other, "ALTER DATABASE "+name+" ALLOW_CONNECTIONS true")
		s.waitUntil(func() error {
			if message := s.readers[log].GetStatus().LastError; message != "" {
				return fmt.Errorf("the reader of %s still reports: %s", log, message)
			}
			return nil
		})
	}
	// The first error can also be cleared by a call of Retain that was still due.
	for range 2 {
		interruptReader(0, s.shards[0], s.source)
	}
	s.assertConverged()
	s.handOff(true)
	s.waitUntilCaughtUp()
	for range 2 {
		interruptReader(change.TotalLog, s.source, s.shards[1])
	}
}
