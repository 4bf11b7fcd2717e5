package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// This file keeps a statement from a connection that may lack a part of the session's state. See sessionState.

var (
	errUnknownSettings = &route.Refusal{
		Reason: "the proxy cannot read the session's settings, so the statement might run with others",
		Fix:    "Retry it. The role needs SELECT on pg_settings and pg_locks, and statement_timeout must allow that read.",
	}
	errUnlistedSetting = &route.Refusal{
		Reason: "the statement may use a setting that another side has set under a computed name",
		Fix:    "Name the setting by a literal in set_config, or in each current_setting of a function, policy or default.",
	}
	errSeedOnOtherSide = &route.Refusal{
		Reason: "the statement calls random, and does not run on the side of the session's setseed",
		Fix:    "Compute the values in a SELECT of their own, and pass them as parameters.",
	}
	errBoundSetting = &route.Refusal{
		Reason: "a function has changed a setting that the session's role may not set on another side",
		Fix:    "Grant SET on the parameter to the role on each server, or use the function's SET clause.",
	}
)

// boundState is the state of a backend that affects results, and that no other connection can get.
type boundState struct {
	// hasUnlistedSetting means that it may have a custom setting whose name the proxy does not know.
	hasUnlistedSetting bool
	// unlistedTransactionID and boundTransactionID are transactions in which it has such a setting, or a boundSetting.
	unlistedTransactionID, boundTransactionID uint64
	// hasSeed means that it has run the session's last setseed.
	hasSeed bool
	// hasBoundSetting is the last probe's result.
	hasBoundSetting bool
}

// recordBoundState precedes a statement on the session's server connection.
func (s *session) recordBoundState(flags sqltext.Flags) {
	server := s.server
	if flags&sqltext.SetsUnlistedSetting != 0 && flags&sqltext.PinsSession != 0 {
		server.hasUnlistedSetting = true
	}
	if flags&sqltext.SetsSeed != 0 {
		for _, parked := range s.routing.parked {
			parked.hasSeed = false
		}
		server.hasSeed = true
	}
}

// recordDiscard follows a DISCARD ALL, which each other connection of the session still has to get.
func (s *session) recordDiscard() {
	s.server.hasUnlistedSetting = false
	for _, parked := range s.routing.parked {
		parked.hasUnlistedSetting, parked.hasBoundSetting, parked.settings = false, false, discardedSettings
	}
}

// checkBoundState returns a refusal if holder has state that the statement may use.
func (s *session) checkBoundState(found *subject, holder *serverConnection) *route.Refusal {
	if found.text == nil || holder.boundState == (boundState{}) {
		return nil
	}
	effects, id := s.getEffects(found.text, found.arguments), s.routing.transaction.id
	isUnlisted := func(name string) bool { return !slices.Contains(s.state.customSettings.CustomSettings, name) }
	switch {
	case (holder.hasBoundSetting || holder.boundTransactionID == id) && effects.Flags&sqltext.MayUseTables != 0:
		return errBoundSetting
	case (holder.hasUnlistedSetting || holder.unlistedTransactionID == id && s.isPart(holder)) &&
		(effects.Flags&sqltext.UsesUnlistedSetting != 0 || slices.ContainsFunc(effects.ReadSettings, isUnlisted)):
		return errUnlistedSetting
	case holder.hasSeed && effects.Flags&(sqltext.UsesSeed|sqltext.SetsSeed) == sqltext.UsesSeed && !skipsDefaults(found.text, effects):
		return errSeedOnOtherSide
	default:
		return nil
	}
}

// skipsDefaults is true for an UPDATE or DELETE that has sqltext.UsesSeed only from a column's default, which it does not use.
func skipsDefaults(statement *sqltext.Statement, effects sqltext.Effects) bool {
	return statement.Flags&(sqltext.UsesSeed|sqltext.MayWrite) == sqltext.MayWrite && effects.Flags&sqltext.RunsRoutine == 0 &&
		!slices.ContainsFunc(statement.Names, func(name string) bool { return name == "insert" || name == "copy" || name == "default" })
}

// findStateRefusal returns the first result of checkBoundState for the connections to the databases that matches accepts.
func (s *session) findStateRefusal(found *subject, matches func(*database) bool) (refusal *route.Refusal) {
	s.findConnection(func(holder *serverConnection) bool {
		if matches(holder.database) {
			refusal = s.checkBoundState(found, holder)
		}
		return refusal != nil
	})
	return refusal
}

// requireBoundState refuses a statement that may use the state of another connection than the one to target.
func (s *session) requireBoundState(found *subject, target *side) error {
	refusal := s.findStateRefusal(found, func(d *database) bool { return d != target.database })
	if refusal == nil || !found.unit.runsStatement() || s.routing.transaction.isFailed {
		return nil
	}
	return refusal
}

// needsStateOfSource reports whether a statement may use state that only the connection to the source has.
func (s *session) needsStateOfSource(found *subject) bool {
	return s.findStateRefusal(found, (*database).isSource) != nil
}

// predictStateRefusal returns what a write to a shard would get after the cutover. A trigger that sets and reads a
// computed name would do both on that shard.
func (s *session) predictStateRefusal(found *subject) *route.Refusal {
	refusal := s.findStateRefusal(found, (*database).isSource)
	if refusal == errUnlistedSetting && s.getEffects(found.text, found.arguments).Flags&sqltext.SetsUnlistedSetting != 0 {
		return nil
	}
	return refusal
}

// findUnreadConnection returns a connection that may have committed a change of the session, and has had no probe since.
func (s *session) findUnreadConnection() *serverConnection {
	return s.findConnection(func(server *serverConnection) bool {
		return server.needsProbe && server.changeTransactionID != s.routing.transaction.id
	})
}

// requireKnownSettings precedes the use of a connection to target.
func (s *session) requireKnownSettings(target *side) error {
	if holder := s.findUnreadConnection(); holder != nil && holder.database != target.database {
		return errUnknownSettings
	}
	return nil
}

// readCommittedSettings precedes a statement. It has work if a probe has failed, or if the connection has begun the next
// transaction at once, as after COMMIT AND CHAIN.
func (s *session) readCommittedSettings() error {
	holder, transaction := s.findUnreadConnection(), &s.routing.transaction
	if holder == nil || holder.isCopyingIn {
		return nil
	}
	if s.isPart(holder) && (s.hasState(holder) || transaction.isFailed) {
		// The other connections of this transaction get the values from its log.
		holder.changeTransactionID = transaction.id
		s.recordHiddenChange(holder, true)
		return nil
	}
	if err := s.switchServer(holder); err != nil {
		return err
	}
	// The first probe may only show that the role needs restrictedProbeQuery.
	for attemptCount := 0; attemptCount < 2 && holder.needsProbe; attemptCount++ {
		holder.probeFailure = nil
		if err := s.rollBackPart(); err != nil {
			return err
		}
	}
	return nil
}
