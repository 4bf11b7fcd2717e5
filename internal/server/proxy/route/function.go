package route

import (
	"reflect"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/multigres/multigres/go/common/parser/ast"
)

var (
	// uniqueFunctions return a value that no row of another shard has.
	uniqueFunctions = []string{
		"nextval", "gen_random_uuid", "uuidv4", "uuidv7", "uuid_generate_v1", "uuid_generate_v1mc", "uuid_generate_v4",
	}
	// textFunctions are immutable functions from text to text, by which applications normalize unique values.
	textFunctions = []string{"lower", "upper", "btrim", "md5"}
	// startTimeFunctions and startTimeKeywords return the start time of the server's transaction.
	startTimeFunctions = []string{"now", "transaction_timestamp"}
	startTimeKeywords  = []string{"current_timestamp", "localtimestamp", "current_time", "localtime"}

	textColumn = &Column{Type: TextType, TypeOID: pgtype.TextOID, TypeName: "text"}
)

func (a *analysis) getCallOperand(call *ast.FuncCall, visible *scope) *operand {
	schema, name := splitName(a.getNames(call.Funcname))
	arguments := getItems(call.Args)
	found, _ := a.findObject(Function, schema, name)
	switch {
	case a.frame != nil && slices.Contains(a.deferredNames, name):
		return a.getResult(call, visible).operand
	case a.isUnnest(call) && len(arguments) == 1:
		return a.getElements(arguments[0], visible)
	case slices.Contains(uniqueFunctions, name):
		return newConstant(value{kind: uniqueValue})
	case found == nil || found.Schema != systemSchema:
		return nil
	case name == "currval" || name == "lastval":
		return newConstant(value{kind: sequenceValue})
	case !slices.Contains(textFunctions, name) || len(arguments) != 1:
		return nil
	}
	argument := a.getOperand(arguments[0], visible)
	if argument == nil || len(argument.columns) > 0 || !argument.hasValuesOf(textColumn) {
		return nil
	}
	a.plan.Flags |= NeedsEvaluation
	return a.wrapValues(argument, cast{typeName: "text", function: name})
}

// applyFunction returns element as the outermost function in a chain of casts returns it.
func (r *valueReader) applyFunction(element datum, outermost *cast) datum {
	for current := outermost; current != nil; current = current.inner {
		if current.function == "" {
			continue
		}
		arguments := r.appendText(nil, element, current.inner, textColumn)
		if len(arguments) == 0 || r.evaluate == nil || r.err != nil {
			return datum{isNull: true}
		}
		var result string
		result, r.err = r.evaluate(current.function, arguments[0])
		return datum{text: result, typeOID: pgtype.TextOID, isNull: r.err != nil}
	}
	return element
}

// findSequenceTable returns the table whose last inserted row a currval or lastval names by a locator, or nil.
func (a *analysis) findSequenceTable(candidate locator) *Table {
	for _, table := range a.catalog.tables {
		columns := table.getColumns([]string{table.ShardKey})
		if candidate.target != nil {
			columns = candidate.targetColumns
		}
		isTarget := candidate.target == nil || candidate.target == table
		// Within one statement, the order of an insert and the call is not defined.
		if isTarget && len(columns) == 1 && columns[0].IsGenerated && !slices.Contains(a.plan.InsertedTables, table) {
			return table
		}
	}
	return nil
}

// addStartTimeTarget records a result column that is computed from the transaction's start time alone. One that compares
// it with a row's column would be the same in a transaction that had begun a moment later.
func (a *analysis) addStartTimeTarget(target ast.Node) {
	usesStartTime, usesColumn := false, false
	a.visitNodes(reflect.ValueOf(target), func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.ColumnRef, *ast.SubLink:
			usesColumn = true
		case *ast.FuncCall:
			_, name := splitName(a.getNames(node.Funcname))
			usesStartTime = usesStartTime || slices.Contains(startTimeFunctions, name)
		case *ast.SQLValueFunction:
			usesStartTime = usesStartTime || node.Op > ast.SVFOP_CURRENT_DATE && node.Op <= ast.SVFOP_LOCALTIMESTAMP_N
		}
		return !usesColumn
	})
	if usesStartTime && !usesColumn {
		a.plan.Flags |= ReturnsStartTime
	}
}

// mentionsStartTime reports whether the lexeme at index reads the transaction's start time.
func (l lexemes) mentionsStartTime(index int) bool {
	return l[index].matches(startTimeKeywords...) || l[index].matches(startTimeFunctions...) && l.get(index+1).matches("(")
}

// systemColumns have other values in each copy of a row.
var systemColumns = []string{"ctid", "xmin", "xmax", "cmin", "cmax"}

// addSystemColumn records a column reference that may be to a system column of a table of the group.
func (a *analysis) addSystemColumn(names []string, visible *scope) {
	tableName, name := splitName(names)
	if !slices.Contains(systemColumns, name) && name != "tableoid" {
		return
	}
	for level := visible; level != nil; level = level.parent {
		for _, owner := range level.named {
			switch {
			case tableName != "" && owner.name != tableName:
			case owner.findColumn(name) != nil:
				return
			case name == "tableoid":
				a.addHidden(name, NeedsSource)
			case owner.occurrence != nil:
				a.plan.Flags |= ReadsSystemColumn
			case owner.flags&ReadsReference != 0:
				a.addHidden("a reference table's "+name, NeedsSource)
			}
		}
	}
}
