package postgres_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
)

// The user's DDL locks the table and then its partitions, and would be the victim of a deadlock.
func TestListingPartitionsLocksTheTableFirst(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), eventsSetup)
	connection, err := pgx.Connect(s.ctx, s.sourceURL)
	requireNoError(t, err)
	var tableOID uint32
	requireNoError(t, connection.QueryRow(s.ctx, "SELECT 'events'::regclass::oid").Scan(&tableOID))
	alteration := s.begin(s.source, "LOCK ONLY events")
	var listing errgroup.Group
	listing.Go(func() error {
		defer connection.Close(s.ctx)
		_, err := pgddl.ListPartitions(s.ctx, connection, tableOID)
		return err
	})
	s.waitForResult(s.source,
		"SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'", "1")
	s.exec(alteration, "LOCK events NOWAIT")
	requireNoError(t, alteration.Commit(s.ctx))
	requireNoError(t, listing.Wait())
}

func TestStatisticsHoldNoPartitionWhileTheyWaitForTheTable(t *testing.T) {
	s := newSplit(t, "events", "account_id", eventsSetup)
	_, err := s.total.GetStatistics(s.ctx)
	requireNoError(t, err)
	alteration := s.begin(s.source, "LOCK ONLY events")
	var reading errgroup.Group
	reading.Go(func() error {
		_, err := s.total.GetStatistics(s.ctx)
		return err
	})
	s.waitForResult(s.source,
		"SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'", "1")
	s.exec(alteration, "LOCK events NOWAIT")
	requireNoError(t, alteration.Commit(s.ctx))
	requireNoError(t, reading.Wait())
}

func TestIndexBuildHoldsNoPartitionWhileItWaitsForAnother(t *testing.T) {
	t.Parallel()
	s := newSource(t, requireServer(t, getSharedServer), eventsSetup)
	connection, err := pgx.Connect(s.ctx, s.sourceURL)
	requireNoError(t, err)
	script, err := pgddl.ParseScript("CREATE INDEX ON events (account_id)")
	requireNoError(t, err)
	alteration := s.begin(s.source, "LOCK other.month_3")
	var build errgroup.Group
	build.Go(func() error {
		defer connection.Close(s.ctx)
		return script.Indexes[0].Build(s.ctx, connection)
	})
	// Before that, the concurrent build of each other partition can wait for a snapshot, such as this query's.
	s.waitForResult(s.source,
		"SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'relation'", "1")
	s.exec(alteration, "LOCK month_1 NOWAIT")
	requireNoError(t, alteration.Commit(s.ctx))
	requireNoError(t, build.Wait())
}
