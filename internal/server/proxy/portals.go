package proxy

import (
	"bytes"
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// portal is where a Bind has run.
//
// Invariants: an Execute has the same effects on the router's state whether or not it shares a unit with its Bind. The
// part that has a portal stays while the portal may have something to run, and the router's own queries leave it alone.
type portal struct {
	side *side
	// pending is the subject of the Bind, until an Execute has certainly run the statement to its end.
	pending *subject
	// predatesCutover means that it was bound while the source owned every shard, and has not been executed.
	predatesCutover bool
}

func (t *transaction) setPortal(name []byte, bound portal) {
	if len(name) == 0 {
		t.unnamed = bound
		return
	}
	if t.portals == nil {
		t.portals = map[string]portal{}
	}
	t.portals[string(name)] = bound
}

// getPortal returns a portal without a side if no Bind of this transaction has named it.
func (t *transaction) getPortal(name []byte) portal {
	if len(name) == 0 {
		return t.unnamed
	}
	if found, isKnown := t.portals[string(name)]; isKnown {
		return found
	}
	return portal{side: t.cursors[string(name)]}
}

// isControl reports whether the transaction's log stands for a statement, so that its part need not stay.
func isControl(plan *route.Plan) bool { return isLogged(plan) || plan.Kind == route.Transaction }

// findPortal fills in the subject of a unit that names a portal without binding it.
func (s *session) findPortal(found *subject, name []byte) {
	bound, u := s.routing.transaction.getPortal(name), found.unit
	if found.plan = tablelessPlan; bound.pending != nil && u.has(executeStep) {
		*found = *bound.pending
		found.unit = u
	}
	found.side, found.portal, found.usesPortal = bound.side, name, true
	found.predatesCutover = bound.predatesCutover && u.has(executeStep)
	if bound.side == nil {
		// It may be a cursor WITH HOLD.
		found.side = s.proxy.sourceSide
	}
}

// forgetUnnamedPortal precedes the routing of a unit, which may replace that portal.
func (s *session) forgetUnnamedPortal(found *subject) {
	if u := found.unit; u.isQuery() || u.has(bindStep) && !found.hasNamedPortal {
		s.routing.transaction.unnamed = portal{}
		if s.server != nil {
			s.server.part.hasUnnamedPortal = false
		}
	}
}

// recordPortal follows a unit that target has taken.
func (s *session) recordPortal(found *subject, target *side) {
	transaction, part, u := &s.routing.transaction, &s.server.part, found.unit
	isBound, isExecuted := u.has(bindStep), u.has(executeStep)
	if !isBound && !isExecuted {
		return
	}
	recorded := transaction.getPortal(found.portal)
	wasPending := !isBound && recorded.pending != nil
	if isBound {
		recorded = portal{side: target, predatesCutover: !s.routing.ownership.IsDivided}
	}
	isPending := !isExecuted || u.hasRowLimit() && !isControl(found.plan) && (isBound || wasPending)
	switch {
	case !isPending:
		recorded.pending = nil
	case isBound:
		pending := *found
		pending.unit, pending.portal, pending.arguments, pending.cachedQuery = nil, nil, nil, nil
		if found.text != nil && (isLogged(found.plan) || len(found.text.SettingParameters) > 0) {
			pending.arguments = slices.Clone(found.arguments)
		}
		recorded.pending = &pending
	}
	recorded.predatesCutover = recorded.predatesCutover && !isExecuted
	if recorded.side != nil {
		transaction.setPortal(found.portal, recorded)
	}
	switch {
	case len(found.portal) == 0:
		part.hasUnnamedPortal = true
	case found.plan.Kind != route.Tableless || !isControl(found.plan) || !s.hasSnapshotIsolation():
		part.hasState = part.hasState || isBound
	case isPending:
		// The snapshot of a set_config precedes any wait for the total tables, so its part must not stay for long.
		part.pendingControlCount++
	case wasPending:
		part.pendingControlCount--
	}
}

// hasRowLimit reports whether the unit's Execute can leave its portal suspended.
func (u *unit) hasRowLimit() bool {
	execute, hasExecute := u.findFrame(executeStep)
	return hasExecute && !bytes.HasSuffix(execute.Bytes, []byte{0, 0, 0, 0})
}
