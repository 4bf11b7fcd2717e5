package proxy

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// isLogged reports whether a statement only changes settings, and so belongs in the transaction's log.
func isLogged(plan *route.Plan) bool {
	return plan.Kind == route.Setting || plan.Kind == route.Tableless && plan.Has(route.CallsSetConfig)
}

func isTransactionEnd(plan *route.Plan) bool {
	return plan.Control == route.Commit || plan.Control == route.Rollback || plan.Control == route.TwoPhase
}

// runControl runs a command of transaction control, or a change of settings.
func (s *session) runControl(found *subject) error {
	transaction, plan := &s.routing.transaction, found.plan
	entry := logEntry{plan: plan, text: found.statement.GetText()}
	if !found.unit.runsStatement() {
		if setsNamedConstraints(entry) && !transaction.isFailed {
			return s.sendUnit(found, destination{side: s.proxy.sourceSide})
		}
		return s.sendUnit(found, destination{side: s.getCurrentSide()})
	}
	if plan.Kind == route.Tableless && len(found.arguments) > 0 {
		entry.parameterTypes, entry.arguments = found.parameterTypes, string(found.arguments)
	}
	if s.canDelay(found) {
		transaction.record(entry, 0)
		return s.answerDelayed(found, entry)
	}
	if isTransactionEnd(plan) {
		return s.runEnd(found)
	}
	hadFailed := transaction.isFailed
	chosen, err := s.chooseControlSide(found, entry)
	if err != nil {
		return err
	}
	if err := s.sendUnit(found, chosen); err != nil {
		return err
	}
	// A ROLLBACK TO that fails sets isFailed again.
	if err := s.awaitReplies(); err != nil || transaction.isFailed || hadFailed && plan.Control != route.RollbackTo {
		return err
	}
	if plan.Kind == route.Transaction || found.isRepeatable() {
		s.recordControl(entry)
	}
	if plan.Name == "transaction_isolation" {
		level, _ := found.statement.GetSettingValue()
		transaction.isolation = route.ParseIsolation(level)
	}
	return nil
}

// chooseControlSide is for a command that does not end the transaction.
func (s *session) chooseControlSide(found *subject, entry logEntry) (destination, error) {
	chosen := destination{side: cmp.Or(found.side, s.getCurrentSide())}
	switch {
	case s.routing.transaction.isFailed:
	case found.plan.Name == "transaction_snapshot":
		// Only the source exports snapshots.
		return destination{side: s.proxy.sourceSide, binds: true}, nil
	case setsNamedConstraints(entry):
		return destination{side: s.proxy.sourceSide}, s.checkShardConstraints(entry.text)
	case found.plan.Kind == route.Tableless && !found.isRepeatable() && chosen.side.isSource() && s.isUnboundSnapshot():
		// Its part may have to stay, with the snapshot that it takes.
		ownership, err := s.readOwnership()
		chosen.awaitsTotal = err == nil && ownership.IsDivided
		return chosen, err
	}
	return chosen, nil
}

// recordControl follows a command that has succeeded on the session's server connection.
func (s *session) recordControl(entry logEntry) {
	transaction, appliedCount := &s.routing.transaction, 0
	for _, parked := range s.routing.parked {
		if s.isPart(parked) {
			appliedCount = max(appliedCount, parked.part.logCount)
		}
	}
	if entry.plan.Control == route.RollbackTo {
		if !s.hasSnapshotIsolation() && !transaction.hasLostLog {
			transaction.unbindAt(entry.plan.Name)
		}
		transaction.migration.followRollback(transaction.bound != s.proxy.sourceSide)
		// The locks of the side checks may be gone.
		for _, server := range append([]*serverConnection{s.server}, s.routing.parked...) {
			server.part.checked = nil
		}
	}
	transaction.record(entry, appliedCount)
	s.server.part.logCount = len(transaction.log)
	if transaction.hasLostLog {
		// No other connection can take its place.
		s.server.part.hasState, s.server.hasHiddenChange = true, s.server.needsProbe
	}
	transaction.hasStaleSettings = transaction.hasStaleSettings || changesRoutingSettings(entry)
}

// runEnd runs a COMMIT, a ROLLBACK or a command of two-phase commit.
func (s *session) runEnd(found *subject) error {
	transaction, plan := &s.routing.transaction, found.plan
	isCommit := plan.Control != route.Rollback && !transaction.isFailed
	target := s.getCurrentSide()
	if isCommit {
		if err := s.detectPreparedReferenceChange(found); err != nil {
			return s.refuseCommit(found.unit, err)
		}
		if err := s.requireOneWriteSide(); err != nil {
			return s.refuseCommit(found.unit, err)
		}
		if err := s.prepareCommit(); err != nil {
			return s.refuseCommit(found.unit, err)
		}
		target = s.getCurrentSide()
	}
	if plan.Control == route.TwoPhase && !transaction.isFailed {
		if err := s.releaseUnusedSnapshots(); err != nil {
			return err
		}
		if transaction.bound != nil && !transaction.bound.isSource() || s.hasOtherParts() {
			return s.refuseCommit(found.unit, route.ErrTwoPhase)
		}
		target = s.proxy.sourceSide
	}
	if found.side != nil && found.side.database != target.database && (transaction.isFailed || transaction.bound != nil) {
		return s.refuseCommit(found.unit, errEarlyPortal)
	}
	if isCommit {
		if err := s.commitMigration(plan.Control == route.Commit && !found.usesPortal); err != nil {
			return s.refuseCommit(found.unit, err)
		}
	}
	target = cmp.Or(found.side, target)
	isElsewhere := func(server *serverConnection) bool { return s.hasState(server) && server.database != target.database }
	if !s.hasOtherParts() && s.findConnection(isElsewhere) == nil {
		return s.sendEnd(found, target, isCommit)
	}
	return s.bufferReplies(func() error { return s.sendEnd(found, target, isCommit) })
}

var errEarlyPortal = &route.Refusal{
	Reason: "the portal that ends the transaction was bound before the transaction moved to another side",
	Fix:    "Send its Bind right before its Execute.",
}

// sendEnd ends the part on target with the client's command, and then the others.
func (s *session) sendEnd(found *subject, target *side, isCommit bool) error {
	transaction := &s.routing.transaction
	if err := s.sendUnit(found, destination{side: target}); err != nil {
		return err
	}
	if !found.plan.Has(route.Chains) {
		return s.endTransaction(isCommit)
	}
	if err := s.awaitReplies(); err != nil {
		return err
	}
	next, isChained := *transaction, transaction.isExplicit && !s.server.isSkipping &&
		(s.server.isBatchOpen || s.server.status == pgwire.StatusInTransaction)
	next.chain()
	if err := s.endTransaction(isCommit); err != nil || !isChained {
		return err
	}
	*transaction = next
	if s.server != nil {
		s.server.part = part{transactionID: next.id, logCount: len(next.log)}
	}
	return nil
}

// refuseCommit ends the transaction with an error, as a COMMIT that fails does.
func (s *session) refuseCommit(u *unit, refusal error) error {
	if s.failure != nil {
		return s.failure
	}
	if s.server != nil {
		s.server.part.mustRollBack = true
	}
	if err := s.endTransaction(false); err != nil {
		return err
	}
	if err := s.leaveServer(); err != nil {
		return err
	}
	return s.reportFailure(u, refusal)
}

// enterCommittingSide precedes a Sync, which commits an implicit transaction on the session's server connection.
func (s *session) enterCommittingSide() error {
	transaction := &s.routing.transaction
	if transaction.isExplicit || !s.hasOtherParts() && !s.needsCommitPreparation(tablelessPlan) {
		return nil
	}
	if err := s.awaitReplies(); err != nil || transaction.isFailed {
		return err
	}
	if s.hasOtherParts() {
		if err := s.requireOneWriteSide(); err != nil {
			return err
		}
		if _, err := s.runQuery(destination{side: s.getCurrentSide()}, ""); err != nil {
			return err
		}
	}
	if err := s.prepareCommit(); err != nil {
		return err
	}
	return s.commitMigration(true)
}

// prepareCommit runs between a transaction's last statement and its commit.
func (s *session) prepareCommit() error {
	if err := s.announceReferenceChange(); err != nil {
		return err
	}
	return s.confirmAdvisoryLocks()
}

// needsCommitPreparation reports whether prepareCommit may have work if a statement of lastPlan ends the transaction.
// The commit then must not be in the statement's round trip.
func (s *session) needsCommitPreparation(lastPlan *route.Plan) bool {
	if s.routing.transaction.migration != nil {
		return true
	}
	if s.routing.hasChangedReferences || s.proxy.mayWriteReferences(lastPlan) {
		return s.proxy.source.Ownership.PeekLast().IsDivided
	}
	return (lastPlan.Has(route.WritesShard) || s.mayHaveWrittenShard()) && s.holdsSessionLock()
}

// mayNeedCommitPreparation is needsCommitPreparation for a statement that has not been routed, which can take locks on
// its values, or turn out to be any other by SQL's EXECUTE.
func (s *session) mayNeedCommitPreparation(plan *route.Plan) bool {
	return (plan.WritesUniqueValues() || plan.Kind == route.Execute || s.needsCommitPreparation(plan)) &&
		s.proxy.source.Ownership.PeekLast().IsDivided
}

// canDelay reports whether the proxy answers a command itself, so that the transaction needs no connection yet.
func (s *session) canDelay(found *subject) bool {
	transaction, u := &s.routing.transaction, found.unit
	if s.server != nil || found.text == nil || found.side != nil || found.hasNamedPortal || s.proxy.isDraining.Load() {
		return false
	}
	if !u.isQuery() && (len(found.parameterTypes) != 2 || !bytes.HasPrefix(found.arguments, []byte{0, 0, 0, 0})) {
		return false
	}
	control := found.plan.Control
	return control == route.Begin && !transaction.isOpen() ||
		control == route.Savepoint && transaction.isExplicit && len(transaction.log) < maxLogLength
}

// answerDelayed sends the replies of a command that cannot fail.
func (s *session) answerDelayed(found *subject, entry logEntry) error {
	tag := "BEGIN"
	if entry.plan.Control == route.Savepoint {
		tag = "SAVEPOINT"
	} else if slices.Contains(found.text.Names, "start") {
		tag = "START TRANSACTION"
	}
	var replies []byte
	u := found.unit
	for index, message := range u.messages {
		switch {
		case u.isQuery():
			s.statements.unnamed = unnamedStatement{}
		case message.step == parseStep:
			s.recordDelayedParse(found, u.getFrame(index))
			replies = pgwire.AppendHeader(replies, pgwire.ParseComplete, 0)
		case message.step == describeStatementStep:
			replies = pgwire.AppendEncoded(replies, &pgproto3.ParameterDescription{}, &pgproto3.NoData{})
		case message.step == bindStep:
			replies = pgwire.AppendHeader(replies, pgwire.BindComplete, 0)
		case message.step == describePortalStep:
			replies = pgwire.AppendHeader(replies, pgwire.NoData, 0)
		}
	}
	if s.routing.filter.hidesExtendedReplies {
		replies = nil
	}
	replies = s.routing.filter.appendLocalReply(replies, pgwire.CommandComplete, append([]byte(tag), 0)...)
	if u.isQuery() || u.needsSync {
		replies, u.needsSync = s.appendReadyForQuery(replies), false
	}
	return s.writeToClient(replies)
}

func (s *session) recordDelayedParse(found *subject, frame pgwire.Frame) {
	_, names := decodeStep(frame)
	if len(names.statement) == 0 {
		s.statements.replaceUnnamed(found.text, []byte(found.parameterTypes))
		return
	}
	s.statements.add(&clientStatement{
		name: string(names.statement), key: statementKey{text: found.text.Text, parameterTypes: found.parameterTypes},
		text: found.text, query: found.query,
		shape: statementShape{isKnown: true, parameterTypes: found.parameterTypes, columnsHash: hashColumns(nil)},
	})
}
