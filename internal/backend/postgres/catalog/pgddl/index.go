package pgddl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// indexedTable is a table that an IndexStatement builds an index on.
type indexedTable struct {
	SchemaName, Name string
	IsRoot, IsLeaf   bool
}

// Build creates the index without blocking writes, unless it exists. It continues an interrupted call. A partitioned
// table cannot be indexed concurrently, so its partitions come first, and its own index then adopts theirs.
func (s IndexStatement) Build(ctx context.Context, connection *pgx.Conn) error {
	tables, err := pgtable.QueryStructs[indexedTable](ctx, connection, `
		SELECT nspname::text AS schema_name, relname::text AS name, c.oid = root AS is_root, relkind <> 'p' AS is_leaf
		FROM CAST($1::text AS regclass) root, pg_class c JOIN pg_namespace n ON n.oid = relnamespace
		WHERE c.oid IN (SELECT root UNION SELECT relid FROM `+pgtable.BuildPartitionTree("root")+` WHERE isleaf)
		ORDER BY is_root`, s.Table)
	for i := 0; i < len(tables) && err == nil; i++ {
		err = s.buildOn(ctx, connection, tables[i])
	}
	return err
}

func (s IndexStatement) buildOn(ctx context.Context, connection *pgx.Conn, table indexedTable) error {
	// The server would give an unnamed index another name in each attempt.
	prefix := strings.ToValidUTF8(table.Name[:min(len(table.Name), 48)], "")
	name := pgtable.Quote(fmt.Sprintf("%s_%08x_idx", prefix, crc32.ChecksumIEEE(fmt.Append(nil, s, table.Name))))
	if table.IsRoot {
		name = cmp.Or(s.Name, name)
	}
	arguments := " IF NOT EXISTS " + name + " ON " + pgtable.Quote(table.SchemaName, table.Name) + s.Definition
	qualifiedName := pgtable.Quote(table.SchemaName) + "." + name
	var isNameFree bool
	if err := connection.QueryRow(ctx, `SELECT to_regclass($1) IS NULL OR EXISTS (SELECT FROM pg_index
		WHERE indexrelid = to_regclass($1) AND indrelid = to_regclass($2) AND (indisunique >= $3 OR NOT indisvalid))`,
		qualifiedName, pgtable.Quote(table.SchemaName, table.Name), s.IsUnique()).Scan(&isNameFree); !isNameFree {
		return cmp.Or(err, fmt.Errorf("relation %s already exists, and is not such an index", qualifiedName))
	}
	if !table.IsLeaf {
		_, err := connection.Exec(ctx, "SET LOCAL lock_timeout = '200ms'; "+s.Command+arguments)
		return err
	}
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

// PredictGlobalConstraints returns the index, if it would be a GlobalConstraint of table. It builds the index on an empty
// copy of table, within a savepoint of the caller's transaction that it rolls back.
func (s IndexStatement) PredictGlobalConstraints(
	ctx context.Context, connection *pgx.Conn, table *pgtable.Table, shardKey string,
) ([]GlobalConstraint, error) {
	if !s.IsUnique() {
		return nil, nil
	}
	type relation struct{ Name, QualifiedName string }
	indexed, err := pgtable.QueryStructs[relation](ctx, connection, relationsClause+
		"SELECT relname::text, format('%s.%I', relnamespace::regnamespace, relname) FROM relation WHERE oid = to_regclass($2)", table.OID, s.Table)
	if len(indexed) == 0 {
		return nil, err
	}
	const schemaName = "tablesplit_index_rehearsal"
	// The copy has the name of the original, because the index's expressions can refer to that.
	copyName := pgtable.Quote(schemaName, indexed[0].Name)
	const rollBack = "ROLLBACK TO rehearsal; RELEASE rehearsal"
	_, err = connection.Exec(ctx, fmt.Sprintf(`SAVEPOINT rehearsal; CREATE SCHEMA %s;
		CREATE TABLE %[2]s (LIKE %[3]s INCLUDING DEFAULTS INCLUDING IDENTITY); %[4]s %[5]s ON %[2]s%[6]s`,
		schemaName, copyName, table.QuotedName(), s.Command, s.Name, s.Definition))
	if err != nil {
		// The predicate may name the table's schema, or an enum value that is not committed yet. It does not affect the
		// result. An index that fails without it too is left to Build, and to the check that follows that.
		withoutPredicate := s.removePredicate()
		if _, err := connection.Exec(ctx, rollBack); err != nil || withoutPredicate == s {
			return nil, err
		}
		return withoutPredicate.PredictGlobalConstraints(ctx, connection, table, shardKey)
	}
	emptyCopy, err := pgtable.Describe(ctx, connection, schemaName, indexed[0].Name)
	if err != nil {
		return nil, err
	}
	constraints, err := ListGlobalConstraints(ctx, connection, emptyCopy, shardKey)
	for i := range constraints {
		constraints[i].Table = indexed[0].QualifiedName
	}
	if err == nil {
		_, err = connection.Exec(ctx, "ROLLBACK TO rehearsal; RELEASE rehearsal")
	}
	return constraints, err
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
