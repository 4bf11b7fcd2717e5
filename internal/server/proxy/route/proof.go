package route

import (
	"fmt"
	"slices"
	"strings"

	"github.com/multigres/multigres/go/common/parser/ast"
)

const (
	// maxCallDepth and maxProofStatementCount bound a proof. Beyond them the code counts as unknown.
	maxCallDepth           = 8
	maxProofStatementCount = 20_000
)

// confinementProof follows one TableCode through the routines that it calls.
type confinementProof struct {
	catalog *Catalog
	code    *TableCode
	table   *Table
	// allCode has the code of the whole group.
	allCode []*TableCode

	// uses has the co-located tables that the code reads and writes, whose own code then runs too.
	uses           map[tableUse]bool
	violations     []*CrossShardCode
	statementCount int
	// callers has the routines that are being analyzed.
	callers []*frame
}

func (p *confinementProof) report(isCertain bool, format string, arguments ...any) {
	// Most rows that a routine misses are ones that its caller's comparison would drop.
	isCertain = isCertain && !slices.ContainsFunc(p.callers, func(caller *frame) bool { return caller.compared != nil })
	found := &CrossShardCode{p.code, fmt.Sprintf(format, arguments...), isCertain}
	if !slices.ContainsFunc(p.violations, func(known *CrossShardCode) bool { return *known == *found }) {
		p.violations = append(p.violations, found)
	}
}

func (p *confinementProof) prove() {
	code, root := p.code, p.newFrame("")
	if code.Function == "" {
		if code.Expression == "" {
			p.report(code.IsPolicy, "could not be read")
		}
		root.row = newLocalRow(p.table, code.Relation)
		root.addTriggerVariables() // For a trigger's condition.
		if code.IsBefore {
			root.variables["new"] = p.listNewRows(make([]routineStep, 1))[0]
		}
		if code.IsPolicy || code.Trigger != "" {
			root.analyzeStatement("SELECT WHERE "+code.Expression, false)
		} else { // NULL passes a check, unlike a WHERE.
			root.analyzeStatement("SELECT "+code.Expression, false)
		}
		return
	}
	if routine := p.catalog.findTriggerFunction(code); routine != nil {
		trigger := p.newFrame(routine.SearchPath)
		trigger.addTriggerVariables()
		p.analyzeRoutine(routine, trigger)
	}
}

// findTriggerFunction returns nil for an expression.
func (c *Catalog) findTriggerFunction(code *TableCode) *Routine {
	for _, routine := range c.routines[routineKey{name: code.Function}] {
		if routine.Schema == code.FunctionSchema && len(routine.ParameterTypes) == 0 {
			return routine
		}
	}
	return nil
}

// checkType reports the constraints of a domain, which run whenever a variable of it is assigned.
func (p *confinementProof) checkType(name string) {
	if p.catalog.tables[name] == nil && len(p.catalog.objects[objectKey{Type, name}]) > 0 && p.catalog.getImplicitReach(name) != 0 {
		p.report(false, "may use rows of another shard key through the type %q", name)
	}
}

// analyzeRoutine repeats the analysis of a body until its variables are stable. Only the last pass reports.
func (p *confinementProof) analyzeRoutine(routine *Routine, callee *frame) {
	if routine.Body == "" {
		p.report(false, "calls %s(), whose statements are unknown", routine.Name)
		return
	}
	if callee.role = routine.Definer; callee.role == "" && len(p.callers) > 0 {
		callee.role = p.callers[len(p.callers)-1].role
	}
	callee.routine, p.callers = routine, append(p.callers, callee)
	for _, oid := range append(slices.Clip(routine.ParameterTypes), routine.ResultType) {
		if dataType := p.catalog.types[oid]; dataType != nil {
			p.checkType(dataType.Name)
		}
	}
	steps, violationCount := splitRoutine(routine), len(p.violations)
	var newRows []*variable
	if callee.transitionTables != nil && p.code.IsBefore {
		newRows = p.listNewRows(steps)
	}
	for callee.hasChanged = true; callee.hasChanged; {
		callee.hasChanged, p.violations = false, p.violations[:violationCount]
		for index, step := range steps {
			if newRows != nil {
				callee.variables["new"] = newRows[index]
			}
			callee.analyzeStep(step)
		}
	}
	p.callers = p.callers[:len(p.callers)-1]
}

// proofState is the part of an analysis that only a statement of a TableCode has.
type proofState struct {
	// frame is nil for a client's statement.
	frame *frame
	calls []pendingCall
	// deferredNames has the names of calls.
	deferredNames []string
	results       map[*ast.FuncCall]*variable
	// expressions has the arguments of walk, and joinedOperands the sides of each USING.
	expressions    []scopedExpression
	joinedOperands [][2]*operand
	// targets has the select list of a query without FROM.
	targets        []ast.Node
	locksReference bool
	// readerName is the first name through which the statement may read a co-located table.
	readerName string
	// missingOperator is one that the statement uses, and that the shards do not get.
	missingOperator string
	// aliases has the results of findRowAliases, by describeExpression.
	aliases map[string]*operand
}

// analyzeStatement proves one statement of SQL, and returns its analysis and its result. Both are nil after a failure.
// isResult means that its value is what the routine returns.
func (f *frame) analyzeStatement(text string, isResult bool) (a *analysis, result *relation) {
	p := f.proof
	query := &Query{Text: text, lexedText: text, catalog: p.catalog}
	_, query.holes = scanShape(query.newLexer(), nil, nil)
	statement := readLexemes(query.newLexer(), query.holes, maxLexemeCount)
	remainingSteps := minStepCount
	a = newAnalysis(query, f.schemas, statement, &remainingSteps)
	a.frame, a.results = f, map[*ast.FuncCall]*variable{}
	refusal := errTooLarge
	if p.statementCount++; p.statementCount <= maxProofStatementCount {
		refusal = a.tryAnalysis(func(node ast.Stmt) { result = a.proveStatement(node, isResult) })
	}
	if refusal == nil {
		return a, result
	}
	words := slices.DeleteFunc(slices.Clone(statement), func(l lexeme) bool { return l.kind == stringToken })
	if p.catalog.evaluateSummary(summarize(words))&(ReadsShard|UsesAdvisoryLock|WritesReference) != 0 {
		p.report(false, "has a statement that tablesplit cannot analyze: %s", describeText(text, statement))
	}
	return nil, nil
}

func describeText(text string, statement lexemes) string {
	const maxLength = 200
	plan := &Plan{}
	plan.describeShape(text, statement)
	shape := strings.TrimPrefix(plan.Shape, "SELECT WHERE ")
	if len(shape) > maxLength {
		return strings.ToValidUTF8(shape[:maxLength], "") + "..."
	}
	return shape
}

func (a *analysis) proveStatement(node ast.Stmt, isResult bool) (result *relation) {
	p, visible := a.frame.proof, a.frame.buildScope()
	switch statement := node.(type) {
	case *ast.NotifyStmt, *ast.VariableSetStmt, *ast.ConstraintsSetStmt:
		return nil
	case *ast.CallStmt:
		a.walk(statement.Funccall, visible)
	default:
		if a.frame.row != nil {
			a.findRowAliases(statement.(*ast.SelectStmt).WhereClause, visible)
		}
		if result = a.analyzeQuery(statement, visible); isResult {
			a.restrictQuery(statement, result, a.frame.compared)
		}
		if query, isQuery := statement.(*ast.SelectStmt); isQuery && len(getItems(query.FromClause)) == 0 {
			for _, target := range getItems(query.TargetList) {
				a.targets = append(a.targets, target.(*ast.ResTarget).Val)
			}
		}
	}
	a.checkCompleteness()
	if a.plan.Kind == Cursor && len(a.occurrences) > 0 {
		a.occurrences[0].isConfined = true // The cursor's query has a proof of its own.
	}
	flags, shape := a.plan.Flags|a.hiddenFlags, describeText(a.query.Text, a.lexemes)
	switch {
	case a.confineOccurrences() != nil:
		p.report(a.isCertainlyCrossShard(), "may use rows of another shard key: %s", shape)
		result = nil
	case a.hiddenFlags&ReadsShard != 0:
		p.report(false, "may use rows of another shard key through %q: %s", a.readerName, shape)
	case flags&UsesAdvisoryLock != 0:
		p.report(false, "takes an advisory lock, which no session of another database sees: %s", shape)
	case flags&WritesReference != 0 || a.locksReference:
		p.report(false, "writes or locks a reference table, of which a shard has only a copy: %s", shape)
	}
	if a.missingOperator != "" {
		p.report(false, "needs operator %s, which you must create on the shards: %s", a.missingOperator, shape)
	}
	for _, call := range a.calls {
		p.analyzeCall(a, call)
	}
	return result
}

// analyzeStep proves a step, and assigns its result.
func (f *frame) analyzeStep(step routineStep) {
	var a *analysis
	var result *relation
	for _, name := range step.typeNames {
		f.proof.checkType(name)
	}
	switch {
	case step.label != "":
		f.labels = append(f.labels, step.label)
	case step.alias != "":
		f.assignVariable(step.targets[0][0], f.variables[step.alias])
		return
	case step.isDynamic:
		a, result = f.analyzeDynamicStatement(step)
	case step.text != "":
		a, result = f.analyzeStatement(step.text, len(step.targets) == 1 && slices.Contains(f.resultNames, step.targets[0][0]))
	}
	for index, target := range step.targets {
		var assigned *variable
		switch {
		case result == nil:
		case step.isExpression && len(a.targets) == 1:
			assigned = a.getVariable(a.targets[0], f.buildScope())
		default:
			assigned = &variable{operand: result.getOperand(index), elements: result.getElements(index), row: result}
		}
		f.assignTarget(target, assigned)
	}
}
