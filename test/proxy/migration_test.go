package proxy

import "fmt"

const insertShipment = "INSERT INTO shipments (account_id) VALUES ({a}) => INSERT 0 1"

// runBesideMigration calls runSteps while the transaction of client blocks a migration, and then rolls that back. A real
// one has short timeouts, so the test pauses the stream of sink, and requests the lock of ALTER TABLE as tablesplit's role.
func (c *freightCluster) runBesideMigration(client sqlClient, sink string, runSteps func()) {
	migrator, shards := c.connectClient(client, c.shards.GetURL("shards_1")), c.connectClient(client, c.shards.GetURL("postgres"))
	client.run("BEGIN", insertShipment)
	c.runCommand("pause", sink)
	defer c.runCommand("resume", sink)
	result := migrator.runInBackground("BEGIN; LOCK shard_1.shipments; COMMIT", false)
	defer func() {
		client.run("ROLLBACK")
		migrator.requireResult(result, "")
	}()
	shards.waitUntil("SELECT EXISTS (SELECT FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock')")
	runSteps()
}

func (c *freightCluster) testJoinBesideMigration(writer, client sqlClient) {
	source := c.connectClient(client, c.source.GetURL("source"))
	writer.run("BEGIN", "UPDATE carriers SET rate = 1")
	var result <-chan string
	c.runBesideMigration(client, "shard/1", func() {
		result = writer.runInBackground("COMMIT", false)
		source.waitUntil("SELECT min(rate) = 1 FROM carriers")
		client.run(insertShipment, joinRate+"{a} => 40P01")
	})
	writer.requireResult(result, "")
	client.run(joinRate+"{a} => 1", "UPDATE carriers SET rate = 0")
}

func (c *freightCluster) testLookupsBesideMigration(writer, client sqlClient) {
	const insert = "INSERT INTO shipments (id, account_id) VALUES (%s, %s)"
	writer.run(fmt.Sprintf(insert, "-1", "{b}"), "SELECT count(*) FROM shipments WHERE id < 0 => 1")
	c.runBesideMigration(client, "total", func() {
		// The total table has neither of these changes.
		writer.run("DELETE FROM shipments WHERE id = -1 AND account_id = {b} => DELETE 1")
		id := writer.query("INSERT INTO shipments (account_id, tracking) VALUES ({b}, md5(random()::text)) RETURNING id")
		tracking := writer.query("SELECT tracking FROM shipments WHERE account_id = {b} AND id = " + id)
		client.run("SELECT id FROM shipments WHERE id = -1 => SELECT 0",
			"SELECT id FROM shipments WHERE tracking = '"+tracking+"' => "+id,
			fmt.Sprintf(insert, "-1", "{a}")+" => INSERT 0 1", fmt.Sprintf(insert, id, "{a}")+" => 23505")
	})
}
