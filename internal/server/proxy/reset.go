package proxy

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

const (
	replayStatementName   = reservedPrefix + "replay"
	beginStatementName    = reservedPrefix + "begin"
	unlockStatementName   = reservedPrefix + "unlock"
	commitStatementName   = reservedPrefix + "commit"
	settingsStatementName = reservedPrefix + "settings"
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
	deallocateStatementName = reservedPrefix + "deallocate"
	// deallocateQuery removes the statements of SQL's PREPARE, and keeps those of the protocol.
	deallocateQuery = `DO $$ DECLARE leaked record; BEGIN
		FOR leaked IN SELECT name FROM pg_catalog.pg_prepared_statement() WHERE from_sql LOOP
			EXECUTE pg_catalog.format('DEALLOCATE %I', leaked.name);
		END LOOP; END $$`
)

// roleCommands and cleanupCommands are DISCARD ALL without its removal of prepared statements, plans and advisory locks.
var (
	roleCommands = []pgwire.Parameter{
		{Name: reservedPrefix + "authorization", Value: "RESET SESSION AUTHORIZATION"},
		{Name: reservedPrefix + "role", Value: "RESET ROLE"},
	}
	cleanupCommands = []pgwire.Parameter{
		{Name: reservedPrefix + "cursors", Value: "CLOSE ALL"},
		{Name: reservedPrefix + "channels", Value: "UNLISTEN *"},
		{Name: reservedPrefix + "temporary", Value: "DISCARD TEMP"},
		{Name: reservedPrefix + "sequences", Value: "DISCARD SEQUENCES"},
	}
)

// The encoded parts of a reset. The others are prepared after its BEGIN, because a Parse can take a snapshot.
var (
	resetBeginPreparation = pgwire.AppendParse(
		nil, beginStatementName, "BEGIN ISOLATION LEVEL READ COMMITTED", emptyStatementKey.parameterTypes)
	resetBegin, resetCommit = appendCall(nil, beginStatementName), appendCall(nil, commitStatementName)
	resetUnlock             = appendCall(nil, unlockStatementName)
	resetDeallocate         = appendCall(nil, deallocateStatementName)
	resetSettings           = appendCall(nil, settingsStatementName)
	resetRole, resetCleanup = encodeCalls(roleCommands), encodeCalls(cleanupCommands)
	resetPreparation        = encodeResetPreparation()
)

func encodeResetPreparation() (preparation []byte) {
	for _, statement := range slices.Concat([]pgwire.Parameter{
		{Name: commitStatementName, Value: "COMMIT"}, {Name: replayStatementName, Value: replayQuery},
		{Name: placeholderStatementName, Value: placeholderQuery}, {Name: settingsStatementName, Value: "RESET ALL"},
		{Name: unlockStatementName, Value: "SELECT WHERE pg_catalog.pg_advisory_unlock_all() IS NULL"},
		{Name: seedStatementName, Value: "SELECT WHERE pg_catalog.setseed($1) IS NULL"},
		{Name: deallocateStatementName, Value: deallocateQuery},
	}, roleCommands, cleanupCommands) {
		preparation = pgwire.AppendParse(preparation, statement.Name, statement.Value, emptyStatementKey.parameterTypes)
	}
	return preparation
}

func encodeCalls(commands []pgwire.Parameter) (calls []byte) {
	for _, command := range commands {
		calls = appendCall(calls, command.Name)
	}
	return calls
}

func quoteLiteral(value string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(value) + "'"
}

// appendCommand appends the messages that run sql as the unnamed statement.
func appendCommand(output []byte, sql string, arguments ...string) []byte {
	output = pgwire.AppendParse(output, "", sql, emptyStatementKey.parameterTypes)
	return pgwire.AppendStatementMessage(appendCall(output, "", arguments...), pgwire.Close, "")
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

// sendReset replaces the state of the connection's last owner with the session's.
//
// The reset is a transaction of its own, which a rollback of the client's cannot undo. It has no Sync: it then costs
// no round trip and no packet, and if it fails, the server skips the client's batch.
func (s *session) sendReset() {
	server, settings := s.server, s.state.settings
	s.state.sequences.recordReset()
	keepsProofs := s.routing.isActive && server.canKeepProofs()
	server.hasUnnamedStatement, server.settings, server.boundState = false, settings, boundState{}
	// A definition may have changed before a statement whose analysis still had the old one.
	routines := s.proxy.source.Catalog.GetRoutines()
	hasState := server.lastOwner != nil || server.upstream.HasLoginTrigger && !s.state.awaitsLoginState
	hasNewRoutines := server.routinesID != routines.GetID()
	discardsPlans := hasState && (server.hasSessionPlans || hasNewRoutines && routines.MayCacheSessionValue)
	server.hasSessionPlans, server.routinesID = false, routines.GetID()
	if !hasState && settings.replayCount == 0 {
		return
	}
	reset := request{messageType: pgwire.Execute, origin: forReset, commandCount: 2 + settings.replayCount}
	for name := range server.aliases {
		server.output = pgwire.AppendStatementMessage(server.output, pgwire.Close, name)
	}
	clear(server.aliases)
	server.appendResetBegin()
	if discardsPlans {
		server.output = appendCommand(server.output, "DISCARD PLANS")
		reset.commandCount++
	}
	// Listing the prepared statements can cost several point reads, so it is omitted where no code can have run
	// PREPARE.
	deallocates := hasState && (server.mayHaveRunPrepare || server.lastOwner == nil || hasNewRoutines && routines.MayRunPrepare)
	server.mayHaveRunPrepare = false
	if hasState {
		reset.commandCount += server.appendCleanup(keepsProofs, deallocates)
		s.proxy.metrics.resetCount.Add(1)
	}
	server.output = append(server.output, settings.replay...)
	if !deallocates || server.upstream.CanCleanSelectively {
		server.output = append(server.output, resetCommit...)
	} else {
		// This comes last, because it also removes the reset's own statements.
		server.output = appendCommand(appendCommand(server.output, "DEALLOCATE ALL"), "COMMIT")
		server.forgetStatements()
		reset.commandCount++
	}
	server.expectReset(reset)
}

func (c *serverConnection) appendResetBegin() {
	if !c.hasResetStatements {
		c.output = append(c.output, resetBeginPreparation...)
	}
	c.output = append(c.output, resetBegin...)
	if !c.hasResetStatements {
		c.output, c.hasResetStatements = append(append(c.output, resetPreparation...), c.database.proofsParse...), true
	}
}

// updateSettings gives a pinned connection the changes that another has committed, and keeps the rest of its state.
func (s *session) updateSettings() {
	server, settings := s.server, s.state.settings
	if server.settings == settings || !server.isIdle() {
		return
	}
	reset := request{messageType: pgwire.Execute, origin: forReset, commandCount: 3}
	server.appendResetBegin()
	if server.settings == discardedSettings {
		server.output = append(server.output, resetSettings...)
		reset.commandCount++
	}
	const binaryFalse = "\x00"
	server.output = appendCommand(server.output, replaceSettingsQuery, s.identity.encodeSettings(settings.settings), binaryFalse)
	server.output = append(server.output, resetCommit...)
	server.hasUnnamedStatement, server.settings = false, settings
	server.expectReset(reset)
}

func (c *serverConnection) expectReset(reset request) {
	c.resetTime = time.Now()
	c.expect(reset)
}

const maxResetDuration = 250 * time.Millisecond

// awaitReset precedes a cancel request, which would end the session if it hit the reset. The server reports the end of
// that only with the statement's replies, since a Flush would cost half a point read.
func (s *session) awaitReset() {
	for s.failure == nil && s.server != nil {
		head, remaining := s.server.requests.getHead(), maxResetDuration-time.Since(s.server.resetTime)
		if head == nil || head.origin != forReset || remaining <= 0 {
			return
		}
		timer := time.AfterFunc(remaining, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.changed.Broadcast()
		})
		s.changed.Wait()
		timer.Stop()
	}
}

// appendCleanup appends the commands that remove the last owner's state, and returns their number.
func (c *serverConnection) appendCleanup(keepsProofs, deallocates bool) (commandCount int) {
	c.output = pgwire.AppendStatementMessage(c.output, pgwire.Close, "")
	commandCount = len(roleCommands) + 1 + len(cleanupCommands)
	if keepsProofs {
		c.output = append(append(append(append(c.output, resetRole...), proofsRead...), resetSettings...), proofsWrite...)
		commandCount++
	} else {
		c.output = append(append(c.output, resetSettings...), resetRole...)
	}
	c.output = append(c.output, resetCleanup...)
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
