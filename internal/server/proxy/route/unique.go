package route

import (
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

// A shard's index enforces a unique key only among its own rows. So the planner lists the values that a statement gives
// to the keys that span shards, and the router looks for them in the other shards.

// keyValues is what a statement writes to one unique key that spans shards.
type keyValues struct {
	lookupPlan
	key UniqueKey
	// isComputed and isUnreadable mean that values is incomplete: because of an expression, or of a constant's type.
	isComputed, isUnreadable bool
}

// isGenerated reports whether the key holds across shards by its default, so that a cutover has not relaxed it.
func (k keyValues) isGenerated() bool {
	return slices.ContainsFunc(k.columns, func(column *Column) bool { return column.IsGenerated })
}

// spansShards is false if rows with equal values of key are in one shard.
func (t *Table) spansShards(key UniqueKey) bool {
	return !slices.ContainsFunc(t.locators, func(other locator) bool {
		return !other.isOwn && !slices.ContainsFunc(other.columns, func(column *Column) bool {
			return !slices.Contains(key.Columns, column.Name)
		})
	})
}

// listKeyValues leaves out the keys in which some column gets only NULL, its default, a new value or a value that this
// shard has already. written is as the result of mapInsertedColumns.
func listKeyValues(table *Table, written map[*Column]*operand) (keys []keyValues) {
	for _, key := range table.UniqueKeys {
		found := keyValues{lookupPlan: lookupPlan{table: table, columns: table.getColumns(key.Columns)}, key: key}
		canRepeat := found.columns != nil && table.spansShards(key)
		for _, column := range found.columns {
			given, isGiven := written[column]
			canRepeat = canRepeat && isGiven && found.addColumn(column, given)
		}
		if canRepeat {
			keys = append(keys, found)
		}
	}
	return keys
}

// addColumn reports whether the column may get a value that another shard has.
func (k *keyValues) addColumn(column *Column, given *operand) (canRepeat bool) {
	if given == nil || slices.ContainsFunc(given.columns, func(read tableColumn) bool { return read.column != column }) {
		k.isComputed = true
		return true
	}
	values := slices.DeleteFunc(slices.Clone(given.values), func(v value) bool {
		return v.kind == uniqueValue || v.kind == nullValue
	})
	k.isComputed = k.isComputed || slices.ContainsFunc(values, value.isSequenceValue)
	k.isUnreadable = k.isUnreadable || !(&operand{values: values}).hasValuesOf(column)
	k.values = append(k.values, values)
	return len(values) > 0
}

// addWrittenValues records the values that the router has to look for before the statement: those that replace a
// default, and those of a row whose shard the router chooses. Any other is left to the relaxed constraint.
func (a *analysis) addWrittenValues(table *Table, written map[*Column]*operand, isCertain bool) {
	for _, found := range listKeyValues(table, written) {
		isKnown := !found.isComputed && !found.isUnreadable
		switch {
		case !isKnown && found.isGenerated():
			a.generatedKeyRefusal = newComputedValueRefusal(table, found.key)
		case isKnown && (found.isGenerated() || a.plan.Has(GeneratesKey)):
			found.isDirect = isCertain
			a.plan.writtenValues = append(a.plan.writtenValues, found.lookupPlan)
		}
	}
}

// addCopiedValues is addWrittenValues for a COPY FROM, whose values the proxy does not read. If columnNames is empty, it
// fills every column.
func (a *analysis) addCopiedValues(target *relation, columnNames []string) {
	if target.occurrence == nil {
		return
	}
	table, written := target.occurrence.table, map[*Column]*operand{}
	for _, column := range table.Columns {
		if len(columnNames) == 0 || slices.Contains(columnNames, column.Name) {
			written[column] = nil
		}
	}
	for _, found := range listKeyValues(table, written) {
		if found.isGenerated() {
			a.generatedKeyRefusal = newCopiedValueRefusal(table, found.key)
		}
	}
}

// addAssignedValues is addWrittenValues for a SET.
func (a *analysis) addAssignedValues(table *Table, assignments []ast.Node, level *scope) {
	written := map[*Column]*operand{}
	for _, item := range assignments {
		assignment := item.(*ast.ResTarget)
		name := a.getName(assignment.Name)
		// The value of excluded has been recorded for the INSERT.
		reference, isReference := removeParentheses(assignment.Val).(*ast.ColumnRef)
		if !isReference || !slices.Equal(a.getNames(reference.Fields), []string{"excluded", name}) {
			column := table.GetColumn(name)
			written[column] = a.convertForStorage(a.getOperand(assignment.Val, level), column)
		}
	}
	for _, column := range table.Columns {
		if _, isAssigned := written[column]; !isAssigned && !column.IsGenerated {
			written[column] = nil // A key's other columns keep values that the statement does not show.
		}
	}
	a.addWrittenValues(table, written, false)
}

// addConflictLookups looks for the rows that ON CONFLICT has to see, and that could be in another shard.
func (a *analysis) addConflictLookups(table *Table, arbiter *ast.InferClause, inserted map[*Column]*operand) {
	for _, found := range listKeyValues(table, inserted) {
		switch {
		case !a.isArbiter(found.key, arbiter):
		case found.isComputed || a.frame != nil:
			a.conflictRefusal = newComputedValueRefusal(table, found.key)
		case !found.isUnreadable:
			a.plan.lookups = append(a.plan.lookups, found.lookupPlan)
		}
	}
}

func (a *analysis) isArbiter(key UniqueKey, arbiter *ast.InferClause) bool {
	if arbiter == nil {
		return true
	}
	if arbiter.Conname != "" {
		return a.getName(arbiter.Conname) == key.Name
	}
	elements := getItems(arbiter.IndexElems)
	return len(elements) == len(key.Columns) && !slices.ContainsFunc(elements, func(element ast.Node) bool {
		return !slices.Contains(key.Columns, a.getName(element.(*ast.IndexElem).Name))
	})
}

// WritesUniqueValues reports whether Resolve can set Target.WrittenValues.
func (p *Plan) WritesUniqueValues() bool { return len(p.writtenValues) > 0 }
