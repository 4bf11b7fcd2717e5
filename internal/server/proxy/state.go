package proxy

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// sessionState is what a session has beyond its transactions and prepared statements.
//
// The proxy does not interpret SET. A text's analysis says only whether to ask, and for which custom settings. The server
// says what the state is: after the transaction by the probe, and within it by logHiddenSettings. Invariants:
//
//  1. A connection gets a statement only after a reset has removed all of another session's state, and has given it
//     settings. Within a transaction it has then run the log.
//  2. settings has every committed change, except those of a connection with needsProbe. The session keeps that
//     connection, and once the transaction has ended it uses no other until a probe has succeeded.
//  3. A probe contributes only what its own connection has changed, and a failed one nothing. See settingsMerge.
//  4. State that cannot be replayed pins its connection. A statement that may use boundState runs there, or is refused.
//  5. A statement is planned by the routingSettings that the server has reported after the last change.
type sessionState struct {
	applicationName string
	settings        *settingSet
	merge           settingsMerge
	logged          loggedSettings
	// customSettings has the names that the probe asks for.
	customSettings sqltext.Effects
	// namedRoutinesID belongs to addStoredSettingNames.
	namedRoutinesID uint64
	// deferredEffects are those of the session's PREPARE and DECLARE commands.
	deferredEffects sqltext.Effects
	// reportedParameters is what the client has been told by ParameterStatus.
	reportedParameters []pgwire.Parameter

	// awaitsLoginState applies during adoptLoginState.
	awaitsLoginState bool
	routingSettings  routingSettings
	// hasBackslashEscapes and hasOtherEncoding are as in route.Environment.
	hasBackslashEscapes, hasOtherEncoding bool

	// literalSettingsVersion counts the statements that may have changed one of sqltext.LiteralSettings.
	literalSettingsVersion uint64
	// These apply to the current transaction.
	hasChangedCatalog, hasCreatedRoutine, hasChangedLiteralSettings bool
	sequences                                                       sequenceState
}

func (s *sessionState) initialize(applicationName string, canSetSettings bool) {
	s.applicationName, s.settings = applicationName, noSettings
	if applicationName == "" {
		return
	}
	s.settings = newSettingSet([]setting{{builtinSetting, "application_name", applicationName}})
	if !canSetSettings {
		s.settings.replay = appendCommand(nil, formatApplicationNameCommand(applicationName))
	}
}

func (s *sessionState) joinSettingNames() string {
	return strings.Join(s.customSettings.CustomSettings, ",")
}

// getSettingsHash returns a hash that matches no other while the settings are unknown, or if they do not
// determine the result of a Parse.
func (s *session) getSettingsHash(statement *sqltext.Statement) uint64 {
	server := s.server
	if server.needsProbe || server.isProbing || server.isPinnedForLife || statement.Flags&sqltext.MayNameCurrentTime != 0 {
		return rand.Uint64()
	}
	return s.state.settings.hash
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

// getEffects returns what a statement may do to the session. arguments is the end of its Bind, if it has one. The caller
// must not change the result's lists.
func (s *session) getEffects(statement *sqltext.Statement, arguments []byte) sqltext.Effects {
	catalog := s.proxy.source.Catalog
	own := catalog.GetEffects(statement)
	// The catalog lacks the transaction's own routines, and the lexer assumes standard_conforming_strings.
	if s.state.hasCreatedRoutine && len(statement.CalledNames) > 0 ||
		s.state.hasBackslashEscapes && statement.MayHideCommands && strings.Contains(statement.Text, `\'`) {
		own.Flags |= sqltext.DynamicFlags
	}
	if len(statement.SettingParameters) == 0 && own.Flags&sqltext.RunsDeferredCode == 0 {
		return own
	}
	var effects sqltext.Effects
	effects.Add(own)
	for _, index := range statement.SettingParameters {
		effects.Add(sqltext.GetSettingEffects(string(pgwire.FindBindParameter(arguments, index))))
	}
	if own.Flags&sqltext.RunsDeferredCode != 0 {
		effects.Add(s.state.deferredEffects)
	}
	for _, name := range statement.ExecutedNames {
		if executed := s.statements.named[name]; executed != nil {
			effects.Add(catalog.GetEffects(executed.text))
		}
	}
	return effects
}

// recordEffects precedes a statement on the session's server connection.
func (s *session) recordEffects(statement *sqltext.Statement, arguments []byte) {
	server, state, effects := s.server, &s.state, s.getEffects(statement, arguments)
	if effects.Flags&sqltext.DefersCode != 0 {
		deferred := effects
		if deferred.Flags &= sqltext.DeferredFlags; deferred.Flags&sqltext.ChangesSettings != 0 {
			deferred.Flags |= sqltext.MayChangeSession
		}
		state.deferredEffects.Add(deferred)
	}
	// Even SET LOCAL defines a custom setting for the rest of the session.
	hasNewName := state.customSettings.Add(sqltext.Effects{CustomSettings: effects.CustomSettings})
	if effects.Flags&(sqltext.RunsDynamicCode|sqltext.SetsUnlistedSetting) != 0 {
		s.addStoredSettingNames()
	}
	flags := effects.Flags
	if flags&sqltext.ChangesSettings != 0 {
		// The list of names may be full.
		flags |= state.customSettings.Flags
	}
	s.recordSequenceUse(flags)
	s.recordBoundState(flags)
	server.isPinnedForLife = server.isPinnedForLife || flags&sqltext.PinsSession != 0
	server.mayHaveRunPrepare = server.mayHaveRunPrepare || statement.MayHideCommands || flags&sqltext.MayPrepare != 0
	server.hasSessionPlans = server.hasSessionPlans || flags&sqltext.CachesSessionValue != 0
	if hasNewName || flags&sqltext.MayChangeSession != 0 {
		s.requestProbe(server)
	}
	server.probeFailure = nil
	if flags&sqltext.ChangesLiteralSettings != 0 {
		state.literalSettingsVersion++
		state.hasChangedLiteralSettings = true
	}
	state.hasChangedCatalog = state.hasChangedCatalog || flags&sqltext.ChangesCatalog != 0
	state.hasCreatedRoutine = state.hasCreatedRoutine || statement.Flags&sqltext.ChangesCatalog != 0 &&
		(slices.Contains(statement.Names, "function") || slices.Contains(statement.Names, "procedure"))
}

// addStoredSettingNames makes the probe ask for each custom setting that the database's code names. No query can list
// the others.
func (s *session) addStoredSettingNames() {
	if routines := s.proxy.source.Catalog.GetRoutines(); s.state.namedRoutinesID != routines.GetID() {
		s.state.namedRoutinesID = routines.GetID()
		s.state.customSettings.Add(sqltext.Effects{CustomSettings: routines.SettingNames})
	}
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
		s.state.hasCreatedRoutine = s.state.hasCreatedRoutine && s.state.hasChangedCatalog
	}
}

// cachesSessionValue takes a query of the router. A lookup runs the table's policies.
func (s *session) cachesSessionValue(sql string) bool {
	return s.proxy.source.Catalog.GetEffects(s.proxy.statements.Classify([]byte(sql))).Flags&sqltext.CachesSessionValue != 0
}
