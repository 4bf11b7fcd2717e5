package proxy

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

// routingSettings has the settings that a statement's route depends on.
type routingSettings struct{ searchPath, defaultIsolation, shardKey string }

const (
	searchPathSetting, isolationSetting = "search_path", "default_transaction_isolation"
	settingsQuery                       = "SELECT pg_catalog.current_setting('" + searchPathSetting +
		"'), pg_catalog.current_setting('" + route.KeySetting + "', true)"
)

// listShownSettings returns the routingSettings that a new connection has.
func listShownSettings(login upstream.Login) []string {
	if strings.Contains(login.Parameters, route.KeySetting) {
		return []string{searchPathSetting, isolationSetting, route.KeySetting}
	}
	return []string{searchPathSetting, isolationSetting}
}

func (r routingSettings) override(settings []pgwire.Parameter) routingSettings {
	for _, setting := range settings {
		switch setting.Name {
		case searchPathSetting:
			r.searchPath = setting.Value
		case isolationSetting:
			r.defaultIsolation = setting.Value
		case route.KeySetting:
			r.shardKey = setting.Value
		}
	}
	return r
}

func (r *routingSettings) hasSnapshotIsolation() bool {
	return !strings.HasPrefix(r.defaultIsolation, "read ")
}

func changesRoutingSettings(entry logEntry) bool {
	if entry.plan.Kind == route.Setting {
		return slices.Contains([]string{"", "schema", searchPathSetting, route.KeySetting}, entry.plan.Name)
	}
	text := strings.ToLower(entry.text + entry.arguments)
	return entry.plan.Kind == route.Tableless &&
		(strings.Contains(text, searchPathSetting) || strings.Contains(text, route.KeySetting))
}

func (s *session) getSettings() *routingSettings {
	return cmp.Or(s.routing.transaction.settings, &s.state.routingSettings)
}

func (s *session) getEnvironment() route.Environment {
	return route.Environment{
		SearchPath: s.getSettings().searchPath, User: s.identity.login.User,
		HasBackslashEscapes: s.state.hasBackslashEscapes, HasOtherEncoding: s.state.hasOtherEncoding,
	}
}

// hasSnapshotIsolation reports whether the transaction is above read committed.
func (s *session) hasSnapshotIsolation() bool {
	if isolation := s.routing.transaction.isolation; isolation != route.UnspecifiedIsolation {
		return isolation != route.ReadCommitted
	}
	return s.state.routingSettings.hasSnapshotIsolation()
}

// refreshSettings reads the settings that the transaction has changed.
func (s *session) refreshSettings() error {
	transaction := &s.routing.transaction
	if !transaction.hasStaleSettings || transaction.isFailed {
		return nil
	}
	values, err := s.runQuery(destination{side: s.getCurrentSide()}, settingsQuery)
	if err != nil {
		return err
	}
	transaction.settings = &routingSettings{searchPath: values[0], shardKey: values[1]}
	transaction.hasStaleSettings = false
	return nil
}
