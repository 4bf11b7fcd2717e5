package postgres_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/cluster/config"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// openWithCombinedCopy returns a cluster of s.schema with an installed combined copy, and that copy's database.
// databases is nil for the built-in store.
func (s *split) openWithCombinedCopy(server *testServer, databases *config.PostgreSQL) (*postgres.Cluster, *pgxpool.Pool) {
	copyURL := server.createDatabase(s.T)
	settings := &config.Config{Shards: 1, PostgreSQL: databases,
		CombinedCopies: []config.CombinedCopy{{Name: "bi", Database: config.Database{URL: copyURL}}}}
	cluster, err := postgres.OpenCluster(settings, s.schema, nil, slog.Default())
	requireNoError(s.T, err)
	cluster.FlushStreams = s.flushStreams
	s.Cleanup(func() { _ = cluster.Close() })
	requireNoError(s.T, s.runStep(func() error {
		_, err := cluster.Copies[0].Join(s.ctx, &change.Join{Log: change.TotalLog, Owners: []change.Ownership{{Epoch: change.InitialEpoch}}})
		return err
	}))
	return cluster, s.connect(copyURL)
}

func TestCombinedCopyDoesNotDelayTheDecisionOfAMigration(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s, shardsURL := newSource(t, server, shipmentsSetup), server.createDatabase(t)
	s.openCluster(shardsURL, 1)
	cluster, reports := s.openWithCombinedCopy(server, config.NewPostgreSQL(config.Database{URL: s.sourceURL}, []string{shardsURL}, 1))
	const dropColumn, addColumn = "ALTER TABLE shipments DROP note", "ALTER TABLE shipments ADD price int"
	s.exec(reports, "CREATE VIEW report AS TABLE shipments")
	s.alterTables(cluster, dropColumn)
	s.assertErrorContains(s.buildIndexes(cluster, dropColumn), "view report")
	s.exec(reports, "DROP VIEW report")
	requireNoError(t, s.buildIndexes(cluster, dropColumn))

	report := s.begin(reports, "TABLE shipments")
	s.alterTables(cluster, addColumn)
	requireNoError(t, report.Rollback(s.ctx))
	requireNoError(t, s.buildIndexes(cluster, addColumn))
	s.assertQuery(reports, `SELECT array_agg(column_name ORDER BY ordinal_position) FROM information_schema.columns
		WHERE table_name = 'shipments'`, "{shipment_id,account_id,price}")
}

// newCopyOfBuiltInStore returns a complete combined copy of an empty table with the key columns account and code.
func newCopyOfBuiltInStore(t *testing.T) (*split, *postgres.Cluster, *pgxpool.Pool) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, "SELECT 1")
	table, err := schema.New(schema.Definition{Table: "scans", PrimaryKey: []string{"account", "code"}, ShardKey: "account",
		Columns: []schema.Column{{Name: "account", Type: schema.Int64}, {Name: "code", Type: schema.String}, {Name: "note", Type: schema.String}}})
	requireNoError(t, err)
	s.schema, s.table = table, "scans"
	cluster, reports := s.openWithCombinedCopy(server, nil)
	chunk := &change.Chunk{Snapshots: []change.Snapshot{{Low: change.Version{Epoch: change.InitialEpoch}}}}
	requireNoError(t, s.runStep(func() error { return cluster.Copies[0].NewChunkWriter().Commit(s.ctx, chunk) }))
	return s, cluster, reports
}

func TestMigrationOfTheBuiltInStoreFitsItsColumnsToACombinedCopy(t *testing.T) {
	s, cluster, reports := newCopyOfBuiltInStore(t)
	addColumn := func(column schema.Column) error {
		next, err := s.schema.ApplyMigration(schema.Migration{Added: []schema.Column{column}})
		requireNoError(t, err)
		return s.runStep(func() error { return cluster.NewMigrator().AlterCopies(s.ctx, next, acceptStep) })
	}
	for _, name := range []string{"xmin", strings.Repeat("a", 64)} {
		if err := addColumn(schema.Column{Name: name, Type: schema.Int64}); !failure.Is(err, failure.Refused) {
			t.Errorf("AlterCopies of column %q returned %v, expected a refusal", name, err)
		}
	}
	s.exec(reports, "INSERT INTO scans VALUES (1, '')")
	requireNoError(t, addColumn(schema.Column{Name: "seen_at", Type: schema.Timestamp, Default: new("2024-01-01T00:00:00.123456789Z")}))
	s.assertQuery(reports, "SELECT extract(microsecond FROM seen_at) FROM scans", "123456")
	if state, err := cluster.Copies[0].GetState(s.ctx); err != nil || state.IsComplete() {
		t.Fatalf("the copy has state %+v and error %v, expected it to need a repair", state, err)
	}
}

func TestCombinedCopyHoldsARowThatIsTooLargeForAnIndex(t *testing.T) {
	s, cluster, reports := newCopyOfBuiltInStore(t)
	s.exec(reports, "CREATE INDEX ON scans (note)")
	long := s.queryText(reports, "SELECT string_agg(md5(n::text), '') FROM generate_series(1, 120) n")
	for index, step := range []struct {
		kind                      change.RecordKind
		code, note, heldPositions string
	}{
		{change.RecordPut, long, "first", "0"}, {change.RecordPut, "indexed", long, "0 1"}, {change.RecordPut, "short", "", "0 1"},
		{change.RecordPut, long, "second", "0 1"}, {change.RecordDelete, long, "", "1"}, {change.RecordPut, "indexed", "", ""},
	} {
		builder, position := s.schema.NewRowBuilder(), uint64(index+1)
		requireNoError(t, builder.SetJSONObject(fmt.Appendf(nil, `{"account": 1, "code": %q, "note": %q}`, step.code, step.note)))
		key, err := builder.AppendKey(nil)
		requireNoError(t, err)
		page := change.Page{After: position - 1, Through: position, Records: []change.Record{{Position: position, Kind: step.kind,
			Origin: change.TotalLog, Version: change.Version{Epoch: change.InitialEpoch, Position: position}, Key: key, Value: builder.AppendValue(nil)}}}
		requireNoError(t, s.runStep(func() error {
			_, err := cluster.Copies[0].Apply(s.ctx, &change.Batch{Log: change.TotalLog, Page: page})
			return err
		}))
		s.assertQuery(reports, "SELECT string_agg(since_position::text, ' ' ORDER BY since_position) FROM "+s.getMetadata()+".held_row", step.heldPositions)
	}
	s.assertQuery(reports, "SELECT array_agg(code ORDER BY code) FROM scans", "{indexed,short}")
}

func TestRestoredCombinedCopyGetsEveryMigrationThatItHasLost(t *testing.T) {
	s, cluster, reports := newCopyOfBuiltInStore(t)
	for _, migration := range []schema.Migration{{Dropped: []string{"note"}}, {Added: []schema.Column{{Name: "price", Type: schema.Int64}}}} {
		next, err := s.schema.GetLatest().ApplyMigration(migration)
		requireNoError(t, err)
		requireNoError(t, s.schema.AdoptMigrations(next.EncodeMigrations()))
	}
	requireNoError(t, s.runStep(func() error { return cluster.NewMigrator().AlterCopies(s.ctx, s.schema.GetLatest(), acceptStep) }))
	s.assertQuery(reports, `SELECT array_agg(column_name ORDER BY ordinal_position) FROM information_schema.columns
		WHERE table_name = 'scans'`, "{account,code,price}")
}

func TestCombinedCopyResumesAfterAChangeOfAColumnType(t *testing.T) {
	s := newShipmentsSplit(t)
	url := requireServer(t, getSharedServer).createDatabase(t)
	s.topology.AddCombinedCopy("bi",
		openCopy(t, postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}, s.total))
	combinedCopy := s.start().connect(url)
	for _, table := range append(s.shards, s.source, combinedCopy) {
		s.exec(table, "ALTER TABLE shipments ALTER note TYPE varchar(40) USING upper(note)")
		s.exec(table, "SELECT "+s.getMetadata()+".resume_stream()")
	}
	s.exec(s.source, "INSERT INTO shipments VALUES (1000, 1, 'later')")
	s.waitForQuery(combinedCopy, "SELECT array_agg(DISTINCT note COLLATE \"C\") FROM shipments", "{LOADED,later}")
	s.assertQuery(combinedCopy, "SELECT count(*) FROM pg_publication", "0")
	s.assertConverged()
}

func TestCombinedCopyThatIsAlteredAfterItsRepairIsRepairedAgain(t *testing.T) {
	s := newShipmentsSplit(t)
	url := requireServer(t, getSharedServer).createDatabase(t)
	s.topology.AddCombinedCopy("bi",
		openCopy(t, postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}, s.total))
	combinedCopy := s.start().connect(url)
	// The conversion is not idempotent, so it corrupts rows that a repair has already converted.
	const alter = "ALTER TABLE shipments ALTER note TYPE varchar(40) USING note || '!'"
	const listNotes = "SELECT array_agg(DISTINCT note) FROM shipments"
	resume := "SELECT " + s.getMetadata() + ".resume_stream()"
	for _, table := range append(s.shards, s.source) {
		s.exec(table, alter)
		s.exec(table, resume)
	}
	s.waitForQuery(combinedCopy, listNotes, "{loaded!}")
	s.assertConverged()
	s.exec(combinedCopy, alter)
	s.exec(combinedCopy, resume)
	s.waitForQuery(combinedCopy, listNotes, "{loaded!}")
	s.assertConverged()
}

func TestMigrationWidensACombinedCopyBeforeItsDecision(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s, shardsURL := newSource(t, server, narrowColumnsSetup), server.createDatabase(t)
	s.openCluster(shardsURL, 1)
	databases := config.NewPostgreSQL(config.Database{URL: s.sourceURL}, []string{shardsURL}, 1)
	cluster, reports := s.openWithCombinedCopy(server, databases)
	const script = "ALTER TABLE shipments ALTER price TYPE numeric(9, 2)"
	s.exec(reports, "CREATE VIEW report AS TABLE shipments")
	s.assertMigrationIsRefused(cluster, script, "view report")
	s.exec(reports, "DROP VIEW report")
	s.alterTables(cluster, script)
	s.assertQuery(reports, `SELECT format_type(atttypid, atttypmod) FROM pg_attribute
		WHERE attrelid = 'shipments'::regclass AND attname = 'price'`, "numeric(9,2)")
}
