package proxy

import (
	"fmt"
	"strconv"
	"strings"
)

// These are cases of TestTransactionsOnDifferentSides. Each deletes the rows that it has inserted.

const (
	insertShipmentFormat = "INSERT INTO shipments (id, account_id) VALUES (%s, %s)"
	// bulkRowCount exceeds the number of values that a transaction locks one by one.
	bulkRowCount = 600
)

func buildBulkInsert(table string, firstID int, account string) string {
	rows := make([]string, bulkRowCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, %s)", firstID+index, account)
	}
	return "INSERT INTO " + table + " (id, account_id) VALUES " + strings.Join(rows, ", ")
}

func testUncommittedGeneratedID(first, second sqlClient) {
	for _, accounts := range [][2]string{{"{a}", "{b}"}, {"{a}", "{source}"}, {"{source}", "{a}"}} {
		for end, expected := range map[string]string{"COMMIT": "23505", "ROLLBACK": "INSERT 0 1"} {
			first.run("BEGIN")
			id := first.query("INSERT INTO shipments (account_id) VALUES (" + accounts[0] + ") RETURNING id")
			result := second.start(fmt.Sprintf(insertShipmentFormat, id, accounts[1]))
			first.run(end)
			second.requireResult(result, expected)
			first.run("DELETE FROM shipments WHERE id = " + id + " => DELETE 1")
		}
	}
	// A transaction that is prepared during the wait loses its process id, and is still open.
	first.run("BEGIN")
	preparedID := first.query("INSERT INTO shipments (account_id) VALUES ({source}) RETURNING id")
	result := second.start(fmt.Sprintf(insertShipmentFormat, preparedID, "{a}"))
	first.run("PREPARE TRANSACTION 'insert'")
	second.requireNoResult(result)
	first.run("COMMIT PREPARED 'insert'")
	second.requireResult(result, "23505")
	first.run("DELETE FROM shipments WHERE id = " + preparedID + " => DELETE 1")
	// The wait can be canceled, and is neither for another table's inserts nor for a transaction that has only updated.
	first.run("BEGIN")
	id := first.query("INSERT INTO shipments (account_id) VALUES ({a}) RETURNING id")
	insert := fmt.Sprintf(insertShipmentFormat, id, "{b}")
	second.requireWait(insert)
	first.run("ROLLBACK", "BEGIN", "UPDATE shipments SET weight = 0 WHERE id = {a}",
		"INSERT INTO events (shipment_id, account_id) VALUES ({a}, {a})")
	second.run("BEGIN", insert+" => INSERT 0 1", "ROLLBACK")
	// Nor is it for an id that a committed row has.
	first.run("ROLLBACK", "BEGIN", "INSERT INTO shipments (account_id) VALUES ({source})")
	second.run(fmt.Sprintf(insertShipmentFormat, "{a}", "{a}")+" ON CONFLICT (id) DO UPDATE SET weight = 0 => INSERT 0 1",
		fmt.Sprintf(insertShipmentFormat, "{a}", "{b}")+" => 23505")
	first.run("ROLLBACK")
}

func testDeadlockOnGeneratedID(first, second sqlClient) {
	// The second transaction waits for the first one's id, or for its lock on the source.
	for _, waitsForID := range []bool{true, false} {
		const generate = "INSERT INTO shipments (account_id) VALUES (%s) RETURNING id"
		secondStatement := "SELECT FROM pg_advisory_xact_lock(4)"
		first.run("BEGIN", secondStatement)
		second.run("BEGIN")
		firstID, secondID := first.query(fmt.Sprintf(generate, "{a}")), second.query(fmt.Sprintf(generate, "{b}"))
		if waitsForID {
			secondStatement = fmt.Sprintf(insertShipmentFormat, firstID, "{b}")
		}
		requireOneDeadlock(first, second, fmt.Sprintf(insertShipmentFormat, secondID, "{a}"), secondStatement)
	}
}

func testUniqueValuesUnderNamedKey(client, _ sqlClient) {
	client.run("SET tablesplit.shard_key = {b}",
		"INSERT INTO shipments (id, account_id) VALUES ({a} + 0, {b}) => TS005",
		"INSERT INTO shipments (id, account_id) VALUES ({a}, {b} + 0) => 23505",
		"UPDATE shipments SET id = {a} WHERE id + 0 = {b} => TS005",
		"BEGIN", "INSERT INTO shipments (id, account_id) VALUES (70, {b} + 0) => INSERT 0 1", "ROLLBACK")
	for _, table := range []string{"shipments (id, account_id)", "shipments"} {
		rows := strings.NewReader(accountReplacer.Replace("{a}\t{b}\n"))
		if _, err := client.PgConn().CopyFrom(client.Context(), rows, "COPY "+table+" FROM STDIN"); !isRefusal(err) {
			client.Fatalf("COPY %s returned %v, expected TS005", table, err)
		}
	}
	client.run("RESET tablesplit.shard_key", "SELECT account_id FROM shipments WHERE id + 0 = {a} => {a}")
}

func testBulkWritersOfDifferentValues(first, second sqlClient) {
	first.run("BEGIN", fmt.Sprintf(insertShipmentFormat, "2000", "{a}"))
	second.run("BEGIN", fmt.Sprintf(insertShipmentFormat, "3000", "{b}"))
	results := make(chan string, 2)
	// They also write the two tables in opposite orders.
	for client, inserts := range map[sqlClient][2]string{
		first:  {buildBulkInsert("shipments", 2001, "{a}"), buildBulkInsert("secrets", 2001, "{a}")},
		second: {buildBulkInsert("secrets", 3001, "{b}"), buildBulkInsert("shipments", 3001, "{b}")},
	} {
		go func() {
			result := client.query(inserts[0]) + ", " + client.query(inserts[1])
			client.query("ROLLBACK")
			results <- result
		}()
	}
	for range 2 {
		first.requireResult(results, fmt.Sprintf("INSERT 0 %[1]d, INSERT 0 %[1]d", bulkRowCount))
	}
}

func testBulkWriterBesideSingleValue(bulkWriter, other sqlClient) {
	other.run("BEGIN", fmt.Sprintf(insertShipmentFormat, "2000", "{b}"))
	bulkWriter.run("BEGIN", buildBulkInsert("shipments", 2001, "{a}"), "ROLLBACK")
	result := bulkWriter.start(buildBulkInsert("shipments", 1700, "{a}"))
	other.run("COMMIT")
	bulkWriter.requireResult(result, "TS005")
	other.run("DELETE FROM shipments WHERE id = 2000 => DELETE 1")

	bulkWriter.run("BEGIN", buildBulkInsert("shipments", 2001, "{a}"))
	result = other.start(fmt.Sprintf(insertShipmentFormat, "2000", "{b}"))
	bulkWriter.run(fmt.Sprintf(insertShipmentFormat, "2000", "{a}"), "COMMIT")
	other.requireResult(result, "23505")
	other.run(fmt.Sprintf("DELETE FROM shipments WHERE account_id = {a} AND id BETWEEN 2000 AND 2999 => DELETE %d",
		bulkRowCount+1))
}

// requireReportedDuplicate expects that two cut-over shards have one value of constraint, until deleteDuplicate has run.
func (c *freightCluster) requireReportedDuplicate(client sqlClient, table, constraint, deleteDuplicate string) {
	client.Helper()
	client.run("SELECT count(*) FROM " + table + " => TS002")
	// On an overloaded machine, a refusal can name the streams' lag instead.
	const maxAttemptCount = 20
	for attemptCount := 1; ; attemptCount++ {
		_, err := c.tryCommand("rollback")
		if err != nil && strings.Contains(err.Error(), constraint) {
			break
		}
		if err == nil || attemptCount == maxAttemptCount {
			client.Fatalf("rollback returned %v, expected a refusal that names %s", err, constraint)
		}
	}
	client.run(deleteDuplicate + " => DELETE 1")
	client.requireAvailable("SELECT count(*) > 0 FROM "+table, "t")
}

func (c *freightCluster) testDuplicateOfRelaxedKey(client, _ sqlClient) {
	client.run("INSERT INTO shipments (account_id, tracking) VALUES ({b}, 'T' || {a}) => INSERT 0 1",
		"SELECT count(*) FROM shipments => TS002", "SELECT id FROM shipments WHERE tracking = 'T{a}' => TS002")
	c.requireReportedDuplicate(client, "shipments", "shipments_tracking_key",
		"DELETE FROM shipments WHERE account_id = {b} AND tracking = 'T{a}'")
}

// Once either insert fails, remove the known issue.
func (c *freightCluster) testIDThatSequenceReachesLater(client, _ sqlClient) {
	const distance = 1 << 33
	last := must(strconv.ParseInt(client.query("INSERT INTO shipments (account_id) VALUES ({a}) RETURNING id"), 10, 64))
	id := fmt.Sprint(last + distance)
	client.run(fmt.Sprintf(insertShipmentFormat, id, "{b}") + " => INSERT 0 1")
	runSQL(client.T, c.shards.GetURL("shards_1"), "SELECT setval('shard_1.shipments_id_seq', "+id+" - 1)")
	client.run("INSERT INTO shipments (account_id) VALUES ({a}) RETURNING id => " + id)
	c.requireReportedDuplicate(client, "shipments", "shipments_pkey",
		"DELETE FROM shipments WHERE account_id = {b} AND id = "+id)
	client.run(fmt.Sprintf("DELETE FROM shipments WHERE account_id = {a} AND id >= %d => DELETE 2", last))
}
