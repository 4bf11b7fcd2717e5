package lifecycle

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/protocol/change"
)

// FindLostCommand returns the command on which s and the stores disagree, or "". No Operation may be active.
// states follows change.Topology.Targets, which has shardCount shards, and has nil for a store that did not answer.
func (s *Split) FindLostCommand(states []*change.State, shardCount int) Kind {
	if states[0] == nil {
		return ""
	}
	total, tables := states[0].GetLifecycle(), states[:1+shardCount]
	knownGeneration := max(s.SplitGeneration, total.SplitGeneration)
	isAhead := func(store change.Lifecycle) bool { return store.SplitGeneration > knownGeneration }
	isInSplit := func(store change.Lifecycle) bool {
		return store.SplitGeneration != 0 && store.Mode != change.ModeStopped
	}
	isInLaterSplit := func(store change.Lifecycle) bool { return isAhead(store) && isInSplit(store) }
	switch isTotalAhead := total.SplitGeneration > s.SplitGeneration; {
	case isTotalAhead && isInSplit(total), isTotalAhead && s.IsStarted && hasLifecycle(states, isInLaterSplit):
		return KindStart
	case isTotalAhead && s.IsStarted && slices.Contains(tables, nil):
		// That shard may be the write side of a later split.
		return ""
	case isTotalAhead && s.IsStarted:
		return KindAbort
	case s.IsStarted && hasLifecycle(states, isAhead) && !slices.Contains(states, nil) && !slices.ContainsFunc(tables, hasMovedShard) &&
		!hasLifecycle(states, isInLaterSplit):
		// On PostgreSQL an abort removes the tables' lifecycles, so only the index remembers it.
		return KindAbort
	case s.IsStarted && hasLifecycle(states, isAhead):
		// That store rejects the streams. A start discards no row, whichever command was lost.
		return KindStart
	case s.IsStarted && total.Mode == change.ModeStopped:
		// A reader starts a sink that is behind, but cannot read a stopped log.
		return KindStart
	case s.IsStarted && s.hasLostFinish(tables):
		return KindFinish
	case s.IsStarted:
		return ""
	case hasLifecycle(tables, isInLaterSplit):
		// The shard may be a write side.
		return KindStart
	case slices.ContainsFunc(tables, func(table *change.State) bool { return table != nil && table.HasUnconfirmedShard() }):
		// The comparison of the tables decides the write sides, and so the command.
		return ""
	case hasLifecycle(tables, isInSplit) && hasCutOverShard(tables):
		// The tables are from before a rollback, and refuse the abort.
		return KindStart
	case isInSplit(total), hasLifecycle(states, isInSplit) && !slices.Contains(tables, nil):
		// A copy that no stream feeds must stop answering.
		return KindAbort
	}
	return ""
}

// hasLostFinish reports whether the split has finished, s or one of tables does not know it, and no table would refuse it.
func (s *Split) hasLostFinish(tables []*change.State) bool {
	isFinished := func(store change.Lifecycle) bool {
		return store.Mode == change.ModeFinished && store.SplitGeneration == s.SplitGeneration
	}
	if !s.IsFinished && !hasLifecycle(tables, isFinished) {
		return false
	}
	isUnfinished := func(store change.Lifecycle) bool { return store.Mode != change.ModeFinished }
	if s.IsFinished && !hasLifecycle(tables, isUnfinished) {
		return false
	}
	return !slices.ContainsFunc(tables, func(state *change.State) bool { return state == nil || state.CheckFinish() != nil })
}

// hasLifecycle reports whether a store that has answered matches.
func hasLifecycle(states []*change.State, matches func(change.Lifecycle) bool) bool {
	return slices.ContainsFunc(states, func(state *change.State) bool { return state != nil && matches(state.GetLifecycle()) })
}

// hasCutOverShard reports whether the total table and a shard's own store agree that the latter is the write side.
func hasCutOverShard(tables []*change.State) bool {
	return slices.ContainsFunc(tables[1:], func(table *change.State) bool {
		return table != nil && table.Owns(&table.Shards[0]) && tables[0].FindShard(int(table.Self)).Epoch == table.Shards[0].Epoch
	})
}

// hasMovedShard reports whether a table knows of a shard whose write side is not the total table.
func hasMovedShard(table *change.State) bool {
	return slices.ContainsFunc(table.Shards, func(shard change.ShardState) bool {
		return change.OwnerLog(shard.Shard, shard.Epoch) != change.TotalLog
	})
}
