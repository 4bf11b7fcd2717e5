package route

import (
	"maps"
	"slices"
	"strconv"

	"github.com/multigres/multigres/go/common/parser/ast"
)

const (
	maxLexemeCount = 2_000_000
	maxDepth       = 5000
	// maxStepsPerLexeme keeps the time and memory of a plan linear, although CTEs can double an operand at each level.
	maxStepsPerLexeme = 50
	minStepCount      = 1_000_000
)

// analysis plans one statement. Like a recursive parser it gives up by a panic, whose value is a *Refusal.
type analysis struct {
	query   *Query
	catalog *Catalog
	schemas []string
	lexemes lexemes
	plan    *Plan

	occurrences []*occurrence
	subqueries  map[*ast.SubLink]*relation
	// sequenceName is the last call of pg_get_serial_sequence that a shard can answer.
	sequenceName *ast.FuncCall
	rewrites     map[int]rewrite
	// hiddenFlags is the reach of the views, functions and triggers. sourceName is the first to need the source.
	hiddenFlags reach
	sourceName  string
	// directCondition is the WHERE that every row of the result satisfies, if there is one.
	directCondition *condition
	// These are set if a unique value that has to be looked up is not a constant. A named shard key lifts conflictRefusal,
	// which is for ON CONFLICT, but not generatedKeyRefusal, which is for a key that the operator has not relaxed.
	conflictRefusal, generatedKeyRefusal *Refusal
	// isExplainOnly marks EXPLAIN without ANALYZE.
	isExplainOnly bool
	// prefersSource means that a shard may fail the statement, or run code that the operator has accepted unproved.
	prefersSource bool
	// crossShardCode is set if the statement runs code that certainly uses rows of other shards.
	crossShardCode *CrossShardCode
	// customEqualities has the comparisons whose = may not be the built-in one.
	customEqualities []ast.Node
	inferredTypes    map[typedNode]typeSet
	proofState

	selectCount, lockingClauseCount, depth int
	// remainingSteps is shared by the statements of a text.
	remainingSteps *int
}

func buildPlans(query *Query) []*Plan {
	all := readLexemes(query.newLexer(), query.holes, maxLexemeCount+1)
	if len(all) > maxLexemeCount || len(query.holes) > maxLexemeCount {
		return []*Plan{planOversizedText(query)}
	}
	var plans []*Plan
	schemas, remainingSteps := query.environment.listSchemas(), minStepCount+maxStepsPerLexeme*len(all)
	for _, statement := range splitStatements(all) {
		plans = append(plans, buildPlan(query, schemas, statement, &remainingSteps))
	}
	return plans
}

// planOversizedText lets the source run a text that has no name which leads to the group, such as a large import.
func planOversizedText(query *Query) *Plan {
	plan := &Plan{Kind: CrossShardRead, Flags: opaqueReach, Shape: "(too large to plan)", dependsOnHoles: true}
	plan.end = position{distance: int32(len(query.Text))}
	l := query.newLexer()
	for current := l.readToken(); current.kind != endToken; current = l.readToken() {
		if current.kind != wordToken && current.kind != quotedToken {
			continue
		}
		if query.catalog.tables[decodeName(query.Text[current.start:current.end])] != nil {
			plan.Kind, plan.Refusal = Refused, errTooLarge
			break
		}
	}
	return plan
}

func newAnalysis(query *Query, schemas []string, statement lexemes, remainingSteps *int) *analysis {
	return &analysis{
		query: query, catalog: query.catalog, schemas: schemas, lexemes: statement, plan: &Plan{},
		subqueries: map[*ast.SubLink]*relation{}, rewrites: map[int]rewrite{}, inferredTypes: map[typedNode]typeSet{},
		remainingSteps: remainingSteps,
	}
}

func buildPlan(query *Query, schemas []string, statement lexemes, remainingSteps *int) *Plan {
	a := newAnalysis(query, schemas, statement, remainingSteps)
	if len(statement) == 0 {
		return a.plan
	}
	if refusal := a.tryAnalysis(func(node ast.Stmt) { a.planStatement(node) }); refusal != nil {
		a.plan = &Plan{IsUnparsed: true}
		clear(a.rewrites)
		a.planByWords(summarize(statement), refusal)
	}
	plan := a.plan
	plan.start, plan.end = a.getPosition(statement[0], statement[0].start), a.getEnd(statement[len(statement)-1])
	for _, index := range slices.Sorted(maps.Keys(a.rewrites)) {
		plan.rewrites = append(plan.rewrites, a.rewrites[index])
	}
	plan.describeShape(query.Text, statement)
	plan.repeatedParameters = listRepeatedParameters(statement)
	return plan
}

// listRepeatedParameters returns the sorted indexes of the parameters that have several uses.
func listRepeatedParameters(statement lexemes) (repeated []int) {
	useCounts := map[int]int{}
	for _, current := range statement {
		if current.kind != parameterToken {
			continue
		}
		number, _ := strconv.Atoi(current.text[1:]) // The server rejects a number that overflows.
		if useCounts[number]++; useCounts[number] == 2 {
			repeated = append(repeated, number-1)
		}
	}
	slices.Sort(repeated)
	return repeated
}

// IsRepeatedParameter reports whether the statement has several uses of the parameter at index, which counts from 0.
func (p *Plan) IsRepeatedParameter(index int) bool {
	_, isFound := slices.BinarySearch(p.repeatedParameters, index)
	return isFound
}

// tryAnalysis passes the statement's parse tree to analyze, and returns the reason for which either has failed.
func (a *analysis) tryAnalysis(analyze func(ast.Stmt)) (refusal *Refusal) {
	defer func() {
		if cause := recover(); cause != nil {
			// Any other panic is from a tree that this package does not expect.
			if refusal, _ = cause.(*Refusal); refusal == nil {
				refusal = errUnparsed
			}
		}
	}()
	statement, err := a.parseStatement()
	if err != nil {
		return errUnparsed
	}
	analyze(statement)
	return nil
}

// planByWords plans code that has no parse tree. It can run only on the source.
func (a *analysis) planByWords(body summary, refusal *Refusal) {
	a.plan.Flags = a.catalog.evaluateSummary(body) | NeedsSource
	switch {
	case a.plan.Has(WritesShard | LocksShard):
		a.refuse(refusal)
	case body.hasDDL && slices.ContainsFunc(body.uses, func(use codeKey) bool { return a.isInGroup("", use.name) }):
		a.plan.Kind = GroupDDL
	case a.plan.Has(ReadsShard):
		a.plan.Kind = CrossShardRead
	default:
		a.plan.Kind = Source
	}
}

func (a *analysis) refuse(refusal *Refusal) { a.plan.Kind, a.plan.Refusal = Refused, refusal }

func (a *analysis) spendSteps(count int) {
	if *a.remainingSteps -= count; *a.remainingSteps < 0 {
		panic(errTooLarge)
	}
}

// enter counts a level of recursion, which leave ends.
func (a *analysis) enter() {
	a.spendSteps(1)
	if a.depth++; a.depth > maxDepth {
		panic(errTooLarge)
	}
}

func (a *analysis) leave() { a.depth-- }

// addHidden records the reach of a name that is not a table of the group.
func (a *analysis) addHidden(name string, flags reach) {
	a.hiddenFlags |= flags
	if flags&(NeedsSource|ReadsShard) != 0 && a.sourceName == "" {
		a.sourceName = name
	}
	if flags&ReadsShard != 0 && a.readerName == "" {
		a.readerName = name
	}
}

// checkCompleteness guards against the parser, which drops the clauses of a query in parentheses that has more outside,
// as in (SELECT ... FOR UPDATE) LIMIT 1.
func (a *analysis) checkCompleteness() {
	selectCount, lockingClauseCount := 0, 0
	for i, current := range a.lexemes {
		previous, next := a.lexemes.get(i-1), a.lexemes.get(i+1)
		if a.lexemes.mentionsStartTime(i) {
			a.plan.Flags |= UsesStartTime
		}
		switch {
		case current.matches("select") && !previous.matches(".", "as"):
			selectCount++
		case current.matches("for") && next.matches("update", "share", "no", "key"):
			lockingClauseCount++
		case current.isName() && next.matches("(") && !previous.matches("into") && !slices.Contains(a.deferredNames, current.text):
			a.addHidden(current.text, a.catalog.reach[codeKey{current.text, OnCall}])
		case current.matches("current_catalog", "current_schema"):
			a.addHidden(current.text, NeedsSource)
		}
	}
	a.addHidden("an implicit cast", a.catalog.automaticReach)
	if a.selectCount < selectCount || a.lockingClauseCount < lockingClauseCount {
		panic(errUnparsed)
	}
}

// chooseRoute sets the kind of a query or DML statement whose tree has been analyzed.
func (a *analysis) chooseRoute() {
	if a.plan.Kind == Refused {
		return
	}
	a.checkCompleteness()
	plan := a.plan
	if plan.Has(ReadsShard) { // A shard's connection could not take the session's settings.
		a.addTextSearchObject(a.query.environment.TextSearchConfiguration)
	}
	plan.Flags |= a.hiddenFlags
	if a.isExplainOnly {
		plan.Flags &^= writeFlags | GeneratesKey | AssignsKey
		a.hiddenFlags &^= writeFlags
		plan.writtenValues, plan.InsertedTables, a.conflictRefusal, a.generatedKeyRefusal = nil, nil, nil, nil
	}
	if !plan.Has(ReadsShard) {
		if plan.Has(UsesSequence) {
			plan.Flags |= NeedsSource
		}
		if plan.Has(ReadsReference | NeedsSource | WritesSource) {
			plan.Kind = Source
		}
		return
	}
	if a.prefersSource && !plan.Has(WritesShard|LocksShard) {
		plan.Flags |= NeedsSource
	}
	var refusal *Refusal
	switch {
	case a.crossShardCode != nil:
		refusal = newCrossShardCodeRefusal(a.crossShardCode)
	case a.hiddenFlags&(WritesShard|LocksShard) != 0:
		refusal = ErrHiddenWrite
	case plan.Has(WritesSource) && a.hiddenFlags&WritesSource == 0:
		refusal = errWritesBothSides
	case plan.Has(NeedsSource|WritesSource) || a.hiddenFlags&ReadsShard != 0:
		refusal = newNeedsSourceRefusal(a.sourceName)
	case a.generatedKeyRefusal != nil:
		refusal = a.generatedKeyRefusal
	default:
		refusal = a.confineOccurrences()
	}
	if refusal == nil {
		plan.Kind = Keyed
		if len(plan.lookups) > 0 {
			plan.Kind = Lookup
		}
		return
	}
	plan.Kind, plan.keys, plan.lookups = CrossShardRead, nil, nil
	if plan.Has(WritesShard | LocksShard) {
		a.refuse(refusal)
	}
	if plan.Has(NeedsSource|WritesSource) || a.generatedKeyRefusal != nil {
		plan.writtenValues = nil
		return
	}
	plan.Flags |= AcceptsNamedKey
}
