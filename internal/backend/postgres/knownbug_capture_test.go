package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// Expected to fail: see journal/bugs/vacuum-full-stops-stream.md. The test passes while the alteration is reported.
func TestKnownBugVacuumFullIsTakenForARewrite(t *testing.T) {
	s := newSplit(t, "shipments", "shipment_id", shipmentsSetup+removeToastTable+`;
		ALTER TABLE shipments ADD priority int DEFAULT 3; ALTER TABLE shipments ALTER priority DROP DEFAULT`)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	s.exec(s.source, "UPDATE shipments SET note = 'updated'")
	s.exec(s.source, "VACUUM FULL shipments")
	s.assertQuery(s.source, "SELECT "+s.getMetadata()+".find_alteration()", "was rewritten by ALTER TABLE")
}

// Expected to fail: see journal/bugs/combined-copy-rounds-key.md. The test passes while SQL finds no row or another value.
func TestKnownBugCombinedCopyLacksValuesThatPostgreSQLCannotStore(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ keyColumn, shownRow string }{
		"key with nanoseconds": {"time", ""},
		"key with U+0000":      {"note", ""},
		"values":               {"id", "1 a\uFFFD"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSource(t, requireServer(t, getSharedServer), "SELECT 1")
			table, err := schema.New(schema.Definition{Table: "scans", PrimaryKey: []string{"account", test.keyColumn}, ShardKey: "account",
				Columns: []schema.Column{{Name: "account", Type: schema.Int64}, {Name: "id", Type: schema.Int64},
					{Name: "time", Type: schema.Timestamp}, {Name: "note", Type: schema.String}}})
			requireNoError(t, err)
			builder, version := table.NewRowBuilder(), change.Version{Epoch: change.InitialEpoch}
			requireNoError(t, builder.SetJSONObject([]byte(`{"account": 1, "id": 1, "time": "2024-01-01T00:00:00.000001002Z", "note": "a\u0000"}`)))
			key, err := builder.AppendKey(nil)
			requireNoError(t, err)
			sink := openCopy(t, postgres.Options{URL: s.sourceURL, Schema: table, ShardCount: 1}, nil)
			_, err = sink.Join(s.ctx, &change.Join{Log: change.TotalLog, Owners: []change.Ownership{{Epoch: change.InitialEpoch}}})
			requireNoError(t, err)
			writer := sink.NewChunkWriter()
			requireNoError(t, writer.Add(&change.Row{Key: key, Value: builder.AppendValue(nil), Version: version}))
			requireNoError(t, writer.Commit(s.ctx, &change.Chunk{Snapshots: []change.Snapshot{{Low: version}}}))
			s.assertQuery(s.source, "SELECT extract(microsecond FROM time) || ' ' || note FROM scans", test.shownRow)
		})
	}
}

// Expected to fail: see journal/bugs/wait-trigger-aborts-serializable.md. The test passes while a transaction fails.
func TestKnownBugSerializableInsertsConflictBesideATriggerAndADeferrableConstraint(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL, code int UNIQUE DEFERRABLE);
		CREATE TRIGGER skip_unchanged BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()`)
	s.startDivided()
	insert := "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE; " + s.route(expandKeys("INSERT INTO parcels VALUES (%[1]d, OWN, %[1]d)"))
	first, second := s.begin(s.source, fmt.Sprintf(insert, 1)), s.begin(s.source, fmt.Sprintf(insert, 2))
	s.exec(first, fmt.Sprintf(insert, 3))
	requireNoError(t, first.Commit(s.ctx))
	s.assertSQLState(second, "COMMIT", "40001")
}

// Expected to fail: see journal/bugs/long-key-stops-combined-copy.md. The test passes while the row fails its whole chunk.
func TestKnownBugDecimalBeyondTheLimitOfNumericStopsACombinedCopy(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, "SELECT 1")
	var err error
	s.schema, err = schema.New(schema.Definition{Table: "scans", PrimaryKey: []string{"account"}, ShardKey: "account",
		Columns: []schema.Column{{Name: "account", Type: schema.Int64}, {Name: "price", Type: schema.Decimal}}})
	requireNoError(t, err)
	cluster, _ := s.openWithCombinedCopy(server, nil)
	builder, version := s.schema.NewRowBuilder(), change.Version{Epoch: change.InitialEpoch}
	requireNoError(t, builder.SetJSONObject([]byte(`{"account": 1, "price": "0.`+strings.Repeat("1", 17000)+`"}`)))
	key, err := builder.AppendKey(nil)
	requireNoError(t, err)
	writer := cluster.Copies[0].NewChunkWriter()
	requireNoError(t, writer.Add(&change.Row{Key: key, Value: builder.AppendValue(nil), Version: version}))
	chunk := &change.Chunk{Snapshots: []change.Snapshot{{Low: version}}}
	s.assertErrorContains(s.runStep(func() error { return writer.Commit(s.ctx, chunk) }), "rejects a row")
}
