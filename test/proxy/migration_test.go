package proxy

import "fmt"

const insertShipment = "INSERT INTO shipments (account_id) VALUES ({a}) => INSERT 0 1"

// runBesideMigration calls runSteps in a transaction of client whose lock keeps a migration from adding a column to a shard.
// The stream of sink stands in for those that the migration stops, and is paused until the transaction has ended.
func (c *freightCluster) runBesideMigration(migrator, client sqlClient, migrationStep, sink string, runSteps func()) {
	source := c.connectClient(client, c.source.GetURL("source"))
	const countColumns = "SELECT relnatts FROM pg_class WHERE oid = 'shipments'::regclass"
	columnCount := source.query(countColumns)
	client.run("BEGIN", insertShipment)
	migrator.run("BEGIN", migrationStep, "ALTER TABLE shipments ADD extra_"+columnCount+" int")
	var result <-chan string
	func() {
		c.runCommand("pause", sink)
		defer c.runCommand("resume", sink)
		result = migrator.runInBackground("COMMIT", false)
		source.waitUntil("SELECT (" + countColumns + ") > " + columnCount)
		runSteps()
		client.run("ROLLBACK")
	}()
	migrator.requireResult(result, "")
	client.run("SELECT count(extra_" + columnCount + ") FROM shipments WHERE account_id = {a} => 0")
}

func (c *freightCluster) testJoinBesideMigration(migrator, client sqlClient) {
	c.runBesideMigration(migrator, client, "UPDATE carriers SET rate = 1", "shard/1", func() {
		client.run(insertShipment, joinRate+"{a} => 40P01")
	})
	client.run(joinRate+"{a} => 1", "UPDATE carriers SET rate = 0")
}

func (c *freightCluster) testLookupsBesideMigration(migrator, client sqlClient) {
	const insert = "INSERT INTO shipments (id, account_id) VALUES (%d, %s)"
	writer := c.connectClient(client, c.proxyURL)
	writer.run(fmt.Sprintf(insert, -1, "{b}"))
	c.runBesideMigration(migrator, client, "SELECT", "total", func() {
		// The total table has neither of these changes.
		writer.run("DELETE FROM shipments WHERE id = -1 AND account_id = {b} => DELETE 1")
		id := writer.query("INSERT INTO shipments (account_id, tracking) VALUES ({b}, md5(random()::text)) RETURNING id")
		tracking := writer.query("SELECT tracking FROM shipments WHERE account_id = {b} AND id = " + id)
		client.run("SELECT id FROM shipments WHERE id = -1 => SELECT 0",
			"SELECT id FROM shipments WHERE tracking = '"+tracking+"' => "+id,
			fmt.Sprintf(insert, -1, "{a}")+" => INSERT 0 1",
			"INSERT INTO shipments (id, account_id) VALUES ("+id+", {a}) => 23505")
	})
}
