// Package pgtable describes a PostgreSQL table, creates tables like it, and converts its rows
// between PostgreSQL's binary format and the cells of package schema.
package pgtable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/schema"
)

// ErrNotFound is wrapped by the error for a table that does not exist.
var ErrNotFound = errors.New("does not exist")

// Table is a table's definition in the catalog.
type Table struct {
	Schema, Name  string
	OID, ArrayOID uint32
	Columns       []Column
	// PrimaryKey is empty if the table has none.
	PrimaryKey []string
	// PrimaryKeyName is the name of its constraint, or empty for the default.
	PrimaryKeyName string
	// Checks are the definitions of the CHECK constraints.
	Checks  []string
	Indexes []Index
	// Types are the enums and domains that the columns use, enums first.
	Types []UserType
	// HasRowSecurity means that row-level security is enabled.
	HasRowSecurity bool
}

// Column is one column of a Table.
type Column struct {
	Name string
	// SQLType is the declared type with its modifier.
	SQLType      string
	TypeOID      uint32
	TypeModifier int32
	// BaseOID is TypeOID, or the base type of a domain.
	BaseOID                      uint32
	IsEnum, IsArray, HasBinaryIO bool
	IsNotNull                    bool
	// Collation is the quoted name of a collation other than the type's.
	Collation string
	// IsByteOrdered is false for a collation whose order is not that of the bytes.
	IsByteOrdered bool
	// Expression is the default, or the expression of a generated column.
	Expression string
	// Generated and Identity are pg_attribute.attgenerated and attidentity.
	Generated, Identity string
	// Sequence is the quoted name of the sequence that fills the column.
	Sequence          string
	SequenceIncrement int64
}

// Index is a secondary index.
type Index struct {
	Name     string
	IsUnique bool
	// Definition starts with the access method.
	Definition string
	// Deferrability is empty unless the index belongs to a UNIQUE constraint, and otherwise that constraint's DEFERRABLE clause.
	Deferrability string
}

// UserType is an enum or a domain, with the statement that creates it.
type UserType struct{ Schema, Name, Statement string }

// Quote returns a quoted identifier, qualified if it has several parts.
func Quote(parts ...string) string { return pgx.Identifier(parts).Sanitize() }

// QuoteLiteral returns a string constant that does not depend on standard_conforming_strings.
func QuoteLiteral(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// QuotedName returns the table's qualified name for SQL.
func (t *Table) QuotedName() string { return Quote(t.Schema, t.Name) }

// FindColumn returns the column with the given name, or nil.
func (t *Table) FindColumn(name string) *Column {
	if i := slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == name }); i >= 0 {
		return &t.Columns[i]
	}
	return nil
}

const columnsQuery = `
SELECT a.attname::text, format_type(a.atttypid, a.atttypmod), a.atttypid, greatest(a.atttypmod, t.typtypmod), b.oid,
  b.typtype = 'e', b.typcategory = 'A', b.typsend <> 0 AND b.typreceive <> 0, a.attnotnull,
  CASE WHEN a.attcollation <> t.typcollation THEN a.attcollation::regcollation::text ELSE '' END,
  a.attcollation = 0 OR c.collname IN ('C', 'POSIX') OR c.collname = 'default' AND
    (SELECT datlocprovider = 'c' AND datcollate IN ('C', 'POSIX') FROM pg_database WHERE datname = current_database()),
  coalesce(pg_get_expr(d.adbin, d.adrelid), ''), a.attgenerated::text, a.attidentity::text,
  coalesce(sequence, ''), coalesce((SELECT seqincrement FROM pg_sequence WHERE seqrelid = sequence::regclass), 0)
FROM pg_attribute a
JOIN pg_type t ON t.oid = a.atttypid
JOIN pg_type b ON b.oid = CASE WHEN t.typtype = 'd' THEN t.typbasetype ELSE t.oid END
LEFT JOIN pg_collation c ON c.oid = a.attcollation
LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum,
coalesce(CASE WHEN a.attidentity <> '' THEN pg_get_serial_sequence(a.attrelid::regclass::text, a.attname) END,
  (SELECT min(s.seqrelid::regclass::text) FROM pg_depend p JOIN pg_sequence s ON s.seqrelid = p.refobjid
    WHERE p.classid = 'pg_attrdef'::regclass AND p.objid = d.oid AND p.refclassid = 'pg_class'::regclass)) sequence
WHERE a.attrelid = $1 AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum`

const tableQuery = `
SELECT c.oid, t.typarray,
  ARRAY(SELECT a.attname::text FROM pg_constraint p, unnest(p.conkey) WITH ORDINALITY k(attnum, n), pg_attribute a
    WHERE p.conrelid = c.oid AND p.contype = 'p' AND a.attrelid = c.oid AND a.attnum = k.attnum ORDER BY k.n),
  coalesce((SELECT conname::text FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'), ''),
  ARRAY(SELECT format('CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)) FROM pg_constraint
    WHERE conrelid = c.oid AND contype = 'c' AND convalidated ORDER BY conname), c.relrowsecurity
FROM pg_class c JOIN pg_type t ON t.oid = c.reltype WHERE c.oid = to_regclass($1)`

const indexesQuery = `
SELECT c.relname::text, i.indisunique, substring(pg_get_indexdef(i.indexrelid) FROM ' USING (.*)$'),
  coalesce((SELECT CASE WHEN condeferred THEN 'INITIALLY DEFERRED' WHEN condeferrable THEN 'DEFERRABLE' ELSE 'NOT DEFERRABLE' END
    FROM pg_constraint WHERE conrelid = i.indrelid AND conindid = i.indexrelid AND contype = 'u'), '')
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
WHERE i.indrelid = $1 AND NOT i.indisprimary AND NOT i.indisexclusion AND i.indisvalid ORDER BY 1`

const typesQuery = `
WITH RECURSIVE used(oid) AS (
  SELECT atttypid FROM pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped
  UNION SELECT greatest(t.typelem, t.typbasetype) FROM used JOIN pg_type t USING (oid))
SELECT n.nspname::text, t.typname::text, CASE t.typtype
  WHEN 'e' THEN format('CREATE TYPE %s AS ENUM (%s)', t.oid::regtype,
    (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
  ELSE format('CREATE DOMAIN %s AS %s %s %s %s %s', t.oid::regtype, format_type(t.typbasetype, t.typtypmod), 'COLLATE ' || nullif(t.typcollation, 0)::regcollation,
    'DEFAULT ' || pg_get_expr(t.typdefaultbin, 0), CASE WHEN t.typnotnull THEN 'NOT NULL' END,
    (SELECT string_agg(pg_get_constraintdef(oid), ' ') FROM pg_constraint WHERE contypid = t.oid AND contype = 'c' AND convalidated)) END
FROM used JOIN pg_type t USING (oid) JOIN pg_namespace n ON n.oid = t.typnamespace
WHERE t.typtype IN ('e', 'd') ORDER BY t.typtype DESC, t.oid`

// Describe reads a table's definition. It may run within a transaction.
func Describe(ctx context.Context, connection *pgx.Conn, schemaName, name string) (*Table, error) {
	table := &Table{Schema: schemaName, Name: name}
	return table, WithPortableOutput(ctx, connection, func() error { return table.load(ctx, connection) })
}

// WithPortableOutput calls use with the settings under which the catalog functions return SQL that means the same in any session:
// every name outside pg_catalog is qualified, and every constant is exact and unambiguous.
func WithPortableOutput(ctx context.Context, connection *pgx.Conn, use func() error) error {
	_, err := connection.Exec(ctx, "SET search_path = pg_catalog; SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 3")
	if err != nil {
		return err
	}
	err = use()
	_, resetErr := connection.Exec(ctx, "RESET search_path; RESET DateStyle; RESET IntervalStyle; RESET TimeZone; RESET extra_float_digits")
	return cmp.Or(err, resetErr)
}

func (t *Table) load(ctx context.Context, connection *pgx.Conn) error {
	err := connection.QueryRow(ctx, tableQuery, t.QuotedName()).Scan(&t.OID, &t.ArrayOID, &t.PrimaryKey, &t.PrimaryKeyName, &t.Checks, &t.HasRowSecurity)
	if errors.Is(err, pgx.ErrNoRows) {
		err = fmt.Errorf("table %s %w", t.QuotedName(), ErrNotFound)
	}
	if err == nil {
		t.Columns, err = QueryStructs[Column](ctx, connection, columnsQuery, t.OID)
	}
	if err == nil {
		t.Indexes, err = QueryStructs[Index](ctx, connection, indexesQuery, t.OID)
	}
	if err == nil {
		t.Types, err = QueryStructs[UserType](ctx, connection, typesQuery, t.OID)
	}
	return err
}

// QueryStructs returns a query's rows, with the columns in the order of T's fields.
func QueryStructs[T any](ctx context.Context, connection *pgx.Conn, query string, arguments ...any) ([]T, error) {
	rows, _ := connection.Query(ctx, query, arguments...) // CollectRows returns the error.
	return pgx.CollectRows(rows, pgx.RowToStructByPos[T])
}

// DeriveDefinition returns the table as a schema without search modes. Generated columns are left out, as every
// table computes its own. The key is the primary key, followed by shardKey if the primary key lacks it.
func (t *Table) DeriveDefinition(shardKey string) schema.Definition {
	definition := schema.Definition{Table: t.Name, PrimaryKey: slices.Clone(t.PrimaryKey), ShardKey: shardKey}
	if !slices.Contains(t.PrimaryKey, shardKey) {
		definition.PrimaryKey = append(definition.PrimaryKey, shardKey)
	}
	for i := range t.Columns {
		if column := &t.Columns[i]; column.Generated == "" {
			definition.Columns = append(definition.Columns, schema.Column{Name: column.Name, Type: column.GetCellType()})
		}
	}
	return definition
}

var sqlTypes = map[schema.Type]string{
	schema.Int64: "bigint", schema.String: "text", schema.UUID: "uuid", schema.Decimal: "numeric", schema.Float64: "double precision",
	schema.Bool: "boolean", schema.Timestamp: "timestamptz", schema.Date: "date", schema.Bytes: "bytea", schema.JSON: "json",
}

// FromDefinition returns a table for a schema, with the fields that BuildCreateStatements uses.
func FromDefinition(definition schema.Definition) *Table {
	table := &Table{Name: definition.Table, PrimaryKey: definition.PrimaryKey}
	for _, column := range definition.Columns {
		created := Column{Name: column.Name, SQLType: sqlTypes[column.Type], IsByteOrdered: true}
		if column.Type == schema.String && slices.Contains(definition.PrimaryKey, column.Name) {
			created.Collation = `"C"`
		}
		table.Columns = append(table.Columns, created)
	}
	return table
}
