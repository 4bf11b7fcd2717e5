package proxy

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/server/proxy/traffic"
)

// routingState is the part of a session that runs its statements on several sides.
//
// The router is a layer before the pooler. It collects a statement's messages in a unit, chooses a destination, makes a
// connection to that side the session's server, and passes the messages to the pooler. It is active from `start` on.
type routingState struct {
	isActive    bool
	unit        unit
	transaction transaction
	attempt     attempt
	// suspended has a subject while the session's goroutine has left an attempt open. See suspension.go.
	suspended  sentUnit
	maySuspend bool
	// parked has the connections that the session holds beside its server: pinned ones, and parts of the transaction.
	parked []*serverConnection
	// lastServer is only compared.
	lastServer *serverConnection
	// ownership is what the current statement is routed by.
	ownership *source.Ownership
	// lastShard is where the last statement with a key has run, and lastWriteSide where the last write has.
	lastShard     int
	lastWriteSide *side
	insertions    []insertion
	// totalWaitTime is the start of an R26 wait that no request to the source has followed yet.
	totalWaitTime time.Time
	// isAwaitingLock means that a cancel request applies to the router's own query.
	isAwaitingLock bool
	// insertWait is nil outside awaitOpenInserts.
	insertWait *insertWait
	// lastShardScore is negative if lastShard has been a poor hint.
	lastShardScore int
	// hasChangedReferences delays the reply to the commit until the shards have the change.
	hasChangedReferences bool
	// text is nil between the client's Query messages.
	text   *textRun
	filter replyFilter
	// endsImplicitBlock applies to the Query that is being sent. See implicitBlockEnd.
	endsImplicitBlock bool

	locks    heldLocks
	listener listenerState
	// describedTypes has the results of describeParameters under describedCatalog, by a hash of the Parse.
	describedTypes   map[uint64]string
	describedCatalog *route.Catalog
	// tracker is nil until the first statement.
	tracker *traffic.Tracker

	// These are reused between statements.
	subject    subject
	parameters []route.Parameter
	target     route.Target
	shards     []int
}

func (r *routingState) endTrackedTransaction() {
	if r.tracker != nil {
		r.tracker.EndTransaction()
	}
}

// statementError fails a statement and its transaction, but not the session.
type statementError struct{ *pgconn.PgError }

var errBoundBeforeCutover = statementError{&pgconn.PgError{
	Code: serializationFailure, Message: "could not serialize access: the shard was cut over during the transaction",
	Hint: "Retry the transaction.",
}}

// dispatchFrame passes a client's frame to the router or to the pooler.
func (s *session) dispatchFrame(frame pgwire.Frame) error {
	if err := s.resumeUnit(); err != nil {
		return err
	}
	if len(s.proxy.shardSides) > 0 && !frame.IsContinuation {
		if err := s.resumeText(); err != nil {
			return err
		}
		err := s.chooseMode(frame.Type)
		if errors.Is(err, errCanceled) {
			s.forwardsMessage = false
			return s.reportCancel(frame.Type)
		}
		if err != nil {
			return err
		}
	}
	if s.routing.isActive {
		return s.collectFrame(frame)
	}
	return s.handleFrame(frame)
}

func isSplit(ownership *source.Ownership) bool {
	return ownership.Installation != 0 || !ownership.IsConfirmed
}

// chooseMode starts to route at the first batch after `start`, and stops at an idle moment after `abort`.
func (s *session) chooseMode(messageType byte) error {
	routing := &s.routing
	if routing.isActive {
		isIdle := s.server == nil && routing.unit.isEmpty() && !routing.transaction.isOpen() && len(routing.parked) == 0
		if isIdle {
			last, _ := s.proxy.source.Ownership.GetLast()
			routing.isActive = isSplit(last)
		}
		return nil
	}
	switch messageType {
	case pgwire.Query, pgwire.Parse, pgwire.Bind, pgwire.Describe, pgwire.Execute, pgwire.Close,
		pgwire.FunctionCall:
	default:
		return nil
	}
	if s.isSkipping() || s.server != nil && (s.server.isBatchOpen || s.server.isCopyingIn) {
		return nil
	}
	ownership, err := s.readOwnership()
	routing.isActive, routing.ownership = err == nil && isSplit(ownership), ownership
	return err
}

// runUnit sends the messages that the session has collected.
func (s *session) runUnit() error {
	pending := &s.routing.unit
	if pending.isEmpty() && !pending.needsSync || s.isSuspended() {
		return nil
	}
	needsFlush := pending.needsFlush && !pending.needsSync && !pending.isPartial
	err := s.completeUnit(pending)
	if s.isSuspended() {
		return nil
	}
	if err == nil && needsFlush {
		err = s.handleFrame(flushFrame)
	}
	s.clearUnit()
	return err
}

// completeUnit answers each message of u, and ends the implicit transaction if u does.
func (s *session) completeUnit(u *unit) error {
	endsBatch := u.needsSync || u.isQuery()
	if s.isCopyingIn() {
		return s.forwardUnit(u, u.needsSync)
	}
	borrowsServer := s.server == nil && s.routing.transaction.isExplicit && u.isDescription()
	if !u.isEmpty() {
		if err := s.reportFailure(u, s.routeUnit(u)); err != nil {
			return err
		}
	}
	if borrowsServer && !u.needsSync {
		// The transaction is still delayed, and the connection may be the pool's overflow.
		if err := s.awaitReplies(); err != nil || s.routing.transaction.isFailed {
			return err
		}
		return s.leaveUnneededServer()
	}
	return s.endUnit(u, endsBatch)
}

// endUnit follows a unit whose messages have been sent or refused.
func (s *session) endUnit(u *unit, endsBatch bool) error {
	if u.needsSync && !s.isCopyingIn() {
		if err := s.reportFailure(u, s.enterCommittingSide()); err != nil {
			return err
		}
		if !s.routing.transaction.isExplicit && s.hasOtherParts() {
			return s.bufferReplies(func() error { return s.endBatch(true, true) })
		}
	}
	return s.endBatch(u.needsSync && !s.isCopyingIn(), endsBatch)
}

func (s *session) endBatch(sendsSync, endsBatch bool) error {
	if sendsSync {
		if err := s.handleFrame(syncFrame); err != nil {
			return err
		}
	}
	if !endsBatch || s.routing.transaction.isExplicit || s.isSkipping() || s.isCopyingIn() {
		return nil
	}
	return s.endTransaction(true)
}

var (
	syncFrame  = pgwire.Frame{Type: pgwire.Sync, Bytes: pgwire.AppendHeader(nil, pgwire.Sync, 0)}
	flushFrame = pgwire.Frame{Type: pgwire.Flush, Bytes: pgwire.AppendHeader(nil, pgwire.Flush, 0)}
)

// reportFailure gives the client an error that fails only the statement. It returns any other.
func (s *session) reportFailure(u *unit, err error) error {
	if err == nil || s.failure != nil {
		return cmp.Or(s.failure, err)
	}
	refusal, isRefusal := errors.AsType[*route.Refusal](err)
	failure, isFailure := errors.AsType[statementError](err)
	switch {
	case isRefusal:
		err = s.proxy.countRefusal(refusal)
	case isFailure:
		err = failure.PgError
	case !errors.Is(err, errCanceled):
		return err
	}
	s.isCancelPending, s.forwardsMessage = false, false
	messageType := byte(pgwire.Parse)
	if u.isQuery() {
		messageType = pgwire.Query
	}
	return s.refuseInTransaction(messageType, err)
}

// countRefusal returns the client's error.
func (p *Proxy) countRefusal(refusal *route.Refusal) error {
	p.metrics.refusedStatementCount.Add(1)
	return &pgconn.PgError{Code: pgwire.StatementRefused, Message: refusal.Reason, Hint: refusal.Fix}
}

// routeUnit sends a unit that has messages to its side.
func (s *session) routeUnit(u *unit) error {
	if s.isSkipping() {
		return nil
	}
	subject, err := s.identifySubject(u)
	if err != nil {
		return err
	}
	s.forgetUnnamedPortal(subject)
	if s.continuesOnServer(subject) {
		return s.sendUnit(subject, destination{side: s.server.side})
	}
	if err := s.catchUpWithServer(); err != nil || s.isSkipping() {
		return err
	}
	if err := s.planSubject(subject); err != nil {
		return err
	}
	if subject.isText {
		return s.runText(subject)
	}
	if err := s.logHiddenSettings(subject.plan); err != nil {
		return err
	}
	if err := s.logSettingsBefore(subject); err != nil {
		return err
	}
	switch plan := subject.plan; {
	case subject.isSplit:
		return s.runAsBatch(subject)
	case isLogged(plan) && u.runsStatement() || plan.Kind == route.Transaction:
		return s.runControl(subject)
	case s.routing.transaction.isFailed:
		return s.sendUnit(subject, destination{side: s.server.side})
	}
	return s.runStatement(subject)
}

// continuesOnServer reports whether a statement of a pipeline needs nothing that the replies before it could change.
func (s *session) continuesOnServer(subject *subject) bool {
	server, transaction := s.server, &s.routing.transaction
	if server == nil || server.requests.getLength() == 0 || transaction.bound == nil ||
		transaction.bound != server.side ||
		subject.side != nil || subject.text == nil || !subject.unit.has(bindStep) || !subject.unit.has(executeStep) ||
		subject.hasNamedPortal || transaction.hasStaleSettings || transaction.unloggedSide != nil ||
		s.planSubject(subject) != nil {
		return false
	}
	plan := subject.plan
	if plan.Kind != route.Keyed || plan.Has(route.GeneratesKey|route.DeclaresCursor|route.AssignsKey) ||
		plan.Has(route.NeedsEvaluation) || len(plan.SequenceTables) > 0 || subject.unit.isPartial ||
		s.resolveTarget(subject) != nil || len(s.routing.target.WrittenValues) > 0 && s.routing.ownership.IsDivided {
		return false
	}
	// A statement that waits for an advisory lock can outlast the lease.
	if _, hasLease := s.proxy.source.Ownership.GetLast(); hasLease && !server.part.hasState {
		return true
	}
	isChecked := func(shard int) bool { return slices.Contains(server.part.checked, sideCheck{server.side, shard}) }
	keys := s.routing.target.Keys
	return isChecked(allShards) || len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool {
		return !isChecked(s.proxy.computeShard(key))
	})
}
