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
// its last ANALYZE, and each lookup then reads the whole account. They would also make the order redundant.
func (m *Mapping) BuildSeekClauses(stored, given string) string {
	var storedValues, givenValues, conditions []string
	columns := m.listPrimaryKeyColumns()
	for _, key := range columns {
		storedValue, givenValue := key.buildOperand(stored), key.buildOperand(given)
		storedValues, givenValues = append(storedValues, storedValue), append(givenValues, givenValue)
		if m.Table.PartitionKey != "" || !m.hasOneOperatorSchema() {
			// This form of an equality prunes partitions, and keeps the order.
			conditions = append(conditions,
				fmt.Sprintf("%s OPERATOR(%s.=) ANY(ARRAY[%s])", storedValue, key.OperatorSchema, givenValue))
		}
	}
	order := strings.Join(storedValues, ", ")
	if m.hasOneOperatorSchema() {
		const bounds = "(%[1]s) OPERATOR(%[3]s.>=) (%[2]s) AND (%[1]s) OPERATOR(%[3]s.<=) (%[2]s)"
		conditions = append(conditions,
			fmt.Sprintf(bounds, order, strings.Join(givenValues, ", "), columns[0].OperatorSchema))
	}
	return fmt.Sprintf("%s AND (%s) IS TRUE ORDER BY %s",
		strings.Join(conditions, " AND "), m.BuildMatchCondition(stored, given), order)
}

// hasOneOperatorSchema reports whether a row comparison can name the operators of every column of the primary key.
func (m *Mapping) hasOneOperatorSchema() bool {
	for _, key := range m.listPrimaryKeyColumns() {
		if key.OperatorSchema != m.keys[0].OperatorSchema {
			return false
		}
	}
	return true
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
