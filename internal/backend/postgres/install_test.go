package postgres_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

func TestNameWithTheScriptsDollarQuoteStaysAName(t *testing.T) {
	s := newSplit(t, "mail$body$parts", "key$body$", `CREATE TABLE mail$body$parts (id serial PRIMARY KEY, key$body$ int NOT NULL);
		INSERT INTO mail$body$parts VALUES (1, 1)`).start()
	s.handOff(true)
	s.assertConverged()
	s.handOff(false)
	s.abort()
	s.assertQuery(s.source, "SELECT relreplident FROM pg_class WHERE relname = 'mail$body$parts'", "d")
}

func TestMetadataIgnoresDefaultPrivileges(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	setup := shipmentsSetup
	for _, class := range []string{"TABLES", "SEQUENCES", "FUNCTIONS", "SCHEMAS"} {
		setup += "; ALTER DEFAULT PRIVILEGES GRANT ALL ON " + class + " TO PUBLIC, " + role
	}
	s := newSplit(t, "shipments", "account_id", setup+"; GRANT ALL ON shipments TO "+role)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	application := s.connect(replaceUser(s.sourceURL, role))
	for _, statement := range []string{"TABLE META.held_row", "UPDATE META.ownership SET is_owner = false",
		"SELECT setval('META.ownership_token', 1)", "SELECT META.drain_writers(NULL)", "CREATE TABLE META.other ()"} {
		s.assertSQLState(application, strings.ReplaceAll(statement, "META", s.getMetadata()), "42501")
	}
	s.exec(application, buildUpdate(0, "unrouted")+"; "+s.buildKeyCheck(0)+"; TABLE "+s.getMetadata()+".route")
}

func TestAbortRunsNoSQLThatAnotherRoleHasStored(t *testing.T) {
	s := newShipmentsSplit(t)
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.exec(s.source, fmt.Sprintf(`UPDATE %[1]s.store SET undo = undo || text 'ALTER TABLE IF EXISTS shipments REPLICA IDENTITY FULL; CREATE TABLE injected ()';
		INSERT INTO %[1]s.relaxed_constraint VALUES ('shipments', 'key', 'CHECK (true); CREATE TABLE injected_too () --', true)`, s.getMetadata()))
	requireNoError(t, s.total.Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1}))
	if err := s.total.Uninstall(s.ctx); !failure.Is(err, failure.Halted) {
		t.Fatalf("Uninstall returned error %v, expected Halted", err)
	}
	s.exec(s.source, "DELETE FROM "+s.getMetadata()+".relaxed_constraint")
	requireNoError(t, s.total.Uninstall(s.ctx))
	s.assertQuery(s.source, "SELECT count(*) FROM pg_class WHERE relname LIKE 'injected%'", "0")
}

// The table needs another replica identity, and so its lock, besides those of the sequence and the metadata.
func TestStartAndAbortSucceedWhateverTheLockOrderOfTheWriters(t *testing.T) {
	t.Parallel()
	const lockTable, lockSequence = "UPDATE orders SET account_id = 1", "SELECT nextval('orders_id_seq')"
	const lockMetadata = "DO $$ BEGIN PERFORM META.check_key('1'); EXCEPTION WHEN OTHERS THEN END $$"
	for name, locks := range map[string][]string{
		"table first": {lockTable, lockSequence}, "sequence first": {lockSequence, lockTable}, "routed": {lockMetadata, lockTable},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id bigserial PRIMARY KEY, account_id int NOT NULL)")
			statements := strings.ReplaceAll(strings.Join(locks, "; SELECT pg_sleep(0.02); "), "META", s.getMetadata())
			var writers errgroup.Group
			for range 3 {
				writers.Go(func() (err error) {
					for err == nil && t.Context().Err() == nil {
						_, err = s.source.Exec(s.ctx, statements)
					}
					return err
				})
			}
			t.Cleanup(func() { requireNoError(t, writers.Wait()) })
			s.waitForQuery(s.source, lockWaiterQuery+"'PgSleep'", "true")
			s.waitUntil(func() error { return s.total.PrepareHandoff(s.ctx) })
			const readLimit = "SELECT max_value FROM pg_sequences WHERE sequencename = 'orders_id_seq'"
			s.assertQuery(s.source, readLimit, fmt.Sprint(1<<52))
			s.waitUntil(func() error { return s.total.Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1}) })
			s.waitUntil(func() error { return s.total.Uninstall(s.ctx) })
			s.assertQuery(s.source, readLimit, fmt.Sprint(math.MaxInt64))
		})
	}
}

func TestInstallationNeverNeedsTheLocksOfTableAndSequenceAtOnce(t *testing.T) {
	s := newSplit(t, "orders", "account_id", "CREATE TABLE orders (id bigserial PRIMARY KEY, account_id int NOT NULL)")
	sequenceUser := s.begin(s.source, "SELECT nextval('orders_id_seq')")
	s.assertErrorContains(s.total.Prepare(s.ctx, nil), "lock timeout")
	s.begin(s.source, "UPDATE orders SET account_id = 1")
	requireNoError(t, sequenceUser.Commit(s.ctx))
	s.waitUntil(func() error { return s.stores[1].Prepare(s.ctx, nil) })
	s.assertQuery(s.source, "SELECT max_value FROM pg_sequences WHERE sequencename = 'orders_id_seq'", fmt.Sprint(1<<52))
}

func TestAbortKeepsTheUsersLaterChanges(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TABLE orders (id serial PRIMARY KEY)")
	s.waitUntil(func() error { return s.total.Prepare(s.ctx, nil) })
	s.exec(s.source, "ALTER TABLE orders REPLICA IDENTITY FULL; ALTER SEQUENCE orders_id_seq AS bigint NO MAXVALUE")
	s.abortStores(s.total)
	s.assertQuery(s.source, "SELECT relreplident FROM pg_class WHERE relname = 'orders'", "f")
	s.assertQuery(s.source, "SELECT max_value FROM pg_sequences WHERE sequencename = 'orders_id_seq'", fmt.Sprint(math.MaxInt64))
}

func TestAbortSucceedsWithoutTheIndexOfTheOriginalIdentity(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+
		"; CREATE UNIQUE INDEX identity ON shipments (shipment_id); ALTER TABLE shipments REPLICA IDENTITY USING INDEX identity")
	requireNoError(t, s.total.PrepareHandoff(s.ctx))
	s.exec(s.source, "DROP INDEX identity")
	s.abortStores(s.total)
}

func TestSecondSplitDoesNotUseTheTypesOfTheFirst(t *testing.T) {
	s := newSplit(t, "loads", "id", `CREATE TYPE status AS ENUM ('booked', 'cancelled'); CREATE DOMAIN amount AS int;
		CREATE FUNCTION is_positive(amount) RETURNS bool IMMUTABLE RETURN $1 > 0; CREATE DOMAIN price AS amount CHECK (is_positive(VALUE));
		CREATE TABLE loads (id int PRIMARY KEY, status status, price price)`).start()
	s.exec(s.shards[1], "CREATE TABLE own (status status)")
	s.abort()
	const countTypes = "SELECT count(*) FROM pg_type WHERE typname IN ('status', 'amount', 'price')"
	s.assertQuery(s.shards[0], countTypes, "0")
	s.assertQuery(s.shards[1], countTypes, "3")
	s.exec(s.source, "ALTER TYPE status RENAME VALUE 'cancelled' TO 'canceled'")
	s.start().waitForCutoverRefusal("has value 'cancelled' of type public.status")
}

func TestShardHasTheOwnerThatRowSecurityExempts(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	owner, role := server.createRole(t, ""), server.createRole(t, "REPLICATION")
	s := newSource(t, server, shipmentsSetup+fmt.Sprintf(`; ALTER TABLE shipments OWNER TO %[1]s, ENABLE ROW LEVEL SECURITY;
		GRANT %[1]s TO %[2]s; GRANT SET ON PARAMETER session_replication_role TO %[2]s`, owner, role))
	requireNoError(t, server.Exec(s.ctx, "postgres", "CREATE DATABASE shard_0", "CREATE DATABASE shard_1"))
	s.shards = append(s.shards, s.connect(server.GetURL("shard_0")), s.connect(server.GetURL("shard_1")))
	for _, pool := range append(s.shards, s.source) {
		s.exec(pool, fmt.Sprintf("GRANT CREATE ON DATABASE %s TO %s; GRANT CREATE ON SCHEMA public TO %[2]s",
			s.queryText(pool, "current_database()"), role))
	}
	s.sourceURL = replaceUser(s.sourceURL, role)
	cluster := s.openCluster(strings.Replace(replaceUser(server.GetURL("shard_0"), role), "shard_0", "shard_{shard}", 1), shardCount)
	s.assertFailures(cluster)
	s.start().waitForQuery(s.shards[0], "SELECT is_loaded FROM "+s.getMetadata()+".store", "true")
	s.assertQuery(s.shards[0], "SELECT relowner::regrole FROM pg_class WHERE relname = 'shipments'", owner)
	s.exec(s.shards[0], "ALTER TABLE shipments OWNER TO "+role)
	s.waitForCutoverRefusal("does not own the table")
}

func TestRetiredSplitCreatesNoSlot(t *testing.T) {
	t.Parallel()
	server := requireServer(t, getSharedServer)
	s, shardsURL := newSource(t, server, shipmentsSetup), server.createDatabase(t)
	cluster := s.openCluster(shardsURL, shardCount)
	s.start().handOff(true)
	s.stopStreams()
	for _, store := range s.stores {
		requireNoError(t, store.Reset(s.ctx, &change.Reset{Action: change.ActionFinish, Generation: 1}))
	}
	requireNoError(t, cluster.Retire(s.ctx))
	for _, store := range s.stores {
		if err := store.Retain(s.ctx, 0); !failure.Is(err, failure.Halted) {
			t.Fatalf("Retain returned error %v, expected Halted", err)
		}
	}
	for _, side := range []database{s.source, s.connect(shardsURL)} {
		s.assertQuery(side, "SELECT count(*) FROM pg_replication_slots WHERE database = current_database()", "0")
	}
}
