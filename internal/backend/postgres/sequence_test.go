package postgres_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
)

func TestIntegerSequencePastABillion(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL);
		ALTER SEQUENCE orders_id_seq RESTART 1500000000`)
	for range 2 {
		s.start().exec(s.source, "INSERT INTO orders (account_id) SELECT generate_series(1, 10)")
		s.handOff(true)
		for shard, pool := range s.shards {
			s.exec(
				pool,
				"INSERT INTO orders (account_id) SELECT $1 FROM generate_series(1, 10)",
				findShardKey(shard, 0),
			)
		}
		s.handOff(false)
		s.abort()
	}
	s.assertQuery(s.source, "SELECT count(DISTINCT id) FROM orders WHERE id >= 1500000000", "60")
}

func TestSequencesStayBelowALowerMaximum(t *testing.T) {
	s := newSplit(
		t,
		"orders",
		"account_id",
		`CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL, number bigserial);
		ALTER TABLE orders ALTER id TYPE bigint; ALTER SEQUENCE orders_number_seq MAXVALUE 999999`,
	)
	for range 2 {
		s.start().exec(s.source, "INSERT INTO orders (account_id) VALUES (1)")
		s.handOff(true)
		s.exec(s.shards[1], "INSERT INTO orders (account_id) VALUES ($1)", findShardKey(1, 0))
		s.assertQuery(
			s.shards[1],
			"SELECT max_value <= 999999 FROM pg_sequences WHERE sequencename = 'orders_number_seq'",
			"true",
		)
		s.handOff(false)
		s.abort()
	}
	s.assertQuery(s.source, "SELECT (count(DISTINCT id), count(DISTINCT number)) FROM orders", "(4,4)")
}

func TestEncodedSequenceValuesStayUniqueInLaterSplits(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE SEQUENCE codes; CREATE SEQUENCE numbers AS integer;
		CREATE TABLE orders (id bigserial PRIMARY KEY, account_id int NOT NULL,
			code text DEFAULT to_hex(nextval('codes')), number bigint DEFAULT -nextval('numbers'))`)
	for range 3 {
		s.start().handOff(true)
		s.exec(s.shards[0], "INSERT INTO orders (account_id) VALUES ($1)", findShardKey(0, 0))
		s.handOff(false)
		s.abort()
	}
	s.assertQuery(s.source, "SELECT (count(*), count(DISTINCT code), count(DISTINCT number)) FROM orders", "(3,3,3)")
}

func TestEncodedSequenceWithoutUnusedValuesIsRefused(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE SEQUENCE codes AS integer MAXVALUE 1073741823 START 500000000;
		CREATE TABLE orders (id bigint PRIMARY KEY, account_id int NOT NULL, code text DEFAULT to_hex(nextval('codes')))`)
	if err := s.stores[1].Prepare(s.ctx, nil); err == nil || !strings.Contains(err.Error(), "an earlier split") {
		t.Fatalf("got error %v, expected a refusal of sequence codes", err)
	}
}

func TestShardsFollowAChangedSequenceDefault(t *testing.T) {
	s := newSplit(t, "orders", "account_id", `CREATE SCHEMA counters; CREATE SEQUENCE counters."it's" AS integer;
		CREATE TABLE orders (id bigint PRIMARY KEY, account_id int NOT NULL, code text DEFAULT 'A' || nextval('counters."it''s"'))`).start()
	s.exec(s.source, `ALTER TABLE orders ALTER code SET DEFAULT 'B' || nextval('counters."it''s"'); ALTER SEQUENCE counters."it's" INCREMENT 5`)
	for _, store := range s.stores {
		s.waitUntil(func() error { return store.SynchronizeDefinition(s.ctx) })
	}
	s.handOff(true)
	s.exec(s.shards[0], "INSERT INTO orders SELECT generate_series(1, 2), $1", findShardKey(0, 0))
	s.assertQuery(s.shards[0], "SELECT string_agg(code, ' ' ORDER BY id) FROM orders", "B1073741824 B1073741829")
}

func TestCheckRefusesCutoverIfTheTableRejectsTheShardsValues(t *testing.T) {
	t.Parallel()
	for expected, setup := range map[string]string{
		"the bounds of the partitions": `CREATE TABLE orders (id bigserial PRIMARY KEY) PARTITION BY RANGE (id);
			CREATE TABLE first_orders PARTITION OF orders FOR VALUES FROM (0) TO (1000000)`,
		`constraint "orders_id_check"`: "CREATE TABLE orders (grams int CHECK (grams < 9), id bigserial PRIMARY KEY CHECK (id < 1e12))",
		"type public.short_id": `CREATE DOMAIN short_id AS bigint CHECK (VALUE < 1e12); CREATE SEQUENCE ids;
			CREATE TABLE orders (id short_id PRIMARY KEY DEFAULT nextval('ids'))`,
	} {
		t.Run(expected, func(t *testing.T) {
			s := newSplit(t, "orders", "id", setup)
			problems, err := s.total.Check(s.ctx)
			requireNoError(t, err)
			if !slices.ContainsFunc(problems, func(p catalog.Problem) bool { return p.BlocksCutover && strings.HasSuffix(p.Message, expected) }) {
				t.Fatalf("the problems are %v, expected one with %s", problems, expected)
			}
			s.start().waitForCutoverRefusal(expected)
		})
	}
}

func TestHighExplicitValueDoesNotExhaustAShardsSequence(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TABLE orders (id serial PRIMARY KEY); INSERT INTO orders VALUES (2147483000)").start()
	s.assertQuery(s.shards[1], "SELECT (min_value, max_value) FROM pg_sequences WHERE sequencename = 'orders_id_seq'", "(1610612735,2147482999)")
}

func TestTriggerThatNamesASequenceOfAnotherSchemaBlocksCutover(t *testing.T) {
	s := newSplit(t, "orders", "id", `CREATE SCHEMA counters; CREATE SEQUENCE counters.ids;
		CREATE TABLE orders (id bigint PRIMARY KEY, number bigint DEFAULT nextval('counters.ids'));
		CREATE FUNCTION set_number() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.number = nextval('counters.ids'); RETURN NEW; END$$;
		CREATE TRIGGER set_number BEFORE INSERT ON orders FOR EACH ROW EXECUTE FUNCTION set_number()`).start()
	s.waitForCutoverRefusal("counters")
}

func TestSmallSequenceOfTwoSplitTablesBlocksCutover(t *testing.T) {
	s := newSplit(t, "orders", "id", `CREATE TABLE orders (id serial PRIMARY KEY);
		CREATE TABLE quotes (id int PRIMARY KEY DEFAULT nextval('orders_id_seq'))`)
	other := (&split{T: t, ctx: s.ctx, sourceURL: s.sourceURL}).openStores(requireServer(t, getSharedServer), "quotes", "id")
	requireNoError(t, other.total.Prepare(s.ctx, nil))
	s.start().waitForCutoverRefusal("also fills the split table")
}

func TestShardsGetAnOwnedSequenceThatNoDefaultCalls(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TABLE orders (id int PRIMARY KEY); CREATE SEQUENCE order_ids OWNED BY orders.id").start()
	s.handOff(true)
	s.assertQuery(s.shards[0], "SELECT nextval('order_ids')", "1073741824")
}

func TestExhaustedSequenceThatNoDefaultCallsIsIgnored(t *testing.T) {
	s := newSplit(t, "orders", "id", `CREATE TABLE orders (id serial PRIMARY KEY); SELECT setval('orders_id_seq', 2147483647);
		ALTER TABLE orders ALTER id DROP DEFAULT, ALTER id TYPE bigint`)
	problems, err := s.total.Check(s.ctx)
	if err != nil || strings.Contains(fmt.Sprint(problems), "orders_id_seq") {
		t.Fatalf("Check returned %v and error %v, expected no problem with the sequence", problems, err)
	}
	s.start().handOff(true)
}

func TestUndividedSequenceThatNoDefaultCallsBlocksOnlyCutover(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"INCREMENT -1", "MAXVALUE 9999 CYCLE", "MAXVALUE 1000000 START 900000"} {
		t.Run(options, func(t *testing.T) {
			s := newSplit(t, "orders", "id", "CREATE TABLE orders (id int PRIMARY KEY); CREATE SEQUENCE ids OWNED BY orders.id "+options)
			problems, err := s.total.Check(s.ctx)
			if err != nil || slices.ContainsFunc(problems, func(p catalog.Problem) bool { return p.IsBlocking && strings.Contains(p.Message, "ids") }) {
				t.Fatalf("Check returned %v and error %v, expected the sequence not to block the start", problems, err)
			}
			s.start().waitForCutoverRefusal("the shards do not get sequence")
			s.exec(s.source, "ALTER SEQUENCE ids OWNED BY NONE")
			s.handOff(true)
		})
	}
}
