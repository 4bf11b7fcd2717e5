package proxy

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/tablesplit/tablesplit/internal/cluster/config"
)

const (
	terminateLockHolder = `SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
		WHERE usename = 'application' AND pid IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory') => t`
	hasLockWaiter = `SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE usename = 'application' AND NOT granted)`
	hasNoTransaction = "SELECT count(*) = 0 FROM pg_stat_activity WHERE usename = 'application' AND state <> 'idle'"
	// The backend of a session that an earlier case has closed may not have ended yet.
	hasNoAdvisoryLock = `SELECT NOT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE usename = 'application' AND locktype = 'advisory')`
	countLockedEvents = "SELECT count(*) FROM events WHERE account_id = {a} AND amount = 777"
	setBalance        = "UPDATE accounts SET balance = 777 WHERE id = {a}"
	lockAccount       = "SELECT balance = 777 FROM accounts WHERE id = {a} FOR UPDATE"
)

// waitUntil repeats sql until it returns true.
func (c sqlClient) waitUntil(sql string) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); c.query(sql) != "t"; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("%s has not returned true within 2 minutes", sql)
		}
	}
}

// runInBackground uses the extended protocol if isExtended. The result is "" after a success, and otherwise the error.
func (c sqlClient) runInBackground(sql string, isExtended bool) <-chan string {
	result := make(chan string, 1)
	go func() {
		var err error
		if sql = accountReplacer.Replace(sql); isExtended {
			_, err = c.PgConn().ExecParams(c.Context(), sql, nil, nil, nil, nil).Close()
		} else {
			err = c.PgConn().Exec(c.Context(), sql).Close()
		}
		if err != nil {
			result <- err.Error()
		}
		close(result)
	}()
	return result
}

func (c *freightCluster) connectClient(parent sqlClient, address string) sqlClient {
	return sqlClient{parent.T, c.connect(address)}
}

func (c *freightCluster) testLostAdvisoryLocks(other, _ sqlClient) {
	source, shards := c.connectClient(other, c.source.GetURL("source")), c.connectClient(other, c.shards.GetURL("postgres"))
	source.waitUntil(hasNoAdvisoryLock)
	for _, steps := range [][]string{
		{"BEGIN", "SELECT pg_advisory_xact_lock(4)", setBalance},
		{"BEGIN", setBalance, "SELECT pg_advisory_lock(4)", "SELECT FROM accounts WHERE id = {b}"},
		{"SELECT pg_advisory_lock(4)", "BEGIN", setBalance},
		// A notification for the client precedes the backend's last error.
		{"LISTEN lost", "SELECT pg_advisory_lock(4)", "BEGIN", setBalance},
	} {
		holder := c.connectClient(other, c.proxyURL)
		holder.run(steps...)
		source.run("NOTIFY lost", terminateLockHolder)
		other.run("BEGIN", "SELECT pg_try_advisory_xact_lock(4) => t")
		if holder.receive(holder.runInBackground("COMMIT", false)) == "" {
			other.Fatalf("%q committed while another session had the lock", steps)
		}
		other.run(lockAccount+" => f", "COMMIT")
	}
	// The backend ends while a statement without BEGIN waits on the shard. An explicit id takes a lock of the proxy.
	for _, steps := range [][2]string{
		{"SELECT pg_advisory_lock(4)", setBalance},
		{"SELECT", "INSERT INTO shipments (id, account_id) VALUES (777, {a})"},
	} {
		for _, isExtended := range []bool{false, true} {
			holder := c.connectClient(other, c.proxyURL)
			holder.run(steps[0])
			other.run("BEGIN", lockAccount)
			result := holder.runInBackground(steps[1], isExtended)
			shards.waitUntil(hasLockWaiter)
			source.run(terminateLockHolder)
			other.run("COMMIT")
			if holder.receive(result) == "" {
				other.Fatalf("%q committed without its lock, with isExtended %t", steps, isExtended)
			}
			shards.waitUntil(hasNoTransaction)
			other.run(lockAccount+" => f", "SELECT count(*) FROM shipments WHERE id = 777 AND account_id = {a} => 0")
		}
	}
	// The session ends without a further message of its client, and so releases its row locks.
	holder := c.connectClient(other, c.proxyURL)
	holder.run("BEGIN", "SELECT pg_advisory_xact_lock(4)", setBalance)
	source.run(terminateLockHolder)
	other.requireResult(other.runInBackground(lockAccount, false), "")
	if _, err := holder.PgConn().ReceiveMessage(other.Context()); err == nil || !strings.Contains(err.Error(), "57P01") {
		other.Fatalf("the session ended with %v, expected 57P01", err)
	}
}

// startBlockedCommit leaves a COMMIT under an advisory lock waiting on a shard, for a row lock of blocker's transaction.
// The returned client is on that shard's server.
func (c *freightCluster) startBlockedCommit(holder, blocker sqlClient, steps ...string) (shards sqlClient, result <-chan string) {
	shards = c.connectClient(blocker, c.shards.GetURL("postgres"))
	c.connectClient(blocker, c.source.GetURL("source")).waitUntil(hasNoAdvisoryLock)
	blocker.run("BEGIN", "SELECT FROM shipments WHERE id = {a} AND account_id = {a} FOR UPDATE")
	holder.run("BEGIN", "SET CONSTRAINTS ALL DEFERRED", "SELECT pg_advisory_xact_lock(4)",
		"INSERT INTO events (shipment_id, account_id, amount) VALUES ({a}, {a}, 777)")
	holder.run(steps...)
	result = holder.runInBackground("COMMIT", false)
	shards.waitUntil(hasLockWaiter)
	return shards, result
}

func (c *freightCluster) testLostLockDuringCommit(holder, other sqlClient) {
	shards, result := c.startBlockedCommit(holder, other)
	c.connectClient(other, c.source.GetURL("source")).run(terminateLockHolder)
	if holder.receive(result) == "" {
		other.Fatal("the COMMIT succeeded before the check of its foreign key")
	}
	shards.waitUntil("SELECT NOT (" + hasLockWaiter + ")")
	other.run("COMMIT", countLockedEvents+" => 0")
}

// The holder also has the lock of a bulk writer, whose key differs from that of any one of its values.
func (c *freightCluster) testLostLockOfPausedProxy(holder, other sqlClient) {
	var rows []string
	for id := 3000; id < 3600; id++ {
		rows = append(rows, fmt.Sprintf("(%d, {a})", id))
	}
	_, result := c.startBlockedCommit(holder, other, "INSERT INTO shipments (id, account_id) VALUES "+strings.Join(rows, ", "))
	nodes, proxyName := c.openNodes(), c.settings.ListNodes(config.RoleProxy)[0].Name
	if err := nodes.SignalNode(proxyName, syscall.SIGSTOP); err != nil {
		other.Fatal(err)
	}
	defer func() {
		if err := nodes.SignalNode(proxyName, syscall.SIGCONT); err != nil {
			other.Fatal(err)
		}
		holder.receive(result)
	}()
	nodes.WaitUntilPaused(proxyName)
	c.connectClient(other, c.source.GetURL("source")).run(terminateLockHolder)
	keyed, total := c.connectClient(other, c.proxyURL), c.connectClient(other, c.proxyURL)
	for _, next := range []sqlClient{keyed, total} {
		next.run("BEGIN", "SELECT pg_try_advisory_xact_lock_shared(4) => t")
	}
	keyedCount, totalCount := keyed.start(countLockedEvents), total.start("SELECT count(*) FROM events WHERE amount = 777")
	writer := c.connectClient(other, c.proxyURL)
	insert := writer.start("INSERT INTO shipments (id, account_id) VALUES (3100, {b})")
	other.run("COMMIT")
	writer.requireResult(insert, "23505")
	keyed.requireResult(keyedCount, "1")
	total.requireResult(totalCount, "1")
	keyed.run("COMMIT")
	total.run("COMMIT", "DELETE FROM events WHERE account_id = {a} AND amount = 777",
		"DELETE FROM shipments WHERE account_id = {a} AND id BETWEEN 3000 AND 3599")
}

func testWritesUnderAdvisoryLocks(holder, other sqlClient) {
	const increment = "UPDATE accounts SET balance = balance + 1 WHERE id = {a}"
	holder.run("UPDATE accounts SET balance = 0 WHERE id = {a}", "SELECT pg_advisory_lock(5)", increment+" => UPDATE 1",
		"BEGIN", increment, "COMMIT AND CHAIN => COMMIT", increment, "COMMIT => COMMIT",
		"UPDATE accounts SET balance = 1 / 0 WHERE id = {a} => 22012",
		"PREPARE increment AS "+increment, "EXECUTE increment => UPDATE 1")
	holder.requireResult(holder.runInBackground(increment, true), "")
	other.run("SELECT pg_try_advisory_xact_lock(5) => f")
	holder.run("SELECT pg_advisory_unlock(5) => t", "SELECT pg_advisory_xact_lock(5); "+increment+" => UPDATE 1")
	other.run("SELECT pg_advisory_xact_lock(5)", "SELECT balance FROM accounts WHERE id = {a} => 6")
}
