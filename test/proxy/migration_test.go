package proxy

const insertShipment = "INSERT INTO shipments (account_id) VALUES ({a}) => INSERT 0 1"

// runBesideMigration has client run steps in a transaction whose lock keeps a migration from adding a column to a shard.
// The stream of sink stands in for those that the migration stops, and is paused until the transaction has ended.
func (c *freightCluster) runBesideMigration(migrator, client sqlClient, migrationStep, sink string, steps ...string) {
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
		client.run(append(steps, "ROLLBACK")...)
	}()
	migrator.requireResult(result, "")
	client.run("SELECT count(extra_" + columnCount + ") FROM shipments WHERE account_id = {a} => 0")
}

func (c *freightCluster) testJoinBesideMigration(migrator, client sqlClient) {
	c.runBesideMigration(migrator, client, "UPDATE carriers SET rate = 1", "shard/1", insertShipment, joinRate+"{a} => 40P01")
	client.run(joinRate+"{a} => 1", "UPDATE carriers SET rate = 0")
}
