package proxy

import (
	"cmp"
	"slices"

	"github.com/tablesplit/tablesplit/internal/server/proxy/route"
)

// maxLogLength limits a transaction's log. A transaction with a longer one cannot use another connection.
const maxLogLength = 10_000

// logEntry is a command that a connection has to run before it takes part in the transaction.
type logEntry struct {
	plan *route.Plan
	text string
	// parameterTypes and arguments are the ends of the command's Parse and Bind, if it has parameters.
	parameterTypes, arguments string
}

var plainBegin = logEntry{plan: &route.Plan{Kind: route.Transaction, Control: route.Begin}, text: "BEGIN"}

type savepoint struct {
	name string
	// logIndex is the index of its command in transaction.log.
	logIndex int
	// wasBound means that the transaction had its side before the savepoint.
	// With mayFollowWrite only that side's server can tell.
	wasBound, mayFollowWrite bool
}

// transaction is the client's transaction, which can span several server connections. It does no I/O.
//
// Invariants:
//
//  1. Only the connection of bound has writes or row locks when the transaction commits. The server of each other part
//     confirms that before the part ends. See part_writes.go.
//  2. A part without state can be rolled back at any time, and another one takes its place by running the log. Whatever
//     may have an effect that the log lacks gives its part state.
//  3. The part with the writes ends first, and the client learns of that after the last one has. See endTransaction.
//  4. A statement that may have an effect without matching a row is never sent twice. See canGuess.
type transaction struct {
	// id tells a connection's part in this transaction from one in an earlier transaction of the session.
	id uint64
	// isExplicit holds from BEGIN on. Otherwise the transaction ends with its batch or Query.
	isExplicit, isFailed bool
	isolation            route.Isolation
	log                  []logEntry
	hasLostLog           bool
	savepoints           []savepoint

	// bound is the side of the first write or lock. Above read committed it is that of the first statement.
	bound *side
	// undetermined has run a statement that may have written. Only its server can tell.
	undetermined        *side
	hasWrittenReference bool
	// hasUndoneWrites means that a part may have a transaction id from before a ROLLBACK TO.
	hasUndoneWrites bool
	// describedTables has the co-located tables that a Parse may have locked on the source as if for a write.
	describedTables []string
	// lostWrite is the error of each further statement and of the commit, once a part with a write has been rolled back.
	lostWrite error
	// hasEverySnapshot follows takeEverySnapshot. mayHoldAdvisoryLock applies to the client's locks.
	hasEverySnapshot, mayHoldAdvisoryLock bool
	// wasBoundUndivided means that the source owned every shard when it became bound.
	wasBoundUndivided bool
	// migration is set before the first statement that may change the catalog.
	migration *clientMigration
	// valueLockCount counts the locks on unique values.
	valueLockCount int
	// valueTableKeys has the lock keys of their tables. Those count as shared locks for the commit, so that it excludes
	// a bulk writer's.
	valueTableKeys []int64
	// startTimeSide has the connection that has returned now(), unless that has been left.
	startTimeSide                            *side
	hasReturnedStartTime, hasStoredStartTime bool
	// deadlockVictim is where a statement has been canceled to end a deadlock.
	deadlockVictim *serverConnection
	// heldTables had held rows when the source's snapshot was taken.
	heldTables []string
	// bypassesTotal means that a migration has waited for the transaction. See awaitAllShards.
	bypassesTotal bool

	portals map[string]portal
	unnamed portal
	cursors map[string]*side

	// unloggedSide has run a statement that may have changed settings, which the log lacks.
	unloggedSide *side
	// settings replaces the session's. It has to be read again if hasStaleSettings.
	settings         *routingSettings
	hasStaleSettings bool
}

// isOpen reports whether the transaction has anything that a server connection may not have run yet.
func (t *transaction) isOpen() bool { return t.isExplicit || len(t.log) > 0 }

// end begins the next transaction.
func (t *transaction) end() {
	t.migration.close()
	clear(t.log)
	*t = transaction{id: t.id + 1, log: t.log[:0], savepoints: t.savepoints[:0]}
}

var transactionSettings = []string{"transaction", "transaction_isolation", "transaction_read_only", "transaction_deferrable"}

// chain begins the next transaction with the characteristics of this one.
func (t *transaction) chain() {
	if t.isFailed && len(t.savepoints) == 0 {
		// The server has reset them at the error.
		t.log, t.isolation = []logEntry{plainBegin}, route.UnspecifiedIsolation
	} else if t.isFailed {
		t.log = t.log[:min(t.savepoints[len(t.savepoints)-1].logIndex, len(t.log))]
	}
	log := slices.DeleteFunc(slices.Clone(t.log), func(entry logEntry) bool {
		return entry.plan.Control != route.Begin && !slices.Contains(transactionSettings, entry.plan.Name)
	})
	*t = transaction{id: t.id + 1, isExplicit: true, isolation: t.isolation, log: log}
}

// record applies a command of transaction control, or a change of a setting, that has succeeded. appliedCount is the
// length of the log's prefix that other connections have run, which must stay.
func (t *transaction) record(entry logEntry, appliedCount int) {
	plan := entry.plan
	t.isolation = cmp.Or(plan.Isolation, t.isolation)
	index := t.findSavepoint(plan.Name)
	switch {
	case plan.Control == route.Begin:
		t.isExplicit = true
	case plan.Control == route.Savepoint:
		t.savepoints = append(t.savepoints, savepoint{name: plan.Name, logIndex: len(t.log), wasBound: t.bound != nil})
	case plan.Control == route.Release && index >= 0:
		released := t.savepoints[index]
		t.savepoints = t.savepoints[:index]
		if released.logIndex == len(t.log)-1 && released.logIndex >= appliedCount {
			t.log = t.log[:released.logIndex]
			return
		}
	case plan.Control == route.RollbackTo:
		t.isFailed, t.hasStaleSettings = false, t.hasStaleSettings || t.settings != nil
		if index < 0 {
			break
		}
		t.savepoints = t.savepoints[:index+1]
		if end := t.savepoints[index].logIndex + 1; end > appliedCount && !t.hasLostLog {
			t.log = t.log[:end]
			return
		}
	}
	if len(t.log) >= maxLogLength {
		t.hasLostLog = true
		return
	}
	t.log = append(t.log, entry)
}

// findSavepoint returns the index of the last savepoint with name, or -1.
func (t *transaction) findSavepoint(name string) int {
	for index, candidate := range slices.Backward(t.savepoints) {
		if candidate.name == name {
			return index
		}
	}
	return -1
}

// unbindAt follows a ROLLBACK TO of name, which may have undone every write and lock.
func (t *transaction) unbindAt(name string) {
	index := t.findSavepoint(name)
	if index < 0 || t.savepoints[index].wasBound {
		return
	}
	if t.savepoints[index].mayFollowWrite && t.bound != nil {
		t.undetermined = t.bound
	}
	t.bound, t.hasWrittenReference, t.hasUndoneWrites = nil, false, t.hasUndoneWrites || t.bound != nil
}

// bindAfterWrite records that the server of written may have an earlier write. Any savepoint may be younger than that.
func (t *transaction) bindAfterWrite(written *side) {
	if t.bound = written; t.undetermined == written {
		t.undetermined = nil
	}
	for index := range t.savepoints {
		t.savepoints[index].mayFollowWrite = true
	}
}

// part is the state of one server connection in a transaction.
type part struct {
	transactionID uint64
	// logCount is the length of the log's prefix that the connection has run.
	logCount int
	// hasRun means that it may have a snapshot.
	hasRun bool
	// hasState means that it has a portal, a cursor, an advisory lock or a notification, and stays until the end.
	hasState bool
	// pendingControlCount counts its named portals of logged commands that have not been executed.
	pendingControlCount int
	// keepsSnapshot is hasState until the transaction is bound.
	keepsSnapshot bool
	// hasUnnamedPortal means that the client may use that portal again.
	hasUnnamedPortal bool
	// isUnverified means that it has run a client's statement since its server last confirmed that it has no write.
	isUnverified bool
	// mustRollBack means that a Sync would commit writes of an implicit transaction that has failed elsewhere.
	mustRollBack bool
	// checked has the side checks that hold.
	checked []sideCheck
}

type sideCheck struct {
	side  *side
	shard int
}
