package proxy

import (
	"errors"
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// Above read committed, a transaction's first query fixes its snapshot.
//
// Invariant: a snapshot that a part keeps on the source follows a wait for the total tables. The snapshot of a Parse or
// a lookup is not kept: enterSide rolls its part back.
//
// A first query without tables does not show which side the transaction needs, so each database takes a snapshot. Only a
// set_config with constants takes none, since it precedes most transactions of some applications and reads nothing.

// anyRowPlan stands for a wait that no held row concerns.
var anyRowPlan = &route.Plan{Kind: route.Source}

// isUnboundSnapshot reports whether the transaction is above read committed, and has no side yet.
func (s *session) isUnboundSnapshot() bool {
	return s.routing.transaction.bound == nil && s.hasSnapshotIsolation()
}

// needsEverySnapshot is for a statement of the kind route.Tableless.
func (s *session) needsEverySnapshot(found *subject) bool {
	transaction := &s.routing.transaction
	return transaction.isExplicit && !transaction.hasEverySnapshot && s.isUnboundSnapshot() && found.plan != tablelessPlan &&
		len(found.text.Names) > 0 && !slices.Contains([]string{"show", "discard", "deallocate"}, found.text.Names[0])
}

// takeEverySnapshot gives the transaction a part with a snapshot on the source, and on each database with a write side.
func (s *session) takeEverySnapshot() error {
	if err := s.awaitTotal(anyRowPlan); err != nil {
		return err
	}
	targets := []destination{{side: s.proxy.sourceSide}}
	for _, d := range s.proxy.databases[1:] {
		index := slices.IndexFunc(d.sides, func(member *side) bool { return s.routing.ownership.IsCutOver(member.shard) })
		if index >= 0 && !s.namesSourceObject() {
			targets = append(targets, destination{
				side: d.sides[index], referenceUse: s.findReferenceUse(&route.Plan{Flags: route.ReadsShard}),
			})
		}
	}
	for _, target := range targets {
		_, err := s.runQuery(target, "SELECT")
		if _, isRejected := errors.AsType[statementError](err); isRejected && !target.side.isSource() {
			// The session cannot use that database, and may not need it.
			continue
		}
		if err != nil {
			return err
		}
		s.server.part.keepsSnapshot = true
	}
	s.routing.transaction.hasEverySnapshot = true
	return nil
}

// namesSourceObject reports whether a setting of the session names something that a shard's server may lack. A failed
// replay would end the session, although it may use only the source.
func (s *session) namesSourceObject() bool {
	return slices.ContainsFunc(s.state.settings.settings, func(current setting) bool {
		return current.kind == authorizationSetting || current.kind == roleSetting && current.value != "none" ||
			current.name == "default_text_search_config"
	})
}

// releaseUnusedSnapshots precedes a statement. It ends the parts of takeEverySnapshot once the transaction has its side.
func (s *session) releaseUnusedSnapshots() error {
	transaction := &s.routing.transaction
	if !transaction.hasEverySnapshot || transaction.bound == nil || transaction.isFailed {
		return nil
	}
	transaction.hasEverySnapshot = false
	return s.releaseStatelessParts()
}

// awaitTotalForKeptPart precedes a request to target, which may take the snapshot of a part that cannot be rolled back.
func (s *session) awaitTotalForKeptPart(target *side) error {
	if !target.isSource() || !s.isUnboundSnapshot() || !s.routing.totalWaitTime.IsZero() ||
		!s.routing.ownership.IsDivided || s.routing.transaction.isFailed {
		return nil
	}
	kept := s.findConnection(func(server *serverConnection) bool { return server.database.isSource() && s.hasState(server) })
	if kept == nil || kept.part.keepsSnapshot {
		return nil
	}
	return s.awaitTotal(anyRowPlan)
}
