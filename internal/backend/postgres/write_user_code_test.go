package postgres_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/rowapi"
	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

const parcelsWithLogSetup = `
CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL, note text);
INSERT INTO parcels SELECT n, 1 FROM generate_series(101, 110) n;
CREATE TABLE calls (transaction_id xid8, row_count int, settings text);
CREATE FUNCTION record_call() RETURNS text LANGUAGE sql AS $$
	INSERT INTO calls SELECT pg_current_xact_id(), count(*), concat_ws(' ', current_setting('enable_hashjoin'),
		current_setting('enable_sort'), current_setting('plan_cache_mode'), current_setting('lock_timeout'),
		current_setting('transaction_isolation')) FROM parcels RETURNING 'recorded' $$;
CREATE FUNCTION record_trigger_call() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM record_call(); RETURN NULL; END';`

var firstAccount = columnValues{"account_id": 1}

func (s *split) setDatabaseDefault(setting string) {
	s.exec(s.source, "ALTER DATABASE "+s.source.Config().ConnConfig.Database+" SET "+setting)
}

func TestUserCodeSeesOneRequestAndTheDatabasesSettings(t *testing.T) {
	t.Parallel()
	const insertTrigger = "CREATE TRIGGER record AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION record_trigger_call()"
	for name, test := range map[string]struct {
		setup, isolation string
		isDelete         bool
	}{
		"trigger":      {insertTrigger, "read committed", false},
		"serializable": {insertTrigger, "serializable", false},
		"default":      {"ALTER TABLE parcels ALTER note SET DEFAULT record_call()", "read committed", false},
		"cascade": {`CREATE TABLE scans (parcel_id int REFERENCES parcels ON DELETE CASCADE); INSERT INTO scans SELECT id FROM parcels;
			CREATE TRIGGER record AFTER DELETE ON scans FOR EACH ROW EXECUTE FUNCTION record_trigger_call()`, "repeatable read", true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSplit(t, "parcels", "account_id", parcelsWithLogSetup+test.setup)
			s.setDatabaseDefault("enable_sort = off")
			s.setDatabaseDefault("default_transaction_isolation = '" + test.isolation + "'")
			s.start()
			var writes []*change.Write
			for id := 1; id <= 5; id++ {
				if test.isDelete {
					writes = append(writes, s.newWrite(change.OperationDelete, 100+id, firstAccount))
				} else {
					writes = append(writes, s.newPut(id, firstAccount))
				}
			}
			s.assertGroupCodes(writes, 0, 0, 0, 0, 0)
			s.assertQuery(s.source, "SELECT (count(DISTINCT transaction_id), count(DISTINCT row_count)) FROM calls", "(5,5)")
			if put := s.newPut(6, firstAccount); !test.isDelete {
				row := change.Row{Key: put.Key, Value: put.Value, OmittedColumns: put.OmittedColumns}
				requireNoError(t, s.total.WriteBatch(s.ctx, &change.WriteBatch{Rows: []change.Row{row}}))
			}
			s.assertQuery(s.source, "SELECT string_agg(DISTINCT settings, ', ') FROM calls", "on off auto 0 "+test.isolation)
			s.assertConverged()
		})
	}
}

func TestTriggerCannotCatchTheEndOfALockWait(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL);
		CREATE TABLE totals AS SELECT n AS account_id, 0 AS parcel_count FROM generate_series(1, 100) n;
		CREATE FUNCTION count_parcel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			UPDATE totals SET parcel_count = parcel_count + 1 WHERE account_id = NEW.account_id; RETURN NULL;
		EXCEPTION WHEN OTHERS OR query_canceled THEN RETURN NULL; END $$;
		CREATE TRIGGER count_parcel AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION count_parcel()`)
	holder := s.begin(s.source, "SELECT FROM totals WHERE account_id = 1 FOR UPDATE")
	s.assertWriteCode(s.newPut(1, firstAccount), failure.Unavailable)
	s.assertQuery(s.source, "SELECT count(*) FROM parcels", "0")
	requireNoError(t, holder.Rollback(s.ctx))
	s.assertWriteCode(s.newPut(1, firstAccount), 0)
	s.assertQuery(s.source, "SELECT sum(parcel_count) FROM totals", "1")
}

func TestSlowTriggerDelaysNoOtherShardKey(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", `CREATE TABLE parcels (id int PRIMARY KEY, account_id int NOT NULL);
		CREATE TABLE signals (account_id int);
		CREATE FUNCTION await_signal() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			WHILE NEW.id = 1 AND NOT EXISTS (TABLE signals) LOOP PERFORM pg_sleep(0.01); END LOOP; RETURN NULL; END $$;
		CREATE TRIGGER await_signal AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION await_signal()`)
	slowAccount := findShardKey(0, 1)
	finished := make(chan error, 1)
	s.total.WriteAsync(s.newPut(1, columnValues{"account_id": slowAccount}), func(_ change.WriteResult, err error) { finished <- err })
	s.waitForResult(s.source, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND wait_event = 'PgSleep'", "1")
	_, err := s.total.Write(s.ctx, s.newPut(2, columnValues{"account_id": findShardKey(0, slowAccount+1)}))
	s.exec(s.source, "INSERT INTO signals VALUES (1)")
	requireNoError(t, errors.Join(err, <-finished))
}

func TestReplacementMayOmitAnIdentityColumn(t *testing.T) {
	s := newSplit(t, "parcels", "id", `CREATE TABLE parcels (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, note text);
		INSERT INTO parcels (id) VALUES (1)`)
	replacement := s.newPatch(1, columnValues{"number": nil, "note": "new"})
	replacement.OmittedColumns = []int{1}
	s.assertWriteCode(replacement, 0)
	s.assertQuery(s.source, "SELECT parcels FROM parcels", "(1,1,new)")
}

func TestSerializableWriteThatWaitsForALockLeavesTheCommitLockFree(t *testing.T) {
	s := newSplit(t, "parcels", "account_id", parcelsWithLogSetup+`ALTER TABLE parcels ALTER note SET DEFAULT record_call();
		CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1); ALTER TABLE parcels ADD FOREIGN KEY (account_id) REFERENCES accounts`)
	s.setDatabaseDefault("default_transaction_isolation = serializable")
	s.assertWriteCode(s.newPut(1, firstAccount), 0)
	holder := s.begin(s.source, "SELECT FROM accounts FOR UPDATE")
	finished := make(chan error, 1)
	go func() {
		err := error(failure.New(failure.Unavailable, "the write was not sent"))
		for failure.IsTransient(err) && s.ctx.Err() == nil {
			_, err = s.total.Write(s.ctx, s.newPut(2, firstAccount))
		}
		finished <- err
	}()
	s.waitForResult(s.source, fmt.Sprintf(`WITH locks AS MATERIALIZED (SELECT * FROM pg_locks JOIN pg_stat_activity USING (pid)
			WHERE datname = current_database())
		SELECT count(*) > 0 FROM locks WHERE locktype = 'transactionid' AND NOT granted
			AND NOT EXISTS (SELECT FROM locks WHERE locktype = 'advisory' AND objid = %d)`, meta.CommitLock), "true")
	requireNoError(t, errors.Join(holder.Rollback(s.ctx), <-finished))
}

func TestTriggersOfPrepareAndOfATimestampAreNoUserCode(t *testing.T) {
	s := newOrderSplit(t, `CREATE TABLE orders (id int PRIMARY KEY, account_id int NOT NULL, updated_at timestamptz);
		CREATE TABLE items (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders ON DELETE CASCADE)`, "items:")
	s.addShardKeys()
	query := strings.ReplaceAll(rowapi.TriggerStatusQuery, "$1", "'orders'::regclass")
	for statements, expected := range map[string]bool{
		"NEW.updated_at = now();":                                      false,
		`new."updated_at" := CURRENT_TIMESTAMP ;`:                      false,
		"NEW.updated_at = now(); DELETE FROM items;":                   true,
		"NEW.updated_at = (SELECT max(updated_at) FROM orders);":       true,
		"NEW.updated_at = now() + (SELECT '1s'::interval FROM items);": true,
	} {
		s.exec(s.source, `CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
			BEGIN `+statements+`
			RETURN NEW; END; $$;
			CREATE OR REPLACE TRIGGER touch BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION touch()`)
		var hasUserCode bool
		requireNoError(t, s.source.QueryRow(s.ctx, query).Scan(nil, &hasUserCode, nil))
		if hasUserCode != expected {
			t.Errorf("hasUserCode is %t for %q, expected %t", hasUserCode, statements, expected)
		}
	}
}
