package pgtable

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/table/schema"
)

// A value reaches a copy as the UTF-8 output of its type, which is all that logical decoding provides. For a few types
// and encodings, two stored values have the same output. Only the server can tell such a value from its copy.

// lossyEncodings have several byte sequences that convert to one UTF-8 text.
var lossyEncodings = []string{"EUC_JP", "EUC_TW", "EUC_JIS_2004"}

// RoundTripCheck is a condition on a column whose values can change on their way to a copy.
type RoundTripCheck struct {
	ColumnName string
	// Cause completes the sentence "a copy can change the column's values, because".
	Cause string
	// Condition is SQL that is false for a value that would change.
	Condition string
}

// ListRoundTripChecks returns a check for each column that is known to admit a value that a copy would change.
// keyNames is the primary key with the shard key.
func (t *Table) ListRoundTripChecks(keyNames []string) (checks []RoundTripCheck) {
	for i := range t.Columns {
		column := &t.Columns[i]
		isKey := slices.Contains(keyNames, column.Name)
		if column.Generated != "" && !isKey {
			continue
		}
		var causes, conditions []string
		if cause, condition := column.buildTypeCheck(isKey); condition != "" {
			causes, conditions = append(causes, cause), append(conditions, "("+condition+")")
		}
		if slices.Contains(lossyEncodings, t.Encoding) && column.canContainText() {
			causes = append(causes, "encoding "+t.Encoding+" has several codes for one Unicode character")
			conditions = append(conditions, fmt.Sprintf(
				`convert_from(convert_to(concat(%[1]s), 'UTF8'), 'UTF8') COLLATE "C" = concat(%[1]s)`, Quote(column.Name)))
		}
		if len(conditions) > 0 {
			checks = append(checks, RoundTripCheck{column.Name, strings.Join(causes, ", and "), strings.Join(conditions, " AND ")})
		}
	}
	return checks
}

func (c *Column) canContainText() bool {
	cellType := c.GetCellType(false)
	return cellType == schema.String || cellType == schema.JSON
}

// buildTypeCheck returns empty strings unless the column's type is known to lose information.
func (c *Column) buildTypeCheck(isKey bool) (cause, condition string) {
	name := Quote(c.Name)
	switch {
	case c.BaseOID == pgtype.XMLOID:
		return "the output of type xml omits a declaration and a leading line feed",
			fmt.Sprintf("%[1]s::text = concat(%[1]s)", name)
	case c.LossyType != "":
		return "the output of type " + c.LossyType + " omits a part of some values",
			c.buildRoundTripComparison("record_image_eq")
	case c.BaseOID == pgtype.BPCharOID && c.TypeModifier < 0 && isKey:
		return "a key of type bpchar without a length loses its trailing spaces",
			fmt.Sprintf("octet_length(%[1]s) = octet_length(%[1]s::text)", name)
	}
	return "", ""
}

// buildRoundTripComparison returns SQL that compares the column with the value that its own output parses to.
func (c *Column) buildRoundTripComparison(recordFunction string) string {
	return fmt.Sprintf("CASE WHEN num_nulls(%[2]s) = 0 THEN %[1]s(ROW(%[2]s::%[3]s), ROW(concat(%[2]s)::%[3]s)) END",
		recordFunction, Quote(c.Name), c.BaseType)
}

// StoredHashBytes is the length of the result of BuildStoredHash.
const StoredHashBytes = 8

// hashedTypes has, for each type whose binary format is as canonical as its text and cheaper, the type that is hashed.
// A widening leaves that type the same.
var hashedTypes = map[uint32]string{
	pgtype.Int2OID: "int8", pgtype.Int4OID: "int8", pgtype.Int8OID: "int8", pgtype.BoolOID: "bool",
	pgtype.TextOID: "text", pgtype.VarcharOID: "text", pgtype.ByteaOID: "bytea", pgtype.UUIDOID: "uuid",
	pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
	pgtype.JSONOID: "json", pgtype.JSONBOID: "jsonb",
}

// BuildStoredHash returns SQL for a hash that the server computes from the stored columns of a row, without a Codec.
// Its session must have TextSettings. The result is the same in every table of a split that has the same row.
func (m *Mapping) BuildStoredHash() string {
	var binaryItems, textItems []string
	roundTrips := []string{"true"}
	for _, check := range m.Table.ListRoundTripChecks(m.Schema.Definition().PrimaryKey) {
		roundTrips = append(roundTrips, check.Condition)
	}
	// The tables can have their columns in different orders.
	for _, column := range slices.SortedFunc(slices.Values(m.Table.Columns), func(a, b Column) int { return strings.Compare(a.Name, b.Name) }) {
		if column.Generated != "s" && !slices.Contains(m.ColumnNames, column.Name) {
			continue
		}
		if hashedType, isBinary := hashedTypes[column.BaseOID]; isBinary {
			binaryItems = append(binaryItems, Quote(column.Name)+"::pg_catalog."+hashedType)
		} else {
			textItems = append(textItems, Quote(column.Name))
		}
		if column.HasExtensionEquality && column.Generated == "" {
			roundTrips = append(roundTrips, column.buildRoundTripComparison("record_eq"))
		}
	}
	if len(textItems) > 0 {
		binaryItems = append(binaryItems, "ROW("+strings.Join(textItems, ", ")+")::text")
	}
	// record_send converts text to the client's encoding, which is UTF-8.
	return fmt.Sprintf("substr(sha256(record_send(ROW(%s, (%s) IS NOT FALSE))), 1, %d)",
		strings.Join(binaryItems, ", "), strings.Join(roundTrips, " AND "), StoredHashBytes)
}

// BuildLookupCheck returns the condition that a lookup by its encoded key finds the row named stored.
func (m *Mapping) BuildLookupCheck() string {
	match := m.joinKeyColumns(" AND ", func(_ int, key keyColumn) string {
		name := Quote(key.Name)
		return key.buildEquality("found."+name, key.buildValue(key.buildCell("stored."+name, m.FormatFunction)))
	})
	return fmt.Sprintf("EXISTS (SELECT FROM %s found WHERE %s OFFSET 0)", m.Table.QuotedName(), match)
}
