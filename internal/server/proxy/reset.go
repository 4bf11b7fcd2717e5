package proxy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

const (
	replayStatementName = reservedPrefix + "replay"
	beginStatementName  = reservedPrefix + "begin"
	unlockStatementName = reservedPrefix + "unlock"
	commitStatementName = reservedPrefix + "commit"
	// The values are bytea, so that they do not depend on client_encoding, which may be one of them.
	replayQuery = "SELECT WHERE pg_catalog.set_config(pg_catalog.convert_from($1, 'UTF8'), " +
		"pg_catalog.convert_from($2, 'UTF8'), false) IS NULL"
	placeholderStatementName = reservedPrefix + "placeholders"
	// A custom setting that was reset, or set only for a transaction, is ''. That may be invalid on a backend that has
	// loaded the extension which defines it, so there it keeps its default.
	placeholderQuery = `SELECT FROM pg_catalog.string_to_table(pg_catalog.convert_from($1, 'UTF8'), ',') name WHERE CASE
		WHEN pg_catalog.current_setting(name, true) = '' THEN false
		WHEN 'NO_SHOW_ALL' <> ALL(pg_catalog.pg_settings_get_flags(name)) THEN false
		ELSE pg_catalog.set_config(name, '', false) IS NULL END`
	seedStatementName       = reservedPrefix + "seed"
	sequencesStatementName  = reservedPrefix + "sequences"
	deallocateStatementName = reservedPrefix + "deallocate"
	// deallocateQuery removes the statements of SQL's PREPARE, and keeps those of the protocol.
	deallocateQuery = `DO $$ DECLARE leaked record; BEGIN
		FOR leaked IN SELECT name FROM pg_catalog.pg_prepared_statement() WHERE from_sql LOOP
			EXECUTE pg_catalog.format('DEALLOCATE %I', leaked.name);
		END LOOP; END $$`
)

// cleanupCommands are DISCARD ALL without its removal of prepared statements, plans and advisory locks.
var cleanupCommands = []pgwire.Parameter{
	{Name: reservedPrefix + "settings", Value: "RESET ALL"},
	{Name: reservedPrefix + "authorization", Value: "RESET SESSION AUTHORIZATION"},
	{Name: reservedPrefix + "role", Value: "RESET ROLE"},
	{Name: reservedPrefix + "cursors", Value: "CLOSE ALL"},
	{Name: reservedPrefix + "channels", Value: "UNLISTEN *"},
	{Name: reservedPrefix + "temporary", Value: "DISCARD TEMP"},
	{Name: sequencesStatementName, Value: "DISCARD SEQUENCES"},
}

// The encoded parts of a reset. The others are prepared after its BEGIN, because a Parse can take a snapshot.
var (
	resetBeginPreparation = pgwire.AppendParse(
		nil, beginStatementName, "BEGIN ISOLATION LEVEL READ COMMITTED", emptyStatementKey.parameterTypes)
	resetBegin, resetCommit        = appendCall(nil, beginStatementName), appendCall(nil, commitStatementName)
	resetUnlock                    = appendCall(nil, unlockStatementName)
	resetDeallocate                = appendCall(nil, deallocateStatementName)
	resetPreparation, resetCleanup = encodeReset()
	shortReset                     = slices.Concat(resetBegin, pgwire.AppendStatementMessage(nil, pgwire.Close, ""),
		appendCall(nil, sequencesStatementName), resetCommit)
)

const shortResetCommandCount = 3

func encodeReset() (preparation, cleanup []byte) {
	for _, statement := range append([]pgwire.Parameter{
		{Name: commitStatementName, Value: "COMMIT"}, {Name: replayStatementName, Value: replayQuery},
		{Name: placeholderStatementName, Value: placeholderQuery},
		{Name: unlockStatementName, Value: "SELECT WHERE pg_catalog.pg_advisory_unlock_all() IS NULL"},
		{Name: seedStatementName, Value: "SELECT WHERE pg_catalog.setseed($1) IS NULL"},
		{Name: deallocateStatementName, Value: deallocateQuery},
	}, cleanupCommands...) {
		preparation = pgwire.AppendParse(preparation, statement.Name, statement.Value, emptyStatementKey.parameterTypes)
	}
	cleanup = pgwire.AppendStatementMessage(nil, pgwire.Close, "")
	for _, command := range cleanupCommands {
		cleanup = appendCall(cleanup, command.Name)
	}
	return preparation, cleanup
}

func quoteLiteral(value string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(value) + "'"
}

// appendCommand appends the messages that run sql as the unnamed statement.
func appendCommand(output []byte, sql string) []byte {
	output = pgwire.AppendParse(output, "", sql, emptyStatementKey.parameterTypes)
	return pgwire.AppendStatementMessage(appendCall(output, ""), pgwire.Close, "")
}

// appendCall appends a Bind and an Execute, with parameters and results in binary format.
func appendCall(output []byte, statementName string, arguments ...string) []byte {
	bind := &pgproto3.Bind{
		PreparedStatement: statementName, ParameterFormatCodes: []int16{1}, ResultFormatCodes: []int16{1},
	}
	for _, argument := range arguments {
		bind.Parameters = append(bind.Parameters, []byte(argument))
	}
	return pgwire.AppendEncoded(output, bind, &pgproto3.Execute{})
}

// isPlanned reports whether a statement is of a kind that a shard can run, whose code the planner has therefore seen.
func isPlanned(plan *route.Plan) bool {
	return plan.Kind == route.Keyed || plan.Kind == route.Lookup || plan.Kind == route.Tableless ||
		plan.Kind == route.Transaction && plan.Control != route.TwoPhase
}

func (s *session) runsOpaqueCode(statement *sqltext.Statement) bool {
	return s.proxy.source.Catalog.GetEffects(statement).Flags&sqltext.RunsOpaqueCode != 0
}

// sendReset replaces the state of the connection's last owner with the session's. It relies on the analysis of that
// owner's statements only if each isPlanned and has run no opaque code. Sequence values and the unnamed statement are
// then all that can be left. RESET ALL would also remove the fence's proof, and make the next check run its queries.
//
// The reset is a transaction of its own, which a rollback of the client's cannot undo. It has no Sync: it then costs
// no round trip and no packet, and if it fails, the server skips the client's batch.
func (s *session) sendReset() {
	server := s.server
	server.hasUnnamedStatement = false
	s.state.sequences.recordReset()
	hasSameSettings := !server.mayHaveSessionState && bytes.Equal(server.replay, s.state.replay)
	server.stateVersion, server.replay, server.mayHaveSessionState = s.state.version, s.state.replay, false
	server.hasForeignSequenceValues = false
	switch {
	case server.lastOwner == nil || !hasSameSettings:
	case !server.database.isSource():
		server.hasForeignSequenceValues = true
		return
	case server.hasResetStatements && len(server.aliases) == 0:
		// The source's next statement can be any, such as a VACUUM, which no command of the router may precede.
		server.output = append(server.output, shortReset...)
		server.expect(request{messageType: pgwire.Execute, origin: forReset, commandCount: shortResetCommandCount})
		return
	}
	reset := request{messageType: pgwire.Execute, origin: forReset, commandCount: 2 + s.state.replayCount}
	if server.lastOwner == nil && s.state.replayCount == 0 {
		return
	}
	for name := range server.aliases {
		server.output = pgwire.AppendStatementMessage(server.output, pgwire.Close, name)
	}
	clear(server.aliases)
	if !server.hasResetStatements {
		server.output = append(server.output, resetBeginPreparation...)
	}
	server.output = append(server.output, resetBegin...)
	if !server.hasResetStatements {
		server.output, server.hasResetStatements = append(server.output, resetPreparation...), true
	}
	// Listing the prepared statements can cost several point reads, so it is omitted where no code can have run
	// PREPARE.
	deallocates := server.lastOwner != nil && (server.mayHaveRunPrepare || s.proxy.source.Catalog.HasHadDynamicCode())
	server.mayHaveRunPrepare = false
	if server.lastOwner != nil {
		reset.commandCount += server.appendCleanup(deallocates)
		s.proxy.metrics.resetCount.Add(1)
	}
	server.output = append(server.output, s.state.replay...)
	if !deallocates || server.upstream.CanCleanSelectively {
		server.output = append(server.output, resetCommit...)
	} else {
		// This comes last, because it also removes the reset's own statements.
		server.output = appendCommand(appendCommand(server.output, "DEALLOCATE ALL"), "COMMIT")
		server.forgetStatements()
		reset.commandCount++
	}
	server.expect(reset)
}

// appendCleanup appends the commands that remove the last owner's state, and returns their number.
func (c *serverConnection) appendCleanup(deallocates bool) (commandCount int) {
	c.output, commandCount = append(c.output, resetCleanup...), len(cleanupCommands)
	if c.upstream.CanUnlock {
		c.output = append(c.output, resetUnlock...)
		commandCount++
	}
	// No command returns random() to its unseeded state, so it gets a seed that no client knows.
	seed := 2*rand.Float64() - 1
	if !c.upstream.CanCleanSelectively {
		c.output = appendCommand(c.output, fmt.Sprint("SET seed = ", seed))
		return commandCount + 1
	}
	encodedSeed := binary.BigEndian.AppendUint64(nil, math.Float64bits(seed))
	c.output = appendCall(c.output, seedStatementName, string(encodedSeed))
	if !deallocates {
		return commandCount + 1
	}
	c.output = append(c.output, resetDeallocate...)
	return commandCount + 2
}

func (s *session) handleResetReply(server *serverConnection, reset *request, frame pgwire.Frame) {
	if frame.Type != pgwire.CommandComplete {
		return
	}
	reset.commandCount--
	if reset.commandCount == 0 {
		server.requests.pop()
		server.hasNewParameters = true
	}
}
