package pgddl

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// indexedTable is a table that an IndexStatement builds an index on.
type indexedTable struct {
	SchemaName, Name string
	IsRoot, IsLeaf   bool
}

func (t indexedTable) quoteName() string { return pgtable.Quote(t.SchemaName, t.Name) }

// Build creates the index without blocking writes, unless it exists. It continues an interrupted call. A partitioned
// table cannot be indexed concurrently, so its partitions come first, and its own index then adopts theirs.
func (s IndexStatement) Build(ctx context.Context, connection *pgx.Conn) error {
	return s.withSettings(ctx, connection, func() error {
		tables, err := s.listUnindexedTables(ctx, connection)
		for i := 0; i < len(tables) && err == nil; i++ {
			err = s.buildOn(ctx, connection, tables[i])
		}
		return err
	})
}

// listUnindexedTables returns the leaves of the index's table and then that table, or none if the index exists.
// It returns an error if another relation has the index's name.
func (s IndexStatement) listUnindexedTables(ctx context.Context, connection *pgx.Conn) ([]indexedTable, error) {
	tables, err := pgtable.QueryStructs[indexedTable](ctx, connection, `
		SELECT nspname::text AS schema_name, relname::text AS name, c.oid = root AS is_root, relkind <> 'p' AS is_leaf
		FROM CAST($1::text AS regclass) root, pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE c.oid IN (SELECT root UNION SELECT relid FROM `+pgtable.BuildPartitionTree("root")+` WHERE isleaf)
		ORDER BY is_root`, s.Table)
	if err != nil || s.Name == "" {
		return tables, err
	}
	if exists, err := s.checkExistence(ctx, connection, tables[len(tables)-1]); err != nil || exists {
		return nil, err
	}
	return tables, nil
}

// indexDefinitionQuery selects the definition of index $1 without its name and table.
const indexDefinitionQuery = `SELECT indisunique || substring(pg_get_indexdef(indexrelid) FROM ' USING .*$')
	FROM pg_index WHERE indexrelid = to_regclass($1)`

// checkExistence reports whether table has the named index, as after an earlier attempt of the same migration.
// Only IF NOT EXISTS accepts another definition, and not even that a missing uniqueness.
func (s IndexStatement) checkExistence(ctx context.Context, connection *pgx.Conn, table indexedTable) (bool, error) {
	name := pgtable.Quote(table.SchemaName) + "." + s.Name
	var isTaken, isOnTable, isValid, isUnique bool
	err := connection.QueryRow(ctx,
		`SELECT name IS NOT NULL, indrelid IS NOT NULL, indisvalid IS TRUE, indisunique IS TRUE
		FROM to_regclass($1) name LEFT JOIN pg_index ON indexrelid = name AND indrelid = to_regclass($2)`,
		name, table.quoteName()).Scan(&isTaken, &isOnTable, &isValid, &isUnique)
	if err != nil || !isTaken || isOnTable && !isValid && table.IsLeaf {
		return false, err
	}
	conflict := fmt.Errorf("relation %s already exists, and is not such an index", name)
	if !isValid || s.IsUnique() && !isUnique {
		return false, conflict
	}
	if s.IsConditional {
		return true, nil
	}
	var actual, expected string
	if err := connection.QueryRow(ctx, indexDefinitionQuery, name).Scan(&actual); err != nil {
		return false, err
	}
	err = withScratchSchema(ctx, connection, func(schemaName string) error {
		if err := s.buildOnEmptyCopy(ctx, connection, table, schemaName); err != nil {
			return fmt.Errorf("%w: %w", conflict, err)
		}
		return connection.QueryRow(ctx, indexDefinitionQuery, schemaName+"."+s.Name).Scan(&expected)
	})
	if err == nil && actual != expected {
		return false, conflict
	}
	return err == nil, err
}

// buildOnEmptyCopy creates the index on a copy of table in schemaName. The copy has the name of the original, because
// the index's expressions can refer to that.
func (s IndexStatement) buildOnEmptyCopy(
	ctx context.Context, connection *pgx.Conn, table indexedTable, schemaName string,
) error {
	_, err := connection.Exec(ctx, fmt.Sprintf(
		"CREATE TABLE %[1]s (LIKE %[2]s INCLUDING DEFAULTS INCLUDING IDENTITY); %[3]s %[4]s ON %[1]s%[5]s",
		pgtable.Quote(schemaName, table.Name), table.quoteName(), s.Command, s.Name, s.Definition))
	return err
}

func (s IndexStatement) buildOn(ctx context.Context, connection *pgx.Conn, table indexedTable) error {
	name, condition := s.Name, " "
	if name == "" || !table.IsRoot {
		// The server would choose another name in each attempt. This one identifies the statement.
		prefix := strings.ToValidUTF8(table.Name[:min(len(table.Name), 48)], "")
		name = pgtable.Quote(fmt.Sprintf("%s_%08x_idx", prefix, crc32.ChecksumIEEE(fmt.Append(nil, s, table.Name))))
		condition = " IF NOT EXISTS "
	}
	arguments := condition + name + " ON " + table.quoteName() + s.Definition
	if !table.IsLeaf {
		_, err := connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; "+s.Command+arguments)
		return err
	}
	qualifiedName := pgtable.Quote(table.SchemaName) + "." + name
	if err := dropIfInvalid(ctx, connection, qualifiedName); err != nil {
		return err
	}
	if _, err := connection.Exec(ctx, s.Command+" CONCURRENTLY"+arguments); err != nil {
		return errors.Join(err, dropIfInvalid(ctx, connection, qualifiedName))
	}
	return nil
}

// dropIfInvalid drops what a failed build has left, which would slow every write and may reject some.
func dropIfInvalid(ctx context.Context, connection *pgx.Conn, name string) error {
	var isInvalid bool
	const query = "SELECT EXISTS (SELECT FROM pg_index WHERE indexrelid = to_regclass($1) AND NOT indisvalid)"
	err := connection.QueryRow(ctx, query, name).Scan(&isInvalid)
	if isInvalid {
		_, err = connection.Exec(ctx, "DROP INDEX CONCURRENTLY "+name)
	}
	return err
}

// PredictGlobalConstraints returns the index, if it would be a GlobalConstraint of group. It changes nothing.
func (s IndexStatement) PredictGlobalConstraints(
	ctx context.Context, connection *pgx.Conn, group Group,
) (constraints []GlobalConstraint, err error) {
	if !s.IsUnique() {
		return nil, nil
	}
	err = s.withSettings(ctx, connection, func() error {
		for _, table := range group.ListColocated() {
			if constraints, err = s.rehearseConstraints(ctx, connection, group, table); err != nil || len(constraints) > 0 {
				return err
			}
		}
		return nil
	})
	return constraints, err
}

func (s IndexStatement) rehearseConstraints(
	ctx context.Context, connection *pgx.Conn, group Group, table GroupTable,
) (constraints []GlobalConstraint, err error) {
	var indexed indexedTable
	var qualifiedName string
	err = connection.QueryRow(ctx,
		relationsClause+`SELECT nspname::text, relname::text, format('%I.%I', nspname, relname)
		FROM relation r JOIN pg_namespace n ON n.oid = relnamespace WHERE r.oid = to_regclass($2)`, table.OID, s.Table).
		Scan(&indexed.SchemaName, &indexed.Name, &qualifiedName)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var buildErr error
	err = withScratchSchema(ctx, connection, func(schemaName string) error {
		if buildErr = s.buildOnEmptyCopy(ctx, connection, indexed, schemaName); buildErr != nil {
			return nil
		}
		emptyCopy, err := pgtable.Describe(ctx, connection, schemaName, indexed.Name)
		if err != nil {
			return err
		}
		constraints, err = group.listGlobalIndexes(ctx, connection, table, emptyCopy)
		return err
	})
	// The predicate may name the table's schema, or an enum value that is not committed yet. It does not affect the
	// result. An index that fails without it too is left to Build, and to the check that follows that.
	withoutPredicate := s.removePredicate()
	if err == nil && buildErr != nil && withoutPredicate.Definition != s.Definition {
		return withoutPredicate.rehearseConstraints(ctx, connection, group, table)
	}
	for i := range constraints {
		constraints[i].Table = qualifiedName
	}
	return constraints, err
}

// listGlobalIndexes returns the indexes of emptyCopy that would be GlobalConstraints of table, which has foreign keys.
func (g Group) listGlobalIndexes(
	ctx context.Context, connection *pgx.Conn, table GroupTable, emptyCopy *pgtable.Table,
) (constraints []GlobalConstraint, err error) {
	err = pgtable.WithPortableOutput(ctx, connection, func() error {
		constraints, err = g.queryTableConstraints(ctx, connection, table, emptyCopy.OID)
		return err
	})
	return slices.DeleteFunc(constraints, func(c GlobalConstraint) bool { return c.IsForeignKey }), err
}

func (s IndexStatement) removePredicate() IndexStatement {
	for offset := 0; offset < len(s.Definition); {
		token, err := readToken(s.Definition[offset:])
		if err != nil || strings.EqualFold(token, "WHERE") {
			s.Definition = s.Definition[:offset]
		}
		offset += len(token)
	}
	return s
}
