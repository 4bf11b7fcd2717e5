package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// isCheckedByTrigger reports whether a statement is a transaction of its own that writes a co-located table. The
// fence's statement trigger then makes the side check, which the server would otherwise run twice. On the source that
// trigger checks all shards, so it does not serve a write that is routed to one. A row of another shard gets the same
// error as a handoff, so a retry has a side check, after which that error is the statement's.
func (s *session) isCheckedByTrigger(found *subject, chosen destination) bool {
	u, plan := found.unit, found.plan
	isCovered := !chosen.side.isSource() ||
		slices.Equal(chosen.shards, everyShard) && (plan.Kind == route.Keyed || plan.Kind == route.Lookup)
	return isCovered && !found.isRetry && plan.Has(route.WritesShard) && !plan.Has(route.GeneratesKey|route.HasSeveralCommands) &&
		(u.isQuery() || u.needsSync && u.has(executeStep)) && !u.isPartial &&
		!s.routing.transaction.isOpen() && !s.hasAnyState() && !s.hasSnapshotIsolation()
}

// isGuardedByFence reports whether a statement needs no read of the ownership, although the last one was undivided.
// A write then checks all shards on the source, which fails if one has left. After that check, none can leave before
// the transaction ends.
func (s *session) isGuardedByFence(plan *route.Plan) bool {
	if ownership := s.routing.ownership; !ownership.HasFence || !ownership.OwnsEveryShard() {
		return false
	}
	if s.isPart(s.server) && slices.Contains(s.server.part.checked, sideCheck{s.proxy.sourceSide, allShards}) {
		return true
	}
	// An implicit transaction has no savepoint, so a failed check would lose its state.
	canRetry := s.routing.transaction.isExplicit || !s.hasAnyState()
	return canRetry && plan.Has(changesShard) && (plan.Kind == route.Keyed || plan.Kind == route.Lookup)
}

// confirmFence precedes a read or a check of all shards on the session's server connection. A source that was restored from
// before its fence would pass that check. A restore ends every connection, so one read of the ownership after the
// connection was opened rules that out.
func (s *session) confirmFence() error {
	server := s.server
	if server.fencedOwnership == s.routing.ownership {
		return nil
	}
	s.hasCheckedOwnership = false
	current, err := s.readOwnership()
	if err != nil {
		return err
	}
	if current != s.routing.ownership {
		return errRetry
	}
	server.fencedOwnership = current
	return nil
}
