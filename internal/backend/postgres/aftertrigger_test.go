package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

// Only shard 0 is cut over. For a note that is an account, the trigger updates that account's rows.
func TestAfterTriggerOfASinkStopsTheStreamOnlyIfItWritesTheTable(t *testing.T) {
	t.Parallel()
	for name, writtenShard := range map[string]int{"replicated row": 0, "row of the write side": 1} {
		t.Run(name, func(t *testing.T) {
			s := newShipmentsSplit(t).start()
			s.waitUntil(func() error {
				request := handoff.Request{ToShards: true, Shards: []int{0}, RelaxConstraints: true}
				_, err := handoff.Run(s.ctx, s.topology, request)
				return err
			})
			s.exec(s.source, `CREATE TABLE change_log (operation text);
				CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
					INSERT INTO public.change_log VALUES (TG_OP);
					IF NEW.note ~ '^\d+$' THEN
						UPDATE public.shipments SET note = 'nested' WHERE account_id = NEW.note::int;
					END IF;
					RETURN NULL;
				END $$;
				CREATE TRIGGER log_change AFTER INSERT OR UPDATE OR DELETE ON shipments
					FOR EACH ROW EXECUTE FUNCTION log_change();
				ALTER TABLE shipments ENABLE ALWAYS TRIGGER log_change`)
			s.exec(s.shards[0], "UPDATE shipments SET note = 'updated'")
			s.waitUntilShardsEqualSource()
			s.assertQuery(s.source, "SELECT count(*) FROM change_log",
				s.queryText(s.shards[0], "SELECT count(*) FROM shipments"))

			s.exec(s.shards[0], "UPDATE shipments SET note = $1", fmt.Sprint(findShardKey(writtenShard, 0)))
			s.waitForMessage(0, []string{"is not the write side", "ENABLE TRIGGER log_change"}[writtenShard])
			s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'nested'", "0")
			s.exec(s.source, "DROP TRIGGER log_change ON shipments")
			s.assertConverged()
		})
	}
}
