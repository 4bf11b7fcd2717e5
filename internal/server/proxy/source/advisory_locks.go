package source

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const advisoryLocksQuery = `SELECT pid, classid::int8 << 32 | objid::int8, objsubid = 2, mode = 'ExclusiveLock'
	FROM pg_locks WHERE locktype = 'advisory' AND granted AND pid IS NOT NULL
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`

const areLocksFreeQuery = `SELECT NOT EXISTS (SELECT FROM unnest($1::int8[]) key WHERE NOT pg_try_advisory_xact_lock(key))
	AND NOT EXISTS (SELECT FROM unnest($2::int8[]) key WHERE NOT pg_try_advisory_xact_lock_shared(key))`

// LockKeys has a hash of each advisory lock of a backend, in ascending order.
type LockKeys struct{ Exclusive, Shared []int64 }

// IsEmpty reports whether the backend has no advisory lock.
func (k LockKeys) IsEmpty() bool { return len(k.Exclusive)+len(k.Shared) == 0 }

type advisoryLock struct {
	ProcessID uint32
	Key       int64
	// HasTwoKeys means that Key stands for a pair of int4.
	HasTwoKeys, IsExclusive bool
}

func (s *Source) readAdvisoryLocks() ([]advisoryLock, error) {
	return queryRows[advisoryLock](s, advisoryLocksQuery)
}

// hashKey makes a key conflict with no lock that an application takes on a shard.
func (l advisoryLock) hashKey() int64 {
	var seed uint64
	if l.HasTwoKeys {
		seed = 1
	}
	return int64(xxh3.HashSeed(binary.BigEndian.AppendUint64(nil, uint64(l.Key)), seed))
}

// ReadLockKeys returns the locks that a backend has at an instant during the call, and a shared one for each of sharedKeys.
func (s *Source) ReadLockKeys(processID uint32, sharedKeys []int64) (keys LockKeys, err error) {
	locks, err := s.advisoryLockReads.awaitRead()
	for _, lock := range locks {
		switch {
		case lock.ProcessID != processID:
		case lock.IsExclusive:
			keys.Exclusive = append(keys.Exclusive, lock.hashKey())
		default:
			keys.Shared = append(keys.Shared, lock.hashKey())
		}
	}
	for _, key := range sharedKeys {
		keys.Shared = append(keys.Shared, advisoryLock{Key: key}.hashKey())
	}
	slices.Sort(keys.Exclusive)
	slices.Sort(keys.Shared)
	return keys, err
}

// AreLocksFree reports whether no transaction of the database has a lock that conflicts with one of keys.
func (s *Source) AreLocksFree(keys LockKeys) (bool, error) {
	return queryValue[bool](s, areLocksFreeQuery, keys.Exclusive, keys.Shared)
}
