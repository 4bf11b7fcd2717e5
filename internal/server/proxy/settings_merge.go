package proxy

import (
	"cmp"
	"slices"
	"strings"
)

// A transaction can commit on several connections, each of which has run its log and has changes of its own. Their
// probes arrive in any order, and each contributes only the settings that its connection has changed.

// A change's rank decides between two connections that have changed one setting. No query shows whether a change is
// local before the commit, so a value counts as assigned to the session if its connection still has it afterward.
const (
	// loggedRank is that of a connection that has run nothing but the log.
	loggedRank = iota
	// hiddenRank is that of one that has also run other changes. The changes that were observed rank higher, in order.
	hiddenRank
)

// settingsMerge lasts until no connection of the session needs a probe.
type settingsMerge struct {
	// ranks has, by name, the rank of the value in sessionState.settings.
	ranks         map[string]int
	observedRanks map[observedChange]int
	// unchangedRanks is for a value that was in effect before a statement too, which may still have assigned it.
	unchangedRanks map[observedChange]int
	changeCount    int
	// hasHiddenResult means that a connection with hiddenRank has had its probe.
	hasHiddenResult bool
}

// observedChange has the zero value for a setting that was reset.
type observedChange struct {
	server *serverConnection
	name   string
	value  setting
}

// recordChanges takes the settings of server's transaction before and after a statement that may change the session.
func (m *settingsMerge) recordChanges(server *serverConnection, before, after []setting) {
	if m.observedRanks == nil {
		m.observedRanks, m.unchangedRanks = map[observedChange]int{}, map[observedChange]int{}
	}
	m.changeCount++
	for _, value := range after {
		if change := (observedChange{server, value.name, value}); m.unchangedRanks[change] == 0 {
			m.unchangedRanks[change] = hiddenRank + m.changeCount
		}
	}
	for _, name := range listChangedNames(before, after) {
		m.observedRanks[observedChange{server, name, findSetting(after, name)}] = hiddenRank + m.changeCount
	}
}

// apply returns current with the changes of server, whose probe has found reported.
func (m *settingsMerge) apply(server *serverConnection, owner *identity, current, reported []setting) []setting {
	if m.hasHiddenResult && !server.hasHiddenChange {
		return current
	}
	merged, names := slices.Clone(current), listChangedNames(server.settings.settings, reported)
	// server has run the log too, and may have reset what that assigns.
	for name, rank := range m.ranks {
		if rank == loggedRank && server.hasHiddenChange {
			names = append(names, name)
		}
	}
	m.hasHiddenResult = server.hasHiddenChange
	findChange := func(name string) observedChange {
		change := observedChange{server, name, findSetting(reported, name)}
		// After a RESET under a later SET LOCAL, the server lists the default as a value of the session.
		if m.observedRanks[change] == 0 && owner.isDefault(change.value) {
			change.value = setting{}
		}
		return change
	}
	for change := range m.observedRanks {
		if change == findChange(change.name) {
			names = append(names, change.name)
		}
	}
	for _, name := range names {
		rank := loggedRank
		if server.hasHiddenChange {
			change := findChange(name)
			rank = cmp.Or(m.observedRanks[change], m.unchangedRanks[change], hiddenRank)
		}
		if rank < m.ranks[name] {
			continue
		}
		if m.ranks == nil {
			m.ranks = map[string]int{}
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
	merged := state.merge.apply(server, s.identity, state.settings.settings, reported)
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

func (i *identity) isDefault(value setting) bool {
	return strings.Contains("\x00"+i.defaults.Value(), "\x00"+strings.ToLower(value.name)+"\x00"+value.value+"\x00")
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
