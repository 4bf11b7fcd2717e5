package proxy

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func encodeQueries(texts ...string) (exchanges []messages) {
	for _, text := range texts {
		exchanges = append(exchanges, encodeQuery(text))
	}
	return exchanges
}

func encodeBind(portal, text string, values ...string) messages {
	bind := &pgproto3.Bind{DestinationPortal: portal}
	for _, value := range values {
		bind.Parameters = append(bind.Parameters, []byte(value))
	}
	return messages{&pgproto3.Parse{Query: accountReplacer.Replace(text)}, bind, &pgproto3.Sync{}}
}

func encodeExecute(portal string, rowLimit uint32) messages {
	return messages{&pgproto3.Execute{Portal: portal, MaxRows: rowLimit}, &pgproto3.Sync{}}
}

func encodeCall(function uint32, arguments ...string) messages {
	call := &pgproto3.FunctionCall{Function: function}
	for _, argument := range arguments {
		call.Arguments = append(call.Arguments, []byte(argument))
	}
	return messages{call}
}

func encodeCopy(text, rows string) messages {
	return append(encodeQuery(text), &pgproto3.CopyData{Data: []byte(rows)}, &pgproto3.CopyDone{})
}

const (
	addToBalance = "UPDATE accounts SET balance = balance + 1 WHERE id = {a}"
	readBalance  = "SELECT balance FROM accounts WHERE id = {a}"
	readLabel    = "SELECT current_setting('app.label') FROM accounts WHERE id = {b}"
	repeatSlot   = "UPDATE shipments SET slot = 5 WHERE account_id = {a}"
	declareOnA   = "DECLARE listing CURSOR FOR SELECT id FROM shipments WHERE account_id = {a} ORDER BY id"
	beginRead    = "BEGIN ISOLATION LEVEL REPEATABLE READ"
)

// comparedScripts get the replies of the unsplit database, and leave its rows.
var comparedScripts = map[string][]messages{
	"a COMMIT beside a COPY commits the shard": encodeQueries("BEGIN", addToBalance, "COPY carriers TO STDOUT; COMMIT"),
	"a text continues after COPY FROM": {
		encodeCopy("SELECT 1; COPY topics FROM STDIN; COMMIT; "+addToBalance, "70\t\\N\n"),
		encodeCopy("DELETE FROM topics; COPY topics FROM STDIN; SELECT 2", "invalid\n"), encodeQuery("TABLE topics"),
	},
	"a syntax error stops the whole text": encodeQueries(addToBalance+"; COMMIT; SELEC", addToBalance+`; COMMIT; SELECT E'\u12'`,
		"BEGIN; "+addToBalance+"; SELEC"),
	"a text is an implicit block": encodeQueries(declareOnA+"; FETCH listing", "LOCK notes; "+readBalance,
		addToBalance+"; SAVEPOINT point", addToBalance+"; COMMIT AND CHAIN", addToBalance+"; ROLLBACK; "+readBalance,
		addToBalance+"; BEGIN", "ROLLBACK", readBalance+"; VACUUM notes", readBalance+"; "+repeatSlot),
	"a text is lexed before it runs": encodeQueries("SET escape_string_warning = off",
		`SET standard_conforming_strings = off; SELECT '\c', N'\n' FROM accounts WHERE id = {a}`,
		`SET standard_conforming_strings = on; SELECT 'it\'s' FROM accounts WHERE id = {a}`,
		"SET client_encoding = 'LATIN1'; SELECT length('é') FROM accounts WHERE id = {a}"),
	"a text waits for the total table in each statement": encodeQueries(beginRead+"; SELECT sum(balance) FROM balances",
		"COMMIT; BEGIN; "+addToBalance+"; COMMIT; "+beginRead+"; SELECT sum(balance) FROM balances", "COMMIT", addToBalance,
		"PREPARE total AS SELECT sum(balance) FROM balances; EXECUTE total; DEALLOCATE total"),
	"a statement keeps its comment": encodeQueries(
		"BEGIN; /* tablesplit.shard_key='{b}' */ UPDATE accounts SET balance = 9 WHERE id + 0 = {b}; COMMIT"),
	"a trigger runs once for a statement by id": encodeQueries("SELECT FROM events WHERE id = {a}", "DELETE FROM events WHERE id = {a}",
		"SELECT FROM events WHERE id = {b}", "UPDATE events SET amount = 1 WHERE id = {b} AND amount < 0"),
	"EXPLAIN ANALYZE EXECUTE writes": encodeQueries("PREPARE weigh (int8) AS UPDATE shipments SET weight = 44 WHERE id = $1", readBalance,
		"EXPLAIN (ANALYZE, COSTS off, TIMING off, SUMMARY off, BUFFERS off) EXECUTE weigh({b}) -- unequal"),
	"a named portal finds no row": {
		encodeQuery("BEGIN; " + addToBalance), append(encodeBind("p", "SELECT weight FROM shipments WHERE id = 999")[:2], encodeExecute("p", 9)...),
	},
	"a suspended portal keeps its rows": {
		encodeQuery("BEGIN"), encodeBind("", "SELECT enter_label(id::text) FROM balances ORDER BY id"), encodeExecute("", 2),
		encodeExecute("", 2), encodeExecute("", 0), encodeQuery(readLabel),
	},
	"a portal's settings reach other sides": {
		encodeQuery("BEGIN"), encodeBind("", "SELECT set_config('app.label', $1, true)", "bound"), encodeExecute("", 0),
		encodeQuery(readLabel), encodeBind("p", "SELECT enter_label($1)", "called"), encodeExecute("p", 0), encodeQuery(readLabel),
	},
	"a portal keeps no early snapshot": {
		encodeQuery(addToBalance), append(encodeBind("", beginRead)[:2], encodeExecute("", 0)...),
		encodeBind("p", "SELECT set_config('app.label', 'x', true)"), encodeExecute("p", 9), encodeQuery("SELECT sum(balance) FROM balances"),
	},
	"a routine's cursor outlasts a keyed read": encodeQueries("BEGIN", "SELECT open_notes('opened')", readBalance, "FETCH opened"),
	"cursors share their names over all sides": encodeQueries("BEGIN", declareOnA, "SELECT name FROM pg_cursors WHERE name = 'listing'",
		"CLOSE ALL", declareOnA, "FETCH listing", "DECLARE listing CURSOR FOR TABLE notes"),
	"a large object's descriptor outlasts a keyed read": encodeQueries("SELECT lo_from_bytea(901, 'first'), lo_from_bytea(902, 'second')",
		"BEGIN", "SELECT lo_open(901, 262144)", readBalance, "SELECT lo_open(902, 262144)", "SELECT loread(0, 9)"),
	"a FunctionCall reads a large object after a write": {
		encodeQuery("SELECT lo_from_bytea(903, 'third')"), encodeQuery("BEGIN; " + addToBalance), encodeCall(952, "903", "262144"),
		encodeCall(954, "0", "9"), encodeQuery("COMMIT"),
	},
	"a cursor WITH HOLD fails the commit": encodeQueries("BEGIN", declareOnA,
		"DECLARE held CURSOR WITH HOLD FOR SELECT 1 / id FROM notes", "COMMIT"),
	"a transaction id is no write": encodeQueries("BEGIN", "SELECT count(nextval('tickets')) FROM generate_series(1, 40)",
		addToBalance, "SELECT txid_current() > 0", "COMMIT"),
	"a Parse beside a transaction id is no write": {
		encodeQuery("BEGIN; SELECT txid_current() > 0"),
		{&pgproto3.Parse{Name: "add", Query: accountReplacer.Replace(addToBalance)}, &pgproto3.Sync{}},
		append(messages{&pgproto3.Bind{PreparedStatement: "add"}}, encodeExecute("", 0)...),
		encodeQuery("SELECT count(*) FROM notes"), encodeQuery("COMMIT"),
	},
	"a ROLLBACK TO unbinds the transaction": encodeQueries("BEGIN", "SELECT FROM pg_advisory_xact_lock(1)", "SAVEPOINT point",
		"UPDATE notes SET amount = 3", "ROLLBACK TO point", "SELECT count(*) FROM notes", addToBalance, "COMMIT"),
	"a lock of no row follows a ROLLBACK TO": encodeQueries("BEGIN", "SAVEPOINT point", addToBalance, "ROLLBACK TO point", readBalance,
		"SELECT FROM shipments WHERE id = 999 FOR SHARE", "UPDATE accounts SET balance = 4 WHERE id = {b}", "COMMIT"),
	"a failed savepoint's characteristics are not chained": encodeQueries("BEGIN", "SAVEPOINT point", "SET TRANSACTION READ ONLY",
		"SELECT 1 / 0", "COMMIT AND CHAIN", addToBalance),
	"SET CONSTRAINTS reaches the sides that have them": encodeQueries("BEGIN", "SET CONSTRAINTS topic_parent DEFERRED", readBalance,
		"INSERT INTO topics VALUES (1, 2)", "INSERT INTO topics VALUES (2, NULL)", "COMMIT",
		"BEGIN", repeatSlot, "SET CONSTRAINTS topic_parent, public.one_slot IMMEDIATE", "ROLLBACK",
		"BEGIN", "SET CONSTRAINTS one_slot IMMEDIATE", readBalance, "SHOW search_path", repeatSlot),
}

// The subtests share one cluster, in which the accounts {a} and {b} are cut over, and {source} is not. Those that
// compare it with the unsplit database come first.
func TestCommitsApplyEveryEffectOnce(t *testing.T) {
	t.Parallel()
	c := createFreightServers(t)
	for _, address := range []string{c.sourceURL, c.unsplitURL} {
		runSQL(t, address, freightSchema+";"+commitSchema)
	}
	c.startNodes(false, append([]string{"--proxies", "2"}, freightGroupFlags...)...)
	c.runCommand("start")
	c.runCommand("wait", "--until", "ready")
	runCase := func(name string, run func(first, second sqlClient)) {
		t.Run(name, func(t *testing.T) {
			var clients []sqlClient
			for _, address := range c.proxyURLs {
				connection := must(pgx.Connect(t.Context(), address))
				defer func() { _ = connection.Close(context.Background()) }()
				clients = append(clients, sqlClient{t, connection})
			}
			run(clients[0], clients[1])
		})
	}
	cutOver := []string{"cutover", "--relax-constraints", "--accept-unsupported-queries", "--shards", "0,1,2"}
	runCase("a procedure that meets a fence does not repeat its commits", func(client, _ sqlClient) {
		client.run("CALL add_twice({a}, true) => TS005", readBalance+" => 1", "UPDATE accounts SET balance = 0 WHERE id = {a}")
	})
	runCase("the first cutover does not pass a row lock", func(holder, _ sqlClient) {
		holder.run("BEGIN", readBalance+" FOR UPDATE")
		if _, err := c.tryCommand(cutOver...); err == nil {
			holder.Fatal("the cutover succeeded while a transaction had locked a row")
		}
	})
	c.runHandoff(cutOver...)
	for name, script := range comparedScripts {
		t.Run(name, func(t *testing.T) { c.compareScript(t, script) })
	}
	t.Run("interleaved sessions", c.compareInterleavedSessions)
	runCase("a cursor does not write a second side", func(client, _ sqlClient) {
		client.run("BEGIN", declareOnA, "UPDATE accounts SET balance = 0 WHERE id = {b}", "FETCH listing",
			"UPDATE shipments SET weight = 1 WHERE CURRENT OF listing => TS005", "COMMIT => ROLLBACK")
	})
	runCase("a write that the planner misses fails the transaction", c.testUnplannedWrite)
	runCase("a routine's notification is delivered", func(listener, writer sqlClient) {
		listener.run("LISTEN jobs")
		for _, steps := range [][]string{{addToBalance, "SELECT wake_workers()"}, {"SELECT wake_workers()", addToBalance}} {
			writer.run("BEGIN", steps[0], steps[1], "COMMIT", "NOTIFY jobs, 'last'")
			listener.requireNotifications("", "last")
		}
	})
	runCase("a commit's reply follows the end of its locks", func(holder, other sqlClient) {
		for range 200 {
			holder.run("BEGIN", "SELECT pg_advisory_xact_lock(6)", addToBalance, "COMMIT")
			other.run("SELECT pg_try_advisory_xact_lock(6) => t")
		}
	})
	runCase("a session's lock outlasts its client's last commit", c.testDisconnectDuringCommit)
	runCase("a read after a lock sees the last holder's write", c.testReadAfterLock)
	runCase("a query without tables fixes the snapshot", func(reader, writer sqlClient) {
		for _, read := range []string{readBalance, "SELECT balance FROM balances WHERE id = {a}"} {
			expected := writer.query(addToBalance + " RETURNING balance")
			reader.run(beginRead, "SELECT 1")
			writer.run(addToBalance)
			reader.run(read+" => "+expected, "COMMIT")
		}
	})
	// Once these read the old balance, remove the known issue.
	runCase("known bug: a shard's snapshot starts after set_config, or under SET ROLE", func(reader, writer sqlClient) {
		for _, steps := range [][]string{
			{beginRead, "SELECT set_config('app.label', 'first', true)"}, {"SET ROLE application", beginRead, "SELECT 1"},
		} {
			reader.run(steps...)
			later := writer.query(addToBalance + " RETURNING balance")
			reader.run(readBalance+" => "+later, "COMMIT")
		}
	})
	runCase("the cursors of several sides are not listed", func(client, _ sqlClient) {
		client.run("BEGIN", declareOnA, "DECLARE other CURSOR FOR TABLE notes", "SELECT name FROM pg_cursors => TS005")
	})
	runCase("a COMMIT that was bound on another side is refused", func(client, _ sqlClient) {
		session, balance := c.openSessionFor(client.T), client.query(readBalance)
		for _, sent := range []messages{encodeQuery("BEGIN"), encodeBind("early", "COMMIT"), encodeQuery(addToBalance)} {
			session.send(session.proxied, nil, sent)
		}
		if replies := session.send(session.proxied, nil, encodeExecute("early", 0)); !strings.Contains(replies, "ERROR TS005") {
			client.Fatalf("the replies are %q, expected TS005", replies)
		}
		client.run(readBalance + " => " + balance)
	})
	runCase("a commit that fails on its second side is not acknowledged", func(client, _ sqlClient) {
		client.run("BEGIN", "DECLARE held CURSOR WITH HOLD FOR SELECT 1 / id FROM notes", addToBalance)
		if err := client.PgConn().Exec(client.Context(), "COMMIT").Close(); err == nil || !strings.Contains(err.Error(), "08007") {
			client.Fatalf("the COMMIT returned %v, expected 08007", err)
		}
	})
	runCase("an exported snapshot outlasts a keyed read, and binds its importer", func(exporter, importer sqlClient) {
		expected := exporter.query(addToBalance + " RETURNING balance")
		exporter.run("BEGIN")
		snapshot := exporter.query("SELECT pg_export_snapshot()")
		exporter.run(readBalance)
		importer.run(addToBalance, beginRead, "SET TRANSACTION SNAPSHOT '"+snapshot+"'", readBalance+" => "+expected)
	})
	runCase("COMMIT PREPARED waits until the shards have its reference row", func(writer, other sqlClient) {
		writer.run("BEGIN", "INSERT INTO carriers VALUES (4, 0)", "PREPARE TRANSACTION 'carrier'")
		c.runCommand("pause", "shard/1")
		commit := other.start("COMMIT PREPARED 'carrier'")
		c.runCommand("resume", "shard/1")
		other.requireResult(commit, "COMMIT PREPARED")
		writer.run("UPDATE shipments SET carrier_id = 4 WHERE id = {a} => UPDATE 1")
	})
	runCase("an error has its position in the text", func(client, _ sqlClient) {
		err := client.PgConn().Exec(client.Context(), "SELECT 'é'; SELECT missing FROM notes").Close()
		if failure, isFailure := errors.AsType[*pgconn.PgError](err); !isFailure || failure.Position != 20 {
			client.Fatalf("the text returned %#v, expected an error at position 20", err)
		}
	})
	runCase("a failed COPY ends its text without a further message", func(client, _ sqlClient) {
		session := c.openSessionFor(client.T)
		replies := session.send(session.proxied, nil, encodeCopy("COPY topics FROM STDIN; SELECT 1", "invalid\n")[:2])
		if !strings.Contains(replies, "ERROR 22P02") || !strings.HasSuffix(replies, "ReadyForQuery I") {
			client.Fatalf("the replies are %q, expected 22P02 and an idle session", replies)
		}
	})
	runCase("a write that meets a handoff drops no notification", c.testNotificationsDuringHandoff)
	c.runHandoff("rollback")
	runCase("a procedure commits each of its transactions once", func(client, _ sqlClient) {
		client.run("UPDATE accounts SET balance = 0 WHERE id = {a}", "CALL add_twice({a}, false)", readBalance+" => 2")
	})
}

// compareScript ignores the rows of a statement that ends in "unequal".
func (c *freightCluster) compareScript(t *testing.T, script []messages) {
	session, transcript := c.openSessionFor(t), &strings.Builder{}
	for _, sent := range script {
		if strings.Contains(describeMessage(sent[0]), "-- unequal") {
			session.send(session.proxied, nil, sent)
			session.send(session.unsplit, nil, sent)
			continue
		}
		session.compareExchange(transcript, sent)
	}
	session.compareExchange(transcript, encodeQuery("ROLLBACK"))
	c.openSessionFor(t).compareExchange(transcript, encodeQuery(readAllTables))
}

func (c sqlClient) requireNotifications(payloads ...string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	for _, expected := range payloads {
		if notification, err := c.WaitForNotification(ctx); err != nil || notification.Payload != expected {
			c.Fatalf("the notification is %+v, expected the payload %q: %v", notification, expected, err)
		}
	}
}

// testUnplannedWrite hides a write in a policy of one shard, which the source's catalog lacks.
func (c *freightCluster) testUnplannedWrite(client, _ sqlClient) {
	shard := c.connectClient(client, c.shards.GetURL("shards_1"))
	shard.run(`CREATE TABLE public.visits (); GRANT ALL ON public.visits TO application;
		CREATE FUNCTION public.visit() RETURNS bool LANGUAGE sql AS 'INSERT INTO public.visits DEFAULT VALUES RETURNING true';
		CREATE POLICY counted ON shard_1.events USING (current_user <> 'application' OR public.visit());
		ALTER TABLE shard_1.events ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	defer shard.run("ALTER TABLE shard_1.events DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY",
		"DROP POLICY counted ON shard_1.events")
	const read, write = "SELECT FROM events WHERE account_id = {a}", "UPDATE notes SET amount = -1"
	client.run("BEGIN", read, "SAVEPOINT point", write+" => TS005", "ROLLBACK TO point", "COMMIT => TS005",
		read+"; "+write+" => TS005", "BEGIN", declareOnA, read, write, "COMMIT => TS005",
		"SELECT count(*) FROM notes WHERE amount = -1 => 0")
	shard.run("SELECT count(*) FROM public.visits => 0")
}

func (c *freightCluster) testDisconnectDuringCommit(holder, other sqlClient) {
	shards := c.connectClient(other, c.shards.GetURL("postgres"))
	const takeSlot = "UPDATE shipments SET slot = 9 WHERE account_id = {b} AND id = {b}"
	// The check of the deferred constraint waits for the other transaction.
	other.run("BEGIN", "UPDATE shipments SET slot = 9 WHERE account_id = {b} AND id = {b} + 12")
	holder.run("SELECT pg_advisory_lock(7)", "BEGIN", takeSlot)
	connection := must(holder.PgConn().Hijack())
	connection.Frontend.Send(&pgproto3.Query{String: "COMMIT"})
	if err := errors.Join(connection.Frontend.Flush(), connection.Conn.Close()); err != nil {
		holder.Fatal(err)
	}
	shards.waitUntil(hasLockWaiter)
	waiter := c.connectClient(other, c.proxyURL)
	result := waiter.start("SELECT FROM pg_advisory_xact_lock(7); SELECT slot FROM shipments WHERE id = {b}")
	other.run("ROLLBACK")
	waiter.requireResult(result, "9")
}

// testReadAfterLock pauses the total table while the reader waits, so that only a wait for it gives the right answer.
func (c *freightCluster) testReadAfterLock(holder, reader sqlClient) {
	source := c.connectClient(holder, c.source.GetURL("source"))
	for _, read := range []string{
		"SELECT pg_advisory_xact_lock({a}); SELECT balance FROM balances WHERE id = {a}", "SELECT read_locked({a})",
		"SELECT read_after('SELECT pg_' || 'advisory_xact_lock({a})', {a})",
	} {
		// The announcement of the last read outlasts it.
		source.waitUntil("SELECT NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND classid = 1953722476)")
		holder.run("BEGIN", "SELECT pg_advisory_xact_lock({a})")
		result := reader.start(read)
		source.waitUntil(hasLockWaiter)
		c.runCommand("pause", "total")
		expected := holder.query(addToBalance + " RETURNING balance")
		commit := holder.runInBackground("COMMIT", false)
		reader.requireNoResult(result)
		c.runCommand("resume", "total")
		holder.requireResult(commit, "")
		reader.requireResult(result, expected)
	}
}

func (c *freightCluster) testNotificationsDuringHandoff(listener, notifier sqlClient) {
	listener.run("LISTEN jobs")
	ctx, stop := context.WithCancel(listener.Context())
	defer stop()
	payloads, isWritten := make(chan []string), make(chan bool)
	go func() {
		var sent []string
		for ctx.Err() == nil && notifier.query(fmt.Sprintf("NOTIFY jobs, '%d'", len(sent))) == "NOTIFY" {
			sent = append(sent, fmt.Sprint(len(sent)))
		}
		payloads <- sent
	}()
	go func() {
		for ctx.Err() == nil && listener.query("UPDATE accounts SET balance = 0 WHERE id = {source}") == "UPDATE 1" {
		}
		isWritten <- ctx.Err() != nil
	}()
	c.runHandoff("cutover", "--relax-constraints", "--accept-unsupported-queries")
	stop()
	if sent := <-payloads; <-isWritten {
		listener.requireNotifications(sent...)
	} else {
		listener.Fatal("an update has failed")
	}
}
