package postgres_test

import (
	"strings"
	"testing"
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
