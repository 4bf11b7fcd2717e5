package proxy

import (
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

// routingSettings has the values, as the server has reported them, that a statement's route depends on.
type routingSettings struct {
	searchPath, defaultIsolation, textSearchConfiguration, shardKey string
	// role is "none" if the current role is sessionUser.
	role, sessionUser    string
	transformsNullEquals bool
	// temporaryNames is as in route.Environment.
	temporaryNames string
}

var routingSettingNames = []string{
	"search_path", "default_transaction_isolation", "role", "session_authorization", "transform_null_equals",
	"default_text_search_config", route.KeySetting,
}

// routingSettingsQuery takes routingSettingNames in $1. It is much faster than a read of pg_settings.
var routingSettingsQuery = buildStateQuery(withArguments, `SELECT '1', name, COALESCE(pg_catalog.current_setting(name, true), '')
	FROM arguments, pg_catalog.string_to_table(names, ',') name UNION ALL `+temporaryRows)

// listShownSettings returns the routingSettings that a new connection has.
func listShownSettings(login upstream.Login) []string {
	if strings.Contains(login.Parameters+login.SourceDefaults, route.KeySetting) {
		return routingSettingNames
	}
	return routingSettingNames[:len(routingSettingNames)-1]
}

func (r routingSettings) override(settings []setting) routingSettings {
	for _, entry := range settings {
		switch entry.name {
		case "search_path":
			r.searchPath = entry.value
		case "default_transaction_isolation":
			r.defaultIsolation = entry.value
		case "role":
			r.role = entry.value
		case "session_authorization":
			r.sessionUser = entry.value
		case "transform_null_equals":
			r.transformsNullEquals = entry.value == "on"
		case "default_text_search_config":
			r.textSearchConfiguration = entry.value
		case route.KeySetting:
			r.shardKey = entry.value
		}
	}
	return r
}

func joinTemporaryNames(rows []setting) string {
	return strings.Join(listNames(rows, temporaryRelation), "\n")
}

func (r *routingSettings) hasSnapshotIsolation() bool {
	return !strings.HasPrefix(r.defaultIsolation, "read ")
}

// changesRoutingSettings takes a command of the log.
func changesRoutingSettings(entry logEntry) bool {
	if entry.plan.Kind == route.Setting {
		return entry.plan.Name == "" || entry.plan.Name == "schema" || slices.Contains(routingSettingNames, entry.plan.Name)
	}
	text := strings.ToLower(entry.text + entry.arguments)
	return entry.plan.Kind == route.Tableless && entry.plan != applySettingsPlan && (sqltext.Classify(entry.text).Flags&sqltext.SetsUnlistedSetting != 0 ||
		slices.ContainsFunc(routingSettingNames, func(name string) bool { return strings.Contains(text, name) }))
}

func (s *session) getSettings() *routingSettings {
	return cmp.Or(s.routing.transaction.settings, &s.state.routingSettings)
}

func (s *session) getEnvironment() route.Environment {
	settings := s.getSettings()
	user := settings.role
	if user == "none" {
		user = settings.sessionUser
	}
	environment := route.Environment{
		SearchPath: settings.searchPath, User: user, TemporaryNames: settings.temporaryNames,
		TransformsNullEquals: settings.transformsNullEquals,
		HasBackslashEscapes:  s.state.hasBackslashEscapes, HasOtherEncoding: s.state.hasOtherEncoding,
	}
	if environment.HasOtherEncoding {
		environment.Encoding = s.getClientEncoding()
	}
	// A cutover has compared the login's own value with that on the shards.
	if settings.textSearchConfiguration != s.identity.routingSettings.textSearchConfiguration {
		environment.TextSearchConfiguration = settings.textSearchConfiguration
	}
	return environment
}

// hasSnapshotIsolation reports whether the transaction is above read committed.
func (s *session) hasSnapshotIsolation() bool {
	if isolation := s.routing.transaction.isolation; isolation != route.UnspecifiedIsolation {
		return isolation != route.ReadCommitted
	}
	return s.state.routingSettings.hasSnapshotIsolation()
}

// refreshSettings precedes the planning of a statement on tables, and reads what may have changed since the last one.
func (s *session) refreshSettings() error {
	if err := s.logHiddenSettings(tablelessPlan); err != nil {
		return err
	}
	if s.findUnreadConnection() != nil && s.proxy.source.Ownership.PeekLast().IsDivided {
		return errUnknownSettings
	}
	transaction := &s.routing.transaction
	if !transaction.hasStaleSettings || transaction.isFailed {
		return nil
	}
	target := s.getCurrentSide()
	if s.findConnection(s.mayHaveNewTemporaryTable) != nil {
		target = s.proxy.sourceSide
	}
	rows, err := s.readState(target, routingSettingsQuery, strings.Join(routingSettingNames, ","))
	if err == nil {
		s.setTransactionSettings(target, rows)
	}
	return err
}

func (s *session) mayHaveNewTemporaryTable(server *serverConnection) bool {
	return server.database.isSource() && server.needsProbe && s.isPart(server) && server.part.hasState
}

// setTransactionSettings takes the rows of a query on target.
func (s *session) setTransactionSettings(target *side, rows []setting) {
	transaction, settings := &s.routing.transaction, s.identity.routingSettings.override(rows)
	settings.temporaryNames = s.getSettings().temporaryNames
	if target.isSource() {
		settings.temporaryNames = joinTemporaryNames(rows)
	}
	transaction.settings = &settings
	transaction.hasStaleSettings = transaction.hasStaleSettings && !target.isSource() &&
		s.findConnection(s.mayHaveNewTemporaryTable) != nil
}

// readState runs a query of buildStateQuery in the transaction.
func (s *session) readState(target *side, query, settingNames string) (rows []setting, err error) {
	encode := func(text string) string { return `\x` + hex.EncodeToString([]byte(text)) }
	values, err := s.runQuery(destination{side: target}, query, encode(settingNames), encode(s.identity.login.User),
		encode(s.proxy.groupNames))
	if err != nil {
		return nil, err
	}
	for row := range slices.Chunk(values, 3) {
		rows = appendStateRow(rows, row[0], row[1], row[2])
	}
	return rows, nil
}
