package proxy

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// A transaction has an advisory lock for each of its first maxValueLockCount values, and beyond that the table's lock.
//
//   - A writer of few values locks them, and then waits until the table's lock is free.
//   - A bulk writer takes the table's lock, and then waits for those of its values that another transaction has locked.
//
// Whichever of two writers of a value is the second to lock therefore waits for the first. No transaction keeps the table's
// lock in shared mode, since two that then need it exclusively would deadlock. For the same reason bulk writers first take
// one lock for all tables.

const (
	// maxValueLockCount limits a transaction's share of the server's lock table.
	maxValueLockCount = 500
	// maxCombinationCount limits the keys for the columns of a relaxed unique key, whose values are not paired by row.
	maxCombinationCount = 100_000
)

const (
	// awaitTableLockFormat releases the lock with its subtransaction. A session's lock could outlast a cancel request.
	awaitTableLockFormat = `DO 'BEGIN PERFORM pg_catalog.pg_advisory_xact_lock_shared(%s); RAISE no_data_found;
		EXCEPTION WHEN no_data_found THEN END'`
	lockKeysQuery = `SELECT pg_catalog.count(pg_catalog.pg_advisory_xact_lock(key))
		FROM pg_catalog.unnest($1::pg_catalog.int8[]) key`
	lockContendedKeysQuery = lockKeysQuery + ` WHERE key IN (SELECT classid::pg_catalog.int8 << 32 | objid::pg_catalog.int8
		FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND objsubid = 1)`
	tableRightsQuery = `SELECT pg_catalog.has_any_column_privilege(name, 'INSERT, UPDATE'),
		pg_catalog.has_table_privilege(name, 'SELECT'), pg_catalog.row_security_active(name)
		FROM (SELECT $1::pg_catalog.text) given(name)`
)

var bulkWriterLockKey = formatLockKey(xxh3.HashString("tablesplit bulk writer"))

// tableRights are those of the client's role.
type tableRights struct{ canWrite, canRead, hasRowSecurity bool }

// listValueLocks returns the sorted lock keys of a lookup's values. isComplete is false beyond maxCombinationCount.
func listValueLocks(lookup *route.RowLookup) (keys []string, isComplete bool) {
	hashes := []uint64{xxh3.HashString(lookup.Table.Name)}
	// Equal values of another type can have several texts.
	hasOneText := func(column *route.Column) bool { return column.Type != route.OtherType || column.TypeName == "citext" }
	// A generated column is selective enough by itself.
	generatedIndex := slices.IndexFunc(lookup.Columns, func(column *route.Column) bool {
		return column.IsGenerated && hasOneText(column)
	})
	for index, column := range lookup.Columns {
		if !hasOneText(column) || generatedIndex >= 0 && index != generatedIndex {
			continue
		}
		values := slices.Compact(slices.Sorted(slices.Values(lookup.Values[index])))
		if len(hashes) > 1 && len(hashes)*len(values) > maxCombinationCount {
			return nil, false
		}
		var combined []uint64
		for _, hash := range hashes {
			for _, value := range values {
				combined = append(combined, xxh3.HashStringSeed(column.Name+" "+strings.ToLower(value), hash))
			}
		}
		hashes = combined
	}
	for _, hash := range slices.Sorted(slices.Values(hashes)) {
		keys = append(keys, formatLockKey(hash))
	}
	return keys, true
}

func formatLockKey(hash uint64) string { return strconv.FormatInt(int64(hash), 10) }

// lockValues returns once every other writer of a lookup's values has ended, and makes later ones wait. It takes one round
// trip to the source.
func (s *session) lockValues(lookup *route.RowLookup) (tableRights, error) {
	routing, table := &s.routing, s.proxy.quoteSourceTable(lookup.Table)
	tableKey := formatLockKey(xxh3.HashString(table))
	keys, isComplete := listValueLocks(lookup)
	routing.isAwaitingLock = true
	defer func() { routing.isAwaitingLock = false }()
	if _, err := s.beginAttempt(destination{side: s.proxy.sourceSide}); err != nil {
		return tableRights{}, err
	}
	server, lockCount := s.server, routing.transaction.valueLockCount+len(keys)
	routing.attempt.state, server.part.hasRun = attemptOpen, true
	if isComplete && lockCount <= maxValueLockCount {
		awaitTableLock := fmt.Sprintf(awaitTableLockFormat, tableKey)
		// The first wait keeps the transaction from holding a value that the bulk writer may need.
		server.sendQuery(forRouting, awaitTableLock)
		server.sendQuery(forRouting, lockKeysQuery, route.FormatArray(keys))
		server.sendQuery(forRouting, awaitTableLock)
	} else {
		lockCount = routing.transaction.valueLockCount
		server.sendQuery(forRouting, lockKeysQuery, route.FormatArray([]string{bulkWriterLockKey, tableKey}))
		server.sendQuery(forRouting, lockContendedKeysQuery, route.FormatArray(keys))
	}
	server.sendQuery(forRouting, tableRightsQuery, table)
	server.collectRows()
	if err := s.finishAttempt(); err != nil {
		return tableRights{}, err
	}
	server.part.hasState, routing.transaction.valueLockCount = true, lockCount
	if key := int64(xxh3.HashString(table)); !slices.Contains(routing.transaction.valueTableKeys, key) {
		routing.transaction.valueTableKeys = append(routing.transaction.valueTableKeys, key)
	}
	s.recordAdvisoryLock()
	values := routing.attempt.values
	return tableRights{canWrite: values[0] == "t", canRead: values[1] == "t", hasRowSecurity: values[2] == "t"}, nil
}
