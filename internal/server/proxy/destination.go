package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

const changesShard = route.WritesShard | route.LocksShard

// destination is where and how a statement runs.
type destination struct {
	side *side
	// shards has those whose write side it has to be.
	shards []int
	// awaitsTotal means that R26's wait precedes the statement.
	awaitsTotal bool
	// binds means that the transaction then belongs to side. With mayWrite, only the server can tell.
	binds, mayWrite bool
	// needsRow means that side is only a hint, which a row or a row count confirms.
	needsRow bool
	// mayMeetFence means that no side check protects the statement from a handoff.
	mayMeetFence bool
	// isCheckedByTrigger means that the statement needs no side check of its own.
	isCheckedByTrigger bool
	// needsFence means that it reads the undivided source without a side check. See confirmFence.
	needsFence   bool
	referenceUse referenceUse
}

// decider chooses destinations by R25's table. It does no I/O.
type decider struct {
	ownership *source.Ownership
	source    *side
	shards    []*side
	// bound is transaction.bound, and hasSnapshot means that the isolation level is above read committed.
	bound               *side
	hasSnapshot         bool
	hasWrittenReference bool
	// staysOnSource means that no other connection can join the transaction.
	staysOnSource bool
}

func (d decider) getWriteSide(shard int) *side {
	if d.ownership.IsCutOver(shard) {
		return d.shards[shard]
	}
	return d.source
}

func (d decider) isBoundToShard() bool { return d.bound != nil && !d.bound.isSource() }

// isOpaque reports whether a statement may write without a flag that says so.
func isOpaque(plan *route.Plan) bool {
	return plan.Kind != route.Keyed && plan.Kind != route.Lookup && !plan.Has(changesShard|route.WritesSource)
}

// chooseUndivided applies while the source owns every shard.
func (d decider) chooseUndivided(plan *route.Plan) destination {
	chosen := destination{
		side: d.source, binds: d.hasSnapshot || plan.Has(changesShard|route.WritesSource), mayWrite: isOpaque(plan),
		mayMeetFence: plan.Kind != route.Source && (plan.Has(changesShard) || isOpaque(plan)),
		needsFence:   plan.Has(route.ReadsShard) && d.ownership.HasFence,
	}
	// The installation of the fence waits for writers, but not for row locks.
	locksOnly := plan.Has(route.LocksShard) && !plan.Has(route.WritesShard) && d.ownership.Installation != 0
	if plan.Has(changesShard) && d.ownership.HasFence || locksOnly {
		chosen.shards, chosen.mayMeetFence = everyShard, false
	}
	return chosen
}

var everyShard = []int{allShards}

// chooseSource is for a statement that uses no co-located table.
func (d decider) chooseSource(plan *route.Plan) (destination, error) {
	writes := plan.Has(route.WritesSource)
	switch {
	case !d.isBoundToShard():
		// A later statement may read the total tables in this snapshot.
		awaitsTotal := d.hasSnapshot && d.bound == nil
		return destination{
			side: d.source, binds: writes || d.hasSnapshot, mayWrite: true, awaitsTotal: awaitsTotal,
		}, nil
	case writes:
		return destination{}, route.ErrTwoSides
	case plan.Has(route.ReadsReference) && !plan.Has(route.NeedsSource):
		return destination{side: d.bound, shards: []int{d.bound.shard}}, nil
	case d.hasSnapshot && !plan.Has(route.UsesAdvisoryLock|route.Notifies|route.UsesSequence):
		return destination{}, route.ErrSnapshotOnOtherSide
	default:
		return destination{side: d.source, mayWrite: true}, nil
	}
}

// chooseTotal is for a read across shards.
func (d decider) chooseTotal(plan *route.Plan) (destination, error) {
	switch {
	case plan.Has(route.ReadsSystemColumn):
		return destination{}, route.ErrSystemColumn
	case d.isBoundToShard() && plan.Has(route.WritesSource):
		return destination{}, route.ErrTwoSides
	case d.isBoundToShard() && d.hasSnapshot:
		return destination{}, route.ErrSnapshotOnOtherSide
	case d.isBoundToShard():
		return destination{}, route.ErrReadAfterWrite
	}
	return destination{
		side: d.source, awaitsTotal: !d.hasSnapshot || d.bound == nil,
		binds: d.hasSnapshot || plan.Has(route.WritesSource), mayWrite: isOpaque(plan),
	}, nil
}

// chooseShards is for a statement whose rows are all in shards, which must not be empty.
func (d decider) chooseShards(plan *route.Plan, shards []int) (destination, error) {
	writeSide, changes := d.getWriteSide(shards[0]), plan.Has(changesShard)
	isOneSide := !slices.ContainsFunc(shards[1:], func(shard int) bool { return d.getWriteSide(shard) != writeSide })
	// Only the source has the transaction's own changes of a reference table.
	needsTotal := !isOneSide || d.staysOnSource || d.hasWrittenReference && plan.Has(route.ReadsReference) ||
		d.hasSnapshot && (d.bound == d.source || d.bound == nil && writeSide.isSource())
	switch {
	case changes && !isOneSide:
		return destination{}, route.ErrSeveralShards
	case changes && d.bound != nil && d.bound != writeSide:
		return destination{}, route.ErrTwoSides
	case !changes && needsTotal:
		return d.chooseTotal(plan)
	case d.hasSnapshot && d.bound != nil && d.bound != writeSide:
		return destination{}, route.ErrSnapshotOnOtherSide
	}
	return destination{
		side: writeSide, shards: shards, binds: changes || d.hasSnapshot,
		awaitsTotal: d.hasSnapshot && d.bound == nil && writeSide.isSource(),
	}, nil
}

// findAnyShard returns a shard for a statement that any shard can run: one of the transaction's side if it has one, and
// otherwise the first one from preferred on whose write side accepts. It returns false if there is none.
func (d decider) findAnyShard(preferred int, accepts func(*side) bool) (shard int, isFound bool) {
	for offset := range d.shards {
		shard = (preferred + offset) % len(d.shards)
		if writeSide := d.getWriteSide(shard); writeSide == d.bound || d.bound == nil && accepts(writeSide) {
			return shard, true
		}
	}
	return 0, false
}

// chooseNewKey is for an insert whose shard key is generated.
func (d decider) chooseNewKey(plan *route.Plan, preferred int) (destination, error) {
	shard, isFound := d.findAnyShard(preferred, func(*side) bool { return true })
	if !isFound {
		return destination{}, route.ErrTwoSides
	}
	chosen, err := d.chooseShards(plan, []int{shard})
	// The source keeps a generated key of any shard that it owns, and the side check covers only one.
	chosen.mayMeetFence = err == nil && chosen.side.isSource()
	return chosen, err
}

// chooseAny is for a statement that matches no row of any shard.
func (d decider) chooseAny(plan *route.Plan, preferred int) (destination, error) {
	shard, isFound := d.findAnyShard(preferred, func(candidate *side) bool { return !candidate.isSource() })
	switch {
	case !isFound && plan.Has(changesShard):
		return destination{}, route.ErrTwoSides
	case !isFound, d.hasSnapshot && d.bound == nil && !plan.Has(changesShard):
		return d.chooseTotal(plan)
	}
	chosen, err := d.chooseShards(plan, []int{shard})
	if chosen.binds && !d.hasSnapshot {
		// A row may appear meanwhile.
		chosen.binds, chosen.mayWrite = false, true
	}
	return chosen, err
}
