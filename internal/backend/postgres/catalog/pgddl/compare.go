package pgddl

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// Severity says what a Difference prevents.
type Severity int

// The severities, in rising order.
const (
	Warning Severity = iota
	BlocksCutover
	BlocksStart
)

// Difference is a way in which a table or its database does not behave like the source.
// Its texts name no shard, so that equal differences of many shards can be reported once.
type Difference struct {
	Severity     Severity
	Message, Fix string
}

const repeatStart = "run `tablesplit start` again, which copies the source's definitions to the shards"

// mismatch is an object that is missing (actual is nil), surplus (expected is nil) or different.
type mismatch struct{ expected, actual *object }

func (m mismatch) getSubject() *object { return cmp.Or(m.expected, m.actual) }

// isRepairable is false for an object that someone else created, and for a property that no statement sets.
func (m mismatch) isRepairable() bool {
	if m.expected != nil && slices.Equal(m.expected.Create, []string{""}) || m.expected == nil && m.actual.IsPart {
		return false
	}
	return m.actual == nil || m.actual.Address == "" || m.actual.Comment == managedComment
}

// findMismatches returns the surplus objects that an Installer created, dependents first, and then the others in the
// order of expected. A trigger that the operator has disabled on a shard is no mismatch.
func findMismatches(expected, actual []object) (mismatches []mismatch) {
	unmatched := make(map[string]*object, len(actual))
	for i := range actual {
		unmatched[actual[i].Name] = &actual[i]
	}
	for i := range expected {
		found := unmatched[expected[i].Name]
		delete(unmatched, expected[i].Name)
		if found == nil || !found.IsDisabled && expected[i].Definition != found.Definition ||
			expected[i].NeedsOwner && expected[i].Owner != found.Owner {
			mismatches = append(mismatches, mismatch{&expected[i], found})
		}
	}
	for _, candidate := range actual {
		if unmatched[candidate.Name] != nil && (candidate.Comment == managedComment || candidate.IsPart) && !candidate.IsDisabled {
			if candidate.Phase == PhaseCutover {
				candidate.Phase = PhaseTable // Only its creation has to wait.
			}
			mismatches = slices.Insert(mismatches, 0, mismatch{actual: &candidate})
		}
	}
	return mismatches
}

func (m mismatch) describe() Difference {
	subject := m.getSubject()
	difference := Difference{BlocksCutover, "differs from the source in " + subject.Name, repeatStart}
	if m.actual == nil {
		difference.Message = "lacks " + subject.Name
		if strings.HasPrefix(subject.Address, "CAST ") {
			difference.Fix += "; a cast between built-in types needs a superuser: " + subject.Create[0]
		}
	} else if m.expected == nil {
		difference.Message = "has " + subject.Name + ", which the source no longer has"
	} else if subject.Address == "" {
		difference.Message += fmt.Sprintf(" (%s instead of %s)", m.actual.Definition, m.expected.Definition)
	}
	if !m.isRepairable() {
		difference.Fix = "give it the same definition on the source and on the shards"
	}
	if subject.IsOptional {
		difference.Severity = Warning
	}
	return difference
}

// ListRefusals returns the objects that the server did not create.
func (i *Installer) ListRefusals() (differences []Difference) {
	for _, refused := range i.refusals {
		difference := Difference{
			BlocksCutover,
			fmt.Sprintf("cannot create %s: %s", refused.Name, refused.cause.Message),
			"create what it needs in the database, or remove it from the source",
		}
		if refused.Phase == PhaseIndexes || refused.Phase == PhaseTable && !refused.IsOptional {
			difference.Severity = BlocksStart
		} else if refused.IsOptional {
			difference.Severity = Warning
		}
		const insufficientPrivilege = "42501"
		role := pgtable.Quote(i.Connection.Config().User)
		if schemaName, isSchema := strings.CutPrefix(refused.cause.Message, "permission denied for schema "); isSchema {
			difference.Fix = fmt.Sprintf("GRANT USAGE, CREATE ON SCHEMA %s TO %s", pgtable.Quote(schemaName), role)
			if refused.NeedsOwner || refused.IsOptional {
				difference.Fix += ", " + pgtable.Quote(cmp.Or(refused.Owner, i.Blueprint.Group[0].Owner))
			}
		} else if refused.cause.Code == insufficientPrivilege && len(refused.Create) > 0 {
			difference.Fix = "run as a role that may: " + strings.ReplaceAll(
				refused.Create[0],
				schemaPlaceholder+".",
				"",
			)
		}
		differences = append(differences, difference)
	}
	return differences
}

// Compare returns the differences of an existing table. It changes nothing. The objects of PhaseCutover may be missing,
// and so may those that follow the load, unless isLoaded is set.
func (i *Installer) Compare(ctx context.Context, isLoaded bool) ([]Difference, error) {
	shared, err := i.readSharedObjects(ctx)
	if err != nil {
		return nil, err
	}
	own, err := i.readTableObjects(ctx)
	if err != nil {
		return nil, err
	}
	differences := i.ListRefusals()
	b := i.Blueprint
	for _, mismatch := range append(findMismatches(b.sharedObjects, shared), findMismatches(b.tableObjects, own)...) {
		subject := mismatch.getSubject()
		isPending := mismatch.isRepairable() && (subject.Phase == PhaseCutover || !isLoaded)
		isRefused := slices.ContainsFunc(i.refusals, func(refused refusal) bool { return refused.Name == subject.Name })
		if !isPending && !isRefused {
			differences = append(differences, mismatch.describe())
		}
	}
	if isLoaded && !i.isRehearsal {
		sequences, err := i.compareSequences(ctx)
		if err != nil {
			return nil, err
		}
		differences = append(differences, sequences...)
	}
	lacksObject := slices.ContainsFunc(i.refusals, func(refused refusal) bool { return !refused.IsOptional })
	environment, err := i.compareEnvironment(ctx, own, isLoaded && !lacksObject)
	return append(differences, environment...), err
}

// compareSequences returns the sequences that an existing table lacks, and those whose values the source can issue too.
func (i *Installer) compareSequences(ctx context.Context) (differences []Difference, err error) {
	missing, err := i.ListMissingSequences(ctx)
	for _, sequence := range missing {
		differences = append(differences, Difference{BlocksCutover, "lacks sequence " + pgtable.Quote(sequence.Name), repeatStart})
	}
	for _, sequence := range i.Blueprint.Sequences {
		var isOverlapping bool
		if err == nil {
			const query = "SELECT EXISTS (SELECT FROM pg_sequence WHERE seqrelid = to_regclass($1) AND seqmax > $2 AND seqmin <= $3)"
			err = i.Connection.QueryRow(ctx, query, pgtable.Quote(i.SchemaName, sequence.Name), sequence.LastValue, sequence.Maximum).
				Scan(&isOverlapping)
		}
		if name := sequence.Column.Sequence; isOverlapping {
			differences = append(differences, Difference{BlocksCutover,
				fmt.Sprintf("issues values that the source's sequence %s can issue too, with MAXVALUE %d", name, sequence.Maximum),
				"on the source, ALTER SEQUENCE " + name + " MAXVALUE to 1 below the MINVALUE of shard 0's sequence"})
		}
	}
	return differences, err
}

// compareEnvironment returns the differences that an Installer cannot remove: those of roles, other tables and the
// database. own is the objects of the table, or empty if it does not exist.
func (i *Installer) compareEnvironment(ctx context.Context, own []object, expectsGrants bool) ([]Difference, error) {
	differences, err := i.compareDatabase(ctx, len(own) > 0)
	if err != nil {
		return nil, err
	}
	relations, err := i.compareRelations(ctx, own)
	if err != nil {
		return nil, err
	}
	privileges, err := i.comparePrivileges(ctx, expectsGrants)
	var revoked []Difference
	if err == nil && expectsGrants {
		revoked, err = i.compareRevokedGrants(ctx)
	}
	return slices.Concat(differences, relations, privileges, revoked), err
}

func (i *Installer) compareRelations(ctx context.Context, own []object) (differences []Difference, err error) {
	for _, use := range i.Blueprint.dependencies.relations {
		if slices.ContainsFunc(own, func(user object) bool { return user.Name == use.user && user.IsDisabled }) {
			continue
		}
		missing, err := i.compareRelation(ctx, use)
		if err != nil {
			return nil, err
		}
		differences = append(differences, missing...)
	}
	return differences, nil
}

func (i *Installer) compareRelation(ctx context.Context, use relationUse) ([]Difference, error) {
	if name := pgtable.Quote(use.schema, use.name); use.isMoved {
		return []Difference{{BlocksCutover, use.user + " names sequence " + name + ", which is in the table's schema here",
			"ALTER SEQUENCE " + name + " SET SCHEMA " + pgtable.Quote(i.Blueprint.Group[0].Schema) + ", and change the function"}}, nil
	}
	var exists bool
	err := i.Connection.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_class
		WHERE relname = (parse_ident($3))[1]::name AND relnamespace IN (to_regnamespace($1), to_regnamespace($2)))`,
		use.schema, pgtable.Quote(i.SchemaName), use.name).Scan(&exists)
	if exists || err != nil {
		return nil, err
	}
	return []Difference{
		{BlocksCutover, fmt.Sprintf("lacks relation %s.%s, which %s uses", use.schema, use.name, use.user),
			"add it to the group with --colocate or --reference, remove that use from the source, or let each shard reach " +
				"the source's relation through a foreign table (postgres_fdw); only the group's rows are copied and rolled back"},
	}, nil
}

// Rehearsal is the result of Rehearse.
type Rehearsal struct {
	Differences []Difference
	// LoadDuration is the time to load the sample and to index it.
	LoadDuration time.Duration
}

// Rehearse creates the table with all its objects, compares it with the blueprint, and rolls back.
// loadSample, unless it is nil, is called when the table is ready for rows.
func (i *Installer) Rehearse(ctx context.Context, loadSample func() error) (rehearsal Rehearsal, err error) {
	if _, err := i.Connection.Exec(ctx, BeginInstallation); err != nil {
		return rehearsal, err
	}
	defer func() {
		_, rollbackErr := i.Connection.Exec(ctx, "ROLLBACK")
		err = cmp.Or(err, rollbackErr)
	}()
	i.isRehearsal = true
	isCreated, err := i.createTables(ctx)
	if err != nil {
		return rehearsal, err
	}
	if !isCreated {
		environment, err := i.compareEnvironment(ctx, nil, false)
		return Rehearsal{Differences: append(i.ListRefusals(), environment...)}, err
	}
	var hidesRows bool
	const hidesRowsQuery = "SELECT bool_or(row_security_active(name)) FROM unnest($1::text[]) name"
	if err := i.Connection.QueryRow(ctx, hidesRowsQuery, i.listTableNames()).Scan(&hidesRows); err != nil {
		return rehearsal, err
	}
	start, loads := time.Now(), loadSample != nil && !hidesRows && i.joinRefusals(PhaseTable) == nil
	if loads {
		if err := loadSample(); err != nil {
			return rehearsal, err
		}
	}
	for _, phase := range []Phase{PhaseIndexes, PhaseAccess, PhaseCutover} {
		if err := i.Apply(ctx, phase); err != nil {
			return rehearsal, err
		}
		if phase == PhaseIndexes && loads {
			rehearsal.LoadDuration = time.Since(start)
		}
	}
	rehearsal.Differences, err = i.Compare(ctx, true)
	if hidesRows {
		rehearsal.Differences = append(rehearsal.Differences, Difference{
			BlocksStart,
			"has row security that would reject the copy",
			"ALTER ROLE " + pgtable.Quote(i.Connection.Config().User) + " BYPASSRLS",
		})
	}
	return rehearsal, err
}
