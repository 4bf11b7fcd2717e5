package proxy

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// In a statement, {client} is the client's index and {value} a random digit. The statements without {client} have one
// text for all clients, so that a server connection's prepared statements are shared.
var (
	transactionStatements = []string{
		"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN READ ONLY", "COMMIT", "COMMIT", "COMMIT", "ROLLBACK",
		"ROLLBACK", "COMMIT AND CHAIN", "SAVEPOINT point", "ROLLBACK TO point", "RELEASE point",
	}
	dataStatements = []string{
		"INSERT INTO items_{client} (id) VALUES ({value}) RETURNING *", "DELETE FROM items_{client} WHERE id = {value}",
		"UPDATE items_{client} SET amount = amount + 1 WHERE id > {value}", "SELECT * FROM items_{client} ORDER BY id",
		"ALTER TABLE items_{client} ADD extra int", "ALTER TABLE items_{client} DROP extra",
		"COPY (SELECT id FROM items_{client} ORDER BY id) TO STDOUT", "SELECT * FROM labels", "SELECT * FROM labels",
		"SELECT 1 / ({value} % 3)", "SELEC", "", "SELECT generate_series(1, {value})",
		"DO $$ BEGIN RAISE NOTICE 'client {client}'; END $$", "SELECT repeat('{client}', 40000)",
	}
	settingStatements = []string{
		"SET app.tenant = '{client}.{value}'", "SET LOCAL app.tenant = 'local'", "RESET app.tenant", "RESET ALL",
		"SELECT set_config('app.tenant', 'called {client}', false)", "SELECT enter_tenant('{client}')",
		"SET search_path = other, public", "SET search_path = DEFAULT", "SET TIME ZONE {value}", "SET DateStyle = 'German'",
		"SET work_mem = '1{value}MB'", "SET work_mem = 'invalid'", "SET ROLE member", "RESET ROLE",
		"SET SESSION AUTHORIZATION member", "RESET SESSION AUTHORIZATION", "SET client_min_messages = warning",
		"SET client_encoding = 'LATIN1'", "SET application_name = 'client {client}'",
		"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ",
	}
	inspectingStatements = []string{
		"SELECT concat(current_setting('app.tenant', true)), current_user, session_user, to_timestamp(0), chr(233)",
		"SELECT current_setting(unnest('{work_mem,search_path,application_name,transaction_isolation}'::text[]))",
		"SELECT name FROM pg_prepared_statements WHERE from_sql", "SELECT name FROM pg_cursors WHERE is_holdable",
		"SELECT pg_listening_channels()", "TABLE scratch", "EXECUTE lookup", "FETCH 2 FROM reader",
		"SELECT objid FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()",
		"NOTIFY channel_{client}, '{value}'",
	}
	pinningStatements = []string{
		"CREATE TEMP TABLE scratch AS SELECT {client} AS owner", "DROP TABLE scratch", "DISCARD TEMP",
		"PREPARE lookup AS SELECT {client}", "DEALLOCATE lookup", "DEALLOCATE first", "DEALLOCATE ALL",
		"DECLARE reader CURSOR WITH HOLD FOR SELECT generate_series({client}, 20)", "CLOSE reader",
		"DECLARE reader CURSOR FOR SELECT generate_series({client}, 20)", "LISTEN channel_{client}", "UNLISTEN *",
		"SELECT pg_advisory_lock({client})", "SELECT pg_advisory_unlock({client})", "DISCARD ALL", "DISCARD ALL",
	}
	statementGroups = [][]string{
		transactionStatements, transactionStatements, dataStatements, dataStatements, settingStatements,
		settingStatements, inspectingStatements, inspectingStatements, pinningStatements,
	}
)

type messages = []pgproto3.FrontendMessage

// exchange is what a client sends before it reads readyCount ReadyForQuery messages.
type exchange struct {
	sent       messages
	readyCount int
}

type sessionGenerator struct {
	*rand.Rand
	clientIndex int
}

func (g sessionGenerator) generateSession(exchangeCount int) []exchange {
	session := make([]exchange, exchangeCount)
	for index := range session {
		session[index].readyCount = 1 + g.IntN(5)/3*g.IntN(3)
		for range session[index].readyCount {
			session[index].sent = append(session[index].sent, g.generateBatch()...)
		}
	}
	return session
}

func (g sessionGenerator) chooseText(texts ...string) string {
	replacer := strings.NewReplacer("{client}", strconv.Itoa(g.clientIndex), "{value}", strconv.Itoa(g.IntN(10)))
	return replacer.Replace(texts[g.IntN(len(texts))])
}

func (g sessionGenerator) chooseStatement() string {
	return g.chooseText(statementGroups[g.IntN(len(statementGroups))]...)
}

// generateBatch returns messages that get one ReadyForQuery.
func (g sessionGenerator) generateBatch() (batch messages) {
	switch choice := g.IntN(20); {
	case choice < 8:
		return messages{&pgproto3.Query{String: g.chooseStatement()}}
	case choice < 10:
		return messages{&pgproto3.Query{String: g.chooseStatement() + "; " + g.chooseStatement()}}
	case choice < 11:
		endings := messages{&pgproto3.CopyDone{}, &pgproto3.CopyDone{}, &pgproto3.CopyFail{Message: "canceled"}}
		return messages{
			&pgproto3.Query{String: g.chooseText("COPY items_{client} (id) FROM STDIN")},
			&pgproto3.CopyData{Data: []byte(g.chooseText("{value}\n", "1{value}\n2{value}\n", "invalid\n"))},
			endings[g.IntN(len(endings))],
		}
	case choice < 12:
		return messages{&pgproto3.Query{String: "ROLLBACK"}}
	}
	for range 1 + g.IntN(3) {
		batch = append(batch, g.generateExtendedMessages()...)
	}
	return append(batch, &pgproto3.Sync{})
}

func (g sessionGenerator) generateExtendedMessages() messages {
	name := g.chooseText("", "first", "second")
	parse := messages{&pgproto3.Close{ObjectType: 'S', Name: name}, &pgproto3.Parse{Name: name, Query: g.chooseStatement()}}
	call := messages{
		&pgproto3.Bind{PreparedStatement: name, ResultFormatCodes: []int16{int16(g.IntN(2))}},
		&pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{},
	}
	choices := []messages{
		call, call, call, slices.Concat(parse, call), slices.Concat(parse, call), slices.Concat(parse, call),
		append(slices.Clone(parse), &pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Flush{}), parse[1:],
		{&pgproto3.Bind{DestinationPortal: "portal", PreparedStatement: name}, &pgproto3.Execute{Portal: "portal", MaxRows: 1}},
		{&pgproto3.Execute{Portal: "portal", MaxRows: 2}, &pgproto3.Close{ObjectType: 'P', Name: "portal"}},
		{
			&pgproto3.Parse{Query: "SELECT set_config($1, $2, false)"},
			&pgproto3.Bind{Parameters: [][]byte{[]byte("app.tenant"), []byte(g.chooseText("bound {client}"))}},
			&pgproto3.Execute{}, &pgproto3.Close{ObjectType: 'S'}, // Every other Bind has no parameters.
		},
	}
	return choices[g.IntN(len(choices))]
}
