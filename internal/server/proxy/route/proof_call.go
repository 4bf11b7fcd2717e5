package route

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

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

// resultVariable has what a routine returns.
const resultVariable = "\x03result"

// getResult returns a call's result, and never nil. It is unknown unless the proof follows the call.
func (a *analysis) getResult(call *ast.FuncCall, visible *scope) *variable {
	result, isKnown := a.results[call]
	if !isKnown && slices.ContainsFunc(a.calls, func(deferred pendingCall) bool { return deferred.node == call }) {
		result = a.frame.proof.analyzeResult(a, pendingCall{node: call, visible: visible})
		a.results[call] = result
	}
	return cmp.Or(result, &variable{})
}

// analyzeResult returns nil if an argument is from a row of the same statement.
func (p *confinementProof) analyzeResult(a *analysis, call pendingCall) *variable {
	for _, argument := range getItems(call.node.Args) {
		given := a.getVariable(argument, call.visible)
		if given.operand.hasUnconfinedColumn() || given.elements.hasUnconfinedColumn() || given.row != nil &&
			slices.ContainsFunc(given.row.columns, func(field outputColumn) bool { return field.operand.hasUnconfinedColumn() }) {
			return nil
		}
	}
	// The call is analyzed again once its statement is, when more is known of it.
	violationCount := len(p.violations)
	results := p.analyzeCall(a, call)
	if p.violations = p.violations[:violationCount]; len(results) == 1 {
		return results[0]
	}
	return nil
}

func (o *operand) hasUnconfinedColumn() bool {
	return o != nil && slices.ContainsFunc(o.columns, func(read tableColumn) bool { return !read.occurrence.isConfined })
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
			callee.compared, callee.resultNames = call.compared, listResultVariables(routine)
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
