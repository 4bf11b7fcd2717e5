package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// RenameConstraints follows the source where it has renamed a constraint or a unique index, or has made a constraint of
// an index. It precedes DropObsoleteObjects. Without the object, a write side could commit rows that violate it.
func (i *Installer) RenameConstraints(ctx context.Context) error {
	if !slices.ContainsFunc(i.Blueprint.tableObjects, func(o object) bool { return isUniqueIndex(&o) || isConstraint(&o) }) {
		return nil
	}
	actual, err := i.readTableObjects(ctx)
	if err != nil {
		return err
	}
	mismatches := findMismatches(i.Blueprint.tableObjects, actual)
	statements := append(planConstraintRenames(mismatches), planIndexRenames(mismatches)...)
	if len(statements) == 0 {
		return nil
	}
	return i.attempt(ctx, &object{Name: "the new names of the constraints", Phase: PhaseIndexes}, statements...)
}

func isConstraint(o *object) bool { return strings.HasPrefix(o.Address, "CONSTRAINT ") }

// planConstraintRenames pairs each missing constraint with a surplus one of the same table and definition.
func planConstraintRenames(mismatches []mismatch) (statements []string) {
	// The address of a table's constraint has the name before the table, which starts with schemaPlaceholder.
	splitAddress := func(o *object) (name, table string) {
		name, table, _ = strings.Cut(strings.TrimPrefix(o.Address, "CONSTRAINT "), " ON "+schemaPlaceholder)
		return name, schemaPlaceholder + table
	}
	surplus := slices.DeleteFunc(slices.Clone(mismatches), func(m mismatch) bool { return m.expected != nil || !isConstraint(m.actual) })
	for _, missing := range mismatches {
		if missing.actual != nil || !isConstraint(missing.expected) {
			continue
		}
		name, table := splitAddress(missing.expected)
		index := slices.IndexFunc(surplus, func(m mismatch) bool {
			_, ownTable := splitAddress(m.actual)
			return ownTable == table && m.actual.Definition == missing.expected.Definition
		})
		if index >= 0 {
			oldName, _ := splitAddress(surplus[index].actual)
			statements = append(statements, "ALTER TABLE "+table+" RENAME CONSTRAINT "+oldName+" TO "+name)
			surplus = slices.Delete(surplus, index, index+1)
		}
	}
	return statements
}

// planIndexRenames uses temporary names, because one index may get the old name of another.
func planIndexRenames(mismatches []mismatch) []string {
	mismatches = slices.DeleteFunc(mismatches, func(m mismatch) bool { return !isUniqueIndex(m.getSubject()) || !m.isRepairable() })
	var temporaryRenames, drops, finalRenames []string
	var reused, replaced []*object
	for _, target := range mismatches {
		index := slices.IndexFunc(mismatches, func(m mismatch) bool {
			return !slices.Contains(reused, m.actual) && canReuseIndex(m.actual, target.expected)
		})
		if index < 0 {
			continue
		}
		existing, temporaryName := mismatches[index].actual, fmt.Sprint("tablesplit_renamed_", index)
		reused, replaced = append(reused, existing), append(replaced, target.actual)
		const addressPrefix = "INDEX " + schemaPlaceholder + "."
		temporaryRenames = append(temporaryRenames, "ALTER "+existing.Address+" RENAME TO "+temporaryName)
		finalRenames = append(finalRenames,
			"ALTER "+addressPrefix+temporaryName+" RENAME TO "+strings.TrimPrefix(target.expected.Address, addressPrefix))
		if target.expected.Definition != existing.Definition {
			finalRenames = append(finalRenames, target.expected.Create...)
		}
	}
	for _, previous := range replaced {
		if previous != nil && !slices.Contains(reused, previous) {
			drops = append(drops, previous.Drop)
		}
	}
	return slices.Concat(temporaryRenames, drops, finalRenames)
}

func isUniqueIndex(o *object) bool { return strings.HasPrefix(o.Address, "INDEX ") && !o.IsOptional }

// canReuseIndex reports whether existing differs from expected only in its name, or in lacking the constraint.
// In the Definition of an index, t or f follows the columns and says whether it has a constraint.
func canReuseIndex(existing, expected *object) bool {
	if existing == nil || expected == nil {
		return false
	}
	method, lacksConstraint := strings.CutSuffix(existing.Definition, " f")
	isAttachable := len(expected.IndexBuilds) == 1 && len(expected.Create) == 1 // That of a partitioned table is not.
	return expected.Definition == existing.Definition ||
		lacksConstraint && isAttachable && strings.HasPrefix(expected.Definition, method+" t")
}
