package postgres_test

import (
	"testing"

	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// No extension that PostgreSQL ships has such a table, so the test gives one to citext on each side.
func TestCutoverIsRefusedWhileAShardLacksRowsOfAnExtensionsTable(t *testing.T) {
	const addTable = `CREATE TABLE public.units (id int); INSERT INTO public.units VALUES (1); ALTER EXTENSION citext ADD TABLE public.units;
		UPDATE pg_extension SET extconfig = ARRAY['public.units'::regclass::oid], extcondition = '{WHERE id > 1}' WHERE extname = 'citext'`
	s := newSplit(t, "parcels", "id", "CREATE EXTENSION citext; CREATE TABLE parcels (id int PRIMARY KEY, label citext)").start()
	s.exec(s.source, addTable+"; INSERT INTO units VALUES (2)")
	for _, shard := range s.shards {
		s.exec(shard, addTable)
	}
	s.waitForCutoverRefusal("extension's table public.units")
	for _, shard := range s.shards {
		s.exec(shard, "INSERT INTO public.units VALUES (2), (3)")
	}
	s.runCutover(handoff.Request{})
}
