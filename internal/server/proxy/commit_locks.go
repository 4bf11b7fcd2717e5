package proxy

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/source"
	"github.com/tablesplit/tablesplit/internal/system/wait"
)

// An advisory lock ends with its backend on the source, as when its proxy is killed, while its holder's COMMIT may still
// be running on a shard. The next holder must not read before that commit has ended. So:
//
//  1. Before a commit on a shard, the transaction takes a commit lock there for each advisory lock of its session. It then
//     confirms that it still has those on the source.
//  2. After it has got an advisory lock, a session waits until the commit lock is free in each database that it reads,
//     also through the total tables.
//
// A holder that has lost its lock before the confirmation does not commit. Any other has the commit lock by then.

const takeCommitLocksQuery = `SELECT (SELECT pg_catalog.count(pg_catalog.pg_advisory_xact_lock(key))
		FROM pg_catalog.unnest($1::pg_catalog.int8[]) key),
	(SELECT pg_catalog.count(pg_catalog.pg_advisory_xact_lock_shared(key)) FROM pg_catalog.unnest($2::pg_catalog.int8[]) key)`

// heldLocks caches a session's advisory locks. Its zero value means that they are unknown.
type heldLocks struct {
	isKnown bool
	keys    source.LockKeys
	// freeDatabases has those in which the session has found the commit locks of keys free.
	freeDatabases []*database
}

// recordAdvisoryLock follows a request that may have taken or released an advisory lock.
func (s *session) recordAdvisoryLock() {
	s.routing.transaction.mayHoldAdvisoryLock, s.routing.locks = true, heldLocks{}
}

// readLockKeys returns the advisory locks of the session's connection to the source.
func (s *session) readLockKeys() (source.LockKeys, error) {
	locks, holder := &s.routing.locks, s.findLockConnection()
	if holder == nil || !s.mayHoldLock() {
		return source.LockKeys{}, nil
	}
	if locks.isKnown {
		return locks.keys, nil
	}
	var keys source.LockKeys
	processID, tableKeys := holder.getBackend().ProcessID, s.routing.transaction.valueTableKeys
	err := s.querySource(func() (err error) {
		keys, err = s.proxy.source.ReadLockKeys(processID, tableKeys)
		return err
	})
	*locks = heldLocks{isKnown: err == nil, keys: keys}
	return keys, err
}

// takeCommitLocks is for a transaction that may have written the shard of getCurrentSide.
func (s *session) takeCommitLocks() error {
	keys, err := s.readLockKeys()
	if err != nil || keys.IsEmpty() {
		return err
	}
	_, err = s.runQuery(destination{side: s.getCurrentSide()}, takeCommitLocksQuery,
		formatKeys(keys.Exclusive), formatKeys(keys.Shared))
	return err
}

func formatKeys(keys []int64) string {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = strconv.FormatInt(key, 10)
	}
	return route.FormatArray(texts)
}

// awaitEarlierHolders returns once no earlier holder of the session's advisory locks is committing in one of candidates.
func (s *session) awaitEarlierHolders(candidates ...*database) error {
	keys, err := s.readLockKeys()
	if err != nil || keys.IsEmpty() {
		return err
	}
	locks, deadline := &s.routing.locks, time.Now().Add(s.proxy.options.Limits.WaitTimeout)
	for backoff := (wait.Backoff{MinDelay: minRetryDelay, MaxDelay: maxRetryDelay}); ; {
		// A handoff has waited for the transactions of a database that has no write side now.
		ownership, _ := s.proxy.source.Ownership.GetLast()
		databases := slices.DeleteFunc(slices.Clone(candidates), func(d *database) bool {
			return slices.Contains(locks.freeDatabases, d) ||
				!slices.ContainsFunc(d.sides, func(member *side) bool { return ownership.IsCutOver(member.shard) })
		})
		if len(databases) == 0 {
			return nil
		}
		err := s.runUnlocked(func() error { return requireFreeLocks(databases, keys) })
		switch {
		case s.failure != nil:
			return s.failure
		case err == nil:
			locks.freeDatabases = append(locks.freeDatabases, databases...)
			return nil
		case time.Now().After(deadline):
			return statementError{pgwire.NewError(unavailableCode,
				"an earlier holder of the session's advisory locks may still be committing on a shard: %v", err)}
		}
		if err := s.sleep(backoff.NextDelay()); err != nil {
			return err
		}
	}
}

var errCommitInProgress = errors.New("its COMMIT has not ended within the proxy's wait_timeout")

func requireFreeLocks(databases []*database, keys source.LockKeys) error {
	var group errgroup.Group
	for _, d := range databases {
		group.Go(func() error {
			isFree, err := d.catalog.AreLocksFree(keys)
			if err == nil && !isFree {
				return errCommitInProgress
			}
			return err
		})
	}
	return group.Wait()
}
