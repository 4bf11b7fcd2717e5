package proxy

import (
	"cmp"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
)

// A transaction has a part on each connection that it has used. One of them is the session's server, and gets the
// messages. The others are parked if they have state, and otherwise rolled back and released.

var errLostLog = &route.Refusal{
	Reason: "the transaction cannot move to another side, because it began before the split or has too many commands",
	Fix:    "Retry the transaction.",
}

func (s *session) isPart(server *serverConnection) bool {
	return server != nil && server.part.transactionID == s.routing.transaction.id
}

// hasState reports whether the transaction would lose anything without its part on server.
func (s *session) hasState(server *serverConnection) bool {
	transaction := &s.routing.transaction
	isOn := func(candidate *side) bool { return candidate != nil && candidate.database == server.database }
	return s.isPart(server) && (server.part.hasState || isOn(transaction.bound) || isOn(transaction.undetermined) ||
		isOn(transaction.unloggedSide) || server.part.pendingControlCount > 0 ||
		server.part.keepsSnapshot && transaction.bound == nil ||
		transaction.unnamed.pending != nil && isOn(transaction.unnamed.side))
}

func (s *session) hasOtherParts() bool { return slices.ContainsFunc(s.routing.parked, s.isPart) }

func (s *session) hasAnyState() bool { return s.hasState(s.server) || s.hasOtherParts() }

// getCurrentSide returns the side for a statement that can run on any.
func (s *session) getCurrentSide() *side {
	transaction := &s.routing.transaction
	var current *side
	if s.isPart(s.server) || s.server != nil && s.server == s.findUnreadConnection() {
		current = s.server.side
	}
	if transaction.isFailed && current != nil {
		return current
	}
	return cmp.Or(transaction.bound, transaction.undetermined, current, s.proxy.sourceSide)
}

// catchUpWithServer waits for the replies, and follows what the statements have done to the session and the
// transaction.
func (s *session) catchUpWithServer() error {
	if err := s.awaitReplies(); err != nil {
		return err
	}
	server, transaction := s.server, &s.routing.transaction
	switch {
	case server == nil || server.isBatchOpen || server.isSkipping || server.isCopyingIn:
		return nil
	case server.status != pgwire.StatusIdle && !transaction.isExplicit:
		// The router has not seen its BEGIN.
		server.side = cmp.Or(server.side, s.proxy.sourceSide)
		transaction.isExplicit, transaction.hasLostLog, transaction.bound = true, true, server.side
		transaction.isFailed = server.status != pgwire.StatusInTransaction
		server.part = part{transactionID: transaction.id, logCount: len(transaction.log)}
		return nil
	case server.status != pgwire.StatusIdle:
		return nil
	case transaction.isExplicit && s.isPart(server):
		// The router has not seen its end.
		return s.endTransaction(false)
	default:
		return s.probeIfNeeded()
	}
}

func (s *session) probeIfNeeded() error {
	if !s.needsProbe() {
		return nil
	}
	s.sendProbe()
	return s.awaitReplies()
}

// enterSide makes a connection to target the session's server. The caller then sends the log.
func (s *session) enterSide(target *side) error {
	transaction := &s.routing.transaction
	// Above read committed, the snapshot of a lookup or a Parse must not become the transaction's.
	if server := s.server; server != nil && (server.database != target.database ||
		s.isPart(server) && server.part.hasRun && !s.hasState(server) && !transaction.isFailed &&
			s.hasSnapshotIsolation()) {
		if transaction.hasLostLog {
			return errLostLog
		}
		if err := s.leaveServer(); err != nil {
			return err
		}
	}
	if err := s.requireKnownSettings(target); err != nil {
		return err
	}
	if s.server == nil {
		if err := s.takeServer(target); err != nil {
			return err
		}
	}
	server := s.server
	s.updateSettings()
	if server.side != target {
		server.side, server.hasUnnamedStatement = target, server.hasUnnamedStatement && server.side == nil
	}
	if !s.isPart(server) {
		server.part = part{transactionID: transaction.id, checked: server.part.checked[:0]}
	}
	return s.describeDatabase(server)
}

// takeServer is for a session without a server connection.
func (s *session) takeServer(target *side) error {
	d, parked := target.database, s.routing.parked
	index := slices.IndexFunc(parked, func(server *serverConnection) bool { return server.database == d })
	if index >= 0 {
		s.activate(parked[index])
		return nil
	}
	if !d.isSource() && !d.hasPoolSize.Load() {
		if err := s.runUnlocked(func() error { return s.proxy.sizeShardPool(d) }); err != nil {
			return cmp.Or(s.failure, errors.Join(errRetry, err))
		}
	}
	// Sessions that hold one connection each and wait for another could otherwise exhaust two pools.
	s.waiter.MayOverflow = s.hasOtherParts() || s.routing.unit.isDescription()
	// A connection keeps to the shards that it has served, because it has those schemas' plans.
	s.waiter.Affinity = target.affinity
	server, err := s.acquireServerOn(d)
	s.waiter.MayOverflow, s.waiter.Affinity = false, 0
	failure, hasCode := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil:
		// Another connection may have the client's latest unnamed statement.
		server.hasUnnamedStatement = server.hasUnnamedStatement && s.routing.lastServer == server
		s.routing.lastServer = server
		return nil
	case d.isSource() || s.failure != nil || !hasCode:
		return err
	case !s.isCancelPending && s.hasOwnershipChanged():
		return errRetry
	default:
		return statementError{failure}
	}
}

func (p *Proxy) sizeShardPool(d *database) error {
	if p.options.Limits.PoolSize == 0 {
		connectionLimit, err := d.catalog.ReadConnectionLimit()
		if err != nil {
			return err
		}
		size := computeDefaultPoolSize(connectionLimit, d.siblingCount*(len(p.options.ListPeers())+1))
		d.pool.SetSize(min(size, burstFactor*d.scaleConnectionCount(maxDefaultPoolSize), maxDefaultPoolSize))
	}
	d.hasPoolSize.Store(true)
	return nil
}

// describeDatabase gives a connection to a shards' database the OIDs that it has to translate.
func (s *session) describeDatabase(server *serverConnection) (err error) {
	if catalog := server.database.catalog; catalog != nil {
		server.description, err = s.getDescription(catalog)
	}
	return err
}

// getDescription returns the last one with an error.
func (s *session) getDescription(catalog *source.ShardDatabase) (*source.Description, error) {
	last := catalog.GetDescription()
	if catalog.IsCurrent(last) {
		return last, nil
	}
	var read *source.Description
	err := s.runUnlocked(func() (err error) {
		read, err = catalog.ReadDescription()
		return err
	})
	if err != nil {
		return last, cmp.Or(s.failure, errors.Join(errRetry, err))
	}
	return read, nil
}

// activate makes a parked connection the server of a session that has none.
func (s *session) activate(server *serverConnection) {
	s.routing.parked = slices.DeleteFunc(s.routing.parked,
		func(parked *serverConnection) bool { return parked == server })
	server.hasUnnamedStatement = server.hasUnnamedStatement && s.routing.lastServer == server
	s.server, s.routing.lastServer = server, server
	s.changed.Broadcast()
}

// leaveServer leaves the session without a server connection.
func (s *session) leaveServer() error {
	server := s.server
	if server == nil {
		return nil
	}
	if err := s.awaitReplies(); err != nil {
		return err
	}
	isKept := s.hasState(server)
	if !isKept {
		if err := s.rollBackPart(); err != nil {
			return err
		}
	}
	if err := s.awaitUnusedServer(); err != nil {
		return err
	}
	if isKept || s.keepsServer() {
		s.parkServer()
	} else {
		s.releaseServer()
	}
	return nil
}

// releaseStatelessParts ends each part that the transaction does not need.
func (s *session) releaseStatelessParts() error {
	if err := s.leaveUnneededServer(); err != nil {
		return err
	}
	for {
		index := slices.IndexFunc(s.routing.parked, func(server *serverConnection) bool {
			return s.isPart(server) && !s.hasState(server)
		})
		if index < 0 {
			return nil
		}
		unused := s.routing.parked[index]
		if err := s.leaveServer(); err != nil {
			return err
		}
		s.activate(unused)
		if err := s.leaveServer(); err != nil {
			return err
		}
	}
}

// switchServer makes target, which the session holds, its server connection. It parks the present one as it is.
func (s *session) switchServer(target *serverConnection) error {
	if err := s.awaitUnusedServer(); err != nil || s.server == target {
		return err
	}
	if s.server != nil {
		s.parkServer()
	}
	s.activate(target)
	return nil
}

// awaitUnusedServer returns once the session's server connection has no request, reply or cancel request under way.
func (s *session) awaitUnusedServer() error {
	if err := s.awaitReplies(); err != nil {
		return err
	}
	for s.failure == nil && (s.isReplying || s.cancelCount > 0) {
		s.changed.Wait()
	}
	return s.failure
}

func (s *session) parkServer() { s.server, s.routing.parked = nil, append(s.routing.parked, s.server) }

// rollBackPart makes the session's server connection idle, and reads what it has changed in the session.
func (s *session) rollBackPart() error {
	server := s.server
	// A check that fails makes the server skip the first ROLLBACK.
	for isChecked := s.sendWriteCheck(); !server.isIdle() || server.isSkipping; isChecked = false {
		if server.isSkipping {
			server.sendSync(forRouting)
		}
		// A Sync commits an implicit transaction. One that has only read needs no ROLLBACK, which would log a warning.
		if server.status != pgwire.StatusIdle || server.part.logCount > 0 || server.part.mustRollBack {
			server.sendQuery(forRouting, "ROLLBACK")
		}
		server.sendSync(forRouting)
		if err := s.awaitReplies(); err != nil {
			return err
		}
		if isChecked {
			s.recordWriteCheck()
		} else if !server.isIdle() {
			return pgwire.NewError(pgwire.ConnectionFailure, "the proxy cannot roll back its part of a transaction")
		}
	}
	server.part = part{}
	return s.probeIfNeeded()
}

// sendLog brings the session's server connection up to date with the transaction.
func (s *session) sendLog() {
	server, log := s.server, s.routing.transaction.log
	for _, entry := range log[min(server.part.logCount, len(log)):] {
		switch {
		case !server.database.isSource() && setsNamedConstraints(entry):
			server.sendHiddenCommand(s.proxy.formatShardConstraints(server.database, entry.text), request{origin: forRouting})
		case entry.arguments != "":
			server.sendCall(forRouting, entry.text, server.localizeTypes(entry.parameterTypes), entry.arguments)
		case entry.plan.Control == route.Begin:
			server.sendQuery(forRouting, entry.text)
		default:
			server.sendHiddenCommand(entry.text, request{origin: forRouting})
		}
		s.recordLoggedCommand(entry)
	}
	server.part.logCount = len(log)
}
