package proxy

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"unique"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/pool"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
	"github.com/tablesplit/tablesplit/internal/server/proxy/upstream"
)

// A session starts with the defaults that the source had at its login, and with what a login trigger sets. A connection
// that is opened later, or to another server, can have other defaults. Startup parameters then replace those.

// loginDefaults has the upstream.Connection.Defaults of a login. Most logins share one value.
type loginDefaults = unique.Handle[string]

func encodeLoginDefaults(defaults []upstream.Default) loginDefaults {
	var encoded strings.Builder
	for _, entry := range defaults {
		origin := "server"
		if entry.IsFromRole {
			origin = "role"
		}
		encoded.WriteString(entry.Name + "\x00" + entry.Value + "\x00" + origin + "\x00")
	}
	return unique.Make(encoded.String())
}

// listOverrides returns the login's value of each setting in which a new connection's defaults differ from it. On the
// source, a change of the server's configuration applies to open sessions too.
func (i *identity) listOverrides(defaults []upstream.Default, isSource bool) map[string]string {
	overrides, expected := map[string]string{}, map[string]upstream.Default{}
	for fields := range slices.Chunk(strings.Split(i.defaults.Value(), "\x00"), 3) {
		if len(fields) == 3 {
			expected[fields[0]] = upstream.Default{Value: fields[1], IsFromRole: fields[2] == "role"}
		}
	}
	if len(expected) == 0 || len(defaults) == 0 {
		return nil
	}
	for _, actual := range defaults {
		original, isKnown := expected[actual.Name]
		delete(expected, actual.Name)
		switch {
		case actual.Name == "role":
			original.Value = i.routingSettings.role
		case !isKnown && !strings.Contains(actual.Name, "."), !isSource && strings.Contains(actual.Name, "tablespace"):
			continue
		}
		if actual.Value != original.Value && (actual.IsFromRole || original.IsFromRole || !isSource && actual.AffectsResults) {
			overrides[actual.Name] = original.Value
		}
	}
	// A shard has these by Login.SourceDefaults.
	for name, removed := range expected {
		if isSource && removed.IsFromRole {
			overrides[name] = removed.Value
		}
	}
	maps.DeleteFunc(overrides, func(name, _ string) bool { return hasParameter(i.login.Parameters, name) })
	return overrides
}

// hasParameter reports whether encoded startup parameters, or their options, have a value for name.
func hasParameter(parameters, name string) bool {
	name = strings.ToLower(name)
	words := strings.FieldsFunc(strings.ToLower(parameters), func(r rune) bool { return r == 0 || r == ' ' || r == '=' })
	return slices.ContainsFunc(words, func(word string) bool {
		word = strings.TrimPrefix(strings.TrimPrefix(word, "-c"), "--")
		return strings.ReplaceAll(word, "-", "_") == name
	})
}

// encodeDefaults returns those of a role's settings that the client's startup parameters do not replace.
func encodeDefaults(settings []string, parameters string) (encoded string) {
	for _, entry := range settings {
		if name, value, _ := strings.Cut(entry, "="); !hasParameter(parameters, name) {
			encoded += pgwire.EncodeParameters(pgwire.Parameter{Name: name, Value: value})
		}
	}
	return encoded
}

// overrideCache has the encoded overrides that a database's connections have needed, so that only the first one is
// opened twice.
type overrideCache struct {
	mutex   sync.Mutex
	entries map[overrideKey]string
}

type overrideKey struct {
	key      pool.Key
	defaults loginDefaults
}

func (c *overrideCache) get(key overrideKey) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[key]
}

func (c *overrideCache) put(key overrideKey, encoded string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || len(c.entries) >= maxLoginResultCount {
		c.entries = map[overrideKey]string{}
	}
	c.entries[key] = encoded
}

// connectAs opens a connection with the defaults of owner's login.
func (d *database) connectAs(owner *identity) (*upstream.Connection, error) {
	key := overrideKey{owner.key, owner.defaults}
	encoded := d.overrides.get(key)
	connection, err := d.connect(owner.login, encoded)
	if err != nil {
		return nil, err
	}
	previous := encoded
	for name, value := range owner.listOverrides(connection.Defaults, d.isSource()) {
		if parameter := pgwire.EncodeParameters(pgwire.Parameter{Name: name, Value: value}); !strings.Contains(encoded, parameter) {
			encoded += parameter
		}
	}
	if encoded == previous {
		return connection, nil
	}
	connection.Terminate()
	d.overrides.put(key, encoded)
	return d.connect(owner.login, encoded)
}

var loginTriggerStatement = sqltext.Classify(`SELECT "` + source.LoginTriggerName + `"()`)

// adoptLoginState gives a new session the state that a login trigger has left on a connection that no other has used.
func (s *session) adoptLoginState() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.awaitsLoginState, s.isProcessing = true, true
	err := s.querySource(func() error { return s.proxy.source.Catalog.Refresh(loginTriggerStatement) })
	if err == nil {
		_, err = s.acquireServer()
	}
	if err == nil {
		s.recordEffects(loginTriggerStatement, nil)
		s.requestProbe(s.server)
		s.sendProbe()
		err = s.awaitReplies()
	}
	if s.state.awaitsLoginState, s.isProcessing = false, false; err != nil {
		s.fail(err)
	}
}
