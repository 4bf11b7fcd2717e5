package proxy

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

const stateSessionCount, stateTransactionsPerSeed = 2 * statePoolSize, 15

// In a statement, {account} is a random account, {scope} is LOCAL or SESSION, and {local} a boolean. {unique} is a
// number that no other statement has, so that each value shows which statement has assigned it.
var (
	stateChanges = []string{
		"SET {scope} app.account = '{account}.{unique}'", "SET {scope} ROLE tenant", "SET {scope} ROLE sandbox",
		"SET {scope} ROLE NONE", "SET {scope} TIME ZONE '<Z{unique}>+1'", "RESET ROLE", "RESET ALL", "RESET app.account",
		"SELECT set_config('app.account', '{account}.{unique}', {local})",
		"SELECT set_config('app.account', concat({account}, '.{unique}'), {local})",
		"SELECT set_config('app.account', id || '.{unique}', {local}) FROM accounts WHERE id = {account}",
		"SELECT set_config('TimeZone', '<Z{unique}>+' || id, {local}) FROM accounts WHERE id = {account}",
		"SELECT enter_tenant('{account}.{unique}', {local})", "SELECT leave_tenant()", "SELECT pg_advisory_xact_lock(1)",
		"SELECT run($$SET {scope} app.account = '{account}.{unique}'$$)", "DO $$ BEGIN SET {scope} TimeZone = '<Z{unique}>-1'; END $$",
	}
	stateControls = []string{"SAVEPOINT p", "SAVEPOINT p", "ROLLBACK TO p", "RELEASE p", "SELECT 1 / 0"}
)

const (
	readAccount   = stateColumns + "count(*), min(weight) FROM shipments WHERE account_id = {account}"
	updateAccount = "UPDATE public.shipments SET weight = weight + 1 WHERE account_id = "
)

// stateGenerator generates transactions that the proxy has no reason to refuse.
type stateGenerator struct{ *rand.Rand }

func (g stateGenerator) choose(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g stateGenerator) fillTemplate(text string) string {
	return strings.NewReplacer("{account}", strconv.Itoa(g.IntN(accountCount)), "{scope}", g.choose("LOCAL", "SESSION"),
		"{local}", g.choose("true", "false"), "{unique}", strconv.Itoa(g.IntN(1e9))).Replace(text)
}

// generateStatements returns one or more transactions. Each writes to at most one account.
func (g stateGenerator) generateStatements() []string {
	if g.IntN(4) == 0 {
		return []string{g.fillTemplate(g.choose(stateChanges...)), g.fillTemplate(readAccount), readAll}
	}
	statements := []string{"BEGIN"}
	for update, hasWritten, hasRunDynamicSQL := g.fillTemplate(updateAccount+"{account}"), false, false; ; {
		next := g.choose(stateChanges...)
		switch choice := g.IntN(20); {
		case choice < 2:
			return append(statements, g.choose("COMMIT", "COMMIT", "ROLLBACK"), g.fillTemplate(readAccount))
		case choice < 3:
			next, update = g.choose("COMMIT AND CHAIN", "COMMIT; BEGIN"), g.fillTemplate(updateAccount+"{account}")
			hasWritten, hasRunDynamicSQL = false, false
		case choice < 5:
			next = g.choose(stateControls...)
		case choice < 7 && !hasRunDynamicSQL:
			next, hasWritten = update, true
		case choice < 8 && !hasWritten:
			next = readAll
		case choice < 12 && hasWritten:
			// The role sandbox would read a table that hides the group's, which counts as a read across shards.
			next = strings.Replace(readAccount, "FROM ", "FROM public.", 1)
		case choice < 12:
			next = readAccount
		}
		// Dynamic SQL counts as a write on the source.
		if isDynamic := strings.Contains(next, "run("); !hasWritten || !isDynamic {
			statements, hasRunDynamicSQL = append(statements, g.fillTemplate(next)), hasRunDynamicSQL || isDynamic
		}
	}
}

// encodeStatement returns a Query, or the extended protocol's messages with or without a Flush after the Bind.
func (g stateGenerator) encodeStatement(text string) messages {
	switch choice := g.IntN(3); {
	case choice == 0 || strings.Contains(text, "; BEGIN"):
		return messages{&pgproto3.Query{String: text}}
	case choice == 1:
		return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	default:
		return messages{&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Flush{}, &pgproto3.Execute{}, &pgproto3.Sync{}}
	}
}

// compareRandomStates runs sessions that take turns on fewer connections. The first one is pinned to the source.
func (c *freightCluster) compareRandomStates(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			g := stateGenerator{rand.New(rand.NewPCG(seed, 0))}
			sessions, transcripts := make([]*comparedSession, stateSessionCount), make([]string, stateSessionCount)
			for index := range sessions {
				sessions[index] = c.openStateSession(t, "application")
			}
			sessions[0].compareQueries("LISTEN jobs")
			for range stateTransactionsPerSeed {
				index := g.IntN(len(sessions))
				for _, text := range g.generateStatements() {
					sent := g.encodeStatement(text)
					transcripts[index] += fmt.Sprintf("%s -- %d messages\n", text, len(sent))
					sessions[index].compareMessages(transcripts[index], sent)
				}
			}
		})
	}
}
