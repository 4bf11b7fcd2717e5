package proxy

import (
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

const probeStatementName = reservedPrefix + "probe"

// bufferCheckQuery fails once the backend has used a temporary table. No catalog shows that after a rollback.
const bufferCheckQuery = "SELECT WHERE pg_catalog.set_config('temp_buffers', '100', true) = " +
	"pg_catalog.set_config('temp_buffers', '101', true)"

// probeRows has the session's whole state.
const probeRows = "TABLE setting_rows UNION ALL " + temporaryRows + `
	UNION ALL SELECT '7', '', '' WHERE EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
		OR EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql)
		OR EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refobjid = pg_catalog.pg_my_temp_schema()
			AND refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass)
	UNION ALL SELECT ';', '', '' WHERE NOT EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE name = '` +
	beginStatementName + `')
	UNION ALL SELECT '8', channel, '' FROM pg_catalog.pg_listening_channels() channel
	UNION ALL SELECT '9', '', ''
		WHERE EXISTS (SELECT FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid())`

var (
	// The startup's application_name, $4, is a setting of the session and not of the connection, so probeQuery restores
	// it after a RESET.
	probeQuery = buildStateQuery(withSettings, probeRows+`
	UNION ALL SELECT '1', name, pg_catalog.set_config(name, pg_catalog.convert_from($4, 'UTF8'), false) FROM settings
		WHERE name = 'application_name' AND source <> 'session' AND pg_catalog.length($4) > 0`)
	// restrictedProbeQuery is for a role that may not call set_config.
	restrictedProbeQuery = buildStateQuery(withSettings, probeRows)
	probeParameterTypes  = "\x00\x04" + strings.Repeat("\x00\x00\x00\x11", 4)
)

// probeState is what a server connection and its owner's sessionState know of each other.
type probeState struct {
	// settings is what the backend had at its last reset or probe, outside a transaction.
	settings *settingSet
	// needsProbe means that a statement since then may have changed the session. The first ran in the transaction with
	// changeTransactionID, which is 0 if the session did not route.
	needsProbe          bool
	changeTransactionID uint64
	// hasHiddenChange means that one of those statements is in no log, so that no other connection has run it.
	hasHiddenChange bool

	isProbing bool
	rows      []setting
	// probeFailure is the last probe's error, until the next statement.
	probeFailure error
	// lacksPrivilege selects restrictedProbeQuery.
	lacksPrivilege bool
}

// requestProbe precedes a command that may change the session on server.
func (s *session) requestProbe(server *serverConnection) {
	if !server.needsProbe {
		server.needsProbe, server.changeTransactionID = true, 0
		if s.routing.isActive {
			server.changeTransactionID = s.routing.transaction.id
		}
	}
}

// needsProbe applies to the session's server connection. It is false for a session that never leaves that.
func (s *session) needsProbe() bool {
	server := s.server
	return server != nil && server.needsProbe && server.probeFailure == nil && (!server.isPinnedForLife || s.routing.isActive)
}

// sendProbe asks an idle server connection for the session's state. The client does not wait for the answer.
func (s *session) sendProbe() {
	server, state := s.server, &s.state
	server.needsProbe, server.isProbing, server.probeFailure = false, true, nil
	s.proxy.metrics.probeCount.Add(1)
	if !server.hasTemporaryBuffers {
		server.sendHiddenCommand(bufferCheckQuery, request{origin: forBufferCheck})
		server.sendSync(forBufferCheck)
	}
	if !server.hasProbeStatement {
		query := probeQuery
		if server.lacksPrivilege {
			query = restrictedProbeQuery
		}
		server.output = pgwire.AppendStatementMessage(server.output, pgwire.Close, probeStatementName)
		server.expect(request{messageType: pgwire.Close, origin: forProbe})
		server.output = pgwire.AppendParse(server.output, probeStatementName, query, probeParameterTypes)
		server.expect(request{messageType: pgwire.Parse, origin: forProbe})
		server.hasProbeStatement = true
	}
	server.output = appendCall(server.output, probeStatementName, state.joinSettingNames(), s.identity.login.User,
		s.proxy.groupNames, state.applicationName)
	server.expect(request{messageType: pgwire.Bind, origin: forProbe})
	server.expect(request{messageType: pgwire.Execute, origin: forProbe})
	server.sendSync(forProbe)
	// The server is reading, so this does not block. If it fails, so does the read of the reply.
	_ = server.socket.Write(server.output)
	server.output = resetBuffer(server.output)
}

func (p *probeState) recordProbeRow(frame pgwire.Frame) {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	fields.ReadCount()
	p.rows = appendStateRow(p.rows, string(fields.ReadValue()), string(fields.ReadValue()), string(fields.ReadValue()))
}

// recordProbeError takes the body of an ErrorResponse.
func (c *serverConnection) recordProbeError(body []byte) {
	const insufficientPrivilege = "42501"
	failure := pgwire.DecodeError(body)
	if c.probeFailure = failure; failure.Code == insufficientPrivilege {
		// A replay would fail too.
		c.lacksPrivilege, c.isPinnedForLife = true, true
	}
}

func (s *session) finishProbe() {
	server := s.server
	rows := server.rows
	server.rows, server.isProbing = nil, false
	if server.probeFailure != nil {
		server.needsProbe, server.hasSessionLock, server.hasProbeStatement = true, true, false
		return
	}
	if last := len(rows) - 1; rows[last].kind == missingStatement {
		// After a DEALLOCATE ALL in dynamic SQL, the statements that other sessions share are gone too.
		rows, server.isPinnedForLife = rows[:last], server.isPinnedForLife || server.hasResetStatements
		server.hasResetStatements = false
	}
	settings, others := splitState(rows)
	server.isPinned, server.hasSessionLock = len(others) > 0, len(listNames(others, advisoryLock)) > 0
	server.hasBoundSetting = len(listNames(others, boundSetting)) > 0
	s.mergeSettings(server, settings)
	if server.database.isSource() {
		s.state.routingSettings.temporaryNames = joinTemporaryNames(others)
		s.confirmChannels(listNames(others, listenedChannel))
	}
}

// splitState returns the rows that can be replayed, and the others.
func splitState(rows []setting) (settings, others []setting) {
	for _, row := range rows {
		if row.kind < boundSetting {
			settings = append(settings, row)
		} else {
			others = append(others, row)
		}
	}
	return settings, others
}

func listNames(rows []setting, kind settingKind) (names []string) {
	for _, row := range rows {
		if row.kind == kind {
			names = append(names, row.name)
		}
	}
	return names
}
