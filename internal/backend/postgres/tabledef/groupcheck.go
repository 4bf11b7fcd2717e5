package tabledef

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/meta"
	"github.com/tablesplit/tablesplit/internal/protocol/failure"
)

// checkGroupTable returns what a table cannot have in a group. A missing shard key is left to package prepare.
func checkGroupTable(group pgddl.Group, number int) (problems []catalog.Problem) {
	table, name := group[number], group[number].QuotedName()
	addProblem := func(message, fix string) {
		problems = append(problems, catalog.Problem{IsBlocking: true, Message: "table " + name + " " + message, Fix: fix})
	}
	switch {
	case number > 0 && len(table.PrimaryKey) == 0:
		addProblem("has no primary key", "ALTER TABLE "+name+" ADD PRIMARY KEY (...)")
	case table.HasDeferrableKey():
		addProblem("has a deferrable primary key, which a table of a group cannot have", "make the primary key NOT DEFERRABLE")
	case table.IsReference() && table.PartitionKey != "":
		addProblem("is partitioned, which a reference table cannot be", "leave it out of the group, or make it a plain table")
	}
	own, main := table.FindColumn(table.ShardKey), group[0].FindColumn(group[0].ShardKey)
	if own != nil && main != nil && getKeyTextClass(own) != getKeyTextClass(main) {
		addProblem(fmt.Sprintf("has shard key %q of type %s, and %s has type %s", own.Name, own.SQLType, group[0].Name, main.SQLType),
			"give both one type, or name another column with --colocate TABLE:COLUMN")
	}
	for _, column := range table.Columns {
		for _, earlier := range group[:number].ListColocated() {
			if !table.IsReference() && column.Sequence != "" && slices.ContainsFunc(earlier.Columns, func(other pgtable.Column) bool {
				return other.Sequence == column.Sequence && other.SQLType != column.SQLType
			}) {
				addProblem(fmt.Sprintf("shares sequence %s with a column of another type in %s", column.Sequence, earlier.Name),
					"give both columns one type, or each a sequence of its own")
			}
		}
	}
	return problems
}

// getKeyTextClass returns the same text for two columns only if equal values have equal texts, and so one shard.
func getKeyTextClass(column *pgtable.Column) string {
	switch column.BaseOID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		return "integer"
	case pgtype.VarcharOID:
		return "text"
	case pgtype.NumericOID:
		return fmt.Sprint("numeric ", column.TypeModifier >= 0, column.GetScale())
	}
	return column.BaseType
}

// FindExampleRow returns the text of a row of query, or "" if it has none. A timeout of 0 means none.
// In a transaction, the caller has to roll the settings back.
func FindExampleRow(ctx context.Context, connection *pgx.Conn, query string, timeout time.Duration) (example string, err error) {
	// With a LIMIT, the planner would expect an early row and choose a nested loop.
	const statements = `SET LOCAL enable_seqscan = on; SET LOCAL statement_timeout = %d;
		WITH found AS MATERIALIZED (%s) SELECT ROW(found.*)::text FROM found LIMIT 1`
	results, err := connection.PgConn().Exec(ctx, fmt.Sprintf(statements, timeout.Milliseconds(), query)).ReadAll()
	if err != nil || len(results[2].Rows) == 0 {
		return "", err
	}
	return string(results[2].Rows[0][0]), nil
}

// CheckForeignKeyRows returns the problem of a foreign key that joins rows of different shard keys, or nil.
// query is a result of its BuildViolationQuery.
func CheckForeignKeyRows(
	ctx context.Context, connection *pgx.Conn, key pgddl.ForeignKey, query string, timeout time.Duration,
) (*catalog.Problem, error) {
	example, err := FindExampleRow(ctx, connection, query, timeout)
	if example == "" {
		return nil, err
	}
	return &catalog.Problem{IsBlocking: true,
		Message: fmt.Sprintf("%s joins rows with different shard keys, as for the value %.200s", key, example),
		Fix: "correct the rows, drop the foreign key, or make " + key.ParentRelation + " a reference table. " +
			"This query finds them: " + query}, nil
}

// ListForeignKeys returns the foreign keys within the group of s, which is installed and has a log.
func ListForeignKeys(ctx context.Context, s *meta.Store, connection *pgx.Conn) ([]pgddl.ForeignKey, error) {
	return pgtable.QueryStructs[pgddl.ForeignKey](ctx, connection, s.Expand("SELECT * FROM {meta}.list_foreign_keys()"))
}

// ValidateForeignKeys returns Refused if a foreign key of the source's group joins rows of different shard keys.
// isEnforced means that install_rules() has run, after which no write can add such rows, and a key is not scanned again.
func ValidateForeignKeys(ctx context.Context, s *meta.Store, isEnforced bool) error {
	if !s.Group.HasMembers() {
		return nil
	}
	return s.Pools.Connect(ctx, s.Pools.Sink, func(connection *pgx.Conn) error {
		keys, err := ListForeignKeys(ctx, s, connection)
		for _, key := range keys {
			if key.MayJoinShards() {
				err = errors.Join(err, validateForeignKey(ctx, s, connection, key, isEnforced))
			}
		}
		return err
	})
}

// IsForeignKeyValidated reports whether ValidateForeignKeys has passed key in s, which is installed.
func IsForeignKeyValidated(ctx context.Context, s *meta.Store, connection *pgx.Conn, key pgddl.ForeignKey) (bool, error) {
	return getValidationFlag(key).IsSet(ctx, s, connection)
}

func getValidationFlag(key pgddl.ForeignKey) meta.StoreFlag {
	return meta.StoreFlag(fmt.Sprint("validated foreign key ", key.OID, " ", key.Name))
}

func validateForeignKey(ctx context.Context, s *meta.Store, connection *pgx.Conn, key pgddl.ForeignKey, isEnforced bool) error {
	if isValidated, err := IsForeignKeyValidated(ctx, s, connection, key); isValidated || err != nil {
		return err
	}
	problem, err := CheckForeignKeyRows(ctx, connection, key, key.BuildViolationQuery(key.ChildRelation, key.ParentRelation), 0)
	if problem != nil {
		return failure.New(failure.Refused, "%s", problem)
	} else if err != nil || !isEnforced {
		return err
	}
	_, err = connection.Exec(ctx, s.Expand("INSERT INTO {meta}.flag VALUES ($1) ON CONFLICT DO NOTHING"), string(getValidationFlag(key)))
	return err
}
