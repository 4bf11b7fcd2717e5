package proxy

import (
	"errors"
	"maps"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
	"github.com/tablesplit/tablesplit/internal/server/proxy/sqltext"
)

// The fence's triggers refuse a write that unknown code makes to a total table, but no trigger fires for a row lock. Such
// a lock would exclude no writer of a shard. So the source is asked which tables the statement has locked rows of.

// rowLockQuery takes the schema and the names of the co-located tables. DDL takes the same mode to validate a foreign
// key, beside a stronger one.
const rowLockQuery = `WITH locks AS (
		SELECT c.relname, l.mode FROM pg_catalog.pg_locks l, pg_catalog.pg_class c, pg_catalog.pg_namespace n
		WHERE l.pid = pg_catalog.pg_backend_pid() AND n.oid = c.relnamespace AND n.nspname = $1::pg_catalog.name
			AND c.oid = coalesce(pg_catalog.pg_partition_root(l.relation)::pg_catalog.oid, l.relation))
	SELECT DISTINCT relname FROM locks WHERE mode = 'RowShareLock' AND relname = ANY($2::pg_catalog.name[])
		AND NOT EXISTS (SELECT FROM locks WHERE mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock'))`

var mayCommitPattern = regexp.MustCompile(`(?i)\b(call|commit|rollback)\b`)

func (s *session) listRowLockedTables() ([]string, error) {
	group := &s.proxy.options.Group
	names, err := s.runQuery(destination{side: s.proxy.sourceSide}, rowLockQuery,
		group.Schema, route.FormatArray(slices.Collect(maps.Keys(group.ShardKeys))))
	return slices.Clone(names), err
}

// mayHideRowLock reports whether a statement needs sendAndCheckRowLocks.
func (s *session) mayHideRowLock(found *subject, chosen destination) bool {
	if !found.plan.Has(route.RunsUnknownCode) || !chosen.side.isSource() || !found.unit.runsStatement() || found.unit.isPartial {
		return false
	}
	// A block or a procedure can commit only if nothing shares its transaction, and a COPY needs a Query.
	mayCommit := !s.routing.transaction.isExplicit && mayCommitPattern.MatchString(found.text.Text) &&
		slices.ContainsFunc(found.text.Names, func(name string) bool { return name == "call" || name == "do" })
	return found.text.Flags&sqltext.MayCopy == 0 && !mayCommit
}

// sendAndCheckRowLocks is sendUnit, but fails the transaction if the statement locks rows of a co-located table.
func (s *session) sendAndCheckRowLocks(found *subject, chosen destination) (err error) {
	u := found.unit
	if u.isQuery() {
		return s.runAsBatch(found)
	}
	var previous []string
	if s.routing.transaction.bound == chosen.side {
		if previous, err = s.listRowLockedTables(); err != nil {
			return err
		}
	}
	needsSync := u.needsSync
	u.needsSync = false
	err = s.sendUnit(found, chosen)
	if u.needsSync = needsSync; err != nil {
		return err
	}
	if err := s.awaitReplies(); err != nil || s.routing.transaction.isFailed || s.isSkipping() {
		return err
	}
	locked, err := s.listRowLockedTables()
	if slices.ContainsFunc(locked, func(name string) bool { return !slices.Contains(previous, name) }) {
		// A Refusal would run the statement again if the ownership has changed.
		failure, _ := errors.AsType[*pgconn.PgError](s.proxy.countRefusal(route.ErrHiddenWrite))
		return statementError{failure}
	}
	return err
}
