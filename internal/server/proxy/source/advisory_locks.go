package source

// advisoryLocksQuery hashes each key, so that it conflicts with no lock that an application takes on a shard.
const advisoryLocksQuery = `SELECT pid, hashtextextended(concat_ws(' ', classid, objid, objsubid), 0), mode = 'ExclusiveLock'
	FROM pg_locks WHERE locktype = 'advisory' AND granted AND pid IS NOT NULL
		AND database = (SELECT oid FROM pg_database WHERE datname = current_database()) ORDER BY 2`

const areLocksFreeQuery = `SELECT NOT EXISTS (SELECT FROM unnest($1::int8[]) key WHERE NOT pg_try_advisory_xact_lock(key))
	AND NOT EXISTS (SELECT FROM unnest($2::int8[]) key WHERE NOT pg_try_advisory_xact_lock_shared(key))`

// LockKeys has a hash of each advisory lock of a backend, in ascending order.
type LockKeys struct{ Exclusive, Shared []int64 }

// IsEmpty reports whether the backend has no advisory lock.
func (k LockKeys) IsEmpty() bool { return len(k.Exclusive)+len(k.Shared) == 0 }

type advisoryLock struct {
	ProcessID   uint32
	Key         int64
	IsExclusive bool
}

func (s *Source) readAdvisoryLocks() ([]advisoryLock, error) {
	return queryRows[advisoryLock](s, advisoryLocksQuery)
}

// ReadLockKeys returns the locks that a backend has at an instant during the call.
func (s *Source) ReadLockKeys(processID uint32) (keys LockKeys, err error) {
	locks, err := s.advisoryLockReads.awaitRead()
	for _, lock := range locks {
		switch {
		case lock.ProcessID != processID:
		case lock.IsExclusive:
			keys.Exclusive = append(keys.Exclusive, lock.Key)
		default:
			keys.Shared = append(keys.Shared, lock.Key)
		}
	}
	return keys, err
}

// AreLocksFree reports whether no transaction of the database has a lock that conflicts with one of keys.
func (s *Source) AreLocksFree(keys LockKeys) (bool, error) {
	return queryValue[bool](s, areLocksFreeQuery, keys.Exclusive, keys.Shared)
}
