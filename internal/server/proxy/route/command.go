package route

import (
	"reflect"
	"slices"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"
)

var controls = map[ast.TransactionStmtKind]Control{
	ast.TRANS_STMT_BEGIN: Begin, ast.TRANS_STMT_START: Begin, ast.TRANS_STMT_COMMIT: Commit,
	ast.TRANS_STMT_ROLLBACK: Rollback, ast.TRANS_STMT_SAVEPOINT: Savepoint, ast.TRANS_STMT_RELEASE: Release,
	ast.TRANS_STMT_ROLLBACK_TO: RollbackTo, ast.TRANS_STMT_PREPARE: TwoPhase, ast.TRANS_STMT_COMMIT_PREPARED: TwoPhase,
	ast.TRANS_STMT_ROLLBACK_PREPARED: TwoPhase,
}

func (a *analysis) planStatement(node ast.Node) {
	plan := a.plan
	switch statement := node.(type) {
	case *ast.SelectStmt, *ast.InsertStmt, *ast.UpdateStmt, *ast.DeleteStmt, *ast.MergeStmt:
		a.planQuery(statement)
	case *ast.TransactionStmt:
		plan.Kind, plan.Control, plan.Name = Transaction, controls[statement.Kind], a.getName(statement.SavepointName)
		plan.Isolation = findIsolation(statement.Options)
		if statement.Chain {
			plan.Flags |= Chains
		}
	case *ast.VariableSetStmt:
		a.planSetting(statement)
	case *ast.ConstraintsSetStmt:
		plan.Kind, plan.Name, plan.Flags = Setting, "constraints", IsLocal
	case *ast.VariableShowStmt, *ast.DiscardStmt, *ast.DeallocateStmt:
		plan.Kind = Tableless
	case *ast.NotifyStmt:
		plan.Kind, plan.Flags = Source, NeedsSource|Notifies
	case *ast.ListenStmt:
		plan.Kind, plan.Flags, plan.Name = Source, NeedsSource|Listens, a.getName(statement.Conditionname)
	case *ast.UnlistenStmt, *ast.VacuumStmt, *ast.CheckPointStmt, *ast.LoadStmt, *ast.ClusterStmt,
		*ast.ReindexStmt:
		plan.Kind, plan.Flags = Source, NeedsSource
	case *ast.ExplainStmt:
		a.isExplainOnly = !slices.ContainsFunc(a.lexemes, func(l lexeme) bool {
			return l.text == "analyze" || l.text == "analyse"
		})
		a.planStatement(statement.Query)
	case *ast.DeclareCursorStmt:
		plan.Name, plan.Flags = a.getName(statement.PortalName), DeclaresCursor
		a.planQuery(statement.Query)
	case *ast.FetchStmt:
		plan.Kind, plan.Name = Cursor, a.getName(statement.PortalName)
	case *ast.ClosePortalStmt:
		plan.Kind, plan.Name = Cursor, a.getName(statement.PortalName)
	case *ast.PrepareStmt:
		plan.Kind, plan.Name = Prepare, a.getName(statement.Name)
		start := slices.IndexFunc(a.lexemes, func(l lexeme) bool { return l.matches("as") }) + 1
		plan.prepared = buildPlan(a.query, a.schemas, a.lexemes[start:], a.remainingSteps)
		plan.rewrites = plan.prepared.rewrites
	case *ast.ExecuteStmt:
		a.planExecute(statement)
	case *ast.CopyStmt:
		a.planCopy(statement)
	case *ast.CallStmt:
		a.walk(statement.Funccall, nil)
		plan.Flags |= NeedsSource
		a.chooseRoute()
	case *ast.DoStmt:
		a.planBlock()
	case *ast.CreateFunctionStmt:
		// The catalog will not have a temporary function, so its body is judged here. Sequelize's findOrCreate has one.
		if schema, _ := splitName(a.getNames(statement.FuncName)); schema == "pg_temp" {
			a.planBlock()
			plan.Flags |= WritesSource
			return
		}
		a.planDDL(statement)
	case *ast.CreateTableAsStmt:
		a.addNewRelation()
		if _, isExecute := statement.Query.(*ast.ExecuteStmt); isExecute {
			a.addHidden("EXECUTE", opaqueReach)
			a.chooseRoute()
			return
		}
		a.planQuery(statement.Query)
	case *ast.RefreshMatViewStmt:
		plan.Kind, plan.Flags = CrossShardRead, opaqueReach
	case *ast.TruncateStmt:
		a.planWholeTables(statement.Relations, OnDelete)
	case *ast.LockStmt:
		a.planWholeTables(statement.Relations, OnRead)
	default:
		a.planDDL(statement)
	}
}

func (a *analysis) planQuery(statement ast.Node) {
	result := a.analyzeQuery(statement, nil)
	a.directCondition = result.condition
	// WHERE CURRENT OF confines only the statement's target.
	if a.plan.Kind == Cursor && len(a.occurrences) <= 1 && a.hiddenFlags == 0 {
		return
	}
	a.plan.Kind = Tableless
	a.chooseRoute()
}

func findIsolation(options *ast.NodeList) (isolation Isolation) {
	for _, item := range getItems(options) {
		option, isOption := item.(*ast.DefElem)
		if !isOption || option.Defname != "transaction_isolation" {
			continue
		}
		isolation = ParseIsolation(option.Arg.(*ast.String).SVal)
	}
	return isolation
}

// ParseIsolation converts a value of transaction_isolation.
func ParseIsolation(level string) Isolation {
	return map[string]Isolation{
		"read uncommitted": ReadCommitted, "read committed": ReadCommitted, "repeatable read": RepeatableRead,
		"serializable": Serializable,
	}[strings.ToLower(level)]
}

func (a *analysis) planSetting(statement *ast.VariableSetStmt) {
	plan := a.plan
	parts := strings.Split(statement.Name, ".")
	for i, part := range parts {
		parts[i] = strings.ToLower(a.getName(part))
	}
	plan.Kind, plan.Name = Setting, strings.Join(parts, ".")
	if statement.IsLocal || strings.HasPrefix(plan.Name, "transaction") && statement.Kind == ast.VAR_SET_MULTI {
		plan.Flags |= IsLocal
	}
	if plan.Name == "transaction" {
		plan.Isolation = findIsolation(statement.Args)
	}
	last := a.lexemes[len(a.lexemes)-1]
	switch {
	case statement.Kind != ast.VAR_SET_VALUE || len(getItems(statement.Args)) != 1:
	case last.isHole:
		plan.arguments = []value{{
			kind: holeValue, index: last.holeCount, isNumber: last.kind == numberToken,
			isNegative: a.lexemes.get(len(a.lexemes) - 2).matches("-"),
		}}
	default:
		plan.settingValue = last.text
	}
}

func (a *analysis) planExecute(statement *ast.ExecuteStmt) {
	a.walk(statement.Params, nil)
	if a.hiddenFlags&(ReadsShard|writeFlags) != 0 {
		a.refuse(newNeedsSourceRefusal(a.sourceName))
		return
	}
	a.plan.Kind, a.plan.Name = Execute, a.getName(statement.Name)
	for _, argument := range getItems(statement.Params) {
		var constant value
		if result := a.getOperand(argument, nil); result != nil && len(result.values) == 1 {
			constant = result.values[0]
		}
		a.plan.arguments = append(a.plan.arguments, constant)
	}
}

func (a *analysis) planCopy(statement *ast.CopyStmt) {
	if statement.Relation == nil {
		a.analyzeQuery(statement.Query, nil)
	} else if statement.IsFrom {
		a.addCopiedValues(a.openTable(statement.Relation, OnInsert), a.getNames(statement.Attlist))
	} else {
		a.openTable(statement.Relation, OnRead)
	}
	a.walk(statement.WhereClause, nil)
	if statement.Filename != "" {
		a.addHidden("a file", NeedsSource)
	}
	a.chooseRoute()
	if statement.IsFrom && a.plan.Kind == Refused && a.plan.Has(AcceptsNamedKey) {
		a.refuse(errCopy)
	}
}

// planBlock plans code whose body is a hole.
func (a *analysis) planBlock() {
	var body lexemes
	for _, current := range a.lexemes {
		if current.kind != stringToken {
			continue
		}
		text, isDecoded := decodeString(current.text, a.query.environment.HasBackslashEscapes)
		if !isDecoded {
			text = "EXECUTE"
		}
		body = append(body, readLexemes(lexer{text: text}, nil, len(text))...)
	}
	a.planByWords(summarize(body), ErrHiddenWrite)
	a.plan.dependsOnHoles = true
}

func (a *analysis) planWholeTables(tables *ast.NodeList, event Event) {
	for _, table := range getItems(tables) {
		a.plan.Flags |= getLockFlags(a.openTable(table.(*ast.RangeVar), event).flags)
	}
	a.plan.Flags |= a.hiddenFlags
	a.plan.Kind = Source
	if a.plan.Has(ReadsShard) {
		a.plan.Kind = CrossShardRead
	}
	if a.plan.Has(WritesShard | LocksShard) {
		a.refuse(errWholeTable)
	}
}

// ddlTargetFields are the fields in which the parser's statements have the object that they change.
var ddlTargetFields = []string{
	"Relation", "Table", "View", "Sequence", "Object", "Objects", "TypeName", "FuncName", "Func", "Relations",
}

func (a *analysis) planDDL(statement ast.Node) {
	a.plan.Kind, a.plan.Flags = Source, NeedsSource|WritesSource
	fields := reflect.ValueOf(statement).Elem()
	for _, name := range ddlTargetFields {
		if field := fields.FieldByName(name); field.IsValid() {
			a.visitNodes(field, a.checkDDLTarget)
		}
	}
	if a.plan.Kind == GroupDDL {
		return
	}
	if a.evaluatesGroupReader(statement) {
		a.plan.Kind, a.plan.Flags = CrossShardRead, a.plan.Flags|ReadsShard
	}
	a.visitNodes(fields, func(node ast.Node) bool {
		if constraint, isConstraint := node.(*ast.Constraint); isConstraint && constraint.Pktable != nil {
			if table := a.findTable(constraint.Pktable); table != nil && table.ShardKey != "" {
				a.refuse(errForeignKey)
			}
		}
		return true
	})
}

// evaluatesGroupReader reports whether DDL may run code that reads a co-located table on the rows of another table, as
// for a new column's default or the validation of a check.
func (a *analysis) evaluatesGroupReader(statement ast.Node) bool {
	switch statement.(type) {
	case *ast.AlterTableStmt, *ast.AlterDomainStmt, *ast.IndexStmt:
		validates := slices.ContainsFunc(a.lexemes, func(l lexeme) bool { return l.matches("validate") })
		return slices.ContainsFunc(summarize(a.lexemes).uses, func(use codeKey) bool {
			flags := a.catalog.reach[use]
			if validates {
				flags |= a.catalog.reach[codeKey{use.name, OnUpdate}]
			}
			return flags&ReadsShard != 0
		})
	}
	return false
}

// checkDDLTarget sets the kind GroupDDL if node names an object of the group.
func (a *analysis) checkDDLTarget(node ast.Node) (visitsChildren bool) {
	var names []string
	switch target := node.(type) {
	case *ast.RangeVar:
		if target.RelPersistence == 't' {
			return true
		}
		names = []string{a.getName(target.SchemaName), a.getName(target.RelName)}
	case *ast.NodeList:
		// The name of a column, trigger or constraint follows that of its table.
		names = append([]string{""}, a.getNames(target)...)
	}
	for i := 1; i < len(names) && a.plan.Kind != Refused; i++ {
		if !a.isInGroup(names[i-1], names[i]) && !a.catalog.isUsedByGroup(names[i]) {
			continue
		}
		a.plan.Kind = GroupDDL
		if table := a.catalog.tables[names[i]]; table != nil && !slices.Contains(a.plan.Tables, table) {
			a.plan.Tables = append(a.plan.Tables, table)
		}
	}
	return true
}

func (a *analysis) isInGroup(schema, name string) bool {
	return slices.ContainsFunc([]ObjectKind{Relation, Function, Type}, func(kind ObjectKind) bool {
		found, _ := a.findObject(kind, schema, name)
		return found != nil && found.IsInGroup
	})
}

func (a *analysis) addNewRelation() {
	a.plan.Flags |= NeedsSource | WritesSource
}
