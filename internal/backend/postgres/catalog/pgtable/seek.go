package pgtable

import (
	"fmt"
	"strings"
)

// SeekSettings make the planner follow BuildSeekClauses and BuildTupleCondition. An incremental sort would let another
// index supply the order, and with a cost for pages an index on an empty table could seem cheaper than a tuple's id.
const SeekSettings = "SELECT set_config('enable_incremental_sort', 'off', true), " +
	"set_config('random_page_cost', '0', true)"

// BuildSeekClauses returns the condition of BuildMatchCondition, and an ORDER BY clause, for a query that reads the
// table as stored. Only the primary key's index can serve them without a sort, whatever the statistics say (R21).
//
// With equalities, an index on (account, status) seems as good as the key (account, id) for a table that was empty at
// its last ANALYZE, and each lookup then reads the whole account. They would also make the order redundant, so the first
// and the last column have equivalent conditions. Before version 17, a condition with ANY keeps an index's order only
// in its first column. Before version 18, a row comparison ends a scan only by its first column.
//
// ANY cannot compare a column without HasArrayType. Where such a column needs a plain equality, the result is the same,
// but an index that has the order of the other columns can serve it too.
//
// Only a transaction with SeekSettings may use the result.
func (m *Mapping) BuildSeekClauses(stored, given string) string {
	var order, conditions []string
	columns := m.listPrimaryKeyColumns()
	for i, key := range columns {
		order = append(order, key.buildOperand(stored))
		addCondition := func(operator, valueFormat string) {
			conditions = append(conditions, fmt.Sprintf("%s OPERATOR(%s.%s) "+valueFormat,
				key.buildOperand(stored), key.OperatorSchema, operator, key.buildOperand(given)))
		}
		addEquality := func() {
			if key.HasArrayType {
				addCondition("=", "ANY(ARRAY[%s])")
			} else {
				addCondition("=", "%s")
			}
		}
		switch {
		case i == len(columns)-1 && (i > 0 || !key.HasArrayType):
			addCondition(key.LowerBoundOperator, "%s")
			addCondition(key.UpperBoundOperator, "%s")
			if m.Table.PartitionKey != "" {
				addEquality() // A range prunes no hash partition.
			}
		case i == 0:
			addEquality()
		default:
			addCondition("=", "%s")
		}
	}
	return fmt.Sprintf("%s AND (%s) IS TRUE ORDER BY %s",
		strings.Join(conditions, " AND "), m.BuildMatchCondition(stored, given), strings.Join(order, ", "))
}

// buildOperand returns the column of a row variable, in a type that has operators.
func (k keyColumn) buildOperand(row string) string {
	if k.IsEnum {
		return row + "." + Quote(k.Name) + "::" + k.BaseType
	}
	return row + "." + Quote(k.Name)
}

// BuildTupleCondition returns the condition that stored is the row with the key of given, whose columns tableoid and
// ctid the row variable found has as relation and tuple.
func (m *Mapping) BuildTupleCondition(stored, given, found string) string {
	condition := fmt.Sprintf("%[1]s.ctid = %[2]s.tuple AND %[1]s.tableoid = %[2]s.relation", stored, found)
	if m.Table.PartitionKey == "" {
		return condition
	}
	return condition + " AND " + m.BuildMatchCondition(stored, given) // It prunes the partitions.
}
