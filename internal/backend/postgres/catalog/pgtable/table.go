// Package pgtable describes the columns of a PostgreSQL table, builds the SQL that finds its rows, and converts them
// between PostgreSQL's formats and the cells of package schema.
package pgtable

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/table/schema"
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
	// HasLeafKeys means that only the partitions have primary keys, from which PrimaryKey is derived.
	HasLeafKeys bool
	// PrimaryKeyConstraint is its clause in CREATE TABLE, or empty for one with the default name and options.
	PrimaryKeyConstraint string
	// PartitionKey follows PARTITION BY, and is empty for a plain table.
	PartitionKey string
	// IndexDefinitions has each valid index, from its access method on.
	IndexDefinitions []string
	// Encoding is the database's.
	Encoding string
	Owner    string
	// HasMoney means that a column contains the type money.
	HasMoney bool
}

// Column is one column of a Table.
type Column struct {
	Name string
	// SQLType is the declared type with its modifier.
	SQLType      string
	TypeOID      uint32
	TypeModifier int32
	// BaseOID is TypeOID, or the type under all its domains. BaseType is its name without a modifier.
	BaseOID  uint32
	BaseType string
	// OperatorSchema is the quoted schema of the type's operators.
	OperatorSchema string
	// LowerBoundOperator and UpperBoundOperator are the names of >= and <= in the type's B-tree operator class.
	LowerBoundOperator, UpperBoundOperator string
	// HasArrayType means that the type has an array type, and is not itself in the category of arrays.
	HasArrayType    bool
	IsEnum, IsArray bool
	// ElementOID and Delimiter describe the elements of an array.
	ElementOID uint32
	Delimiter  string
	// HasBinaryIO means that another database accepts the binary format of every value.
	HasBinaryIO bool
	// LossyType is the name of a type within the column whose output omits a part of some values, or empty.
	LossyType string
	// HasExtensionEquality means that the column's base type is not built in, and has a default equality operator.
	HasExtensionEquality bool
	// IsNotNull is false for a constraint that is NOT VALID.
	IsNotNull bool
	// HasNotNullDomain means that NULL is no value of the column's type.
	HasNotNullDomain bool
	// HasUnvalidatedDomain means that the column's domain has a NOT VALID constraint, which stored values may violate.
	HasUnvalidatedDomain bool
	// Collation is the quoted name of a collation other than that of the type or of its base type.
	Collation string
	// HasDefaultCollation means that the column compares as its database does.
	HasDefaultCollation bool
	// IsByteOrdered is false for a collation whose order is not that of the bytes.
	IsByteOrdered bool
	// IsDeterministic is false for a collation under which different bytes can be equal.
	IsDeterministic bool
	// Expression is the default, or the expression of a generated column.
	Expression string
	// Generated and Identity are pg_attribute.attgenerated and attidentity.
	Generated, Identity string
	// Sequence is the quoted name of the sequence that fills the column.
	Sequence string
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

//go:embed columns.sql
var columnsQuery string

//go:embed leaf_key.sql
var leafKeyQuery string

const tableQuery = `
SELECT c.oid, t.typarray,
  ARRAY(SELECT attname::text FROM unnest(p.conkey) WITH ORDINALITY k(attnum, n) JOIN pg_attribute USING (attnum)
    WHERE attrelid = c.oid ORDER BY k.n),
  coalesce('CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(p.oid), ''),
  coalesce(pg_get_partkeydef(c.oid), ''),
  ARRAY(SELECT substring(pg_get_indexdef(indexrelid) FROM ' USING (.*)$') FROM pg_index
    WHERE indrelid = c.oid AND indisvalid),
  current_setting('server_encoding'), pg_get_userbyid(relowner)::text, 'money'::regtype IN (SELECT type FROM used)
FROM pg_class c JOIN pg_type t ON t.oid = c.reltype LEFT JOIN pg_constraint p ON conrelid = c.oid AND contype = 'p'
WHERE c.oid = to_regclass($1)`

// BuildUsedTypes returns a WITH clause for used(column_name, type, is_field): every type that the values of a table
// contain, through domains, arrays, ranges and composites. is_field is true within a composite.
func BuildUsedTypes(tableOID string) string {
	return `WITH RECURSIVE used(column_name, type, is_field) AS (
  SELECT attname, atttypid, false FROM pg_attribute WHERE attrelid = ` + tableOID + ` AND attnum > 0
    AND NOT attisdropped
  UNION SELECT column_name, part.type, used.is_field OR part.is_field FROM used
    JOIN pg_type t ON t.oid = type, LATERAL (
    SELECT greatest(typelem, typbasetype), false
    UNION ALL SELECT rngsubtype, false FROM pg_range WHERE typtype IN ('r', 'm') AND t.oid IN (rngtypid, rngmultitypid)
    UNION ALL SELECT atttypid, true FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
  ) part(type, is_field) WHERE part.type <> 0) `
}

// Describe reads a table's definition. It may run within a transaction.
func Describe(ctx context.Context, connection *pgx.Conn, schemaName, name string) (*Table, error) {
	table := &Table{Schema: schemaName, Name: name}
	return table, WithPortableOutput(ctx, connection, func() error { return table.load(ctx, connection) })
}

func (t *Table) load(ctx context.Context, connection *pgx.Conn) error {
	err := connection.QueryRow(ctx, BuildUsedTypes("to_regclass($1)")+tableQuery, t.QuotedName()).
		Scan(&t.OID, &t.ArrayOID,
			&t.PrimaryKey, &t.PrimaryKeyConstraint, &t.PartitionKey, &t.IndexDefinitions,
			&t.Encoding, &t.Owner, &t.HasMoney)
	if errors.Is(err, pgx.ErrNoRows) {
		err = fmt.Errorf("table %s %w", t.QuotedName(), ErrNotFound)
	}
	t.HasLeafKeys = len(t.PrimaryKey) == 0 && t.PartitionKey != ""
	if err == nil && t.HasLeafKeys {
		query := strings.Replace(leafKeyQuery, "{partition_tree}", BuildPartitionTree("$1::oid"), 1)
		err = connection.QueryRow(ctx, query, t.OID).Scan(&t.PrimaryKey)
	}
	if err == nil {
		t.Columns, err = QueryStructs[Column](ctx, connection, BuildUsedTypes("$1")+columnsQuery, t.OID)
	}
	return err
}

// BuildComputedColumns returns a select list of every column, in which a generated one is computed from the others.
func (t *Table) BuildComputedColumns() string {
	items := make([]string, len(t.Columns))
	for i, column := range t.Columns {
		if items[i] = Quote(column.Name); column.Generated != "" {
			items[i] = fmt.Sprintf("(%s)::%s AS %s", column.Expression, column.SQLType, items[i])
		}
	}
	return strings.Join(items, ", ")
}

// DeriveDefinition returns the table as a schema without search modes. The key is the primary key, followed by shardKey
// if the primary key lacks it. Generated columns outside the key are left out, as every table computes its own.
func (t *Table) DeriveDefinition(shardKey string) schema.Definition {
	definition := schema.Definition{Table: t.Name, PrimaryKey: slices.Clone(t.PrimaryKey), ShardKey: shardKey}
	if !slices.Contains(t.PrimaryKey, shardKey) {
		definition.PrimaryKey = append(definition.PrimaryKey, shardKey)
	}
	for _, column := range t.Columns {
		if isKey := slices.Contains(definition.PrimaryKey, column.Name); isKey || column.Generated == "" {
			definition.Columns = append(
				definition.Columns,
				schema.Column{Name: column.Name, Type: column.GetCellType(isKey)},
			)
		}
	}
	return definition
}

var sqlTypes = map[schema.Type]string{
	schema.Int64: "bigint", schema.String: "text", schema.UUID: "uuid", schema.Decimal: "numeric",
	schema.Float64: "double precision", schema.Bool: "boolean", schema.Timestamp: "timestamptz", schema.Date: "date",
	schema.Bytes: "bytea", schema.JSON: "json",
}

// FromDefinition returns a table for a schema, with the fields that CREATE TABLE needs.
func FromDefinition(definition schema.Definition) *Table {
	table := &Table{Name: definition.Table, PrimaryKey: definition.PrimaryKey}
	for _, column := range definition.Columns {
		created := Column{Name: column.Name, SQLType: sqlTypes[column.Type]}
		if column.Type == schema.String && slices.Contains(definition.PrimaryKey, column.Name) {
			created.Collation = `"C"`
		}
		table.Columns = append(table.Columns, created)
	}
	return table
}

// ValidateColumnName returns an error unless a PostgreSQL table can have a column with that name.
func ValidateColumnName(name string) error {
	const maxNameBytes = 63
	if len(name) > maxNameBytes {
		return fmt.Errorf("the name %q has %d bytes, and PostgreSQL's limit is %d", name, len(name), maxNameBytes)
	} else if slices.Contains([]string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}, name) {
		return fmt.Errorf("%q is the name of a system column of PostgreSQL", name)
	}
	return nil
}
