package route

import (
	"fmt"
	"slices"
	"strconv"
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
		root.analyzeStatement("SELECT WHERE "+code.Expression, false)
		return
	}
	for _, routine := range p.catalog.routines[routineKey{name: code.Function}] {
		if routine.Schema != code.FunctionSchema || len(routine.ParameterTypes) > 0 {
			continue
		}
		trigger := p.newFrame(routine.SearchPath)
		trigger.addTriggerVariables()
		p.analyzeRoutine(routine, trigger)
	}
}

// analyzeRoutine repeats the analysis of a body until its variables are stable. They only ever become less known, so
// no pass reports what the last one would not.
func (p *confinementProof) analyzeRoutine(routine *Routine, callee *frame) {
	if routine.Body == "" {
		p.report(false, "calls %s(), whose statements are unknown", routine.Name)
		return
	}
	if callee.role = routine.Definer; callee.role == "" && len(p.callers) > 0 {
		callee.role = p.callers[len(p.callers)-1].role
	}
	callee.routine, p.callers = routine, append(p.callers, callee)
	steps := splitRoutine(routine)
	for callee.hasChanged = true; callee.hasChanged; {
		callee.hasChanged = false
		for _, step := range steps {
			callee.analyzeStep(step)
		}
	}
	p.callers = p.callers[:len(p.callers)-1]
}

// resultVariable has what a routine returns.
const resultVariable = "\x03result"

// getResult returns the operand of a call's result. It is unknown if an argument is from a row of the same statement.
func (p *confinementProof) getResult(a *analysis, call pendingCall) *operand {
	result, isKnown := a.results[call.node]
	if !isKnown {
		result = p.analyzeResult(a, call)
		a.results[call.node] = result
	}
	return result
}

func (p *confinementProof) analyzeResult(a *analysis, call pendingCall) *operand {
	for _, argument := range getItems(call.node.Args) {
		given := a.getOperand(argument, call.visible)
		if given == nil || slices.ContainsFunc(given.columns, func(read tableColumn) bool { return !read.occurrence.isConfined }) {
			return nil
		}
	}
	// The call is analyzed again once its statement is, when more is known of it.
	violationCount := len(p.violations)
	results := p.analyzeCall(a, call)
	if p.violations = p.violations[:violationCount]; len(results) == 1 && results[0] != nil {
		return results[0].operand
	}
	return nil
}

// analyzeCall follows a call whose arguments are from rows of the shard, and returns the result of each overload.
func (p *confinementProof) analyzeCall(a *analysis, call pendingCall) (results []*variable) {
	use, _ := a.describeUse(call.node)
	candidates := slices.DeleteFunc(a.listCandidates(use), func(routine *Routine) bool {
		return routine.Schema == systemSchema || !p.catalog.acceptsArguments(routine, make([]uint32, len(use.arguments)))
	})
	for _, routine := range candidates {
		// A recursive call adds its arguments to the parameters of the first.
		index := slices.IndexFunc(p.callers, func(caller *frame) bool { return caller.routine == routine })
		callee := p.newFrame(routine.SearchPath)
		if index >= 0 {
			callee = p.callers[index]
		} else if call.compared != nil {
			callee.compared, callee.resultNames = call.compared, []string{resultVariable, findReturnedVariable(routine)}
		}
		callee.bindParameters(routine, a, getItems(call.node.Args), call.visible)
		var result *variable
		switch {
		case index >= 0:
		case len(p.callers) >= maxCallDepth:
			p.report(false, "calls routines that are nested too deeply to follow")
		default:
			p.analyzeRoutine(routine, callee)
			result = callee.variables[resultVariable]
		}
		results = append(results, result)
	}
	return results
}

// proofState is the part of an analysis that only a statement of a TableCode has.
type proofState struct {
	// frame is nil for a client's statement.
	frame *frame
	calls []pendingCall
	// deferredNames has the names of calls.
	deferredNames []string
	results       map[*ast.FuncCall]*operand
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

// pendingCall is a call of a routine that may use a co-located table.
type pendingCall struct {
	node    *ast.FuncCall
	visible *scope
	// compared is set if only a result that equals it matters. See restrictResult.
	compared *operand
}

// deferCall reports whether the proof follows the call, so that the reach of its name does not apply.
func (a *analysis) deferCall(call *ast.FuncCall, visible *scope) bool {
	use, _ := a.describeUse(call)
	if a.frame == nil || a.catalog.reach[codeKey{use.name, OnCall}]&tableCodeFlags == 0 {
		return false
	}
	a.calls, a.deferredNames = append(a.calls, pendingCall{node: call, visible: visible}), append(a.deferredNames, use.name)
	return true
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
	a.frame, a.results = f, map[*ast.FuncCall]*operand{}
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
	switch isConfined := a.confineOccurrences() == nil && len(a.plan.lookups) == 0; {
	case !isConfined:
		// The fence refuses a new row of another shard, so an insert alone either is right or fails.
		isCertain := len(a.plan.lookups) > 0 || a.conflictRefusal != nil ||
			slices.ContainsFunc(a.occurrences, func(rows *occurrence) bool { return !rows.isConfined && !rows.isInserted })
		p.report(isCertain, "may use rows of another shard key: %s", shape)
		return nil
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
	switch {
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
			assigned = &variable{operand: result.getOperand(index), row: result}
		}
		f.assignTarget(target, assigned)
	}
}

// bindParameters gives the parameters of routine the arguments of a call.
func (f *frame) bindParameters(routine *Routine, a *analysis, arguments []ast.Node, visible *scope) {
	values := make([]*variable, len(routine.ParameterTypes))
	for index, argument := range arguments {
		if named, isNamed := argument.(*ast.NamedArgExpr); isNamed {
			index, argument = slices.Index(routine.ParameterNames, a.getName(named.Name)), named.Arg
		}
		if index >= 0 && index < len(values) && (!routine.IsVariadic || index < len(values)-1) {
			values[index] = a.getVariable(argument, visible)
		}
	}
	for index, value := range values {
		f.assignVariable("$"+strconv.Itoa(index+1), value)
		if index < len(routine.ParameterNames) && routine.ParameterNames[index] != "" {
			f.assignVariable(routine.ParameterNames[index], value)
		}
	}
}
