package proxy

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// sendUnit sends a unit to its destination, and records the statement's effects on the transaction.
func (s *session) sendUnit(found *subject, chosen destination) error {
	u := found.unit
	if u.isPartial && (len(chosen.shards) > 0 || s.routing.transaction.isOpen() && !s.routing.transaction.isFailed) {
		// The unit cannot be sent again.
		if _, err := s.runQuery(chosen, ""); err != nil {
			return err
		}
	}
	if bound := s.routing.transaction.bound; chosen.binds && bound != nil && bound != chosen.side && !found.usesPortal {
		return route.ErrTwoSides
	}
	if err := s.requireBoundState(found, chosen.side); err != nil {
		return err
	}
	if !found.usesPortal {
		if err := s.requireSideValues(found, chosen.side); err != nil {
			return err
		}
	}
	if found.plan.Has(route.WritesReference) && s.routing.ownership.IsDivided &&
		!s.routing.transaction.hasWrittenReference {
		// While a shard cannot follow, the write fails here, rather than wait at its commit.
		if _, err := s.awaitStreams(s.proxy.waits.references); err != nil {
			return err
		}
	}
	if chosen.awaitsTotal {
		if err := s.awaitTotal(found.plan); err != nil {
			return err
		}
	}
	if table := findHeldTable(s.routing.transaction.heldTables, found.plan); table != "" && chosen.side.isSource() &&
		found.plan.Has(route.ReadsShard) && len(chosen.shards) == 0 && !found.usesPortal {
		return newHeldRowError(table)
	}
	if !s.routing.ownership.IsConfirmed && chosen.side.isSource() && len(chosen.shards) > 0 {
		return errRetry
	}
	if err := s.forgetUndoneWrites(found.plan, chosen); err != nil {
		return err
	}
	chosen.isCheckedByTrigger = s.isCheckedByTrigger(found, chosen)
	chosen.referenceUse = s.findReferenceUse(found.plan)
	isAttempt, err := s.beginAttempt(chosen)
	if err != nil {
		return err
	}
	server, transaction := s.server, &s.routing.transaction
	if transaction.lostWrite != nil && !transaction.isFailed && found.plan.Control != route.Rollback {
		return transaction.lostWrite
	}
	isAttempt = s.prepareExecuted(found) || isAttempt
	if found.readsSequenceValue() {
		isAttempt = server.extendSearchPath() || isAttempt
	}
	isAttempt = isAttempt || chosen.needsRow || s.routing.attempt.mayMeetFence
	isAttempt = isAttempt && !u.isPartial
	if isAttempt {
		s.routing.attempt.state = attemptOpen
	}
	// A Sync commits an implicit transaction, so it has to wait if that has anything else to commit.
	sendsSync := u.needsSync && (transaction.isExplicit ||
		!s.hasOtherParts() && (!isAttempt || !s.hasState(server)) && !s.needsCommitPreparation(found.plan))
	if found.plan.Control == route.RollbackTo {
		transaction.isFailed = false
	}
	s.routing.hasChangedReferences = s.routing.hasChangedReferences || s.proxy.mayWriteReferences(found.plan)
	server.query, server.part.hasRun = found.query, server.part.hasRun || found.plan.Kind > route.Setting ||
		found.plan.Kind == route.Tableless
	server.part.isUnverified = server.part.isUnverified || found.plan.Kind > route.Setting ||
		found.plan.Kind == route.Tableless && (found.usesPortal || u.runsStatement())
	server.mayMoveRow = found.plan.Has(route.AssignsKey) && !chosen.side.isSource() &&
		s.mayAssignOtherShard(chosen.side)
	s.routing.endsImplicitBlock = !transaction.isExplicit && server.isBatchOpen && server.hasOwnCallInBatch &&
		found.query != nil && len(found.query.Statements) == 1 && found.plan.Kind != route.Transaction &&
		!found.plan.Has(route.HasSeveralCommands)
	err = s.forwardUnit(u, sendsSync)
	server.query, s.routing.endsImplicitBlock = nil, false
	if err != nil {
		s.undoParse(found)
		return err
	}
	sent := sentUnit{subject: found, destination: chosen, isAttempt: isAttempt, hasSync: sendsSync}
	if s.canSuspend(sent) {
		s.routing.suspended = sent
		return errSuspended
	}
	return s.finishSending(sent)
}

// sentUnit is a unit whose messages the pooler has taken.
type sentUnit struct {
	subject            *subject
	destination        destination
	isAttempt, hasSync bool
}

// finishSending waits for the outcome of an attempt, and records a unit that its side has taken.
func (s *session) finishSending(sent sentUnit) error {
	if sent.isAttempt {
		if err := s.finishAttempt(); err != nil {
			s.undoParse(sent.subject)
			return err
		}
	}
	u := sent.subject.unit
	u.needsSync = u.needsSync && !sent.hasSync
	s.recordStatement(sent.subject, sent.destination)
	return nil
}

// usesServerState reports whether a statement may create or read something that belongs to its server's transaction,
// such as a large object's descriptor, an exported snapshot or the start time.
func (s *subject) usesServerState() bool {
	isOfServer := func(name string) bool {
		return slices.ContainsFunc([]string{"pg_", "txid_", "lo_", "loread", "lowrite"},
			func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	}
	return s.text != nil && s.plan.Kind > route.Setting && (s.plan.Has(route.UsesStartTime) ||
		s.text.Flags&sqltext.MayNameCurrentTime != 0 || slices.ContainsFunc(s.text.CalledNames, isOfServer))
}

// runsRoutine reports whether a statement can reach code whose effects on the transaction are unknown.
func (s *session) runsRoutine(found *subject) bool {
	if found.text == nil {
		return found.plan != tablelessPlan
	}
	return found.plan != tablelessPlan &&
		s.getEffects(found.text, found.arguments).Flags&(sqltext.RunsRoutine|sqltext.RunsDynamicCode) != 0
}

// mayAssignOtherShard is false if the statement's known values of the shard key all belong to target.
func (s *session) mayAssignOtherShard(target *side) bool {
	keys := s.routing.target.AssignedKeys
	return len(keys) == 0 || slices.ContainsFunc(keys, func(key string) bool {
		return s.proxy.computeShard(key) != target.shard
	})
}

// forwardUnit passes a unit's messages to the pooler.
func (s *session) forwardUnit(u *unit, sendsSync bool) error {
	for index := range u.messages {
		frame := u.getFrame(index)
		if server := s.server; server.query != nil && frame.Type == pgwire.Query && server.getRenamedSchema() != "" {
			text := server.query.AppendText(nil, server.side.schema)
			frame.Bytes = pgwire.AppendEncoded(nil, &pgproto3.Query{String: string(text)})
		} else if frame.Type == pgwire.Bind {
			frame = server.localizeBind(frame, s.routing.subject.parameterTypes)
		}
		if err := s.handleFrame(frame); err != nil {
			return err
		}
		if frame.Type == pgwire.Bind && !frame.IsPartial && !u.has(describePortalStep) {
			s.server.describeUnknownColumns(frame)
		}
	}
	if sendsSync {
		return s.handleFrame(syncFrame)
	}
	return nil
}

// undoParse lets a unit with a named Parse be sent again.
func (s *session) undoParse(found *subject) {
	if parse, hasParse := found.unit.findFrame(parseStep); hasParse && found.side == nil {
		_, names := decodeStep(parse)
		s.statements.remove(s.statements.named[string(names.statement)])
	}
}

// recordStatement follows a unit that a side has taken.
func (s *session) recordStatement(found *subject, chosen destination) {
	routing, transaction, plan := &s.routing, &s.routing.transaction, found.plan
	switch {
	case chosen.binds && transaction.bound == nil && transaction.undetermined == chosen.side:
		transaction.bindAfterWrite(chosen.side)
	case chosen.binds && transaction.bound == nil:
		transaction.bound, transaction.wasBoundUndivided = chosen.side, !routing.ownership.IsDivided
	case chosen.mayWrite && transaction.bound != chosen.side && found.mayHideWrite():
		transaction.undetermined = chosen.side
	}
	transaction.hasWrittenReference = transaction.hasWrittenReference || plan.Has(route.WritesReference)
	if len(chosen.shards) == 1 && chosen.shards[0] != allShards {
		routing.lastShard = chosen.shards[0]
	}
	if plan.Has(route.WritesShard) || found.text != nil && found.text.Flags&sqltext.MayWrite != 0 {
		routing.lastWriteSide = chosen.side
	}
	if plan == tablelessPlan && found.query != nil && chosen.side.isSource() {
		transaction.recordDescription(found.statement.Plan)
	}
	s.recordPortal(found, chosen.side)
	if plan.Has(route.DeclaresCursor) {
		if transaction.cursors == nil {
			transaction.cursors = map[string]*side{}
		}
		transaction.cursors[plan.Name] = chosen.side
	}
	runsRoutine := s.runsRoutine(found)
	if found.keepsState() || runsRoutine || chosen.side.isSource() && found.usesServerState() {
		s.server.part.hasState = true
	}
	if plan.Has(route.UsesAdvisoryLock) || runsRoutine && chosen.side.isSource() {
		s.recordAdvisoryLock()
	}
	// The statement may wait for a lock, so no read of the ownership from before it serves the next.
	s.hasCheckedOwnership = s.hasCheckedOwnership && !s.server.part.hasState && !plan.Has(route.WritesSource)
	if !found.usesPortal {
		s.recordSideValues(plan, chosen)
	}
	s.recordHiddenSettings(found)
}
