package proxy

import (
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

const (
	probeStatementName = reservedPrefix + "probe"
	// advisoryLockRowName is not a valid name of a setting.
	advisoryLockRowName = "advisory lock"
)

// bufferCheckQuery fails once the backend has used a temporary table. No catalog shows that after a rollback.
const bufferCheckQuery = "SELECT WHERE pg_catalog.set_config('temp_buffers', '100', true) = " +
	"pg_catalog.set_config('temp_buffers', '101', true)"

// probeQuery returns a row for each setting to replay, in order, and a row with a NULL if the session has other state.
// Such a row names a channel after a space. The last column marks an empty custom setting that no loaded extension
// defines. $1 is the custom settings' names, $2 the startup's application_name and $3 the user.
//
// Replaying a setting that needs a privilege could fail, as could temp_buffers, and idle_session_timeout needs a
// backend of its own, so these count as other state. The startup's application_name is a setting of the session and
// not of the connection, so this restores it after a RESET.
const probeQuery = `WITH settings AS MATERIALIZED (SELECT name, setting, source, context FROM pg_catalog.pg_settings),
	arguments(names, application) AS (SELECT pg_catalog.convert_from($1, 'UTF8'), pg_catalog.convert_from($2, 'UTF8'))
SELECT pg_catalog.convert_to(name, 'UTF8'), pg_catalog.convert_to(value, 'UTF8'), step = 2 AND value = '' FROM (
	SELECT 1, name, CASE WHEN context = 'user' AND name <> 'temp_buffers'
			AND (name <> 'idle_session_timeout' OR setting = '0') THEN setting END
		FROM settings WHERE source = 'session'
			AND name NOT IN ('transaction_isolation', 'transaction_read_only', 'transaction_deferrable')
	UNION ALL SELECT 1, name, pg_catalog.set_config(name, application, false) FROM settings, arguments
		WHERE name = 'application_name' AND source <> 'session' AND application <> ''
	UNION ALL SELECT 2, custom, pg_catalog.current_setting(custom, true)
		FROM arguments, pg_catalog.string_to_table(names, ',') custom
		WHERE custom NOT IN (SELECT name FROM settings) AND pg_catalog.current_setting(custom, true) IS NOT NULL
	UNION ALL SELECT 3, 'session_authorization', session_user::text
		WHERE session_user <> pg_catalog.convert_from($3, 'UTF8')
	UNION ALL SELECT 4, 'role', pg_catalog.current_setting('role')
	UNION ALL SELECT 5, ' ' || channel, NULL FROM pg_catalog.pg_listening_channels() channel
	UNION ALL SELECT 6, '', NULL WHERE EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
		OR EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql)
		OR EXISTS (SELECT FROM pg_catalog.pg_depend WHERE refobjid = pg_catalog.pg_my_temp_schema()
			AND refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass)
	UNION ALL SELECT 7, '` + advisoryLockRowName + `', NULL
		WHERE EXISTS (SELECT FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid())
) state(step, name, value) ORDER BY step`

type probeResult struct {
	isRunning              bool
	settings               []pgwire.Parameter
	placeholders, channels []string
	needsPin, hasFailed    bool
	hasAdvisoryLock        bool
}

// sendProbe asks an idle server connection for the session's state. The client does not wait for the answer.
func (s *session) sendProbe() {
	server, state := s.server, &s.state
	state.needsProbe, state.probe = false, probeResult{isRunning: true}
	s.proxy.metrics.probeCount.Add(1)
	if !server.hasTemporaryBuffers {
		server.sendHiddenCommand(bufferCheckQuery, request{origin: forBufferCheck})
		server.sendSync(forBufferCheck)
	}
	if !server.hasProbeStatement {
		server.output = pgwire.AppendStatementMessage(server.output, pgwire.Close, probeStatementName)
		server.expect(request{messageType: pgwire.Close, origin: forProbe})
		server.output = pgwire.AppendParse(server.output, probeStatementName, probeQuery, "\x00\x00")
		server.expect(request{messageType: pgwire.Parse, origin: forProbe})
		server.hasProbeStatement = true
	}
	names := strings.Join(state.customSettings.CustomSettings, ",")
	server.output = appendCall(server.output, probeStatementName, names,
		state.applicationName, s.identity.login.User)
	server.expect(request{messageType: pgwire.Bind, origin: forProbe})
	server.expect(request{messageType: pgwire.Execute, origin: forProbe})
	server.sendSync(forProbe)
	// The server is reading, so this does not block. If it fails, so does the read of the reply.
	_ = server.socket.Write(server.output)
	server.output = resetBuffer(server.output)
}

func (s *sessionState) recordProbeRow(frame pgwire.Frame) {
	fields := pgwire.Fields{Rest: frame.GetBody()}
	fields.ReadCount()
	name, value, isPlaceholder := fields.ReadValue(), fields.ReadValue(), fields.ReadValue()
	// A value that is too long for one frame is nil too.
	switch {
	case value == nil:
		s.probe.needsPin = true
		s.probe.hasAdvisoryLock = s.probe.hasAdvisoryLock || string(name) == advisoryLockRowName
		if channel, isChannel := strings.CutPrefix(string(name), " "); isChannel {
			s.probe.channels = append(s.probe.channels, channel)
		}
	case string(isPlaceholder) == "\x01":
		s.probe.placeholders = append(s.probe.placeholders, string(name))
	default:
		s.probe.settings = append(s.probe.settings, pgwire.Parameter{Name: string(name), Value: string(value)})
	}
}

func (s *session) finishProbe() {
	state := &s.state
	state.setSettings(state.probe.settings, state.probe.placeholders)
	s.server.isPinned, s.server.stateVersion = state.probe.needsPin, state.version
	s.server.hasSessionLock = state.probe.hasAdvisoryLock || state.probe.hasFailed
	if state.probe.hasFailed {
		s.server.isPinned, state.retriesProbe, s.server.hasProbeStatement = true, true, false
	} else {
		state.routingSettings = s.identity.routingSettings.override(state.probe.settings)
	}
	if !state.probe.hasFailed && s.server.database.isSource() {
		s.confirmChannels(state.probe.channels)
	}
	state.probe = probeResult{}
}
