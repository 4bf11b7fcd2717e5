package postgres_test

import (
	"fmt"
	"testing"
)

func TestExistingShardsGetAnOwnedSequenceBeforeTheCutover(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TABLE orders (id bigint PRIMARY KEY)").start()
	s.exec(s.source, "CREATE SEQUENCE order_ids OWNED BY orders.id; GRANT USAGE ON order_ids TO PUBLIC")
	s.waitForCutoverRefusal(`lacks sequence "order_ids"`)
	s.synchronizeShards()
	s.handOff(true)
	const limit = 1 << 52
	s.assertQuery(s.source, "SELECT max_value FROM pg_sequences WHERE sequencename = 'order_ids' AND schemaname = 'public'", fmt.Sprint(limit))
	for shard, pool := range s.shards {
		s.assertQuery(pool, "SELECT nextval('order_ids')", fmt.Sprint(limit+1+shard*(limit/len(s.shards))))
		s.assertQuery(pool, "SELECT has_sequence_privilege('public', 'order_ids', 'USAGE')", "true")
	}
}

func TestCutoverIsRefusedWhileASequenceOfTheSourceLacksItsLimit(t *testing.T) {
	s := newSplit(t, "orders", "id", "CREATE TABLE orders (id serial PRIMARY KEY)").start()
	s.exec(s.source, "ALTER SEQUENCE orders_id_seq NO MAXVALUE")
	s.waitForCutoverRefusal("orders_id_seq can issue too")
	s.exec(s.source, "ALTER SEQUENCE orders_id_seq MAXVALUE 1073741823")
	s.handOff(true)
}
