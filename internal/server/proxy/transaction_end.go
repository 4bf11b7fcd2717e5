package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
)

// endTransaction follows the message that ends the transaction on the session's server connection. The other parts have
// no writes, but their notifications and cursors take effect only by a commit. They end after it, so their locks last
// until its commit is visible.
func (s *session) endTransaction(isCommit bool) error {
	transaction := &s.routing.transaction
	defer transaction.end()
	if transaction.mayHoldAdvisoryLock {
		s.routing.locks = heldLocks{}
	}
	// The session must not release a lock, nor end, while the commit is in progress.
	isUnderLock := isCommit && s.mayHaveWrittenShard() && s.mayHoldLock()
	if !isUnderLock && !s.hasOtherParts() {
		return nil
	}
	if err := s.awaitReplies(); err != nil {
		return err
	}
	if isUnderLock && !transaction.isFailed {
		if err := s.awaitLockingReads(); err != nil {
			return err
		}
	}
	if !s.hasOtherParts() {
		return nil
	}
	isCommit, transaction.bound, transaction.undetermined = isCommit && !transaction.isFailed, nil, nil
	transaction.unloggedSide, transaction.unnamed = nil, portal{}
	wasSkipping := s.isSkipping()
	for {
		if s.server != nil {
			part := &s.server.part
			part.hasState, part.keepsSnapshot, part.pendingControlCount = false, false, 0
			part.isUnverified, part.mustRollBack = false, !isCommit
		}
		if err := s.leaveServer(); err != nil {
			return err
		}
		index := slices.IndexFunc(s.routing.parked, s.isPart)
		if index < 0 {
			s.discardsUntilSync = wasSkipping
			return nil
		}
		s.activate(s.routing.parked[index])
		// A part that has only a snapshot need not run the log.
		if part := &s.server.part; isCommit && (part.hasState || !part.keepsSnapshot || s.server.database.isSource()) {
			if err := s.commitPart(); err != nil {
				return err
			}
		}
	}
}

// commitPart follows the commit of the transaction's writes. If it fails, neither a success nor an error would be the
// truth, so the session ends as it does when its server is lost during a commit.
func (s *session) commitPart() error {
	s.routing.attempt.ownFailure = nil
	s.sendLog()
	if s.routing.transaction.isExplicit {
		s.server.sendQuery(forRouting, "COMMIT")
	}
	s.server.sendSync(forRouting)
	if err := s.awaitReplies(); err != nil {
		return err
	}
	if failure := s.routing.attempt.ownFailure; failure != nil {
		const resolutionUnknown = "08007"
		s.fail(pgwire.NewError(resolutionUnknown,
			"the transaction's rows are committed, but not its notifications, cursors or settings: %s", failure.Message))
	}
	return s.failure
}

// refuseInTransaction answers a message with refusal, on a connection that is in the client's transaction.
func (s *session) refuseInTransaction(messageType byte, refusal error) error {
	transaction := &s.routing.transaction
	if s.server == nil && !transaction.isOpen() && !s.hasOtherParts() {
		return s.reportLocally(messageType, refusal)
	}
	if !s.isPart(s.server) || s.server.part.logCount < len(transaction.log) {
		if err := s.enterSide(s.getCurrentSide()); err != nil {
			return err
		}
		// If the log fails here, so has the transaction.
		s.sendLog()
		if err := s.awaitReplies(); err != nil {
			return err
		}
		if s.server.isSkipping {
			s.server.sendSync(forRouting)
		}
	}
	return s.refuse(messageType, refusal)
}
