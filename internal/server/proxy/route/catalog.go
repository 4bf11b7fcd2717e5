package route

// ValueType is a family of column types whose values have one canonical text.
type ValueType uint8

// The values of ValueType. A shard key is never of OtherType.
const (
	OtherType ValueType = iota
	IntegerType
	TextType
	UUIDType
)

// Column is a column of a co-located or reference table.
type Column struct {
	Name string
	// Type is OtherType for text with a nondeterministic collation.
	Type ValueType
	// TypeOID is the source's OID of the type, or of a domain's base type. TypeName is its name without the schema.
	TypeOID  uint32
	TypeName string
	// IsNotNull and HasDefault are pg_attribute's. An identity column has a default.
	IsNotNull, HasDefault bool
}

// ForeignKey is a validated foreign key between co-located tables. It joins rows of one shard key (R24).
type ForeignKey struct {
	Columns       []string
	Parent        string
	ParentColumns []string
}

// UniqueKey is a unique index on plain columns, without a predicate.
type UniqueKey struct {
	Name    string
	Columns []string
}

// Table is a co-located or reference table.
type Table struct {
	Name string
	// ShardKey is the name of the column. It is "" for a reference table.
	ShardKey string
	// Columns is in the order of SELECT *.
	Columns []*Column
	// UniqueKeys has the primary key first.
	UniqueKeys  []UniqueKey
	ForeignKeys []ForeignKey
}

// GetColumn returns the named column, or nil.
func (t *Table) GetColumn(name string) *Column {
	for _, column := range t.Columns {
		if column.Name == name {
			return column
		}
	}
	return nil
}
