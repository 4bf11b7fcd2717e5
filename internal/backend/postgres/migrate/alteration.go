package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// alteration is the transaction that migrates one table.
type alteration struct {
	store       *meta.Store
	connection  *pgx.Conn
	isInstalled bool
	// wasAltered means that someone else has altered the table since its definition was accepted.
	wasAltered, hasRunScript bool
	// isCutOver means that the table is the source's, and that a shard is a write side.
	isCutOver bool
	// isClients means that the transaction is a ClientTransaction, and mayContinue that more statements may follow in it.
	isClients, mayContinue bool
	// ownRole is tablesplit's role, if the connection has a client's.
	ownRole string
	// hasReadRows means that the user's statements have read a co-located table. hasChangedObjects is a client's Effect.
	hasReadRows, hasChangedObjects bool
}

func (a *alteration) begin(ctx context.Context, checkCurrent checkFunc) error {
	if _, err := a.connection.Exec(ctx, pgddl.BeginInstallation); err != nil {
		return err
	}
	return a.readState(ctx, checkCurrent)
}

// readState follows the lock of a transaction.
func (a *alteration) readState(ctx context.Context, checkCurrent checkFunc) (err error) {
	if err := checkCurrent(ctx); err != nil {
		return err
	}
	if a.isInstalled, err = a.store.Catalog.IsInstalled(ctx, a.connection); !a.isInstalled {
		return err
	}
	return a.connection.QueryRow(ctx, a.store.Expand("SELECT {meta}.find_alteration() IS NOT NULL")).Scan(&a.wasAltered)
}

func (a *alteration) describeTable(ctx context.Context) (*pgtable.Table, map[string]string, error) {
	table, err := pgtable.Describe(
		ctx,
		a.connection,
		a.store.Options.SchemaName,
		a.store.Options.Schema.Definition().Table,
	)
	if err != nil {
		return nil, nil, err
	}
	missingValues, err := a.readMissingValues(ctx, 0, table)
	return table, missingValues, err
}

// readMissingValues is meta.Store.ReadMissingValues, also for a store that is not installed.
func (a *alteration) readMissingValues(ctx context.Context, number int, table *pgtable.Table) (map[string]string, error) {
	if !a.isInstalled {
		return table.ReadMissingValues(ctx, a.connection)
	}
	return a.store.ReadMissingValues(ctx, a.connection, number, table)
}

// findRowAlteration returns how the values in the columns of known and in names may have changed without a log record,
// or "".
func (a *alteration) findRowAlteration(ctx context.Context, known *schema.Schema, names ...string) (description string, err error) {
	for _, column := range known.Definition().Columns {
		names = append(names, column.Name)
	}
	if a.isInstalled {
		query := a.store.Expand("SELECT coalesce({meta}.find_row_alteration(root, $1), '') FROM {meta}.list_tables() " +
			"WHERE table_number = 0")
		err = a.connection.QueryRow(ctx, query, names).Scan(&description)
	}
	return description, err
}

func (a *alteration) planMigration(
	ctx context.Context,
	current *schema.Schema,
) (migration schema.Migration, err error) {
	table, missingValues, err := a.describeTable(ctx)
	if err != nil {
		return migration, err
	}
	// The copies would take a plain column that replaces a generated one for DROP EXPRESSION, and keep their values.
	var plainNames []string
	for _, column := range table.Columns {
		if column.Generated == "" {
			plainNames = append(plainNames, column.Name)
		}
	}
	if description, err := a.findRowAlteration(ctx, current, plainNames...); err != nil {
		return migration, err
	} else if description != "" {
		return migration, fmt.Errorf(
			"table %s %s, and a migration cannot change existing values",
			table.QuotedName(),
			description,
		)
	}
	if !a.mayContinue {
		check := tabledef.TableCheck{Store: a.store, Connection: a.connection, AcceptsUnvalidated: true, Role: a.ownRole}
		if err := check.RequireNoProblem(ctx); err != nil {
			return migration, err
		}
	}
	if migration, err = table.PlanMigration(current, missingValues); err != nil {
		return migration, err
	}
	var addedNames []string
	for _, added := range migration.Added {
		addedNames = append(addedNames, added.Name)
		// The log identifies a column by its name, and may still have values of the dropped one.
		if slices.ContainsFunc(current.Columns(), func(column schema.Column) bool { return column.Name == added.Name }) {
			return migration, fmt.Errorf("a migration has dropped a column %q: give the new one another name", added.Name)
		}
		// A process that still has the old columns notices the change by their count.
		if a.hasRunScript && len(migration.Dropped) > 0 {
			return migration, errors.New("the SQL both adds and drops columns: run it as two migrations")
		}
	}
	if err := a.requireKnownSequences(ctx, pgddl.NewGroupTable(table, current.Definition().ShardKey), addedNames); err != nil {
		return migration, err
	}
	next, err := current.ApplyMigration(migration)
	if err != nil {
		return migration, err
	}
	mapping, err := pgtable.NewMapping(table, next)
	if err == nil && !mapping.HasSQLShardKey() {
		err = errors.New("the shard key cannot have a type whose equal values have several texts")
	}
	return migration, err
}

// requireKnownSequences refuses a new use of a sequence, because the shards get their ranges only with their tables.
func (a *alteration) requireKnownSequences(ctx context.Context, table pgddl.GroupTable, addedNames []string) error {
	if !a.isInstalled || table.IsReference() {
		return nil
	}
	sequences, err := pgddl.ReadSequences(ctx, a.connection, table.Table)
	for _, column := range table.Columns {
		isAdded := slices.Contains(addedNames, column.Name)
		// A split of an earlier release has not divided a sequence that no default calls.
		hasDefault := column.Expression != "" || column.Identity != ""
		if slices.ContainsFunc(sequences, func(sequence pgddl.Sequence) bool {
			return sequence.Column.Sequence == column.Sequence && (isAdded || hasDefault && sequence.Maximum != sequence.GetLimit())
		}) {
			return fmt.Errorf("column %q uses sequence %s, which a migration cannot divide among the shards: "+
				"leave out or drop that default", column.Name, column.Sequence)
		}
	}
	return err
}

func (a *alteration) commit(ctx context.Context, droppedNames []string) error {
	batch := &pgx.Batch{}
	if a.isInstalled && a.store.HasLog() {
		// With an identity that no longer fits the table, the server would refuse every update and delete.
		batch.Queue(a.store.Expand("SELECT {meta}.widen_replica_identity(), {meta}.refresh_rules()"))
	}
	if a.isInstalled {
		batch.Queue(a.store.Expand("SELECT {meta}.accept_migration($1)"), droppedNames)
	}
	batch.Queue("COMMIT")
	return a.connection.SendBatch(ctx, batch).Close()
}
