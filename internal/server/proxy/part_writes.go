package proxy

import (
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/pgwire"
	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// The planner only predicts which part of a transaction writes. Before any other part is rolled back or committed, its
// server confirms that it has no write or row lock. So a wrong prediction gives an error, and never loses a write.

// A transaction id alone proves no write: nextval and txid_current assign one too, and it outlasts a ROLLBACK TO. A
// write or row lock also holds a lock on its table, which a ROLLBACK TO releases. A Parse takes that lock too, so the
// tables $2 of the schema $1 do not count.
const (
	hasTransactionID = "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
	hasWriteLock     = `EXISTS (SELECT FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid()
		AND locktype IN ('relation', 'object') AND mode NOT IN ('AccessShareLock', 'SIReadLock') AND (mode <> 'RowExclusiveLock'
			OR NOT EXISTS (SELECT FROM pg_catalog.pg_sequence WHERE seqrelid = relation))
		AND NOT EXISTS (SELECT FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
			WHERE c.oid = relation AND nspname = $1::pg_catalog.name AND relname = ANY ($2::pg_catalog.name[])))`
	// hasWrittenQuery returns no row without a transaction id. requireNoWriteQuery fails after a write.
	hasWrittenQuery     = "SELECT " + hasWriteLock + " WHERE " + hasTransactionID
	requireNoWriteQuery = "SELECT 1 / (NOT " + hasWriteLock + ")::pg_catalog.int4 WHERE " + hasTransactionID
)

var errLostWrite = &route.Refusal{
	Reason: "a statement that seemed only to read has written on one side, and the transaction then used another",
	Fix:    "Run that statement in a transaction of its own.",
}

// recordDescription follows a Parse or a Describe on the source of a statement that may then run on a shard.
func (t *transaction) recordDescription(plan *route.Plan) {
	for _, table := range plan.Tables {
		if plan.Has(changesShard) && table.ShardKey != "" && !slices.Contains(t.describedTables, table.Name) {
			t.describedTables = append(t.describedTables, table.Name)
		}
	}
}

// listIgnoredTables returns the parameters of hasWriteLock on target.
func (s *session) listIgnoredTables(target *side) []string {
	var names []string
	if target.isSource() {
		names = s.routing.transaction.describedTables
	}
	return []string{target.schema, route.FormatArray(names)}
}

// determineBinding asks the undetermined side whether the transaction has written or locked rows there.
func (s *session) determineBinding() error { return s.verifyPart(s.routing.transaction.undetermined) }

// verifyPart binds the transaction to target if it has written there.
func (s *session) verifyPart(target *side) error {
	transaction := &s.routing.transaction
	values, err := s.runQuery(destination{side: target}, hasWrittenQuery, s.listIgnoredTables(target)...)
	switch {
	case err != nil:
		return err
	case len(values) == 0 || values[0] != "t":
		// Whatever has assigned the id is committed with the transaction.
		s.server.part.hasState, s.server.part.isUnverified = s.server.part.hasState || len(values) > 0, false
	case transaction.bound == nil:
		transaction.bindAfterWrite(target)
	case transaction.bound.database != target.database:
		return route.ErrTwoSides
	}
	if transaction.undetermined != nil && transaction.undetermined.database == target.database {
		transaction.undetermined = nil
	}
	return nil
}

// requireOneWriteSide precedes a commit. After it, no part but that of getCurrentSide has a write.
func (s *session) requireOneWriteSide() error {
	transaction := &s.routing.transaction
	for s.hasOtherParts() {
		unverified := s.findConnection(func(server *serverConnection) bool {
			return s.isPart(server) && server.part.isUnverified &&
				(transaction.bound == nil || transaction.bound.database != server.database)
		})
		if unverified == nil {
			break
		}
		if err := s.verifyPart(unverified.side); err != nil {
			return err
		}
	}
	if transaction.bound == nil && s.findLockConnection() != nil && s.hasOtherParts() {
		// The client gets the error of this part's commit, which fills the cursors WITH HOLD.
		transaction.undetermined = s.proxy.sourceSide
	}
	return transaction.lostWrite
}

// sendWriteCheck precedes the rollback of a part of a transaction that goes on, in the same round trip. It reports
// whether it has sent the check, which recordWriteCheck then has to follow.
func (s *session) sendWriteCheck() (isSent bool) {
	server, transaction := s.server, &s.routing.transaction
	if !s.isPart(server) || !server.part.isUnverified || server.isIdle() || server.isSkipping || transaction.isFailed ||
		server.status != pgwire.StatusIdle && server.status != pgwire.StatusInTransaction ||
		server.part.logCount < len(transaction.log) {
		return false
	}
	s.routing.attempt.ownFailure = nil
	server.sendQuery(forRouting, requireNoWriteQuery, s.listIgnoredTables(server.side)...)
	return true
}

func (s *session) recordWriteCheck() {
	const divisionByZero = "22012"
	switch failure := s.routing.attempt.ownFailure; {
	case failure == nil:
	case failure.Code == divisionByZero:
		s.routing.transaction.lostWrite = errLostWrite
	default:
		s.routing.transaction.lostWrite = statementError{failure}
	}
}

// forgetUndoneWrites precedes a write that may match no row. Its table lock, beside the transaction id of a write that
// was rolled back, would look like a write.
func (s *session) forgetUndoneWrites(plan *route.Plan, chosen destination) error {
	transaction := &s.routing.transaction
	if !transaction.hasUndoneWrites || transaction.bound != nil || !plan.Has(changesShard) || chosen.binds && !chosen.needsRow ||
		chosen.awaitsTotal || !s.routing.ownership.IsDivided {
		return nil
	}
	transaction.hasUndoneWrites = false
	return s.releaseStatelessParts()
}
