package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// endTransaction follows the message that ends the transaction on the session's server connection. The other parts have
// no writes, but their notifications and cursors take effect only by a commit.
func (s *session) endTransaction(isCommit bool) error {
	transaction := &s.routing.transaction
	defer transaction.end()
	if !s.hasOtherParts() {
		return nil
	}
	if err := s.awaitReplies(); err != nil {
		return err
	}
	isCommit, transaction.bound, transaction.undetermined = isCommit && !transaction.isFailed, nil, nil
	transaction.unloggedSide = nil
	wasSkipping := s.isSkipping()
	for {
		if s.server != nil {
			s.server.part.hasState, s.server.part.mustRollBack = false, !isCommit
		}
		if err := s.leaveServer(); err != nil {
			return err
		}
		index := slices.IndexFunc(s.routing.parked, s.isPart)
		if index < 0 {
			s.state.needsProbe, s.discardsUntilSync = false, wasSkipping
			return nil
		}
		s.activate(s.routing.parked[index])
		if isCommit {
			s.sendLog()
			if transaction.isExplicit {
				s.server.sendQuery(forRouting, "COMMIT")
			}
			s.server.sendSync(forRouting)
		}
	}
}

const hasWrittenQuery = "SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"

// determineBinding asks the undetermined side whether the transaction has written or locked rows there.
func (s *session) determineBinding() error {
	transaction := &s.routing.transaction
	if _, err := s.runQuery(destination{side: transaction.undetermined}, hasWrittenQuery); err != nil {
		return err
	}
	switch {
	case s.routing.attempt.rowCount == 0:
		transaction.undetermined = nil
	case transaction.bound != nil:
		return route.ErrTwoSides
	default:
		transaction.bindUndetermined()
	}
	return nil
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
