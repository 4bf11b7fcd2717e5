package postgres_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
	"github.com/tablesplit/tablesplit/internal/table/schema"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestShardKeyMovesOnlyBeforeCutover(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.exec(s.source, "UPDATE shipments SET account_id = account_id + 1")
	s.exec(s.source, "UPDATE shipments SET shipment_id = -shipment_id WHERE shipment_id < 20; DELETE FROM shipments WHERE shipment_id % 7 = 0")
	s.assertConverged()
	s.handOff(true)
	for _, shard := range s.shards {
		s.assertSQLState(shard, "UPDATE shipments SET account_id = account_id + 1", pgroute.CodeShardKeyChange)
		s.exec(shard, "UPDATE shipments SET note = 'after cutover'")
	}
	s.assertSQLState(s.shards[0], fmt.Sprintf("INSERT INTO shipments VALUES (1000, %d)", findShardKey(1, 0)), pgroute.CodeWrongSide)
	s.assertConverged()
	s.handOff(false)
	s.exec(s.source, "UPDATE shipments SET account_id = account_id + 1")
	s.assertConverged()
}

const everyTypeSetup = `
CREATE TYPE mood AS ENUM ('calm', 'it''s fine');
CREATE DOMAIN weight AS int CHECK (VALUE >= 0);
CREATE TABLE "Every Type" (
  account uuid, label varchar(20) COLLATE "C", day date, moment timestamptz, dropped int,
  small int2, "the ""int""" int4, big int8, single real, double float8, exact numeric, money_ numeric(12, 2), flag bool, padded char(4),
  local timestamp, other_day date, clock time, zoned_clock timetz, span interval, blob bytea, plain json, parsed jsonb, address inet, network cidr,
  mac macaddr, bits varbit, numbers int[], words text[], feeling mood, feelings mood[], grams weight, period tstzrange, document tsvector, spot point,
  body text DEFAULT 'none', body_length int GENERATED ALWAYS AS (length(body)) STORED, CHECK (small <> 13),
  PRIMARY KEY (label, day, moment, account));
ALTER TABLE "Every Type" DROP dropped;
ALTER TABLE "Every Type" RENAME TO every_type;
CREATE FUNCTION add_rows(prefix text) RETURNS void LANGUAGE sql AS $$
  INSERT INTO every_type SELECT md5(n::text)::uuid, prefix || (ARRAY['', 'é''\', 'z'])[n % 3 + 1], date '1969-12-25' + n, timestamptz '1969-12-31 23:59:50.5Z' + n * interval '1.000001s',
    -32768, 2147483647, -9223372036854775808, (ARRAY['NaN', '-0', '1.1', 'Infinity'])[n % 4 + 1]::real, 0.1 * n,
    (ARRAY['NaN', '-Infinity', '0.000', '1e40', '-12.50', '0.00000012300', '10000', '99990000.0001'])[n % 8 + 1]::numeric, n / 7.0, n % 2 = 0, 'ab',
    (ARRAY['infinity', '-infinity', '0044-03-15 BC', '2024-02-29 12:00:00.000001'])[n % 4 + 1]::timestamp, (ARRAY['infinity', '-infinity', '0001-01-01 BC'])[n % 3 + 1]::date,
    '24:00', '01:02+05:30', '1 mon -2 days 3s', decode(repeat('00ff', n % 3), 'hex'), '{"b": 1,  "a": 2}', '{"b": [1.50, null]}', '::1', '10.0.0.0/8', '08:00:2b:01:02:03', B'101',
    '{{1,NULL},{3,4}}', '{"",x}', 'it''s fine', '{calm}', n, '[2020-01-01,)', 'a fat cat', '(1,2)',
    (SELECT string_agg(md5((n * i)::text), '') FROM generate_series(1, 400) i)
  FROM generate_series(1, 24) n;
  INSERT INTO every_type (account, label, day, moment) VALUES (md5(prefix)::uuid, prefix, 'epoch', 'epoch');
$$;
SELECT add_rows('copied')`

// TestEveryTypeRoundTrips also covers generated columns, and TOAST values that an update leaves unchanged.
func TestEveryTypeRoundTrips(t *testing.T) {
	s := newSplit(t, "every_type", "account", everyTypeSetup).start()
	s.assertQuery(s.source, "SELECT pg_relation_size(reltoastrelid) > 0 FROM pg_class WHERE relname = 'every_type'", "true")
	s.exec(s.source, "SELECT add_rows('streamed'); UPDATE every_type SET small = 1")
	s.assertConverged()
	s.assertStreamedVersionsAreFound()
	_, err := s.total.Scan(s.ctx, &change.Scan{}, func(rows []change.Row) error {
		for _, row := range rows {
			result, err := s.total.Read(s.ctx, &change.Read{Key: row.Key})
			if err != nil || result.Version != row.Version || !bytes.Equal(result.Value, row.Value) {
				return fmt.Errorf("the read of %s returned version %s and error %v, expected the scanned value and version", s.schema.FormatKey(row.Key), result.Version, err) //nolint:errorlint // err may be nil.
			}
		}
		return nil
	})
	requireNoError(t, err)
	s.handOff(true)
	for _, shard := range s.shards {
		s.exec(shard, "UPDATE every_type SET small = 2; DELETE FROM every_type WHERE flag; UPDATE every_type SET body = DEFAULT WHERE grams = 3")
		s.assertSQLState(shard, "UPDATE every_type SET small = 13", "23514")
	}
	s.assertConverged()
}

func TestSequencesStayUnique(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `
		CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int NOT NULL, number serial UNIQUE);
		INSERT INTO orders (account_id) SELECT generate_series(1, 50)`).start()
	for range 2 {
		s.handOff(true)
		for shard, pool := range s.shards {
			s.exec(pool, "INSERT INTO orders (account_id) SELECT $1 FROM generate_series(1, 20)", findShardKey(shard, 0))
		}
		s.handOff(false)
		s.exec(s.source, "INSERT INTO orders (account_id) SELECT generate_series(1, 10)")
	}
	s.assertConverged()
	s.assertQuery(s.source, "SELECT count(DISTINCT id) || ' ' || count(DISTINCT number) FROM orders", "150 150")
}

// An application such as Hibernate uses the values between two calls of nextval itself.
func TestShardsKeepSequenceIncrement(t *testing.T) {
	s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id bigserial PRIMARY KEY, account_id int NOT NULL); ALTER SEQUENCE orders_id_seq INCREMENT 50")
	requireNoError(t, s.stores[1].Prepare(s.ctx, nil))
	s.assertQuery(s.shards[0], "SELECT abs(nextval('orders_id_seq') - nextval('orders_id_seq'))", "50")
}

func TestSinglePartitionIsRefused(t *testing.T) {
	s := newSplit(t, "events_all", "id",
		"CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE events_all PARTITION OF events DEFAULT")
	if err := s.total.Prepare(s.ctx, nil); !failure.Is(err, failure.Halted) || !strings.Contains(err.Error(), "is a partition") {
		t.Fatalf("Prepare returned error %v, expected Halted with the cause", err)
	}
}

// The shards would pass the limit, and a second split would issue their values again.
func TestCheckRefusesSequenceThatEndsBelowTheShards(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TABLE orders (id int PRIMARY KEY, number bigserial); ALTER SEQUENCE orders_number_seq MAXVALUE 9999 CYCLE")
	problems, err := s.total.Check(s.ctx)
	if requireNoError(t, err); len(problems) != 1 || !problems[0].IsBlocking {
		t.Fatalf("the problems are %v, expected a refusal of the sequence", problems)
	}
	s.exec(s.source, problems[0].Fix)
	requireNoError(t, s.total.Prepare(s.ctx, nil))
}

func TestSequencesStayUniqueInASecondSplit(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE SEQUENCE codes;
		CREATE TABLE orders (code text COLLATE "C" PRIMARY KEY DEFAULT gen_random_uuid() || '-' || nextval('codes'), account_id int NOT NULL, number serial)`)
	for range 2 {
		s.start().handOff(true)
		s.exec(s.shards[0], "INSERT INTO orders (account_id) VALUES ($1)", findShardKey(0, 0))
		s.handOff(false)
		s.stopStreams()
		s.abortStores(s.stores...)
	}
	s.assertQuery(s.source, "SELECT count(DISTINCT number) FROM orders", "2")
	s.assertQuery(s.source, "SELECT count(DISTINCT split_part(code, '-', 6)) FROM orders", "2")
}

// The fence's triggers use a sequence, and drivers implement "last insert id" with lastval.
func TestTriggersKeepLastval(t *testing.T) {
	s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id bigint GENERATED BY DEFAULT AS IDENTITY (START 7000) PRIMARY KEY, account_id int NOT NULL)")
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	session, err := s.source.Acquire(s.ctx)
	requireNoError(t, err)
	defer session.Release()
	s.exec(session, "INSERT INTO orders VALUES (1, 1)")
	s.assertSQLState(session, "SELECT lastval()", "55000")
	for _, statement := range []string{"INSERT INTO orders (account_id) VALUES (1), (2)", "UPDATE orders SET id = -id", "DELETE FROM orders", "TRUNCATE orders"} {
		s.exec(session, statement)
		s.assertQuery(session, "SELECT lastval()", "7001")
	}
	// A write that passes an expired fence sets the sequence.
	s.exec(s.source, "UPDATE "+s.getMetadata()+".ownership SET fence = 1, fence_expires_at = '-infinity'")
	s.exec(session, "BEGIN; INSERT INTO orders (account_id) VALUES (1)")
	s.assertQuery(session, "SELECT lastval()", "7002")
}

func TestIndexesAreBuiltBeforeTheShardIsComplete(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`;
		CREATE INDEX by_note ON shipments (lower(note)) WHERE note IS NOT NULL; CREATE UNIQUE INDEX by_account ON shipments (account_id, shipment_id)`)
	const query = "SELECT string_agg(pg_get_indexdef(indexrelid), ';' ORDER BY indexrelid::regclass::text) FROM pg_index WHERE indisvalid AND indrelid = 'shipments'::regclass"
	requireNoError(t, s.stores[1].Prepare(s.ctx, nil))
	s.assertQuery(s.shards[0], "SELECT count(*) FROM pg_index WHERE indrelid = 'shipments'::regclass", "1")
	s.start()
	for _, shard := range s.shards {
		s.assertQuery(shard, query, s.queryText(s.source, query))
	}
}

func TestUserTriggersFireOnce(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`;
		CREATE TABLE audit (shipment_id bigint);
		CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO audit VALUES (NEW.shipment_id);
			IF NEW.note = 'cascade' THEN UPDATE shipments SET note = 'cascaded' WHERE shipment_id = 100; END IF;
			NEW.note := upper(NEW.note);
			RETURN NEW;
		END $$;
		CREATE TRIGGER audit BEFORE INSERT OR UPDATE ON shipments FOR EACH ROW EXECUTE FUNCTION record_change()`).start()
	key, value := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1, "note": "cascade"})
	_, err := s.total.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value})
	requireNoError(t, err)
	s.assertQuery(s.source, "SELECT string_agg(note, ' ' ORDER BY shipment_id) FROM shipments WHERE note <> 'loaded'", "CASCADE CASCADED")
	s.assertConverged()
	s.waitForCutoverRefusal(`lacks relation public.audit, which trigger "audit" uses`)
	for _, shard := range s.shards {
		s.exec(shard, "ALTER TABLE shipments DISABLE TRIGGER audit")
	}
	s.handOff(true)
	s.exec(s.shards[0], "UPDATE shipments SET note = 'from the shard'")
	s.assertConverged()
	s.assertQuery(s.source, "SELECT count(*) FROM audit", "2")
}

func TestCutoverIsRefusedWhileAForeignKeyWouldBeSkipped(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+"; CREATE TABLE events (shipment_id bigint CONSTRAINT parent REFERENCES shipments ON DELETE CASCADE)").start()
	s.waitForRefusal(handoff.Request{ToShards: true}, `constraint "parent"`)
	s.exec(s.source, "UPDATE shipments SET note = 'still the write side'")
	s.exec(s.source, "ALTER TABLE events DROP CONSTRAINT parent")
	s.handOff(true)
	s.assertConverged()
}

// A NOT VALID constraint applies to new rows. A row that the total table rejects would stop the stream, and prevent a rollback.
func TestCutoverIsRefusedWhileAnUnvalidatedCheckWouldBeSkipped(t *testing.T) {
	const addCheck = "ALTER TABLE shipments ADD CONSTRAINT recent CHECK (shipment_id > 100) NOT VALID"
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+"; "+addCheck).start()
	s.exec(s.shards[0], "ALTER TABLE shipments ADD CONSTRAINT recent CHECK (true)")
	s.waitForCutoverRefusal(`differs from the source in constraint "recent"`)
	s.exec(s.shards[0], "ALTER TABLE shipments DROP CONSTRAINT recent")
	s.handOff(true)
	for shard, pool := range s.shards {
		s.assertSQLState(pool, fmt.Sprintf("INSERT INTO shipments VALUES (0, %d)", findShardKey(shard, 0)), "23514")
	}
	s.assertConverged()
}

func TestShardsKeepRowSecurity(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+"; ALTER TABLE shipments ENABLE ROW LEVEL SECURITY").start()
	s.assertConverged()
	s.assertQuery(s.begin(s.shards[0], "SET LOCAL ROLE pg_read_all_data"), "SELECT count(*) FROM shipments", "0")
}

func TestCheckRefusesAmbiguousKeys(t *testing.T) {
	s := newSplit(t, "parcels", "tenant", `
		CREATE TABLE parcels (id int PRIMARY KEY, tenant text NOT NULL);
		DO $$ BEGIN
			CREATE COLLATION ignores_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
			ALTER TABLE parcels ALTER tenant TYPE text COLLATE ignores_case;
		EXCEPTION WHEN feature_not_supported THEN END $$`)
	expectedCount := s.queryText(s.source, "SELECT count(*) FROM pg_collation WHERE collname = 'ignores_case'")
	problems, err := s.total.Check(s.ctx)
	requireNoError(t, err)
	problems = slices.DeleteFunc(problems, func(problem catalog.Problem) bool { return !problem.IsBlocking })
	if fmt.Sprint(len(problems)) != expectedCount {
		t.Fatalf("the blocking problems are %v, expected %s", problems, expectedCount)
	}
	for _, problem := range problems {
		s.exec(s.source, problem.Fix)
	}
	s.start().assertConverged()
}

func TestRowAPIBesidePlainSQL(t *testing.T) {
	s := newShipmentsSplit(t).start()
	key, value := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": 1, "note": "api"})
	owner := postgres.Store(s.total)
	read := func() change.Version {
		result, err := owner.Read(s.ctx, &change.Read{Key: key, OwnerOnly: true})
		requireNoError(t, err)
		return result.Version
	}
	compareAndSet := func(version change.Version, expected change.Outcome) change.Version {
		t.Helper()
		result, err := owner.Write(s.ctx, &change.Write{Operation: change.OperationPut, Key: key, Value: value, IfVersion: version})
		if err != nil || result.Outcome != expected || !version.Less(result.Version) {
			t.Fatalf("the write at version %s returned %+v and error %v, expected outcome %d and a later version", version, result, err, expected)
		}
		return result.Version
	}
	loaded := read()
	s.exec(s.source, "UPDATE shipments SET note = 'sql' WHERE shipment_id = 1")
	compareAndSet(loaded, change.OutcomePreconditionFailed)
	written := compareAndSet(read(), change.OutcomeUpdated)
	s.handOff(true)
	owner = s.stores[1+s.schema.ComputeShard(key, shardCount)]
	compareAndSet(written, change.OutcomeUpdated)

	// A write that the table rejects fails alone, and with the cause.
	for account, note := range map[int]string{1: "\x00", findShardKey(s.schema.ComputeShard(key, shardCount), 2): "same shipment_id"} {
		key, value := s.encodeRow(map[string]any{"shipment_id": 1, "account_id": account, "note": note})
		rejected := make(chan error, 1)
		owner.WriteAsync(&change.Write{Operation: change.OperationPut, Key: key, Value: value}, func(_ change.WriteResult, err error) { rejected <- err })
		compareAndSet(read(), change.OutcomeUpdated)
		if err := <-rejected; !failure.Is(err, failure.Invalid) {
			t.Fatalf("the write of note %q returned error %v, expected Invalid", note, err)
		}
	}
	s.assertConverged()
}

func TestCombinedCopyFollowsBothSides(t *testing.T) {
	s := newShipmentsSplit(t)
	url := requireServer(t, getSharedServer).createDatabase(t)
	s.topology.AddCombinedCopy("bi", openCopy(t, postgres.Options{URL: url, Schema: s.schema, ShardCount: shardCount}, s.total))
	s.start()
	s.exec(s.source, "UPDATE shipments SET account_id = account_id + 1")
	s.handOff(true)
	s.exec(s.shards[1], "DELETE FROM shipments WHERE shipment_id > 100")
	s.assertConverged()
	const query = "SELECT string_agg(t::text, '' ORDER BY shipment_id) FROM shipments t"
	s.assertQuery(s.connect(url), query, s.queryText(s.source, query))
}

// TestCombinedCopyKeepsNanoseconds feeds it as the built-in store does, whose timestamps are finer than PostgreSQL's.
func TestCombinedCopyKeepsNanoseconds(t *testing.T) {
	t.Parallel()
	s := &split{T: t, ctx: t.Context(), schema: schema.Default()}
	store := openCopy(t, postgres.Options{URL: requireServer(t, getSharedServer).createDatabase(t), Schema: s.schema, ShardCount: 1}, nil)
	var rows [2]change.Row
	for i := range rows {
		rows[i].Key, rows[i].Value = s.encodeRow(map[string]any{"shipment_id": i, "account_id": 1, "updated_at": time.Unix(1e9, 123456789), "status": "a\x00b"})
		rows[i].Version = change.Version{Epoch: 1, Position: uint64(1 + 9*i)}
	}
	_, err := store.Join(s.ctx, &change.Join{Log: change.TotalLog, Position: 5})
	requireNoError(t, err)
	writer, snapshot := store.NewChunkWriter(), change.Version{Epoch: 1, Position: 5}
	defer writer.Close()
	requireNoError(t, writer.Add(&rows[0]))
	requireNoError(t, writer.Commit(s.ctx, &change.Chunk{Snapshots: []change.Snapshot{{Low: snapshot, High: snapshot}}}))
	record := change.Record{Position: 10, Kind: change.RecordPut, Origin: change.TotalLog, Version: rows[1].Version, Key: rows[1].Key, Value: rows[1].Value}
	_, err = store.Apply(s.ctx, &change.Batch{Log: change.TotalLog, Page: change.Page{After: 5, Through: 10, Records: []change.Record{record}}})
	requireNoError(t, err)
	matchCount := 0
	_, err = store.Export(s.ctx, &change.Scan{}, func(stored []change.Row) error {
		for i := range stored {
			if bytes.Equal(stored[i].Value, rows[i].Value) {
				matchCount++
			}
		}
		return nil
	})
	if err != nil || matchCount != len(rows) {
		t.Fatalf("the export has %d unchanged rows and error %v, expected %d", matchCount, err, len(rows))
	}
}

func TestCheckReportsProblemsWithWorkingFixes(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `
		CREATE UNLOGGED TABLE parcels (code text COLLATE ucs_basic PRIMARY KEY, account_id int);
		-- A server without ICU keeps the first collation, which is not known to sort by bytes either.
		DO $$ BEGIN ALTER TABLE parcels ALTER code TYPE text COLLATE "und-x-icu"; EXCEPTION WHEN undefined_object THEN END $$;
		INSERT INTO parcels SELECT CASE n % 2 WHEN 0 THEN 'a' ELSE 'B' END || n, n FROM generate_series(1, 100) n;
		CREATE TRIGGER always BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
		ALTER TABLE parcels ENABLE ALWAYS TRIGGER always`)
	if err := s.total.Prepare(s.ctx, nil); !failure.Is(err, failure.Halted) {
		t.Fatalf("Prepare returned error %v, expected Halted", err)
	}
	problems, err := s.total.Check(s.ctx)
	requireNoError(t, err)
	var messages []string
	for _, problem := range problems {
		if problem.IsBlocking {
			messages = append(messages, problem.Message)
			s.exec(s.source, problem.Fix)
		} else if strings.Contains(problem.Fix, "CREATE INDEX") {
			t.Fatalf("check advises %q, expected no extra index", problem.Fix)
		}
	}
	for _, expected := range []string{"is not logged", "second time", "may be NULL"} {
		if !strings.Contains(strings.Join(messages, "\n"), expected) {
			t.Fatalf("the blocking problems are %q, expected one with %q", messages, expected)
		}
	}
	_, err = s.total.Scan(s.ctx, &change.Scan{}, func([]change.Row) error { return nil })
	requireNoError(t, err)
	s.assertQuery(s.source, "SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'tablesplit%'", "0")
	s.start().assertConverged()
}

// Such a publication includes the metadata schema, and refuses updates of a table without a replica identity.
func TestSplitBesidePublicationOfAllTables(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+"; CREATE PUBLICATION warehouse FOR ALL TABLES")
	requireNoError(t, s.total.Prepare(s.ctx, nil))
	problems, err := s.total.Check(s.ctx)
	if requireNoError(t, err); !strings.Contains(fmt.Sprint(problems), "publication warehouse") {
		t.Fatalf("the problems are %v, expected one that names the publication", problems)
	}
	s.start().handOff(true)
	s.exec(s.shards[0], buildUpdate(0, "after cutover"))
	s.assertConverged()
}

// TestOwnerNeedsNoSuperuser grants exactly what docs/postgresql.md lists.
func TestOwnerNeedsNoSuperuser(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s := newSource(t, server, shipmentsSetup+fmt.Sprintf(`;
		CREATE ROLE splitter LOGIN REPLICATION PASSWORD '%[1]s'; CREATE ROLE application LOGIN PASSWORD '%[1]s';
		GRANT SET ON PARAMETER session_replication_role TO splitter;
		DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %%I TO splitter', current_database()); END $$;
		ALTER DEFAULT PRIVILEGES FOR ROLE splitter REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
		ALTER TABLE shipments OWNER TO splitter; GRANT ALL ON shipments TO application`, server.Password))
	application := s.connect(strings.Replace(s.sourceURL, "//tablesplit:", "//application:", 1))
	s.sourceURL = strings.Replace(s.sourceURL, "//tablesplit:", "//splitter:", 1)
	s.openStores(server, "shipments", "account_id").start()
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.exec(application, "UPDATE shipments SET account_id = account_id + 1; DELETE FROM shipments WHERE false")
	s.exec(application, "SELECT "+s.getMetadata()+".check_key('1'); UPDATE shipments SET note = 'routed' WHERE account_id = 1")
	s.handOff(true)
	s.assertSQLState(application, "DELETE FROM shipments", pgroute.CodeWrongSide)
	s.exec(s.shards[0], "UPDATE shipments SET note = 'after cutover'")
	s.assertConverged()
	s.handOff(false)
	s.stopStreams()
	s.abortStores(s.total)
}

func TestUninstallRestoresTheSource(t *testing.T) {
	s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL); INSERT INTO orders (account_id) VALUES (1)")
	const objects = `SELECT concat_ws(' ', (SELECT count(*) FROM pg_trigger), (SELECT count(*) FROM pg_class), (SELECT count(*) FROM pg_proc),
		(SELECT count(*) FROM pg_namespace), (SELECT count(*) FROM pg_publication), (SELECT count(*) FROM pg_replication_slots WHERE database = current_database()),
		(SELECT max(seqmax) FROM pg_sequence), (SELECT relreplident::text || relfilenode || relnatts FROM pg_class WHERE relname = 'orders'))`
	source, shard := s.queryText(s.source, objects), s.queryText(s.shards[0], objects)
	s.start()
	s.stopStreams()
	s.abortStores(s.stores...)
	s.assertQuery(s.source, objects, source)
	s.assertQuery(s.shards[0], objects, shard)
	s.exec(s.source, "INSERT INTO orders (account_id) VALUES (2)")

	// A new split continues above what the search index remembers of the old one.
	remembered := change.NewState(change.NoLog, []int{0})
	remembered.Shards[0].Epoch, remembered.Cursors = 3, []change.Cursor{{Log: change.TotalLog, Position: 1001}}
	requireNoError(t, s.total.Prepare(s.ctx, []*change.State{remembered}))
	if state, err := s.total.GetState(s.ctx); err != nil || state.Head <= 1001 || state.Shards[0].Epoch != 3 {
		t.Fatalf("the state is %+v with error %v, expected a head above 1001 and shard 0 in epoch 3", state, err)
	}
	s.start().assertConverged()
}
