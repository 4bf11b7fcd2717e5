package postgres_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

const allForeignKeys = "inbound true, outbound true, recursive true"

var relaxingCutover = handoff.Request{ToShards: true, RelaxConstraints: true}

func (s *split) assertErrorContains(err error, expected string) {
	s.Helper()
	if !strings.Contains(fmt.Sprint(err), expected) {
		s.Fatalf("got error %v, expected one with %q", err, expected)
	}
}

func TestCutoverDropsNoKeyThatTheRoleCannotRestore(t *testing.T) {
	t.Parallel()
	server := newPrivateServer(t)
	role := server.createRole(t, "REPLICATION")
	s := newSource(t, server, constrainedSetup).openStores(server, "orders", "account_id")
	s.exec(s.source, fmt.Sprintf(`ALTER TABLE orders OWNER TO %[1]s; ALTER TABLE items OWNER TO %[1]s; GRANT CREATE ON DATABASE %s TO %[1]s;
		GRANT SET ON PARAMETER session_replication_role TO %[1]s`, role, s.queryText(s.source, "current_database()")))
	s.sourceURL = replaceUser(s.sourceURL, role)
	s.assertErrorContains(s.replaceStores().total.CheckHandoff(s.ctx, relaxingCutover), "GRANT REFERENCES ON public.accounts TO "+role)
	s.assertQuery(s.source, foreignKeysQuery, allForeignKeys)
}

func TestAbortWaitsUntilItCanRestoreEveryKey(t *testing.T) {
	s := newSplit(t, "orders", "account_id", constrainedSetup+"; COMMENT ON CONSTRAINT outbound ON orders IS 'the payer'")
	requireNoError(t, s.total.CheckHandoff(s.ctx, relaxingCutover))
	s.exec(s.source, "ALTER TABLE accounts RENAME TO customers")
	requireNoError(t, s.total.Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1}))
	s.assertErrorContains(s.total.Uninstall(s.ctx), `ADD CONSTRAINT "outbound"`)
	s.exec(s.source, "ALTER TABLE customers RENAME TO accounts")
	requireNoError(t, s.total.Uninstall(s.ctx))
	s.assertQuery(s.source, foreignKeysQuery, allForeignKeys)
	s.assertQuery(s.source, "SELECT obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname = 'outbound'", "the payer")
}

func TestDelayedCutoverChangesNothingAfterAnAbort(t *testing.T) {
	s := newSplit(t, "orders", "account_id", constrainedSetup)
	s.waitUntil(func() error { return s.total.Prepare(s.ctx, nil) })
	requireNoError(t, s.total.Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1}))
	s.assertErrorContains(s.total.CheckHandoff(s.ctx, relaxingCutover), "in no split")
	s.assertErrorContains(s.total.PrepareHandoff(s.ctx), "in no split")
	s.assertQuery(s.source, foreignKeysQuery, allForeignKeys)
}

func TestCutoverThatMovesNoShardKeepsTheForeignKeys(t *testing.T) {
	s, record := newSplit(t, "orders", "account_id", constrainedSetup), &epochRecord{}
	record.isDown.Store(true)
	s.total.SetEpochRecord(record)
	s.start()
	report, failed := s.begin(s.source, "TABLE accounts"), make(chan error, 1)
	go func() {
		var err error
		for s.ctx.Err() == nil && !strings.Contains(fmt.Sprint(err), errRecordDown.Error()) {
			_, err = handoff.Run(s.ctx, s.topology, relaxingCutover)
		}
		failed <- err
	}()
	s.waitForQuery(s.source, "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'accounts'::regclass AND NOT granted", "true")
	s.assertQuery(s.source, foreignKeysQuery, allForeignKeys)
	requireNoError(t, report.Commit(s.ctx))
	s.assertErrorContains(<-failed, errRecordDown.Error())
	s.assertQuery(s.source, foreignKeysQuery, allForeignKeys)
}

func TestAbortDoesNotAddAKeyThatTheUserHasDropped(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOff(true)
	s.exec(s.source, "CREATE TABLE events (shipment_id bigint CONSTRAINT parent REFERENCES shipments)")
	s.handOff(false)
	s.exec(s.source, "ALTER TABLE events DROP CONSTRAINT parent")
	s.abort()
	s.assertQuery(s.source, foreignKeysQuery, "")
}

// The event trigger refuses what PostgreSQL 16 and 17 do.
func TestAbortRestoresTheKeyOfAPartitionedTable(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`;
		CREATE TABLE events (shipment_id bigint CONSTRAINT parent REFERENCES shipments) PARTITION BY LIST (shipment_id);
		CREATE TABLE partition PARTITION OF events DEFAULT;
		CREATE FUNCTION refuse() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
			IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = 'public.events'::regclass AND NOT convalidated) THEN
				RAISE wrong_object_type;
			END IF; END $$;
		CREATE EVENT TRIGGER refuse ON ddl_command_end EXECUTE FUNCTION refuse()`)
	requireNoError(t, s.total.CheckHandoff(s.ctx, relaxingCutover))
	s.assertQuery(s.source, foreignKeysQuery, "")
	s.exec(s.source, "INSERT INTO events VALUES (1000)")
	requireNoError(t, s.total.Reset(s.ctx, &change.Reset{Action: change.ActionStop, Generation: 1}))
	if err := s.total.Uninstall(s.ctx); err == nil || !strings.Contains(err.Error(), "ADD CONSTRAINT") || strings.Contains(err.Error(), "NOT VALID") {
		t.Fatalf("Uninstall returned error %v with an orphan row, expected an ADD CONSTRAINT without NOT VALID", err)
	}
	s.exec(s.source, "DELETE FROM events")
	requireNoError(t, s.total.Uninstall(s.ctx))
	s.assertQuery(s.source, foreignKeysQuery, "parent true, parent true")
}
