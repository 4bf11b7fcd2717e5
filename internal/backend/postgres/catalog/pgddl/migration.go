package pgddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
)

// A migration is one transaction on the source. On a write side, whatever decides how a write behaves must therefore
// change in the transaction that changes the columns. Only what reads every row is left for Synchronize.

// BeginAlteration starts the transaction that ends with ApplyWithoutScan.
func (i *Installer) BeginAlteration(ctx context.Context) error { return i.beginPhase(ctx, PhaseAccess) }

// BuildIdentityIndexes builds the unique indexes of PhaseTable, outside a transaction. A table that gets a virtual
// column needs one as its replica identity. An index on a new column fails, and is left for Synchronize.
func (i *Installer) BuildIdentityIndexes(ctx context.Context) error {
	defer func() {
		i.refusals = nil
		_, _ = i.Connection.Exec(ctx, "RESET lock_timeout") // The next statement reports a lost connection.
	}()
	return i.applyMismatches(ctx, func(m mismatch) *mismatch {
		if m.actual != nil || m.expected.Phase != PhaseTable || len(m.expected.IndexBuilds) == 0 {
			return nil
		}
		return &m
	})
}

// DropObsoleteObjects drops the triggers, policies and constraints that the source has dropped or replaced, and the
// unique indexes that it has dropped. It precedes AlterColumns, because they may depend on a dropped column.
func (i *Installer) DropObsoleteObjects(ctx context.Context) error {
	return i.applyMismatches(ctx, func(m mismatch) *mismatch {
		if m.actual == nil || m.actual.IsOptional || m.actual.Drop == "" ||
			m.expected != nil && m.expected.Phase != PhaseAccess && !isCheckConstraint(m.expected) {
			return nil
		}
		if m.expected != nil {
			i.replacedNames = append(i.replacedNames, m.expected.Name)
		}
		return &mismatch{actual: m.actual}
	})
}

// RequireReplacements precedes the commit of a write side's alteration. That must not commit without both versions of an
// object, because the table would show or accept rows that the source does not.
func (i *Installer) RequireReplacements() error {
	for _, refused := range i.refusals {
		if slices.Contains(i.replacedNames, refused.Name) {
			return fmt.Errorf("%w %s: %s", ErrCannotCreate, refused.Name, refused.cause.Message)
		}
	}
	return nil
}

func isCheckConstraint(o *object) bool { return strings.HasPrefix(o.Definition, "CHECK (") }

// ApplyWithoutScan follows AlterColumns. It sets the defaults and row security, drops NOT NULL, and adds the checks and
// foreign keys as NOT VALID. A table that isLoaded also gets PhaseAccess, and one that isOwner those of PhaseCutover.
func (i *Installer) ApplyWithoutScan(ctx context.Context, isLoaded, isOwner bool) error {
	err := i.applyMismatches(ctx, func(m mismatch) *mismatch {
		switch expected := m.expected; {
		case expected == nil:
			return nil
		case (isCheckConstraint(expected) || isForeignKey(expected)) && (expected.Phase == PhaseTable || isOwner):
			unvalidated := *expected
			unvalidated.Create = []string{strings.TrimSuffix(expected.Create[0], " NOT VALID") + " NOT VALID"}
			return &mismatch{&unvalidated, m.actual}
		case strings.HasPrefix(expected.Name, "DEFAULT "), strings.Contains(expected.Name, " ROW LEVEL SECURITY"),
			strings.HasPrefix(expected.Name, "NOT NULL ") && expected.Definition == "false":
			return &m
		default:
			return nil
		}
	})
	if err != nil || !isLoaded {
		return err
	}
	return i.Apply(ctx, PhaseAccess)
}

// applyMismatches repairs what selectRepair returns for each mismatch of the table's objects, unless that is nil.
func (i *Installer) applyMismatches(ctx context.Context, selectRepair func(mismatch) *mismatch) error {
	if len(i.Blueprint.tableObjects) == 0 {
		return nil
	}
	actual, err := i.readTableObjects(ctx)
	for _, found := range findMismatches(i.Blueprint.tableObjects, actual) {
		if selected := selectRepair(found); err == nil && selected != nil && found.isRepairable() {
			err = i.repairMismatch(ctx, *selected)
		}
	}
	return err
}

// UsesRelations reports whether ListMissingRelations has anything to look for.
func (b *Blueprint) UsesRelations() bool { return len(b.dependencies.relations) > 0 }

// ListMissingRelations returns the relations that the blueprint's objects use, and would not find beside the table.
func (i *Installer) ListMissingRelations(ctx context.Context) ([]Difference, error) {
	// The table's objects are slow to read, and can only excuse a relation, by a disabled trigger.
	if missing, err := i.compareRelations(ctx, nil); len(missing) == 0 {
		return nil, err
	}
	own, err := i.readTableObjects(ctx)
	if err != nil {
		return nil, err
	}
	return i.compareRelations(ctx, own)
}

// ListReplacedObjects returns the names of the objects that Synchronize would drop or change, apart from partitions.
func (i *Installer) ListReplacedObjects(ctx context.Context) (names []string, err error) {
	shared, err := i.readSharedObjects(ctx)
	if err != nil {
		return nil, err
	}
	own, err := i.readTableObjects(ctx)
	for _, m := range append(findMismatches(i.Blueprint.sharedObjects, shared), findMismatches(i.Blueprint.tableObjects, own)...) {
		if m.actual != nil && m.isRepairable() && !strings.Contains(m.actual.Name, `partition "`) {
			names = append(names, m.actual.Name)
		}
	}
	return names, err
}

// CompleteWriteSide follows Synchronize on a write side. It returns an error for any refused object that the table needs.
func (i *Installer) CompleteWriteSide(ctx context.Context) error {
	return cmp.Or(i.PrepareCutover(ctx), i.joinRefusals(PhaseTable), i.joinRefusals(PhaseAccess))
}

// HasViolatingRows reports whether the server refused a constraint or a unique index because of the table's rows.
func (i *Installer) HasViolatingRows() bool {
	const integrityViolationClass = "23"
	return slices.ContainsFunc(i.refusals, func(r refusal) bool { return strings.HasPrefix(r.cause.Code, integrityViolationClass) })
}
