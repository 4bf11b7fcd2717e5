package source

import (
	"maps"
	"slices"
)

// ddlBlockersQuery starts at the waiting backends that hold or request a lock which stops the writes to a table.
const ddlBlockersQuery = `WITH RECURSIVE blockers(pid) AS (
		SELECT unnest(pg_blocking_pids(pid)) FROM (SELECT pid FROM pg_locks GROUP BY pid HAVING NOT bool_and(granted)
			AND bool_or(relation IN (SELECT to_regclass(format('%I.%I', $1::text, name)) FROM unnest($2::text[]) name)
				AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
				AND mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock'))) waiters
		UNION SELECT unnest(pg_blocking_pids(pid)) FROM blockers)
	SELECT ARRAY(TABLE blockers)`

// ListDDLBlockers returns the process IDs for which DDL on the group waits, directly or through others.
func (s *Source) ListDDLBlockers() ([]uint32, error) {
	group := &s.options.Group
	return queryValue[[]uint32](s, ddlBlockersQuery, group.Schema, slices.AppendSeq(slices.Clone(group.ReferenceTables), maps.Keys(group.ShardKeys)))
}
