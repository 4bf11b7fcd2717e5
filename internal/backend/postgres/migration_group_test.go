package postgres_test

import (
	"fmt"
	"testing"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
	"github.com/tablesplit/tablesplit/internal/split/handoff"
)

func TestMigrationChangesEveryTableOfTheGroup(t *testing.T) {
	s := newOrderSplit(t, storeSetup+"SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE payments ADD memo varchar(4), ADD legacy int", storeGroup).run()
	s.moveShards(true, 0)
	cutOver, neighbor := findAccounts(0)
	open, _ := findAccounts(1)
	s.runMigration(s.cluster, `ALTER TABLE payments ADD fee int NOT NULL DEFAULT 7, DROP legacy, ALTER memo TYPE varchar(20),
			ADD refund_id bigint REFERENCES orders;
		ALTER TABLE products ADD weight int DEFAULT 3; ALTER TABLE orders ADD note text;
		ALTER TABLE accounts ADD CHECK (name <> ''); CREATE UNIQUE INDEX by_memo ON payments (order_id, month, memo)`)
	const update = "UPDATE payments SET fee = fee + 1, memo = 'longer than before' WHERE payer_id = %d"
	s.exec(s.shards[0], fmt.Sprintf(update, cutOver))
	s.exec(s.source, buildRouting(open)+fmt.Sprintf(update, open))
	s.exec(s.source, "UPDATE products SET weight = 5 WHERE code = 'a'")
	s.assertSQLState(s.shards[0], "UPDATE accounts SET name = ''", "23514")
	s.assertSQLState(s.shards[0], "UPDATE payments SET refund_id = -1", "23503")
	s.assertSQLState(s.shards[0], fmt.Sprintf("UPDATE payments SET refund_id = %d WHERE payer_id = %d", neighbor, cutOver), "23503")
	s.assertEqualTables("accounts", "orders", "payments")
	for _, shard := range s.shards {
		s.waitForQuery(shard, "SELECT sum(weight) FROM products", "8")
		s.assertQuery(shard, "SELECT count(*) FROM pg_constraint WHERE NOT convalidated", "0")
		s.assertQuery(shard, "SELECT to_regclass('by_memo')", "by_memo")
	}

	// The check of the dropped key must go with its column.
	s.runMigration(s.cluster, "ALTER TABLE payments DROP refund_id")
	s.exec(s.shards[0], buildPayment(cutOver, cutOver))
	s.exec(s.source, buildRouting(open)+buildPayment(open, open))
	s.assertEqualTables("payments")
	s.moveShards(true, 1)
	s.moveShards(false)
	s.assertQuery(s.source, "SELECT sum(fee) FROM payments", fmt.Sprint(42*7+8))
}

func TestMigrationThatAFollowerCannotRepeatIsRefused(t *testing.T) {
	s := newOrderSplit(t, itemsSetup+"ALTER TABLE accounts ADD legacy int, ADD order_id bigint DEFAULT 1", itemsGroup)
	s.addShardKeys()
	s.run().moveShards(true)
	s.runMigration(s.cluster, "ALTER TABLE accounts DROP legacy")
	for script, expected := range map[string]string{
		"ALTER TABLE accounts RENAME name TO title":                         "renamed",
		"ALTER TABLE products ADD rank float DEFAULT random()":              "is rewritten",
		"ALTER TABLE accounts ADD legacy text":                              "give the new one another name",
		"ALTER TABLE items DROP order_id":                                   "gets its shard key through",
		"ALTER TABLE labels ALTER account_id DROP NOT NULL":                 "needs its shard key",
		"CREATE UNIQUE INDEX ON labels (kind)":                              "cannot hold across shards",
		"CREATE TABLE notes (item_id bigint REFERENCES items)":              "cannot hold across shards",
		"ALTER TABLE accounts ADD FOREIGN KEY (order_id) REFERENCES orders": "joins rows with different shard keys",
		"DROP TABLE labels":                                                 "a migration cannot remove",
	} {
		s.assertMigrationIsRefused(s.cluster, script, expected)
	}
}

func TestForeignAlterationOfAChildStopsTheStreamUntilMigrate(t *testing.T) {
	s := newOrderSplit(t, storeSetup, storeGroup).run()
	s.exec(s.source, "ALTER TABLE accounts ADD created_at timestamptz DEFAULT now(); UPDATE accounts SET name = 'new' WHERE id < 5")
	s.waitForMessage(change.TotalLog, "table accounts was altered", "migrate")
	s.runMigration(s.cluster, "")
	s.assertEqualTables("accounts")

	s.exec(s.source, "ALTER TABLE accounts ALTER name TYPE text USING upper(name)")
	s.waitForMessage(change.TotalLog, "table accounts was rewritten")
	s.exec(s.source, "SELECT "+s.getMetadata()+".resume_stream()")
	s.assertEqualTables("accounts")

	// The shards have the only copy of a column that was renamed on the source.
	s.moveShards(true)
	s.exec(s.source, "ALTER TABLE accounts RENAME name TO title; SELECT "+s.getMetadata()+".resume_stream()")
	s.assertErrorContains(s.cluster.NewMigrator().AlterCopies(s.ctx, s.schema.GetLatest(), acceptStep), `has column "name"`)
	s.assertQuery(s.shards[0], "SELECT count(*) = count(name) FROM accounts", "true")
}

func TestHeldChildRowIsStoredAfterAMigrationOfItsTable(t *testing.T) {
	s := newOrderSplit(t, ticketsSetup+"; CREATE UNIQUE INDEX ON tickets (seat)", "tickets:account_id").run()
	s.runCutover(handoff.Request{RelaxConstraints: true})
	const listTickets = "SELECT string_agg(concat_ws(':', id, seat, to_json(tickets)->>'price'), ' ' ORDER BY id) FROM tickets"
	s.exec(s.shards[0], "INSERT INTO tickets VALUES (1, $1, 7)", findShardKey(0, 0))
	s.waitForResult(s.source, listTickets, "1:7")
	s.exec(s.shards[1], "INSERT INTO tickets VALUES (2, $1, 7)", findShardKey(1, 0))
	s.waitForResult(s.source, "SELECT count(*) FROM "+s.getMetadata()+".held_row", "1")
	s.runMigration(s.cluster, "ALTER TABLE tickets ADD price int DEFAULT 5")
	s.exec(s.shards[0], "UPDATE tickets SET seat = 8")
	s.waitForResult(s.source, listTickets, "1:8:5 2:7:5")
	s.moveShards(false)
}

func TestEarlierChangeOfAChildGetsTheDefaultAfterARewrite(t *testing.T) {
	s := newOrderSplit(t, ticketsSetup, "tickets:account_id").run()
	s.runCutover(handoff.Request{RelaxConstraints: true, Shards: []int{0}})
	s.stopStreams()
	s.exec(s.shards[0], "INSERT INTO tickets VALUES (1, $1)", findShardKey(0, 0))
	s.exec(s.source, buildRouting(findShardKey(1, 0))+fmt.Sprintf("INSERT INTO tickets VALUES (2, %d)", findShardKey(1, 0)))
	s.runMigration(s.cluster, "ALTER TABLE tickets ADD price int DEFAULT 5")
	s.exec(s.source, "VACUUM FULL tickets")
	s.exec(s.shards[0], "VACUUM FULL tickets")
	s.startStreams()
	s.waitForResult(s.source, "SELECT count(*) FROM tickets", "2")
	s.waitForResult(s.shards[1], "SELECT count(*) FROM tickets", "1")
	s.assertQuery(s.source, "SELECT sum(price) FROM tickets", "10")
	s.assertQuery(s.shards[1], "SELECT price FROM tickets", "5")
}
