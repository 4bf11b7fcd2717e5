package pgddl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// Installer brings the tables of one schema in line with a Blueprint. If the server refuses an object, the Installer
// records that and continues, so that one run finds every problem.
type Installer struct {
	Blueprint  *Blueprint
	Connection *pgx.Conn
	SchemaName string
	// SequenceRanges is indexed by pgtable.Column.Sequence. A sequence is created only with its range.
	SequenceRanges map[string]SequenceRange
	// KeepsPartitions is set on a write side, where dropping a partition would lose rows.
	KeepsPartitions bool
	// IsLoading means that the table is not complete yet, so nothing depends on the lag of its stream.
	IsLoading bool

	// isRehearsal means that SequenceRanges is arbitrary, because the source has no limits yet.
	isRehearsal bool
	refusals    []refusal
	// ownObjects is the last result of readTableObjects while isCaching. Whatever changes a table resets it.
	ownObjects []object
	isCaching  bool
	// replacedNames has the objects that DropObsoleteObjects has dropped, and that have a successor.
	replacedNames []string
}

// refusal is an object that the server did not create.
type refusal struct {
	*object
	cause *pgconn.PgError
}

// indexBuild is a CREATE INDEX statement, divided where CONCURRENTLY belongs.
type indexBuild struct{ Name, Table, Command, Arguments string }

// A sink's small table is indexed under a lock, which delays only its stream. A concurrent build reads the table twice,
// and waits for every older snapshot in its database.
const (
	// maxGroupBlockingBytes applies to any index of a group, which has hundreds of builds.
	maxGroupBlockingBytes = 16 << 20
	// maxLoadBlockingBytes applies to a B-tree at the end of the load. Such a build takes about a second at most.
	maxLoadBlockingBytes = 128 << 20
)

// getMaxBlockingBytes returns the size of the largest table on which build may block writes, or -1 for none.
func (i *Installer) getMaxBlockingBytes(build indexBuild) int {
	switch {
	case i.KeepsPartitions:
		return -1
	case i.IsLoading && strings.Contains(build.Arguments, " USING btree ("):
		return maxLoadBlockingBytes
	case len(i.Blueprint.Group) > 1:
		return maxGroupBlockingBytes
	}
	return -1
}

// indexStateQuery selects whether index $1 of one of the tables $2 is valid, and whether table $3 has at most $4 bytes.
const indexStateQuery = `SELECT (SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass($1)
	AND coalesce(pg_partition_root(indrelid), indrelid) = ANY($2::text[]::regclass[])),
	(pg_table_size(to_regclass($3)) <= $4::int8) IS TRUE`

func (i *Installer) getTableName(table *pgtable.Table) string {
	return pgtable.Quote(i.SchemaName, table.Name)
}

func (i *Installer) listTableNames() (names []string) {
	for _, table := range i.Blueprint.Group {
		names = append(names, i.getTableName(table.Table))
	}
	return names
}

func (i *Installer) resolveSchema(text string) string {
	return strings.ReplaceAll(text, schemaPlaceholder, pgtable.Quote(i.SchemaName))
}

func (i *Installer) isInTransaction() bool { return i.Connection.PgConn().TxStatus() != 'I' }

// CreateTable creates every table with the objects of PhaseTable. The caller has run BeginCreation.
func (i *Installer) CreateTable(ctx context.Context) error {
	if _, err := i.createTables(ctx); err != nil {
		return err
	}
	return i.joinRefusals(PhaseTable)
}

func (i *Installer) createTables(ctx context.Context) (isCreated bool, err error) {
	actual, err := readDatabase(ctx, i.Connection)
	if err != nil {
		return false, err
	}
	schemaObject := &object{Name: "the table's schema", Phase: PhaseTable}
	if err := i.attempt(ctx, schemaObject, i.buildSchemaStatement()); err != nil {
		return false, err
	}
	if err := i.applyObjects(ctx, PhaseTable, i.Blueprint.sharedObjects, i.readSharedObjects); err != nil {
		return false, err
	}
	collation, statements := i.Blueprint.database.planCollation(actual)
	refusalCount := len(i.refusals)
	for _, table := range i.Blueprint.Group {
		tableObject := &object{Name: "the table", Phase: PhaseTable}
		if len(i.Blueprint.Group) > 1 {
			tableObject.Name += " " + pgtable.Quote(table.Name)
		}
		err = i.attempt(ctx, tableObject, slices.Concat(statements, i.buildTableStatements(table, collation))...)
		if err != nil || len(i.refusals) > refusalCount {
			return false, err
		}
	}
	return true, i.applyObjects(ctx, PhaseTable, i.Blueprint.tableObjects, i.readTableObjects)
}

// Apply creates, replaces and drops the objects of a phase, on an existing table. Outside a transaction, PhaseIndexes
// does not block writes and continues an interrupted run, and every other phase is one transaction.
// A refused object is no error; ListRefusals returns it.
func (i *Installer) Apply(ctx context.Context, phase Phase) error {
	if phase != PhaseIndexes && !i.isInTransaction() {
		if err := i.beginPhase(ctx, phase); err != nil {
			return err
		}
		if err := i.limitLockWait(ctx, ""); err != nil {
			return err
		}
		if err := i.Apply(ctx, phase); err != nil {
			return err
		}
		_, err := i.Connection.Exec(ctx, "COMMIT")
		return err
	}
	if phase == PhaseTable {
		if err := i.createMissingSequences(ctx); err != nil {
			return err
		}
	}
	if err := i.applyObjects(ctx, phase, i.Blueprint.sharedObjects, i.readSharedObjects); err != nil {
		return err
	}
	if err := i.applyObjects(ctx, phase, i.Blueprint.tableObjects, i.readTableObjects); err != nil {
		return err
	}
	// Without a restrictive policy, a grant would show rows that the source hides.
	lacksPolicy := slices.ContainsFunc(
		i.refusals,
		func(r refusal) bool { return strings.HasPrefix(r.Address, "POLICY ") },
	)
	if phase != PhaseAccess || lacksPolicy {
		return nil
	}
	if err := i.dropObsoleteSharedObjects(ctx); err != nil {
		return err
	}
	if _, err := i.Connection.Exec(ctx, replacedRoutineRemoval); err != nil {
		return err
	}
	if err := i.revokeGrants(ctx); err != nil {
		return err
	}
	return i.grantPrivileges(ctx)
}

func (i *Installer) applyObjects(
	ctx context.Context, phase Phase, expected []object, read func(context.Context) ([]object, error),
) error {
	if len(expected) == 0 {
		return nil
	}
	actual, err := read(ctx)
	if err != nil {
		return err
	}
	for _, mismatch := range findMismatches(expected, actual) {
		subject := mismatch.getSubject()
		isKept := i.KeepsPartitions && mismatch.actual != nil && strings.HasPrefix(mismatch.actual.Address, "TABLE ")
		if isKept || subject.Phase != phase || !mismatch.isRepairable() {
			continue
		}
		if err := i.repairMismatch(ctx, mismatch); err != nil {
			return err
		}
	}
	return nil
}

func (i *Installer) repairMismatch(ctx context.Context, m mismatch) error {
	var statements []string
	if m.actual != nil && m.actual.Drop != "" {
		statements = append(statements, m.actual.Drop)
	}
	if m.actual != nil && m.expected != nil && strings.HasPrefix(m.expected.Address, "ROUTINE ") {
		statements = append(statements, buildRoutineRename(m.expected))
	}
	if m.expected != nil {
		builds, err := i.planIndexBuilds(ctx, m.expected.IndexBuilds, m.actual != nil)
		if err != nil {
			return err
		}
		statements = append(append(statements, builds...), strings.Join(m.expected.listStatements(), ";\n"))
	}
	return i.attempt(ctx, m.getSubject(), statements...)
}

// planIndexBuilds skips the indexes that an interrupted run completed, and drops the invalid one that it left.
func (i *Installer) planIndexBuilds(ctx context.Context, builds []indexBuild, isReplaced bool) ([]string, error) {
	var statements []string
	for _, build := range builds {
		if i.isInTransaction() {
			statements = append(statements, build.Command+" "+build.Arguments)
			continue
		}
		var isValid *bool
		var isSmall bool
		err := i.Connection.QueryRow(ctx, indexStateQuery, i.resolveSchema(build.Name), i.listTableNames(),
			i.resolveSchema(build.Table), i.getMaxBlockingBytes(build)).Scan(&isValid, &isSmall)
		if err != nil {
			return nil, err
		}
		if isValid != nil && !*isValid {
			statements = append(statements, "DROP INDEX CONCURRENTLY IF EXISTS "+build.Name)
		}
		mode := " CONCURRENTLY "
		if isSmall {
			mode = " "
		}
		if isReplaced || isValid == nil || !*isValid {
			statements = append(statements, build.Command+mode+build.Arguments)
		}
	}
	return statements, nil
}

// attempt runs the statements of an object. It returns only the errors that a retry could avoid.
func (i *Installer) attempt(ctx context.Context, subject *object, statements ...string) error {
	hasSavepoint := i.isInTransaction()
	i.ownObjects = nil
	if hasSavepoint {
		statements = []string{"SAVEPOINT object;\n" + strings.Join(statements, ";\n") + ";\nRELEASE object"}
	}
	for _, statement := range statements {
		if !hasSavepoint {
			if err := i.limitLockWait(ctx, statement); err != nil {
				return err
			}
		}
		_, err := i.Connection.Exec(ctx, i.resolveSchema(statement))
		if err == nil {
			continue
		}
		cause, isServerError := errors.AsType[*pgconn.PgError](err)
		if !isServerError || isTransient(cause) {
			return err
		}
		i.refusals = append(i.refusals, refusal{subject, cause})
		if hasSavepoint {
			_, err = i.Connection.Exec(ctx, "ROLLBACK TO object; RELEASE object")
			return err
		}
		break
	}
	return nil
}

// limitLockWait precedes a transaction, or a statement of PhaseIndexes. On a write side the application queues behind a
// request for a lock, unless that is of a concurrent build or a validation. Synchronize resets the setting.
func (i *Installer) limitLockWait(ctx context.Context, statement string) (err error) {
	switch {
	case !i.KeepsPartitions:
	case i.isInTransaction():
		_, err = i.Connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'")
	case strings.Contains(statement, " INDEX CONCURRENTLY ") || strings.Contains(statement, " VALIDATE CONSTRAINT "):
		_, err = i.Connection.Exec(ctx, "SET lock_timeout = 0")
	default:
		_, err = i.Connection.Exec(ctx, "SET lock_timeout = '200ms'")
	}
	return err
}

// isTransient reports a lost connection, a deadlock, a lack of resources, a cancellation or a lock timeout.
func isTransient(cause *pgconn.PgError) bool {
	return cause.SeverityUnlocalized != "ERROR" || cause.Code == "55P03" ||
		slices.Contains([]string{"08", "40", "53", "57"}, cause.Code[:2])
}

// joinRefusals returns an error for the refused objects of a phase that the table cannot do without.
func (i *Installer) joinRefusals(phase Phase) error {
	var errs []error
	for _, refused := range i.refusals {
		if refused.Phase == phase && (!refused.IsOptional || phase == PhaseIndexes) {
			errs = append(errs, fmt.Errorf("cannot create %s: %w", refused.Name, refused.cause))
		}
	}
	return errors.Join(errs...)
}

// Synchronize applies every phase before the cutover. It returns an error if an index cannot be built.
func (i *Installer) Synchronize(ctx context.Context) error {
	if err := i.Apply(ctx, PhaseTable); err != nil {
		return err
	}
	// A concurrent build waits for other transactions, and delays none of them.
	if _, err := i.Connection.Exec(ctx, "SET lock_timeout = 0"); err != nil {
		return err
	}
	err := i.Apply(ctx, PhaseIndexes)
	_, resetErr := i.Connection.Exec(ctx, "RESET lock_timeout")
	if err := errors.Join(err, resetErr, i.joinRefusals(PhaseIndexes)); err != nil {
		return err
	}
	return i.Apply(ctx, PhaseAccess)
}

// PrepareCutover applies PhaseCutover.
func (i *Installer) PrepareCutover(ctx context.Context) error {
	objects := slices.Concat(i.Blueprint.sharedObjects, i.Blueprint.tableObjects)
	if !slices.ContainsFunc(objects, func(candidate object) bool { return candidate.Phase == PhaseCutover }) {
		return nil
	}
	if err := i.Apply(ctx, PhaseCutover); err != nil {
		return err
	}
	return i.joinRefusals(PhaseCutover)
}

func (i *Installer) readSharedObjects(ctx context.Context) (objects []object, err error) {
	if len(i.Blueprint.sharedObjects) == 0 {
		return nil, nil
	}
	err = pgtable.WithPortableOutput(ctx, i.Connection, func() error {
		if objects, err = i.Blueprint.querySharedObjects(ctx, i.Connection, i.Blueprint.listReferences(i.SchemaName)); err != nil {
			return err
		}
		i.rewriteOwnObjects(objects)
		return i.alignExpressions(ctx, i.Blueprint.sharedObjects, objects)
	})
	return objects, err
}

func (i *Installer) readTableOIDs(ctx context.Context) (oids []uint32, err error) {
	err = i.Connection.QueryRow(ctx, "SELECT $1::text[]::regclass[]::oid[]", i.listTableNames()).Scan(&oids)
	return oids, err
}

// CacheObjects precedes the steps of an alteration, of which few change anything. Each would read the table's objects,
// which takes most of the time for which the streams wait. The Installer must not be used after that transaction.
func (i *Installer) CacheObjects() { i.isCaching = true }

func (i *Installer) readTableObjects(ctx context.Context) (objects []object, err error) {
	if i.ownObjects != nil {
		return i.ownObjects, nil
	}
	oids, err := i.readTableOIDs(ctx)
	if err != nil {
		return nil, err
	}
	err = pgtable.WithPortableOutput(ctx, i.Connection, func() error {
		if objects, err = i.Blueprint.queryTableObjects(ctx, i.Connection, oids, false); err != nil {
			return err
		}
		i.rewriteOwnObjects(objects)
		return i.alignExpressions(ctx, i.Blueprint.tableObjects, objects)
	})
	if i.isCaching && err == nil {
		i.ownObjects = objects
	}
	return objects, err
}
