package proxy

import (
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// A SET, and a set_config with constants, are in the transaction's log as they are. Any other statement that changes
// settings cannot run again on another side, so the log gets the values that the server reports after it.

const extendSearchQuery = "SELECT WHERE pg_catalog.set_config('search_path', " +
	"pg_catalog.quote_ident($1) || ',' || pg_catalog.current_setting('search_path'), true) IS NULL"

var (
	changedSettingsQuery = buildStateQuery(withSettings, `TABLE setting_rows UNION ALL SELECT '1', name, setting FROM settings
		WHERE name = 'transaction_read_only' AND setting = 'on' UNION ALL `+temporaryRows)
	applySettingsPlan = &route.Plan{Kind: route.Tableless, Flags: route.CallsSetConfig | route.IsLocal}
)

// loggedSettings is the last result of changedSettingsQuery.
type loggedSettings struct {
	transactionID uint64
	settings      []setting
	// precedesSessionChange means that the changes since then may outlast the transaction.
	precedesSessionChange bool
}

// isRepeatable reports whether a statement only changes settings, and would assign the same values on any connection.
func (s *subject) isRepeatable() bool {
	return isLogged(s.plan) && (s.plan.Kind == route.Setting || s.text != nil && s.text.IsConstant)
}

// mayHideSettings reports whether the unit runs a statement that the log will lack.
func (s *subject) mayHideSettings() bool {
	return s.text != nil && !s.isRepeatable() && s.plan.Kind != route.Transaction && s.unit.runsStatement()
}

// recordHiddenSettings follows each unit that a side has taken.
func (s *session) recordHiddenSettings(found *subject) {
	if !found.mayHideSettings() {
		return
	}
	flags, server, names := s.getEffects(found.text, found.arguments).Flags, s.server, found.text.Names
	server.part.hasState = server.part.hasState || flags&(sqltext.MayChangeSession|sqltext.SetsUnlistedSetting) != 0
	if flags&sqltext.SetsUnlistedSetting != 0 {
		server.unlistedTransactionID = s.routing.transaction.id
	}
	switch {
	case len(names) > 0 && names[0] == "lock":
		// It runs no routine, and takes no snapshot, which a read of the values would.
	case slices.Equal(names, []string{"discard", "all"}) && !s.routing.transaction.isExplicit:
		// It commits at once, also within a batch, so readCommittedSettings applies.
		server.part.hasState, server.changeTransactionID = false, 0
	case found.text.Flags&sqltext.ChangesCatalog != 0 && slices.Contains(names, "concurrently"):
		// Another such command can follow in its batch, but not after a query.
	case flags&sqltext.ChangesSettings != 0 || found.plan.Has(route.CallsSetConfig):
		s.recordHiddenChange(server, flags&sqltext.MayChangeSession != 0)
	case flags&sqltext.MayChangeSession != 0 && flags&(sqltext.MayUseTables|sqltext.Deallocates) != 0:
		// It may have created or dropped a temporary table.
		s.routing.transaction.hasStaleSettings = true
	}
}

// recordHiddenChange follows a change of server's settings that the transaction's log lacks.
func (s *session) recordHiddenChange(server *serverConnection, mayChangeSession bool) {
	s.routing.transaction.unloggedSide = server.side
	if mayChangeSession {
		server.hasHiddenChange, s.state.logged.precedesSessionChange = true, true
	}
}

// logHiddenSettings precedes a statement. It reads no values while no handoff is possible.
func (s *session) logHiddenSettings(next *route.Plan) error {
	if err := s.readCommittedSettings(); err != nil {
		return err
	}
	transaction := &s.routing.transaction
	target := transaction.unloggedSide
	if target == nil || transaction.isFailed || next.Control == route.Rollback || isTransactionEnd(next) && !s.hasOtherParts() {
		return nil
	}
	if _, hasLease := s.proxy.source.Ownership.GetLast(); hasLease {
		return nil
	}
	rows, err := s.readState(target, changedSettingsQuery, s.state.joinSettingNames())
	if err != nil {
		return err
	}
	settings, others := splitState(rows)
	transaction.unloggedSide = nil
	if len(listNames(others, boundSetting)) > 0 {
		s.server.boundTransactionID, s.server.part.hasState = transaction.id, true
	}
	s.logSettings(s.identity.omitDefaultRole(slices.Clone(settings)))
	s.setTransactionSettings(target, rows)
	return nil
}

// logSettingsBefore precedes a statement. If that may change the session, the next read must not attribute a change of
// the log to it.
func (s *session) logSettingsBefore(found *subject) error {
	const flags = sqltext.ChangesSettings | sqltext.MayChangeSession
	transaction := &s.routing.transaction
	if len(transaction.log) == 0 || !found.mayHideSettings() || s.getEffects(found.text, found.arguments).Flags&flags != flags {
		return nil
	}
	for _, entry := range slices.Backward(transaction.log) {
		if entry.plan == applySettingsPlan {
			break
		}
		if s.changesSession(entry) {
			transaction.unloggedSide = cmp.Or(transaction.unloggedSide, s.getCurrentSide())
			return s.logHiddenSettings(found.plan)
		}
	}
	return nil
}

// logSettings takes all settings of the transaction, from the session's server connection.
func (s *session) logSettings(settings []setting) {
	transaction, state := &s.routing.transaction, &s.state
	before := state.settings.settings
	if state.logged.transactionID == transaction.id {
		before = state.logged.settings
	}
	if state.logged.precedesSessionChange && s.server.hasHiddenChange {
		state.merge.recordChanges(s.server, before, settings)
	}
	state.logged = loggedSettings{transactionID: transaction.id, settings: settings}
	if last := len(transaction.log) - 1; last >= 0 && transaction.log[last].plan == applySettingsPlan &&
		len(listChangedNames(before, settings)) == 0 {
		return
	}
	query := applySettingsQuery
	if slices.ContainsFunc(transaction.log, func(entry logEntry) bool { return isLogged(entry.plan) }) ||
		slices.ContainsFunc(state.settings.settings, func(old setting) bool { return findSetting(settings, old.name).kind == 0 }) {
		query = replaceSettingsQuery
	}
	s.recordControl(logEntry{
		plan: applySettingsPlan, text: query, parameterTypes: emptyStatementKey.parameterTypes,
		arguments: encodeArguments(s.identity.encodeSettings(settings), "true"),
	})
}

// recordLoggedCommand precedes a command of the log on the session's server connection.
func (s *session) recordLoggedCommand(entry logEntry) {
	if s.changesSession(entry) {
		s.requestProbe(s.server)
	}
}

func (s *session) changesSession(entry logEntry) bool {
	if !isLogged(entry.plan) || entry.plan.Has(route.IsLocal) {
		return false
	}
	statement := s.proxy.statements.Classify([]byte(entry.text))
	return statement.Flags&sqltext.MayChangeSession != 0 || len(statement.SettingParameters) > 0
}

// extendSearchPath lets the rest of the transaction find a shard's objects by their unqualified names.
func (c *serverConnection) extendSearchPath() (hasRequest bool) {
	schema := c.getRenamedSchema()
	if schema != "" {
		c.sendQuery(forRouting, extendSearchQuery, schema)
	}
	return schema != ""
}
