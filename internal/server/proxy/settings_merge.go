package proxy

import "slices"

// A transaction can commit on several connections, each of which has run its log and has changes of its own. Their
// probes arrive in any order, and each contributes only the settings that its connection has changed.

// changeRank decides between two connections that have changed one setting.
type changeRank uint8

const (
	// loggedChange is from a connection that has run nothing but the log.
	loggedChange changeRank = iota
	// hiddenChange is from one that has also run other changes.
	hiddenChange
	// lastChange is the value that the transaction's last change of the setting was seen to assign.
	lastChange
)

// settingsMerge lasts until no connection of the session needs a probe.
type settingsMerge struct {
	ranks map[string]changeRank
	// lastChanges has, by name, the last value that a statement outside the log has assigned.
	lastChanges map[string]observedChange
}

type observedChange struct {
	server *serverConnection
	setting
}

// recordChanges takes the settings of server's transaction before and after a statement that may change the session.
func (m *settingsMerge) recordChanges(server *serverConnection, before, after []setting) {
	if m.lastChanges == nil {
		m.lastChanges = map[string]observedChange{}
	}
	for _, name := range listChangedNames(before, after) {
		m.lastChanges[name] = observedChange{server, findSetting(after, name)}
	}
}

// apply returns current with the changes of server, whose probe has found reported.
func (m *settingsMerge) apply(server *serverConnection, current, reported []setting) []setting {
	merged, names := slices.Clone(current), listChangedNames(server.settings.settings, reported)
	isLast := func(name string) bool {
		return m.lastChanges[name] == observedChange{server, findSetting(reported, name)}
	}
	for name := range m.lastChanges {
		if isLast(name) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		rank := loggedChange
		if isLast(name) {
			rank = lastChange
		} else if server.hasHiddenChange {
			rank = hiddenChange
		}
		if rank < m.ranks[name] {
			continue
		}
		if m.ranks == nil {
			m.ranks = map[string]changeRank{}
		}
		m.ranks[name] = rank
		merged = slices.DeleteFunc(merged, func(candidate setting) bool { return candidate.name == name })
		if value := findSetting(reported, name); value.kind != 0 {
			merged = append(merged, value)
		}
	}
	return merged
}

// mergeSettings takes the result of server's probe.
func (s *session) mergeSettings(server *serverConnection, reported []setting) {
	state := &s.state
	reported = s.identity.omitDefaultRole(reported)
	merged := state.merge.apply(server, state.settings.settings, reported)
	if len(listChangedNames(state.settings.settings, merged)) > 0 {
		state.settings = newSettingSet(merged)
		temporaryNames := state.routingSettings.temporaryNames
		state.routingSettings = s.identity.routingSettings.override(merged)
		state.routingSettings.temporaryNames = temporaryNames
	}
	server.settings, server.hasHiddenChange = state.settings, server.hasHiddenChange && server.needsProbe
	if len(listChangedNames(merged, reported)) > 0 {
		server.settings = &settingSet{settings: reported}
	}
	if s.findConnection(func(held *serverConnection) bool { return held.needsProbe }) == nil {
		state.merge = settingsMerge{}
	}
}

// omitDefaultRole removes the role if a reset restores it. A change of session_authorization would clear it again.
func (i *identity) omitDefaultRole(settings []setting) []setting {
	if findSetting(settings, "session_authorization").kind != 0 {
		return settings
	}
	return slices.DeleteFunc(settings, func(candidate setting) bool {
		return candidate == setting{roleSetting, "role", i.routingSettings.role}
	})
}
