package pgddl

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// RenameUniqueIndexes follows the source where it has renamed a unique index, or has made a constraint of one. It precedes
// DropObsoleteObjects. Dropping such an index and building it again would let a write side commit duplicates meanwhile.
func (i *Installer) RenameUniqueIndexes(ctx context.Context) error {
	if !slices.ContainsFunc(i.Blueprint.tableObjects, func(o object) bool { return isUniqueIndex(&o) }) {
		return nil
	}
	actual, err := i.readTableObjects(ctx)
	if err != nil {
		return err
	}
	statements := planIndexRenames(findMismatches(i.Blueprint.tableObjects, actual))
	if len(statements) == 0 {
		return nil
	}
	return i.attempt(ctx, &object{Name: "the new names of the unique indexes", Phase: PhaseIndexes}, statements...)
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
