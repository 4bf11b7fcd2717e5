package proxy

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A row's id determines its account, so no unique value can be written to two shards. Half of the ids exist at first.
const (
	accountCount, shipmentCount = 12, 96
	freightSchema               = `CREATE TYPE stage AS ENUM ('new', 'moving', 'delivered');
		CREATE TABLE notes (id int8 PRIMARY KEY, amount int8 NOT NULL);
		CREATE TABLE carriers (id int8 PRIMARY KEY, rate int8 NOT NULL);
		CREATE TABLE accounts (id bigserial PRIMARY KEY, balance int8 NOT NULL DEFAULT 0);
		CREATE TABLE shipments (id bigserial PRIMARY KEY, account_id int8 NOT NULL REFERENCES accounts, tracking text UNIQUE,
			weight int8 NOT NULL DEFAULT 0 CHECK (weight >= 0), stage stage NOT NULL DEFAULT 'new', history stage[],
			carrier_id int8 NOT NULL DEFAULT 1 REFERENCES carriers);
		CREATE TABLE events (id bigserial PRIMARY KEY, shipment_id int8 NOT NULL REFERENCES shipments ON DELETE CASCADE,
			account_id int8 NOT NULL, amount int8 NOT NULL DEFAULT 0);
		CREATE INDEX ON shipments (account_id);
		CREATE INDEX ON events (shipment_id);
		INSERT INTO notes VALUES (0, 0);
		INSERT INTO carriers VALUES (1, 0);
		INSERT INTO accounts SELECT generate_series(0, 11);
		INSERT INTO shipments (id, account_id, tracking, history) SELECT id, id % 12, 'T' || id, '{new}'
			FROM generate_series(0, 47) id;
		INSERT INTO events SELECT id, id, account_id FROM shipments WHERE id < 24`
)

// reach says which sides a statement needs.
type reach uint8

const (
	reachesNothing reach = iota
	reachesSource
	reachesAccounts
	reachesEverything
	// isUnsupported is refused whenever its account's shard is cut over, or any other is.
	isUnsupported
)

// template is a statement with the placeholders {id}, {account}, {tracking} and {value}. Those of one statement belong
// to one shipment. {other_id} and {other_account} belong to a second one.
type template struct {
	text   string
	reach  reach
	writes bool
}

var dataTemplates = []template{
	{"SELECT * FROM shipments WHERE account_id = {account} ORDER BY id", reachesAccounts, false},
	{"SELECT count(*), sum(weight) FROM public.shipments s WHERE s.account_id = {account}", reachesAccounts, false},
	{"SELECT id FROM shipments WHERE account_id IN ({account}, {other_account}) ORDER BY id", reachesAccounts, false},
	{`SELECT "shipments".* FROM "shipments" WHERE "shipments"."id" = {id}`, reachesAccounts, false},
	{"SELECT count(*) FROM shipments WHERE id = {id}", reachesAccounts, false},
	{"SELECT id, weight FROM shipments WHERE id IN ({id}, {other_id}) ORDER BY id", reachesAccounts, false},
	{"SELECT stage, history FROM shipments WHERE tracking = {tracking}", reachesAccounts, false},
	{"SELECT weight FROM shipments WHERE id = {id} FOR UPDATE", reachesAccounts, true},
	{"INSERT INTO shipments (id, account_id, tracking) VALUES ({id}, {account}, {tracking}) RETURNING *", reachesAccounts, true},
	{"INSERT INTO shipments (id, account_id, tracking) VALUES ({id}, {account}, {tracking}) ON CONFLICT DO NOTHING", reachesAccounts, true},
	{"UPDATE shipments SET weight = weight + {value} WHERE account_id = {account}", reachesAccounts, true},
	{"UPDATE shipments SET weight = weight + {value}, stage = 'moving' WHERE id = {id} RETURNING weight", reachesAccounts, true},
	{"UPDATE shipments SET account_id = {account}, weight = weight - {value} WHERE id = {id}", reachesAccounts, true},
	{"UPDATE shipments SET history = history || stage WHERE id = {id} AND weight > {value}", reachesAccounts, true},
	{"UPDATE shipments SET weight = 1 WHERE id IN ({id}, {other_id})", reachesAccounts, true},
	{"DELETE FROM shipments WHERE tracking = {tracking}", reachesAccounts, true},
	{"INSERT INTO events VALUES ({id}, {id}, {account}, {value})", reachesAccounts, true},
	{"SELECT id, amount FROM events WHERE shipment_id = {id} ORDER BY id", reachesAccounts, false},
	{"UPDATE events SET amount = amount + 1 WHERE shipment_id = {id}", reachesAccounts, true},
	{"UPDATE accounts SET balance = balance + {value} WHERE id = {account} RETURNING *", reachesAccounts, true},
	{"SELECT s.id, rate, balance, amount FROM shipments s JOIN carriers c ON c.id = carrier_id JOIN accounts a " +
		"ON a.id = s.account_id LEFT JOIN events ON shipment_id = s.id WHERE a.id = {account} ORDER BY 1", reachesAccounts, false},
	{"UPDATE carriers SET rate = rate + 1", reachesSource, true},
	{"SELECT * FROM carriers", reachesSource, false},
	{"SELECT count(*), sum(weight), max(stage) FROM shipments", reachesEverything, false},
	{"SELECT s.id, amount FROM shipments s JOIN notes USING (id) ORDER BY 1", reachesEverything, false},
	{"SELECT * FROM notes ORDER BY id", reachesSource, false},
	{"INSERT INTO notes VALUES ({value}, 0) ON CONFLICT (id) DO UPDATE SET amount = notes.amount + 1", reachesSource, true},
	{"UPDATE shipments SET weight = weight + 1 WHERE stage = 'moving'", isUnsupported, true},
	{"SELECT 1 / ({value} + length(current_setting('work_mem')) - 3), concat(current_setting('app.label', true)), current_setting('work_mem')", reachesNothing, false},
	{"SELECT id, concat(current_setting('app.label', true)), current_setting('work_mem'), " +
		"current_setting('transaction_isolation') FROM shipments WHERE account_id = {account} ORDER BY id", reachesAccounts, false},
	{"SELECT set_config('app.label', {tracking}, true)", reachesNothing, false},
}

var (
	beginCommands = []string{"BEGIN", "BEGIN", "BEGIN", "START TRANSACTION", "BEGIN ISOLATION LEVEL REPEATABLE READ"}
	innerCommands = []string{
		"SAVEPOINT first", "SAVEPOINT first", "SAVEPOINT second", "ROLLBACK TO first", "ROLLBACK TO first",
		"RELEASE first", "RELEASE second", "SET LOCAL work_mem = '7MB'", "SET app.label = 'changed'", "RESET app.label",
		"SET work_mem = '5MB'", "SET work_mem = '6MB'",
	}
	endCommands        = []string{"COMMIT", "COMMIT", "COMMIT", "ROLLBACK"}
	placeholderPattern = regexp.MustCompile(`\{[a-z_]+\}`)
)

// routedStatement is a template with its values.
type routedStatement struct {
	template
	values   map[string]int
	accounts []int
}

// routedExchange has statements that get one ReadyForQuery.
type routedExchange struct {
	exchange
	statements []routedStatement
	// begin is the command that begins a transaction before the statements, or "".
	begin string
}

type routingGenerator struct{ *rand.Rand }

func (g routingGenerator) choose(texts []string) string { return texts[g.IntN(len(texts))] }

// generateStatement mostly uses the rows of account.
func (g routingGenerator) generateStatement(account int) routedStatement {
	ids := [2]int{g.IntN(shipmentCount), g.IntN(shipmentCount)}
	for index, id := range ids {
		if g.IntN(5) > 0 {
			ids[index] = id - id%accountCount + account
		}
	}
	generated := routedStatement{template: dataTemplates[g.IntN(len(dataTemplates))], values: map[string]int{
		"{id}": ids[0], "{tracking}": ids[0], "{account}": ids[0] % accountCount, "{value}": g.IntN(5),
		"{other_id}": ids[1], "{other_account}": ids[1] % accountCount,
	}, accounts: []int{ids[0] % accountCount}}
	if strings.Contains(generated.text, "{other_") {
		generated.accounts = append(generated.accounts, ids[1]%accountCount)
	}
	return generated
}

func (s routedStatement) formatWithLiterals() string {
	return placeholderPattern.ReplaceAllStringFunc(s.text, func(name string) string {
		if name == "{tracking}" {
			return fmt.Sprintf("'T%d'", s.values[name])
		}
		return strconv.Itoa(s.values[name])
	})
}

// encode returns the extended protocol's messages for a statement. A name is prepared at its first use, in an exchange
// of its own or in the same one.
func (g routingGenerator) encode(statement routedStatement, prepared map[string]bool) (before, sent messages) {
	const int8OID, textOID = 20, 25
	parse := &pgproto3.Parse{}
	bind := &pgproto3.Bind{ResultFormatCodes: []int16{int16(g.IntN(2))}}
	parse.Query = placeholderPattern.ReplaceAllStringFunc(statement.text, func(name string) string {
		value, format, oid := fmt.Append(nil, statement.values[name]), g.IntN(2), uint32(int8OID)
		if name == "{tracking}" {
			value, oid = fmt.Append([]byte("T"), statement.values[name]), textOID
		} else if format == 1 {
			value = binary.BigEndian.AppendUint64(nil, uint64(statement.values[name]))
		}
		bind.Parameters, bind.ParameterFormatCodes = append(bind.Parameters, value), append(bind.ParameterFormatCodes, int16(format))
		parse.ParameterOIDs = append(parse.ParameterOIDs, oid)
		return fmt.Sprint("$", len(bind.Parameters))
	})
	sent = messages{bind, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}}
	if g.IntN(4) == 0 {
		sent = slices.Delete(sent, 1, 2)
	}
	if g.IntN(3) == 0 {
		return nil, append(messages{parse}, sent...)
	}
	parse.Name = fmt.Sprint("statement", crc32.ChecksumIEEE([]byte(statement.text)))
	if bind.PreparedStatement = parse.Name; prepared[parse.Name] && g.IntN(10) > 0 {
		return nil, sent
	}
	prepared[parse.Name] = true
	before = messages{&pgproto3.Close{ObjectType: 'S', Name: parse.Name}, parse, &pgproto3.Describe{ObjectType: 'S', Name: parse.Name}}
	if g.IntN(2) == 0 {
		// A refusal would leave the name prepared on only one of the two servers, so the next use prepares it again.
		prepared[parse.Name] = false
		return nil, append(before, sent...)
	}
	return append(before, &pgproto3.Sync{}), sent
}

// generateExchanges returns the exchange that runs statements, after those that prepare them.
func (g routingGenerator) generateExchanges(
	begin string, statements []routedStatement, prepared map[string]bool,
) (exchanges []routedExchange) {
	last := routedExchange{exchange: exchange{readyCount: 1}, statements: statements, begin: begin}
	if begin != "" {
		statements = append([]routedStatement{{template: template{text: begin}}}, statements...)
	}
	if g.IntN(3) == 0 {
		var texts []string
		for _, statement := range statements {
			texts = append(texts, statement.formatWithLiterals())
		}
		last.sent = messages{&pgproto3.Query{String: strings.Join(texts, "; ")}}
		return []routedExchange{last}
	}
	for _, statement := range statements {
		before, sent := g.encode(statement, prepared)
		if before != nil {
			exchanges = append(exchanges, routedExchange{exchange: exchange{sent: before, readyCount: 1}})
		}
		last.sent = append(last.sent, sent...)
	}
	last.sent = append(last.sent, &pgproto3.Sync{})
	return append(exchanges, last)
}

// generateTransaction returns exchanges after which the session is idle. prepared has the session's statement names.
func (g routingGenerator) generateTransaction(prepared map[string]bool) (exchanges []routedExchange) {
	account := g.IntN(accountCount)
	generateBatch := func() (statements []routedStatement) {
		for range 1 + g.IntN(5)/3*g.IntN(3) {
			statements = append(statements, g.generateStatement(account))
		}
		return statements
	}
	add := func(begin string, statements ...routedStatement) {
		exchanges = append(exchanges, g.generateExchanges(begin, statements, prepared)...)
	}
	addCommand := func(commands []string) { add("", routedStatement{template: template{text: g.choose(commands)}}) }
	switch g.IntN(8) {
	case 0, 1, 2:
		add("", generateBatch()...)
		return exchanges
	case 3:
		add(g.choose(beginCommands[:4]), generateBatch()...)
	default:
		add(g.choose(beginCommands))
	}
	for range g.IntN(8) {
		if g.IntN(3) == 0 {
			addCommand(innerCommands)
		} else {
			add("", generateBatch()...)
		}
	}
	addCommand(endCommands)
	return exchanges
}
