package pgddl

import (
	"context"
	"slices"
	"strings"
)

// BeginInstallation starts a transaction in which an Installer may create objects.
// The tables of one database share types and functions, so all of them take the same lock.
const BeginInstallation = `BEGIN; SET LOCAL idle_in_transaction_session_timeout = '5s';
	SET LOCAL check_function_bodies = off; SET LOCAL lock_timeout = '1min';
	SELECT pg_advisory_xact_lock(hashtext('tablesplit'), 0); SET LOCAL lock_timeout TO DEFAULT`

// beginPhase is BeginInstallation for Apply. The shards of a database end their loads together, and for a group each
// phase is long. So one that changes only its own schema shares the lock, which still excludes a migration or an abort.
func (i *Installer) beginPhase(ctx context.Context, phase Phase) error {
	statements := BeginInstallation
	if len(i.Blueprint.Group) > 1 && phase != PhaseCutover {
		if changesShared, err := i.mayChangeSharedObjects(ctx); err != nil {
			return err
		} else if !changesShared {
			statements = strings.Replace(statements, "pg_advisory_xact_lock(", "pg_advisory_xact_lock_shared(", 1)
		}
	}
	_, err := i.Connection.Exec(ctx, statements)
	return err
}

// mayChangeSharedObjects reports whether Apply may change anything that other schemas of the database use too.
func (i *Installer) mayChangeSharedObjects(ctx context.Context) (bool, error) {
	var hasReplacedRoutine bool
	const query = "SELECT EXISTS (SELECT FROM pg_proc WHERE proname ^@ '" + replacedRoutinePrefix + "')"
	err := i.Connection.QueryRow(ctx, query).Scan(&hasReplacedRoutine)
	if err != nil || hasReplacedRoutine || len(i.Blueprint.RevokedGrants) > 0 {
		return true, err
	}
	shared, err := i.readSharedObjects(ctx)
	if err != nil || slices.ContainsFunc(findMismatches(i.Blueprint.sharedObjects, shared), func(m mismatch) bool {
		return m.getSubject().Phase != PhaseCutover && (m.actual != nil || !strings.Contains(m.expected.Address, schemaPlaceholder))
	}) {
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
