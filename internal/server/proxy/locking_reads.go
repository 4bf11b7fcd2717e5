package proxy

import (
	"errors"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A routine can take an advisory lock and then read the total tables in a new snapshot. The wait for those tables has
// preceded the whole statement, and so lacks what the lock's last holder has committed on a shard meanwhile. So:
//
//  1. Such a statement is announced on the source from before its wait until its end.
//  2. After a commit on a shard, and before it can release an advisory lock, a session looks for an announcement. If there
//     is one, it waits for the total tables.
//
// A holder that finds none has committed before the reader's own wait began.

// isLockingRead reports whether a statement needs the announcement.
func (s *session) isLockingRead(found *subject) bool {
	return found.plan.Has(route.UsesAdvisoryLock|route.RunsUnknownCode) && found.plan.Has(route.ReadsShard) &&
		!s.hasSnapshotIsolation() && s.runsRoutine(found)
}

func (s *session) runLockingRead(found *subject) error {
	announcement := s.proxy.source.LockingReads
	announcement.Begin()
	defer announcement.End()
	if err := s.querySource(announcement.Confirm); err != nil {
		return err
	}
	s.hasCheckedOwnership = false
	if err := s.retryStatement(found, s.tryStatement(found)); err != nil {
		return err
	}
	return s.awaitReplies()
}

// awaitLockingReads is the holder's step. The commit stands whatever happens here, so only a failure of the session is
// an error.
func (s *session) awaitLockingReads() error {
	var isAnnounced bool
	err := s.runUnlocked(func() (err error) {
		isAnnounced, err = s.proxy.source.LockingReads.IsAnnounced()
		return err
	})
	for s.failure == nil && (isAnnounced || err != nil) {
		// A cancel request comes too late.
		s.isCancelPending = false
		if _, err := s.awaitStreams(s.proxy.waits.total); !errors.Is(err, errCanceled) {
			break
		}
	}
	return s.failure
}
