package proxy

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// sessionState is what a session has beyond its transactions and prepared statements.
//
// The proxy does not interpret SET. After a transaction that may have changed the session, it asks the server (the
// probe), so rollbacks, savepoints and functions need no code. Settings are replayed on the next server connection
// (the reset). Any other state pins the session to its connection.
type sessionState struct {
	applicationName string
	// replay has an encoded Bind and Execute for each of replayCount commands.
	replay      []byte
	replayCount int
	// settingsHash covers the settings that can affect a Parse.
	settingsHash uint64
	// customSettings has the names that the probe asks for.
	customSettings sqltext.Effects
	// reportedParameters is what the client has been told by ParameterStatus.
	reportedParameters []pgwire.Parameter

	// retriesProbe becomes needsProbe at the next statement, after a timeout or a cancel has failed the probe.
	needsProbe, retriesProbe bool
	// probe collects the rows of the running probe.
	probe probeResult
	// isPinnedForLife applies to the connection to the source.
	isPinnedForLife bool
	// version counts the probes.
	version         uint64
	routingSettings routingSettings
	// hasBackslashEscapes and hasOtherEncoding are as in route.Environment.
	hasBackslashEscapes, hasOtherEncoding bool

	// literalSettingsVersion counts the statements that may have changed one of sqltext.LiteralSettings.
	literalSettingsVersion uint64
	// hasChangedCatalog and hasChangedLiteralSettings apply to the current transaction.
	hasChangedCatalog, hasChangedLiteralSettings bool
	sequences                                    sequenceState
}

func (s *sessionState) initialize(applicationName string) {
	s.applicationName = applicationName
	if applicationName != "" {
		s.replay, s.replayCount = appendCommand(nil, formatApplicationNameCommand(applicationName)), 1
	}
}

func (s *sessionState) pinForLife() { s.isPinnedForLife = true }

func (s *sessionState) setSettings(settings []pgwire.Parameter, placeholders []string) {
	s.version++
	s.replay, s.replayCount, s.settingsHash = nil, len(settings), 0
	if len(placeholders) > 0 {
		s.replay = appendCall(s.replay, placeholderStatementName, strings.Join(placeholders, ","))
		s.replayCount++
	}
	for _, setting := range settings {
		s.replay = appendCall(s.replay, replayStatementName, setting.Name, setting.Value)
		if setting.Name != "application_name" && setting.Name != "role" && !strings.Contains(setting.Name, ".") {
			s.settingsHash += maphash.Comparable(hashSeed, setting)
		}
	}
}

// getSettingsHash returns a hash that matches no other while the settings are unknown, or if they do not
// determine the result of a Parse.
func (s *sessionState) getSettingsHash(statement *sqltext.Statement) uint64 {
	if s.needsProbe || s.probe.isRunning || s.isPinnedForLife || statement.Flags&sqltext.MayNameCurrentTime != 0 {
		return rand.Uint64()
	}
	return s.settingsHash
}

// appendParameterChanges appends a ParameterStatus for each of parameters that the client does not have.
func (s *sessionState) appendParameterChanges(output []byte, parameters []pgwire.Parameter) []byte {
	if slices.Equal(parameters, s.reportedParameters) {
		return output
	}
	for _, parameter := range parameters {
		if !slices.Contains(s.reportedParameters, parameter) {
			status := &pgproto3.ParameterStatus{Name: parameter.Name, Value: parameter.Value}
			output = pgwire.AppendEncoded(output, status)
		}
	}
	s.reportedParameters = append(s.reportedParameters[:0], parameters...)
	s.hasBackslashEscapes = slices.Contains(parameters, pgwire.Parameter{Name: "standard_conforming_strings", Value: "off"})
	s.hasOtherEncoding = !slices.Contains(parameters, pgwire.Parameter{Name: "client_encoding", Value: "UTF8"})
	return output
}

func (s *session) addEffects(effects sqltext.Effects) {
	state := &s.state
	// Even SET LOCAL defines a custom setting for the rest of the session.
	if state.customSettings.Add(sqltext.Effects{CustomSettings: effects.CustomSettings}) {
		state.needsProbe = true
	}
	flags := effects.Flags | state.customSettings.Flags
	s.recordSequenceUse(flags)
	if flags&sqltext.PinsSession != 0 {
		state.pinForLife()
	}
	state.needsProbe = state.needsProbe || state.retriesProbe || flags&sqltext.MayChangeSession != 0
	state.retriesProbe = false
	if flags&sqltext.ChangesLiteralSettings != 0 {
		state.literalSettingsVersion++
		state.hasChangedLiteralSettings = true
	}
	state.hasChangedCatalog = state.hasChangedCatalog || flags&sqltext.ChangesCatalog != 0
}

// finishTransaction runs before the client learns that a transaction has ended.
func (s *session) finishTransaction() {
	s.proxy.metrics.transactionCount.Add(1)
	s.routing.endTrackedTransaction()
	s.state.hasChangedLiteralSettings = s.state.hasChangedLiteralSettings && s.server.requests.getLength() > 0
	if s.state.hasChangedCatalog {
		s.proxy.source.Catalog.RecordChange()
		// The DDL may belong to a later transaction of the pipeline.
		s.state.hasChangedCatalog = s.server.requests.getLength() > 0
	}
}
