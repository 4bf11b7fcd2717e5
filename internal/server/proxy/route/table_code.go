package route

import (
	"cmp"
	"maps"
	"slices"
)

// A shard runs the triggers, policies, defaults and checks of its tables on its own rows alone. That equals what one
// server does if each of their statements is confined, as defined for occurrence, by the row that the code runs for.
// The planner proves this for each TableCode, and lists the rest as CrossShardCode.

// TableCode is a trigger, policy, default or constraint of a co-located table, or of one of its partitions.
type TableCode struct {
	// Name is for messages, as in `trigger "count_items"`. Relation is the table or the partition.
	Name, Table, Relation string
	// ID is the Name of the Code that has the relations and functions which it names.
	ID     string
	Events []Event
	// Expression is SQL in which the row's columns are visible. It is "" for a trigger, and if it could not be deparsed.
	Expression string
	IsPolicy   bool
	// ExemptRoles has those to which a policy does not apply.
	ExemptRoles []string

	// FunctionSchema and Function name a trigger's function, and Arguments are its TG_ARGV.
	FunctionSchema, Function string
	Arguments                []string
	TransitionTables         []string
	// Trigger is the name of a trigger, also for its condition. IsBefore means that it fires before each row.
	Trigger  string
	IsBefore bool
}

// Cascade is the write of Child that a foreign key adds to a delete.
type Cascade struct {
	Child string
	Event Event
}

// CrossShardCode is one reason for which a TableCode may do something else on a shard than on one server.
type CrossShardCode struct {
	*TableCode
	// Reason completes a sentence whose subject is the code.
	Reason string
	// IsCertain is as in isCertainlyCrossShard for one of its statements. Otherwise the planner cannot tell what it
	// does, or the difference depends on the other clients, as for an advisory lock.
	IsCertain bool
}

// ListCrossShardCode returns the code for which a cutover needs the operator's consent.
func (c *Catalog) ListCrossShardCode() []*CrossShardCode { return c.crossShardCode }

// tableCodeFlags has what a statement of a TableCode needs for the planner to parse it.
const tableCodeFlags = ReadsShard | UsesAdvisoryLock | WritesSource | namesMissingOperator

// fillTexts gives their SQL to the expressions and routines that analyzeTableCode may parse.
func (c *Catalog) fillTexts(definitions Definitions, readTexts func(ids []string) map[string]string) {
	needed := map[string]*string{}
	for _, code := range definitions.TableCode {
		if code.Function == "" && code.Expression == "" && c.reach[codeKey{code.ID, OnCall}]&tableCodeFlags != 0 {
			needed[code.ID] = &code.Expression
		}
	}
	for _, routine := range definitions.Signatures.Routines {
		if routine.ID != "" && routine.isOnShards && c.reach[codeKey{routine.Name, OnCall}]&tableCodeFlags != 0 {
			needed[routine.ID] = &routine.Body
		}
	}
	if len(needed) == 0 {
		return
	}
	texts := readTexts(slices.Sorted(maps.Keys(needed)))
	for id, text := range needed {
		*text = texts[id]
	}
}

// tableUse is a read or write of a co-located table by code. role is "" for that of the client's statement.
type tableUse struct {
	codeKey
	role string
	// isCascade means that no policy applies.
	isCascade bool
}

// codeRun is a run of code as role, which is as in tableUse.
type codeRun struct {
	*CrossShardCode
	role string
}

// analyzeTableCode sets crossShardCode and crossShardRuns. It follows computeReach.
func (c *Catalog) analyzeTableCode(code []*TableCode) {
	uses := map[codeKey][]tableUse{}
	c.crossShardRuns = map[codeKey][]codeRun{}
	for _, current := range code {
		table, flags := c.tables[current.Table], c.reach[codeKey{current.ID, OnCall}]
		if table == nil {
			continue
		}
		table.UsesStartTime = table.UsesStartTime || current.Function != "" && flags&UsesStartTime != 0
		if flags&tableCodeFlags == 0 {
			continue
		}
		proof := &confinementProof{catalog: c, code: current, allCode: code, table: table, uses: map[tableUse]bool{}}
		proof.prove()
		c.crossShardCode = append(c.crossShardCode, proof.violations...)
		for _, event := range current.Events {
			key := codeKey{table.Name, event}
			uses[key] = slices.AppendSeq(uses[key], maps.Keys(proof.uses))
			for _, violation := range proof.violations {
				c.crossShardRuns[key] = append(c.crossShardRuns[key], codeRun{CrossShardCode: violation})
			}
		}
	}
	for _, table := range c.tables {
		for _, cascade := range table.Cascades {
			key := codeKey{table.Name, OnDelete}
			uses[key] = append(uses[key], tableUse{codeKey: codeKey{cascade.Child, cascade.Event}, isCascade: true})
		}
	}
	c.propagateRuns(uses)
}

// propagateRuns gives each event the runs of the events that its code causes.
func (c *Catalog) propagateRuns(uses map[codeKey][]tableUse) {
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for user, used := range uses {
			for _, use := range used {
				for _, run := range c.crossShardRuns[use.codeKey] {
					run.role = cmp.Or(run.role, use.role)
					isSkipped := use.isCascade && run.IsPolicy && run.Table == use.name
					if !isSkipped && !slices.Contains(c.crossShardRuns[user], run) {
						c.crossShardRuns[user], hasChanged = append(c.crossShardRuns[user], run), true
					}
				}
			}
		}
	}
}

// getRole returns the role that runs the statement, or "" if that is not known.
func (a *analysis) getRole() string {
	if a.frame != nil {
		return a.frame.role
	}
	return a.query.environment.User
}

// addTableCode records that the statement runs the code of a co-located table for event.
func (a *analysis) addTableCode(table *Table, event Event) {
	for _, key := range []codeKey{{table.Name, OnRead}, {table.Name, event}} {
		if a.frame != nil {
			a.frame.proof.uses[tableUse{codeKey: key, role: a.getRole()}] = true
			continue
		}
		for _, run := range a.catalog.crossShardRuns[key] {
			switch {
			case slices.Contains(run.ExemptRoles, cmp.Or(run.role, a.getRole())):
			case !run.IsCertain:
				a.prefersSource = true
			case run.IsPolicy:
				// A named shard key must not hide rows from a policy.
				a.hiddenFlags, a.crossShardCode = a.hiddenFlags|ReadsShard|NeedsSource, run.CrossShardCode
			default:
				a.hiddenFlags, a.crossShardCode = a.hiddenFlags|ReadsShard, cmp.Or(a.crossShardCode, run.CrossShardCode)
			}
		}
	}
}

// newLocalRow returns a relation whose rows are those of table that the shard has.
func newLocalRow(table *Table, name string) *relation {
	row, result := &occurrence{table: table, isConfined: true}, newRelation(name, nil)
	for _, column := range table.Columns {
		result.appendColumns(newRelation("", []outputColumn{
			{name: column.Name, operand: row.getOperand(column), types: typeSet{column.TypeOID}},
		}))
	}
	return result
}
