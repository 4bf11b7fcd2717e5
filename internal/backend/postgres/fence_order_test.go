package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/pgroute"
)

func TestWrongSideRefusesAWriteBeforeItsOutdatedRowsCan(t *testing.T) {
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+`; ALTER TABLE shipments ADD CHECK (note <> 'constraint');
		CREATE FUNCTION reject() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE $$rejected$$; END';
		CREATE TRIGGER a_rejection BEFORE UPDATE ON shipments FOR EACH ROW WHEN (NEW.note = 'trigger') EXECUTE FUNCTION reject()`).start()
	insert := fmt.Sprintf("INSERT INTO shipments VALUES (%d, %[1]d)", findShardKey(0, 1))
	statements := []string{insert, buildUpdate(0, "constraint"), buildUpdate(0, "trigger"),
		fmt.Sprintf("INSERT INTO shipments VALUES (1000, %d, 'constraint')", findShardKey(0, 1))}
	assertRefused := func(side database, expected string) {
		t.Helper()
		for _, statement := range statements {
			s.assertSQLState(side, statement, expected)
		}
	}
	s.handOffShard(0, true)
	// These transactions are routed to shard 1, and their row conflicts with the source's copy of a row of shard 0.
	s.assertSQLState(s.source, s.route(insert), pgroute.CodeWrongSide)
	s.assertSQLState(s.source, s.route(insert+" ON CONFLICT DO NOTHING"), pgroute.CodeWrongSide)
	statements = append(statements, "UPDATE shipments SET note = note::int")
	assertRefused(s.source, pgroute.CodeUnrouted)
	s.handOff(true)
	assertRefused(s.source, pgroute.CodeWrongSide)
	s.handOff(false)
	assertRefused(s.shards[0], pgroute.CodeWrongSide)
	s.assertSQLState(s.source, insert, "23505")
}

// A statement that held a row without the drain lock could wait behind a handoff that waits for the row's next writer.
func TestStatementTakesTheDrainLockBeforeItsRow(t *testing.T) {
	s := newShipmentsSplit(t).start()
	for _, side := range append(s.shards[:1:1], s.source) {
		s.handOff(side != s.source)
		holder, updated := s.begin(side, buildUpdate(0, "first")), make(chan error, 1)
		go func() {
			_, err := side.Exec(s.ctx, buildUpdate(0, "second"))
			updated <- err
		}()
		const isWaiter = "'transactionid' AND query LIKE 'UPDATE shipments%'"
		s.waitForQuery(side, lockWaiterQuery+isWaiter, "true")
		s.assertQuery(side, lockWaiterQuery+isWaiter+" AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory')", "true")
		requireNoError(t, holder.Commit(s.ctx))
		requireNoError(t, <-updated)
	}
}

func (s *split) buildKeyCheck(shard int) string {
	return fmt.Sprintf("SELECT %s.check_key('%d')", s.getMetadata(), findShardKey(shard, 0))
}

func TestReadOnlyTransactionIsRouted(t *testing.T) {
	s := newShipmentsSplit(t).start()
	var stale []database
	for _, level := range []string{"REPEATABLE READ", "SERIALIZABLE"} {
		setMode := "SET TRANSACTION ISOLATION LEVEL " + level + ", READ ONLY; "
		s.exec(s.source, setMode+s.buildKeyCheck(0))
		stale = append(stale, s.begin(s.source, setMode+"SELECT 1"))
	}
	s.handOff(true)
	for _, tx := range stale {
		s.assertSQLState(tx, s.buildKeyCheck(0), "40001")
	}
}

func TestTransactionsThatPassAnExpiredFenceDoNotDelayItsAbort(t *testing.T) {
	s := newShipmentsSplit(t)
	var owners []change.Ownership
	s.waitUntil(func() (err error) { owners, err = s.total.Handoff(s.ctx, fenceStep); return err })
	s.waitForSQLState(s.source, "SET TRANSACTION READ ONLY; "+s.buildKeyCheck(0), "")
	s.begin(s.source, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "+s.buildKeyCheck(0))
	s.exec(s.source, "SELECT FROM "+s.getMetadata()+".ownership FOR UPDATE NOWAIT")
	if owner := s.commitStep(change.RecordAbort, owners[0]); owner.Fence != 0 {
		t.Fatalf("the ownership is %+v, expected no fence", owner)
	}
}

func TestShardKeyCannotChangeWithThePartition(t *testing.T) {
	s := newSplit(t, "loads", "account", `CREATE TABLE loads (id int PRIMARY KEY, account int NOT NULL) PARTITION BY LIST (id);
		CREATE TABLE first PARTITION OF loads FOR VALUES IN (1); CREATE TABLE second PARTITION OF loads DEFAULT`).start()
	s.handOff(true)
	account := findShardKey(0, 0)
	s.exec(s.shards[0], "INSERT INTO loads VALUES (1, $1)", account)
	s.assertSQLState(s.shards[0], fmt.Sprint("UPDATE loads SET id = 2, account = ", findShardKey(0, account+1)), pgroute.CodeShardKeyChange)
	s.exec(s.shards[0], "UPDATE loads SET id = 2")
}

func TestStatementThatSpansShardKeysFailsAfterAPartialCutover(t *testing.T) {
	s, account := newShipmentsSplit(t).start(), findShardKey(1, 0)
	s.handOffShard(0, true)
	s.stopStreams()
	s.exec(s.source, s.route(fmt.Sprintf("INSERT INTO shipments VALUES (1000, %d, 'new'), (1001, %d, 'new')",
		account, findShardKey(1, account+1))))
	s.exec(s.shards[0], "INSERT INTO shipments VALUES (1002, $1, 'new')", findShardKey(0, 0))
	const updateNewRows = "UPDATE shipments SET note = 'seen' WHERE note = 'new'"
	s.assertSQLState(s.source, updateNewRows, pgroute.CodeUnrouted)
	s.exec(s.source, s.route(buildRowUpdate(1000, "new")+"; "+buildRowUpdate(1001, "new")))
	s.startStreams()
	s.handOff(false)
	s.exec(s.source, updateNewRows)
	s.assertQuery(s.source, "SELECT count(*) FROM shipments WHERE note = 'seen'", "3")
}

func TestInsertIsCheckedWithTheShardKeyThatATriggerSets(t *testing.T) {
	s := newShipmentsSplit(t).start()
	s.handOffShard(0, true)
	s.exec(s.source, fmt.Sprintf(`CREATE FUNCTION set_key() RETURNS trigger LANGUAGE plpgsql
		AS 'BEGIN NEW.account_id := %d; RETURN NEW; END'`, findShardKey(1, 0)))
	for index, name := range []string{"update_key", "ändere"} {
		s.exec(s.source, "CREATE TRIGGER "+name+" BEFORE INSERT ON shipments FOR EACH ROW EXECUTE FUNCTION set_key()")
		s.exec(s.source, s.route(fmt.Sprintf("INSERT INTO shipments VALUES (%d, %d)", 1000+index, findShardKey(0, 0))))
	}
}

func TestApplicationCannotPassTheFenceAsTablesplit(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "")
	s := newSplit(t, "shipments", "account_id", shipmentsSetup+"; GRANT ALL ON shipments TO "+role).start()
	update := "SET LOCAL tablesplit.writer = on; " + buildUpdate(0, "wrong side")
	s.handOff(true)
	s.assertSQLState(s.connect(replaceUser(s.sourceURL, role)), update, pgroute.CodeWrongSide)
	s.handOff(false)
	s.assertSQLState(s.connect(replaceUser(s.shardURLs[0], role)), update, pgroute.CodeWrongSide)
}

func TestLoginRoleThatSetsTheOwnersRolePassesTheFence(t *testing.T) {
	role := requireServer(t, getSharedServer).createRole(t, "NOINHERIT")
	s := newShipmentsSplit(t).start()
	var owner string
	requireNoError(t, s.source.QueryRow(s.ctx, "SELECT current_user").Scan(&owner))
	s.exec(s.shards[0], fmt.Sprintf(`GRANT %[1]s TO %[2]s; SET LOCAL SESSION AUTHORIZATION %[2]s; SET LOCAL ROLE %[1]s;
		SET LOCAL tablesplit.writer = on; INSERT INTO shipments VALUES (999, %[3]d)`, owner, role, findShardKey(0, 0)))
}
