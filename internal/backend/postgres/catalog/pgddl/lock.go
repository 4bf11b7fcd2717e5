package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

const (
	beginInstallation = `BEGIN; SET LOCAL idle_in_transaction_session_timeout = '5s';
		SET LOCAL check_function_bodies = off; SET LOCAL lock_timeout = '1min'; `
	resetLockTimeout = "; SET LOCAL lock_timeout TO DEFAULT"

	// BeginInstallation starts a transaction in which an Installer may create objects.
	// The tables of one database share types and functions, so all of them take the same lock.
	BeginInstallation = beginInstallation + "SELECT pg_advisory_xact_lock(hashtext('tablesplit'), 0)" + resetLockTimeout

	// A transaction keeps a lock on each object that it creates. Those of a database together take about lockBudget, which
	// is half of what a server with the default settings has.
	lockBudget, maxLaneCount                         = 3200, 12
	metadataLockCount, locksPerTable, locksPerObject = 200, 8, 3
)

// beginInSchema is BeginInstallation for a transaction that changes nothing outside the Installer's schema and its own
// metadata. It shares the lock, which still excludes a migration or an abort. It runs beside the transactions of other
// schemas, one in each lane.
func (i *Installer) beginInSchema(ctx context.Context) error {
	lockCount := metadataLockCount + locksPerTable*len(i.Blueprint.Group)
	for _, created := range i.Blueprint.tableObjects {
		if created.Address != "" { // A property of a table or a column has no lock of its own.
			lockCount += locksPerObject
		}
	}
	const locks = `SELECT pg_advisory_xact_lock(hashtext('tablesplit schema'), hashtext(%[1]s));
		SELECT pg_advisory_xact_lock(hashtext('tablesplit lane'), abs(hashtext(%[1]s) %% %[2]d));
		SELECT pg_advisory_xact_lock_shared(hashtext('tablesplit'), 0)`
	laneCount := max(1, min(lockBudget/lockCount, maxLaneCount))
	_, err := i.Connection.Exec(ctx,
		beginInstallation+fmt.Sprintf(locks, pgtable.QuoteLiteral(i.SchemaName), laneCount)+resetLockTimeout)
	return err
}

// BeginCreation starts the transaction of CreateTable. Only the first shard of a database creates the objects that all
// of them use, so the others install concurrently.
func (i *Installer) BeginCreation(ctx context.Context) error {
	if err := i.beginInSchema(ctx); err != nil {
		return err
	}
	// Under the shared lock, nothing changes those objects.
	if isLacking, err := i.lacksSharedObject(ctx, PhaseTable); !isLacking || err != nil {
		return err
	}
	_, err := i.Connection.Exec(ctx, "ROLLBACK; "+BeginInstallation)
	return err
}

// beginPhase starts the transaction of Apply.
func (i *Installer) beginPhase(ctx context.Context, phase Phase) error {
	if phase != PhaseCutover {
		if changesShared, err := i.mayChangeSharedObjects(ctx); err != nil {
			return err
		} else if !changesShared {
			return i.beginInSchema(ctx)
		}
	}
	_, err := i.Connection.Exec(ctx, BeginInstallation)
	return err
}

// lacksSharedObject reports whether one of phases would create or replace an object outside the Installer's schema.
func (i *Installer) lacksSharedObject(ctx context.Context, phases ...Phase) (bool, error) {
	shared, err := i.readSharedObjects(ctx)
	return slices.ContainsFunc(findMismatches(i.Blueprint.sharedObjects, shared), func(m mismatch) bool {
		return slices.Contains(phases, m.getSubject().Phase) &&
			(m.actual != nil || !strings.Contains(m.expected.Address, schemaPlaceholder))
	}), err
}

// mayChangeSharedObjects reports whether Apply may change anything that other schemas of the database use too.
func (i *Installer) mayChangeSharedObjects(ctx context.Context) (bool, error) {
	var hasReplacedRoutine bool
	const query = "SELECT EXISTS (SELECT FROM pg_proc WHERE " + isReplacedRoutine + ")"
	err := i.Connection.QueryRow(ctx, query).Scan(&hasReplacedRoutine)
	if err != nil || hasReplacedRoutine || len(i.Blueprint.RevokedGrants) > 0 {
		return true, err
	}
	if drops, err := i.listObsoleteObjectDrops(ctx); len(drops) > 0 || err != nil {
		return true, err
	}
	if isLacking, err := i.lacksSharedObject(ctx, PhaseTable, PhaseIndexes, PhaseAccess); isLacking || err != nil {
		return true, err
	}
	_, states, err := i.readPrivilegeStates(ctx)
	for index, state := range states {
		expected := i.Blueprint.privileges[index]
		if state.HasRole && !state.IsHeld && !expected.IsEffective && !strings.HasPrefix(expected.Object, schemaPlaceholder) {
			return true, nil
		}
	}
	return false, err
}
