package change

import "context"

// MethodDescribeTable takes nothing and returns a TableDescription as JSON.
// Only a PostgreSQL table serves it, from cluster version 3.
const MethodDescribeTable = "row.describe_table"

// DescribedStore is a Store whose columns may round or pad their values.
type DescribedStore interface {
	// DescribeIndexedValues returns the fields of a TableDescription that a search needs, as JSON. A change of a column's
	// type stops the log, so values of the new type reach an index only after a Join.
	DescribeIndexedValues(ctx context.Context) (string, error)
}

// TableDescription is what an import and a search need of a PostgreSQL table's definition beyond its schema.
type TableDescription struct {
	// ColumnCount is the number of the schema's first columns that are described.
	ColumnCount int `json:"column_count"`
	// ArrayColumns names the columns that are arrays. The schema gives them the type json.
	ArrayColumns []string `json:"array_columns"`
	// RealColumns names the columns of type real. The schema gives them the type float64.
	RealColumns []string `json:"real_columns"`
	// PaddedLengths has the n of each char(n) column, by name.
	PaddedLengths map[string]int `json:"padded_lengths"`
	// ParsedScalars has the values that the server parses by its own settings.
	ParsedScalars []ParsedScalar `json:"parsed_scalars"`
	// MoneyDecimalMark is "." or ",", as lc_monetary says.
	MoneyDecimalMark string `json:"money_decimal_mark"`
	// SelfReferences has the foreign keys from the table to itself.
	SelfReferences []SelfReference `json:"self_references"`
}

// SelfReference is a foreign key from Columns to the ReferencedColumns of the same table.
type SelfReference struct {
	Columns           []string `json:"columns"`
	ReferencedColumns []string `json:"referenced_columns"`
}

// ParsedScalar locates the amounts of money in Column, or the dates or timestamps within its arrays, ranges and composites.
type ParsedScalar struct {
	Column string `json:"column"`
	// Path has the steps of a pgtable.ScalarCheck.
	Path    []int `json:"path"`
	IsDate  bool  `json:"is_date"`
	IsMoney bool  `json:"is_money"`
}
