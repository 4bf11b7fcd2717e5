package proxy

import (
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// A statement that uses tables or a routine can change settings too, as for row-level security. It cannot run again on
// another side, so the transaction's log gets the values instead.

const (
	changedSettingsQuery = `SELECT name, setting FROM pg_catalog.pg_settings
		WHERE source = 'session' AND context = 'user' AND name !~ '^(transaction_|temp_buffers)'
	UNION ALL SELECT name, pg_catalog.current_setting(name, true) FROM pg_catalog.string_to_table($1, ',') name
		WHERE pg_catalog.current_setting(name, true) IS NOT NULL
	UNION ALL SELECT 'role', pg_catalog.current_setting('role')`
	setLocalQuery     = "SELECT WHERE pg_catalog.set_config($1, $2, true) IS NULL"
	extendSearchQuery = "SELECT WHERE pg_catalog.set_config('search_path', " +
		"pg_catalog.quote_ident($1) || ',' || pg_catalog.current_setting('search_path'), true) IS NULL"
)

var setLocalPlan = &route.Plan{Kind: route.Tableless, Flags: route.CallsSetConfig | route.IsLocal}

// recordHiddenSettings follows a statement that is not in the log.
func (s *session) recordHiddenSettings(found *subject) {
	if found.text == nil || isLogged(found.plan) || found.plan.Kind == route.Transaction || !found.unit.runsStatement() {
		return
	}
	effects := s.proxy.source.Catalog.GetEffects(found.text)
	changesSession := effects.Flags&sqltext.MayChangeSession != 0
	s.server.part.hasState = s.server.part.hasState || changesSession
	// Reading the values takes a snapshot, so a statement that takes none must not cause it.
	mayRunRoutine := len(found.text.CalledNames) > 0 || found.text.MayHideCommands || effects.Flags&sqltext.MayWrite != 0
	if mayRunRoutine && (found.plan.Has(route.CallsSetConfig) || len(effects.CustomSettings) > 0 ||
		changesSession && effects.Flags&sqltext.ChangesCatalog == 0) {
		s.routing.transaction.unloggedSide = s.server.side
	}
}

// logHiddenSettings precedes a statement. It costs nothing while no handoff is possible.
func (s *session) logHiddenSettings(next *route.Plan) error {
	transaction := &s.routing.transaction
	if transaction.unloggedSide == nil || transaction.isFailed || isTransactionEnd(next) {
		return nil
	}
	if _, hasLease := s.proxy.source.Ownership.GetLast(); hasLease {
		return nil
	}
	names := strings.Join(s.state.customSettings.CustomSettings, ",")
	values, err := s.runQuery(destination{side: transaction.unloggedSide}, changedSettingsQuery, names)
	if err != nil {
		return err
	}
	transaction.unloggedSide = nil
	for setting := range slices.Chunk(values, 2) {
		s.recordControl(logEntry{
			plan: setLocalPlan, text: setLocalQuery, parameterTypes: emptyStatementKey.parameterTypes,
			arguments: encodeArguments(setting...),
		})
	}
	return s.refreshSettings()
}

// namesConstraints is true for a SET CONSTRAINTS with names, which the planner does not qualify.
func namesConstraints(plan *route.Plan, text string) bool {
	return plan.Kind == route.Setting && plan.Name == "constraints" &&
		!slices.Contains(strings.Fields(strings.ToLower(text)), "all")
}

// extendSearchPath lets the rest of the transaction find a shard's objects by their unqualified names.
func (c *serverConnection) extendSearchPath() (hasRequest bool) {
	schema := c.getRenamedSchema()
	if schema != "" {
		c.sendQuery(forRouting, extendSearchQuery, schema)
	}
	return schema != ""
}
