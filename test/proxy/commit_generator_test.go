package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// commitSchema follows freightSchema. Its triggers have effects although the statement's row count is 0.
const commitSchema = `INSERT INTO notes VALUES (1, 0);
	ALTER TABLE shipments ADD slot int, ADD CONSTRAINT one_slot UNIQUE (account_id, slot) DEFERRABLE INITIALLY DEFERRED;
	CREATE TABLE topics (id int PRIMARY KEY, parent_id int CONSTRAINT topic_parent REFERENCES topics DEFERRABLE);
	CREATE SEQUENCE tickets;
	CREATE VIEW balances AS SELECT id, balance FROM accounts;
	CREATE FUNCTION refund() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		UPDATE accounts SET balance = balance + 100 WHERE id = OLD.account_id; RETURN NULL; END $$;
	CREATE TRIGGER refund BEFORE DELETE ON events FOR EACH ROW EXECUTE FUNCTION refund();
	CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		RAISE NOTICE 'events are updated'; NOTIFY updates; RETURN NULL; END $$;
	CREATE TRIGGER announce AFTER UPDATE ON events EXECUTE FUNCTION announce();
	CREATE FUNCTION wake_workers() RETURNS void LANGUAGE plpgsql AS $$ BEGIN NOTIFY jobs; END $$;
	CREATE FUNCTION open_notes(result refcursor) RETURNS refcursor STABLE LANGUAGE plpgsql AS $$ BEGIN
		OPEN result FOR SELECT id FROM notes ORDER BY id; RETURN result; END $$;
	CREATE FUNCTION count_note(note int8) RETURNS void LANGUAGE sql AS 'UPDATE notes SET amount = amount + 1 WHERE id = note';
	CREATE FUNCTION read_locked(account int8) RETURNS int8 LANGUAGE plpgsql AS $$ BEGIN
		PERFORM pg_advisory_xact_lock(account); RETURN (SELECT balance FROM accounts WHERE id = account); END $$;
	CREATE FUNCTION read_after(command text, account int8) RETURNS int8 LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE command; RETURN (SELECT balance FROM accounts WHERE id = account); END $$;
	CREATE SEQUENCE fence_errors;
	CREATE PROCEDURE add_twice(account int8, meets_fence bool) LANGUAGE plpgsql AS $$ BEGIN
		UPDATE accounts SET balance = balance + 1 WHERE id = account; COMMIT;
		IF meets_fence AND nextval('fence_errors') = 1 THEN RAISE SQLSTATE 'TS002'; END IF;
		UPDATE accounts SET balance = balance + 1 WHERE id = account; END $$;
	CREATE FUNCTION enter_label(label text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
		RETURN set_config('app.label', label, true); END $$`

// In a statement, {own} is the account that its transaction may write, and also the id of a shipment and of an event of
// that account. {any} is any account, {session} the index of the session, and {name} is unique to the transaction.
var (
	ownReads = []string{
		"SELECT balance FROM accounts WHERE id = {own}", "SELECT weight, slot FROM shipments WHERE id = {own}",
		"SELECT id, concat(current_setting('app.label', true)) FROM shipments WHERE account_id = {own} ORDER BY id",
		"DECLARE own{name} CURSOR FOR SELECT id, weight FROM shipments WHERE account_id = {own} ORDER BY id;;FETCH 2 own{name}",
		"COPY (SELECT id FROM shipments WHERE account_id = {own} ORDER BY id) TO STDOUT",
	}
	ownWrites = []string{
		"UPDATE accounts SET balance = balance + 1 WHERE id = {own} RETURNING balance",
		"UPDATE shipments SET weight = weight + 1 WHERE id = {own}", "DELETE FROM events WHERE id = {own}",
		"UPDATE events SET amount = amount + 1 WHERE id = {own}", "UPDATE events SET amount = 0 WHERE id = {own} AND amount < 0",
		"UPDATE shipments SET slot = 1 WHERE account_id = {own} AND id IN ({own}, {own} + 12 * ({any} / 9))",
		"DECLARE row{name} CURSOR FOR SELECT id FROM accounts WHERE id = {own} FOR UPDATE;;FETCH row{name};;" +
			"UPDATE accounts SET balance = balance + 7 WHERE CURRENT OF row{name};;CLOSE row{name}",
	}
	sourceWrites = []string{
		"UPDATE notes SET amount = amount + 1 WHERE id = {session}", "SELECT count_note({session})",
		"SELECT amount FROM notes WHERE id = {session} FOR UPDATE",
	}
	totalReads = []string{
		"SELECT sum(balance) FROM balances", "SELECT id, weight FROM shipments WHERE id < 12 ORDER BY id",
		"DECLARE total{name} CURSOR FOR SELECT * FROM accounts ORDER BY id;;FETCH 3 total{name};;FETCH ALL total{name}",
	}
	// These are for READ COMMITTED, where a transaction can read from any side.
	foreignStatements = []string{
		"SELECT balance FROM accounts WHERE id = {any}", "SELECT amount FROM events WHERE id = {any}",
		"SELECT weight FROM shipments WHERE id = 999", "SELECT * FROM notes ORDER BY id", "SELECT wake_workers()",
		"SELECT FROM pg_advisory_xact_lock(100 + {session})", "SELECT nextval('tickets') > 0, txid_current() > 0",
		"SELECT open_notes('notes{name}');;FETCH ALL notes{name}", "COPY (SELECT * FROM notes ORDER BY id) TO STDOUT",
		"DECLARE any{name} CURSOR FOR SELECT id FROM shipments WHERE account_id = {any} ORDER BY id;;FETCH any{name}",
		"SELECT enter_label('{name}')", "CLOSE ALL",
	}
	neutralStatements = []string{
		"SELECT generate_series(1, 3)", "SET LOCAL app.label = '{name}'", "SELECT set_config('app.label', '{any}', true)",
		"SELECT 1 / ({any} % 6)",
	}
	blockStatements = []string{
		"SAVEPOINT point{name};;ROLLBACK TO point{name}", "SAVEPOINT kept{name};;RELEASE kept{name}",
		"SET CONSTRAINTS one_slot IMMEDIATE", "SET CONSTRAINTS topic_parent, one_slot DEFERRED",
	}
)

// commitGenerator makes transactions that the proxy has no reason to refuse. The two sessions write different rows, so
// neither waits for the other, and each reads all rows.
type commitGenerator struct {
	*rand.Rand
	sessionIndex int
}

// generateStatements returns the statements of one transaction. The steps that ";;" separates keep their order.
func (g commitGenerator) generateStatements(isExplicit bool) (statements []string) {
	begin, before, after := "BEGIN", slices.Concat(ownReads, foreignStatements, neutralStatements), []string(nil)
	switch kind := g.IntN(6); {
	case kind == 0 && isExplicit:
		begin, before = "BEGIN ISOLATION LEVEL REPEATABLE READ", slices.Concat(totalReads, neutralStatements[:1])
	case kind == 1 && isExplicit:
		begin, before = "BEGIN ISOLATION LEVEL REPEATABLE READ", slices.Concat(ownReads, ownWrites, neutralStatements)
	case kind == 2:
		before = slices.Concat(before, totalReads, sourceWrites, sourceWrites)
	default:
		before, after = slices.Concat(before, totalReads), slices.Concat(before, ownWrites, ownWrites, ownWrites)
	}
	own := 2*g.IntN(accountCount/2) + g.sessionIndex
	add := func(choices []string) {
		if isExplicit {
			choices = slices.Concat(choices, blockStatements)
		}
		text := choices[g.IntN(len(choices))]
		if !isExplicit && strings.Contains(text, ";;") {
			return
		}
		text = strings.NewReplacer("{own}", fmt.Sprint(own), "{any}", fmt.Sprint(g.IntN(accountCount)),
			"{session}", fmt.Sprint(g.sessionIndex), "{name}", fmt.Sprint(g.Uint32())).Replace(text)
		steps := strings.Split(text, ";;")
		// The first step precedes the transaction's last statement so far, unless it may write.
		if last := len(statements) - 1; len(steps) > 1 && last >= 0 && !strings.Contains(text, "FOR UPDATE") {
			statements, steps = slices.Insert(statements, g.IntN(last+1), steps[0]), steps[1:]
		}
		statements = append(statements, steps...)
	}
	for range 1 + g.IntN(3) {
		add(before)
	}
	for range min(len(after), g.IntN(5)) {
		add(after)
	}
	if !isExplicit {
		return statements
	}
	return slices.Concat([]string{begin}, statements, []string{endCommands[g.IntN(len(endCommands))]})
}

// generateEpisode returns the exchanges of one implicit transaction, or of two explicit ones.
func (g commitGenerator) generateEpisode() (exchanges []messages) {
	if g.IntN(3) == 0 {
		return []messages{g.encodeExchange(g.generateStatements(false))}
	}
	statements := slices.Concat(g.generateStatements(true), g.generateStatements(true))
	for len(statements) > 0 {
		count := min(1+g.IntN(2)*g.IntN(4), len(statements))
		if count == 1 && strings.HasPrefix(statements[0], "SELECT") && g.IntN(2) == 0 {
			exchanges = append(exchanges, g.encodeSlowPortal(statements[0])...)
		} else {
			exchanges = append(exchanges, g.encodeExchange(statements[:count]))
		}
		statements = statements[count:]
	}
	return exchanges
}

func (g commitGenerator) choosePortal() string {
	return []string{"", fmt.Sprint("p", g.Uint32())}[g.IntN(2)]
}

// encodeExchange returns a Query or a batch.
func (g commitGenerator) encodeExchange(statements []string) (sent messages) {
	if g.IntN(2) == 0 {
		if g.IntN(25) == 0 {
			statements = append(slices.Clone(statements), "SELEC")
		}
		return messages{&pgproto3.Query{String: strings.Join(statements, "; ")}}
	}
	for _, statement := range statements {
		portal := ""
		if strings.HasPrefix(statement, "SELECT") {
			portal = g.choosePortal()
		}
		sent = append(sent, &pgproto3.Parse{Query: statement}, &pgproto3.Bind{DestinationPortal: portal})
		if g.IntN(3) == 0 {
			sent = append(sent, &pgproto3.Flush{})
		}
		sent = append(sent, &pgproto3.Execute{Portal: portal})
	}
	return append(sent, &pgproto3.Sync{})
}

// encodeSlowPortal binds a statement in one batch, and fetches its rows in later ones, with a Parse in between.
func (g commitGenerator) encodeSlowPortal(statement string) []messages {
	portal, sync := g.choosePortal(), &pgproto3.Sync{}
	exchanges := []messages{{&pgproto3.Parse{Query: statement}, &pgproto3.Bind{DestinationPortal: portal}, sync}}
	if strings.Contains(statement, "ORDER BY") {
		exchanges = append(exchanges, messages{&pgproto3.Execute{Portal: portal, MaxRows: 1}, sync},
			messages{&pgproto3.Parse{Query: "TABLE notes"}, sync})
	}
	return append(exchanges, messages{&pgproto3.Execute{Portal: portal}, sync})
}
