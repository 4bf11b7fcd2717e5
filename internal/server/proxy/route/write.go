package route

import (
	"cmp"
	"slices"

	"github.com/multigres/multigres/go/common/parser/ast"
)

func (a *analysis) analyzeTargetJoin(target *relation, items *ast.NodeList, outer *scope) *scope {
	return a.analyzeFrom(getItems(items), a.mergeScopes(outer, newItemScope(target), &scope{}))
}

func (a *analysis) analyzeFilteredWrite(where ast.Node, returning *ast.NodeList, level *scope) *relation {
	a.walk(where, level)
	result := a.analyzeTargets(returning, level)
	result.condition = a.getCondition(where, level)
	level.addCondition(result.condition)
	return result
}

// analyzeAssignments records a SET of the shard key, or of a column that it follows, unless it is to the row's own.
func (a *analysis) analyzeAssignments(assignments []ast.Node, target *relation, level *scope) {
	a.walk(assignments, level)
	if target.occurrence == nil {
		return
	}
	table := target.occurrence.table
	a.addAssignedValues(table, assignments, level)
	keyNames := table.KeySourceColumns
	if len(keyNames) == 0 {
		keyNames = []string{table.ShardKey}
	}
	for _, item := range assignments {
		assignment := item.(*ast.ResTarget)
		name := a.getName(assignment.Name)
		if !slices.Contains(keyNames, name) {
			continue
		}
		key := table.GetColumn(name)
		assigned := a.convertForStorage(a.getOperand(assignment.Val, level), key)
		if column, isColumn := assigned.getOnlyColumn(); isColumn && column == (tableColumn{target.occurrence, key}) {
			continue
		}
		a.plan.Flags |= AssignsKey
		switch {
		case assigned == nil || !assigned.hasValuesOf(key):
		case len(table.KeySourceColumns) == 0:
			a.plan.assignedKeys = append(a.plan.assignedKeys, assigned.values...)
		default:
			a.addAssignedParent(table, name, assigned.values)
		}
	}
}

// addAssignedParent records the row from which a trigger will take the shard key, if one column refers to it.
func (a *analysis) addAssignedParent(table *Table, column string, values []value) {
	for _, key := range table.ForeignKeys {
		parent := a.catalog.tables[key.Parent]
		if parent != nil && parent.ShardKey != "" && slices.Equal(key.Columns, []string{column}) {
			lookup := lookupPlan{table: parent, columns: parent.getColumns(key.ParentColumns), values: [][]value{values}}
			a.plan.assignedParents = append(a.plan.assignedParents, lookup)
			return
		}
	}
}

func (a *analysis) analyzeInsert(statement *ast.InsertStmt, outer *scope) *relation {
	rows := newRelation("", nil)
	if statement.SelectStmt != nil {
		rows = a.analyzeQuery(statement.SelectStmt, outer)
	}
	a.walk(statement.Cols, outer)
	target := a.openTable(statement.Relation, OnInsert)
	level := a.mergeScopes(outer, newItemScope(target), &scope{})
	var inserted map[*Column]*operand
	if target.occurrence != nil {
		inserted = a.mapInsertedColumns(target.occurrence.table, getItems(statement.Cols), rows, statement.Override)
		a.addInsertion(target.occurrence, inserted)
		isCertain := !slices.ContainsFunc(a.lexemes, func(l lexeme) bool { return l.matches("select", "conflict") })
		a.addWrittenValues(target.occurrence.table, inserted, isCertain)
	}
	if conflict := statement.OnConflictClause; conflict != nil {
		if target.occurrence == nil && conflict.Action == ast.ONCONFLICT_UPDATE {
			a.openTable(statement.Relation, OnUpdate)
		}
		if target.occurrence != nil {
			if conflict.Action == ast.ONCONFLICT_UPDATE {
				a.addTableCode(target.occurrence.table, OnUpdate)
			}
			a.addConflictLookups(target.occurrence.table, conflict.Infer, inserted)
		}
		excluded := &relation{name: "excluded", isOpen: true}
		for _, column := range target.columns {
			excluded.columns = append(excluded.columns, outputColumn{name: column.name, types: column.types})
		}
		conflictLevel := a.mergeScopes(outer, level, &scope{named: []*relation{excluded}})
		a.walk([]any{conflict.Infer, conflict.WhereClause}, conflictLevel)
		a.analyzeAssignments(getItems(conflict.TargetList), target, conflictLevel)
	}
	return a.analyzeTargets(statement.ReturningList, level)
}

// mapInsertedColumns has an entry for each column that may be given, which is nil if its values are unknown.
func (a *analysis) mapInsertedColumns(
	table *Table, targets []ast.Node, rows *relation, override ast.OverridingKind,
) map[*Column]*operand {
	inserted := map[*Column]*operand{}
	for i, column := range table.Columns {
		if len(targets) == 0 && (i < len(rows.columns) || !rows.isComplete) {
			inserted[column] = rows.getOperand(i)
		}
	}
	for i, item := range targets {
		if column := table.GetColumn(a.getName(item.(*ast.ResTarget).Name)); column != nil {
			inserted[column] = rows.getOperand(i)
		}
	}
	for column, given := range inserted {
		inserted[column] = a.convertForStorage(given, column)
		if override == ast.OVERRIDING_USER_VALUE && column.HasDefault {
			inserted[column] = nil // An identity column ignores its value.
		}
	}
	return inserted
}

// addInsertion gives new rows the condition that their values imply. A NULL in a column that is part of it is an error
// on any shard, so nullable columns are left out, unless the shard key is derived from them.
func (a *analysis) addInsertion(rows *occurrence, inserted map[*Column]*operand) {
	table := rows.table
	rows.isInserted, a.plan.InsertedTables = true, append(a.plan.InsertedTables, table)
	filter := &condition{}
	rows.conditions = []*condition{filter}
	for _, column := range table.Columns {
		values, isGiven := inserted[column]
		if !isGiven && column.HasDefault {
			values = &operand{hasDefault: true}
		} else if !isGiven || values != nil && !column.HasDefault {
			values = a.uniteOperands(cmp.Or(values, &operand{}))
			values.hasDefault = false // The default is NULL.
		}
		isKey, hasDefault := column.Name == table.ShardKey, values != nil && values.hasDefault
		if hasDefault && column.UsesStartTime {
			a.plan.Flags |= UsesStartTime
		}
		switch {
		case len(table.KeySourceColumns) > 0:
			if !slices.Contains(table.KeySourceColumns, column.Name) {
				continue
			}
		// Only a unique value that the shard can draw again suits any shard. See list_key_generators().
		case isKey && hasDefault && column.IsGenerated && !column.HasComputedDefault && table.isUnique(column):
			a.plan.Flags |= GeneratesKey
			values = &operand{values: values.values, columns: values.columns}
		case !isGiven || !isKey && !column.IsNotNull: // A trigger may fill an omitted column.
			continue
		}
		filter.addEquality(rows.getOperand(column), values)
	}
}

// convertForStorage returns the operand of the value that column stores when it is assigned given.
func (a *analysis) convertForStorage(given *operand, column *Column) *operand {
	if given == nil || column == nil || column.MaxLength == 0 {
		return given
	}
	stored := a.uniteOperands(given)
	for i := range stored.values {
		stored.values[i].storedLength = int32(column.MaxLength)
	}
	return stored
}

func (t *Table) isUnique(column *Column) bool {
	return slices.ContainsFunc(t.UniqueKeys, func(key UniqueKey) bool {
		return len(key.Columns) == 1 && key.Columns[0] == column.Name
	})
}

var mergeEvents = map[ast.CmdType]Event{ast.CMD_INSERT: OnInsert, ast.CMD_UPDATE: OnUpdate, ast.CMD_DELETE: OnDelete}

// analyzeMerge treats MERGE as a join that keeps the unmatched rows of the sides that an action needs.
func (a *analysis) analyzeMerge(statement *ast.MergeStmt, outer *scope) *relation {
	target := a.openTable(statement.Relation, OnUpdate)
	input := a.analyzeItem(statement.SourceRelation, &scope{parent: outer})
	input.parent = outer
	level := a.mergeScopes(outer, input, newItemScope(target))
	a.walk(statement.JoinCondition, level)
	filter := a.getCondition(statement.JoinCondition, level)
	keepsTarget, keepsInput := false, false
	for _, item := range getItems(statement.MergeWhenClauses) {
		action, visible := item.(*ast.MergeWhenClause), level
		switch action.MatchKind {
		case ast.MERGE_WHEN_NOT_MATCHED_BY_SOURCE:
			keepsTarget, visible = true, a.mergeScopes(outer, newItemScope(target), &scope{})
		case ast.MERGE_WHEN_NOT_MATCHED_BY_TARGET:
			keepsInput, visible = true, input
		case ast.MERGE_WHEN_MATCHED:
		}
		a.walk(action.Condition, visible)
		if event, isWrite := mergeEvents[action.CommandType]; isWrite && target.occurrence == nil {
			a.openTable(statement.Relation, event)
		} else if isWrite {
			a.addTableCode(target.occurrence.table, event)
		}
		a.analyzeMergeAction(action, target, visible)
	}
	if !keepsTarget {
		newItemScope(target).addCondition(filter)
	}
	if !keepsInput {
		input.addCondition(filter)
	}
	a.walk(statement.ReturningList, level)
	return &relation{isOpen: true}
}

func (a *analysis) analyzeMergeAction(action *ast.MergeWhenClause, target *relation, visible *scope) {
	columns := make([]ast.Node, len(action.TargetList))
	for i, column := range action.TargetList {
		columns[i] = column
	}
	if action.CommandType != ast.CMD_INSERT {
		a.analyzeAssignments(columns, target, visible)
		return
	}
	a.walk(columns, visible)
	rows := newRelation("", nil)
	if action.Values != nil {
		rows = a.analyzeValues([]ast.Node{action.Values}, visible)
	}
	if target.occurrence != nil {
		inserted := &occurrence{table: target.occurrence.table}
		a.occurrences = append(a.occurrences, inserted)
		values := a.mapInsertedColumns(inserted.table, columns, rows, action.Override)
		a.addInsertion(inserted, values)
		a.addWrittenValues(inserted.table, values, false)
	}
}
