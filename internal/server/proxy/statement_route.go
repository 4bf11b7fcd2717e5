package proxy

import (
	"errors"
	"slices"
	"time"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// runStatement sends a statement until a side takes it. A handoff makes it wait and begin again.
func (s *session) runStatement(subject *subject) error {
	if s.isLockingRead(subject) {
		return s.runLockingRead(subject)
	}
	s.routing.maySuspend = subject.unit == &s.routing.unit
	err := s.tryStatement(subject)
	s.routing.maySuspend = false
	return s.retryStatement(subject, err)
}

// retryStatement takes the result of a statement's first try.
func (s *session) retryStatement(subject *subject, err error) error {
	var held hold
	defer s.endHold(&held)
	for ; ; err = s.tryStatement(subject) {
		if _, isRefusal := errors.AsType[*route.Refusal](err); isRefusal {
			err = s.confirmRefusal(err)
		}
		if !errors.Is(err, errRetry) {
			return err
		}
		if err := s.awaitRetry(&held, err); err != nil {
			return err
		}
		subject.isRetry = true
	}
}

// confirmRefusal returns errRetry if a refusal may come from an outdated ownership.
func (s *session) confirmRefusal(refusal error) error {
	current, err := s.readOwnership()
	switch {
	case err != nil:
		return err
	case current != s.routing.ownership:
		return errRetry
	case errors.Is(refusal, route.ErrTwoSides) && s.routing.transaction.wasBoundUndivided &&
		s.hasSnapshotIsolation():
		return errBoundBeforeCutover
	default:
		return refusal
	}
}

func (s *session) hasOwnershipChanged() bool {
	last, _ := s.proxy.source.Ownership.GetLast()
	return last != s.routing.ownership
}

func (s *session) newDecider() decider {
	transaction := &s.routing.transaction
	return decider{
		ownership: s.routing.ownership, source: s.proxy.sourceSide, shards: s.proxy.shardSides,
		bound:       transaction.bound,
		hasSnapshot: s.hasSnapshotIsolation(), hasWrittenReference: transaction.hasWrittenReference,
		staysOnSource: transaction.hasLostLog && transaction.bound == s.proxy.sourceSide,
	}
}

func (s *session) tryStatement(subject *subject) (err error) {
	routing, plan := &s.routing, subject.plan
	routing.totalWaitTime = time.Time{}
	routing.ownership, _ = s.proxy.source.Ownership.GetLast()
	// A side check shows that a divided ownership is outdated. Nothing would show it for a read of the source.
	usesGroup := plan.Kind != route.Source && plan.Kind != route.Tableless && subject.side == nil
	// An implicit transaction has no savepoint that would let it outlast a failed check.
	isFragile := usesGroup && !routing.transaction.isExplicit && routing.transaction.bound == s.proxy.sourceSide
	mayUseOldRows := usesGroup && !s.isGuardedByFence(plan) || s.hasSnapshotIsolation()
	if isFragile || !routing.ownership.IsDivided && mayUseOldRows {
		if routing.ownership, err = s.readOwnership(); err != nil {
			return err
		}
	}
	if isSplit(routing.ownership) {
		if isSent, err := s.tryMigration(subject); isSent || err != nil {
			return err
		}
	}
	if routing.ownership.IsDivided {
		return s.tryDivided(subject)
	}
	if subject.side != nil && !subject.side.isSource() {
		return s.sendUnit(subject, destination{side: subject.side})
	}
	if usesGroup && !routing.ownership.IsConfirmed {
		return errRetry
	}
	if subject.side != nil {
		return s.sendUnit(subject, destination{side: subject.side, binds: s.hasSnapshotIsolation()})
	}
	chosen := s.newDecider().chooseUndivided(plan)
	if s.mayCommitByItself(subject) {
		// It cannot be sent again, nor share its transaction with a side check. The fence's triggers guard its writes.
		chosen.shards, chosen.mayMeetFence = nil, false
	}
	return s.sendUnit(subject, chosen)
}

// mayCommitByItself is true for a procedure or a DO block that can end transactions.
func (s *session) mayCommitByItself(found *subject) bool {
	return !s.routing.transaction.isExplicit && found.text != nil &&
		s.getEffects(found.text, found.arguments).Flags&sqltext.MayCommit != 0 &&
		(found.text.Names[0] == "call" || found.text.Names[0] == "do")
}

// tryDivided applies while some shard is cut over.
func (s *session) tryDivided(subject *subject) error {
	transaction, plan := &s.routing.transaction, subject.plan
	if subject.side != nil {
		// COPY and CALL take their snapshot only when they are executed.
		return s.sendUnit(subject, destination{side: subject.side, awaitsTotal: subject.predatesCutover})
	}
	switch {
	case plan.Kind == route.Execute && subject.unit.runsStatement():
		if err := s.followExecute(subject); err != nil {
			return err
		}
		plan = subject.plan
	case subject.text != nil && subject.text.Flags&sqltext.Deallocates != 0:
		return s.sendUnit(subject, destination{side: s.proxy.sourceSide})
	}
	if err := s.releaseUnusedSnapshots(); err != nil {
		return err
	}
	if plan.Kind == route.Tableless && s.needsEverySnapshot(subject) {
		if err := s.takeEverySnapshot(); err != nil {
			return err
		}
		return s.sendUnit(subject, destination{side: s.proxy.sourceSide})
	}
	switch listed, err := s.findListedCursors(subject); {
	case err != nil:
		return err
	case listed != nil:
		return s.sendUnit(subject, destination{side: listed})
	case plan.Kind == route.Cursor:
		return s.runCursorCommand(subject)
	case subject.readsSequenceValue() && s.routing.lastWriteSide != nil:
		return s.sendUnit(subject, destination{side: s.routing.lastWriteSide})
	case plan.Kind == route.Tableless && plan.Has(route.ReturnsStartTime) && transaction.startTimeSide != nil:
		return s.sendUnit(subject, destination{side: transaction.startTimeSide})
	case plan.Kind == route.Tableless || plan.Kind == route.Setting:
		return s.sendUnit(subject, destination{side: s.getCurrentSide()})
	}
	if transaction.undetermined != nil && (!transaction.undetermined.isSource() || plan.Kind != route.Source) {
		if err := s.determineBinding(); err != nil {
			return err
		}
	}
	chosen, err := s.chooseDestination(subject)
	if err != nil || chosen.side == nil {
		return err
	}
	if err := s.requireNewCursorName(plan, chosen.side); err != nil {
		return err
	}
	if err := s.requireUniqueValues(subject, chosen); err != nil {
		return err
	}
	if s.mayHideRowLock(subject, chosen) {
		return s.sendAndCheckRowLocks(subject, chosen)
	}
	return s.sendUnit(subject, chosen)
}

// chooseDestination returns no side if a hint was right, and the statement has therefore run.
func (s *session) chooseDestination(subject *subject) (destination, error) {
	plan, d := subject.plan, s.newDecider()
	if plan.Has(route.AcceptsNamedKey) {
		shard, isNamed, err := s.findNamedShard(subject)
		if isNamed && plan.WritesUniqueValues() {
			err = s.resolveKeys(subject)
		}
		if err != nil || isNamed {
			return chooseUnlessFailed(d, plan, shard, err)
		}
	}
	switch {
	case subject.text != nil && slices.Contains(subject.text.CalledNames, "pg_export_snapshot") && plan.Kind == route.Source:
		// Its importer can read the total tables.
		chosen, err := d.chooseSource(plan)
		chosen.awaitsTotal = err == nil
		return chosen, err
	case plan.Kind == route.Source || plan.Kind == route.Prepare:
		return d.chooseSource(plan)
	case plan.Kind == route.Refused:
		return destination{}, plan.Refusal
	case plan.Kind != route.Keyed && plan.Kind != route.Lookup, subject.outlastsTransaction(),
		!plan.Has(changesShard) && s.needsStateOfSource(subject):
		return d.chooseTotal(plan)
	}
	if err := s.resolveKeys(subject); err != nil {
		if _, isRefusal := errors.AsType[*route.Refusal](err); !isRefusal || plan.Has(changesShard) {
			return destination{}, err
		}
		return d.chooseTotal(plan)
	}
	switch {
	case len(s.routing.target.Lookups) > 0:
		return s.chooseByLookup(subject, d)
	case len(s.routing.shards) > 0:
		return d.chooseShards(plan, s.routing.shards)
	case plan.Has(route.GeneratesKey):
		return s.chooseForNewKey(subject, d)
	default:
		return d.chooseAny(plan, s.routing.lastShard)
	}
}

func chooseUnlessFailed(d decider, plan *route.Plan, shard int, err error) (destination, error) {
	if err != nil {
		return destination{}, err
	}
	chosen, err := d.chooseShards(plan, []int{shard})
	// Nothing keeps a statement under a named key from the source's copies of other shards' rows.
	if err == nil && chosen.side.isSource() && !d.hasSnapshot {
		chosen.awaitsTotal = true
	}
	return chosen, err
}
