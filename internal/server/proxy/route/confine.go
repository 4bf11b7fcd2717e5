package route

import "slices"

// occurrence is one use of a co-located table in a statement.
//
// It is confined when removing its rows outside the chosen shard cannot change the statement's effect. That holds if
// one of its conditions equates a locator with constants, which then choose the shard, or with the same locator of an
// occurrence that was confined before. Every equality is false for NULL, so the rows that an outer join adds in place
// of removed ones are dropped too. Removing the rows of one occurrence after another therefore leaves the shard.
type occurrence struct {
	table                  *Table
	conditions             []*condition
	isInserted, isConfined bool
	// isProposed marks the NEW of a trigger before an insert.
	isProposed bool
}

func (o *occurrence) getOperand(column *Column) *operand {
	return &operand{columns: []tableColumn{{o, column}}}
}

// binding has the constants by which an occurrence is confined.
type binding struct {
	// children is as in Target, and parentLookups as in Plan.
	children      []lookupPlan
	parentLookups []parentLookupPlan
	keys          []value
	lookups       []lookupPlan
	// sequenceTables is as in Plan.
	sequenceTables []*Table
}

func (b *binding) add(other *binding) {
	b.children = append(b.children, other.children...)
	b.parentLookups = append(b.parentLookups, other.parentLookups...)
	b.keys = append(b.keys, other.keys...)
	b.sequenceTables = append(b.sequenceTables, other.sequenceTables...)
	for _, lookup := range other.lookups {
		const maxSearchedCount = 16
		index := -1
		if len(lookup.columns) == 1 {
			index = slices.IndexFunc(b.lookups[:min(len(b.lookups), maxSearchedCount)], func(known lookupPlan) bool {
				return slices.Equal(known.columns, lookup.columns)
			})
		}
		if index < 0 {
			lookup.values = append([][]value{slices.Clone(lookup.values[0])}, lookup.values[1:]...)
			b.lookups = append(b.lookups, lookup)
			continue
		}
		b.lookups[index].values[0] = append(b.lookups[index].values[0], lookup.values[0]...)
	}
}

// confineOccurrences sets the plan's keys and lookups. It takes a lookup only when keys and joins get no further.
func (a *analysis) confineOccurrences() *Refusal {
	total := &binding{}
	total.add(&binding{lookups: a.plan.lookups})
	isDirect := false
	for a.confineNext(total, false, &isDirect) || a.confineNext(total, true, &isDirect) {
	}
	for _, current := range a.occurrences {
		if !current.isConfined {
			return newUnconfinedRefusal(current.table, current.isInserted)
		}
	}
	if a.conflictRefusal != nil {
		return a.conflictRefusal
	}
	a.plan.keys, a.plan.lookups, a.plan.children = total.keys, total.lookups, total.children
	a.plan.SequenceTables, a.plan.parentLookups = total.sequenceTables, total.parentLookups
	// Another command can have a result or an effect although no row satisfies its WHERE.
	isDirect = isDirect && a.lexemes[0].matches("select", "update", "delete")
	if isDirect && len(total.keys)+len(total.sequenceTables)+len(a.plan.writtenValues) == 0 && len(total.lookups) == 1 {
		a.plan.lookups[0].isDirect = true
	}
	return nil
}

// confineNext confines one occurrence, and reports whether it could.
func (a *analysis) confineNext(total *binding, allowsLookups bool, isDirect *bool) bool {
	for _, current := range a.occurrences {
		a.spendSteps(1)
		if current.isConfined {
			continue
		}
		found, used := a.bindAny(current, current.conditions, allowsLookups)
		if found == nil {
			continue
		}
		if len(found.lookups) > 0 {
			*isDirect = used == a.directCondition && len(total.lookups) == 0
		}
		total.add(found)
		current.isConfined = true
		return true
	}
	return false
}

func (a *analysis) bindAny(target *occurrence, conditions []*condition, allowsLookups bool) (*binding, *condition) {
	for _, candidate := range conditions {
		if found := a.bind(target, candidate, allowsLookups); found != nil {
			return found, candidate
		}
	}
	return nil, nil
}

// bind returns nil if filter does not confine target.
func (a *analysis) bind(target *occurrence, filter *condition, allowsLookups bool) *binding {
	a.spendSteps(1)
	if filter.isDisjunction {
		result := &binding{}
		for _, child := range filter.children {
			found := a.bind(target, child, allowsLookups)
			if found == nil {
				return nil
			}
			result.add(found)
		}
		return result
	}
	for _, candidate := range target.table.locators {
		if target.isInserted && candidate.isOwn {
			continue
		}
		if found := a.bindLocator(target, candidate, filter.equalities); found != nil &&
			(allowsLookups || len(found.lookups) == 0) {
			return found
		}
	}
	found, _ := a.bindAny(target, filter.children, allowsLookups)
	return found
}

func (a *analysis) bindLocator(target *occurrence, candidate locator, equalities []equality) *binding {
	if a.frame != nil && len(candidate.columns) > 1 && joinsConfinedRow(target, candidate, equalities) {
		return &binding{}
	}
	values := make([][]value, len(candidate.columns))
	for i, column := range candidate.columns {
		a.spendSteps(len(equalities) / 8)
		var best *operand
		for _, current := range equalities {
			isBetter := best == nil || len(current.other.values) < len(best.values)
			if isBetter && current.tableColumn == (tableColumn{target, column}) &&
				a.isConfining(current.other, candidate, column) {
				best = current.other
			}
		}
		if best == nil {
			return nil
		}
		if a.frame == nil { // A TableCode's only constant is NULL, which names no row.
			values[i] = best.values
		}
	}
	found := &binding{}
	if slices.ContainsFunc(values[0], value.isSequenceValue) {
		found.sequenceTables = []*Table{a.findSequenceTable(candidate)}
	}
	switch {
	case len(values[0]) == 0:
		return found
	case candidate.target == nil:
		found.keys = values[0]
		return found
	}
	found.lookups = []lookupPlan{{table: candidate.target, columns: candidate.targetColumns, values: values}}
	switch {
	case target.isInserted:
		found.parentLookups = []parentLookupPlan{{found.lookups[0], target.table}}
	case !candidate.isOwn:
		found.children = []lookupPlan{{table: target.table, columns: candidate.columns, values: values}}
	}
	return found
}

// joinsConfinedRow reports whether equalities pair all columns of candidate with those of a locator of one confined row.
func joinsConfinedRow(target *occurrence, candidate locator, equalities []equality) bool {
	isPaired := func(own, other tableColumn) bool {
		return slices.ContainsFunc(equalities, func(current equality) bool {
			found, isColumn := current.other.getOnlyColumn()
			return current.tableColumn == own && isColumn && found == other
		})
	}
	for _, current := range equalities {
		source, isColumn := current.other.getOnlyColumn()
		if !isColumn || !source.occurrence.isConfined {
			continue
		}
		for _, known := range source.occurrence.table.locators {
			isJoined := known.hasSameTarget(candidate)
			for i := 0; isJoined && i < len(known.columns); i++ {
				isJoined = isPaired(tableColumn{target, candidate.columns[i]}, tableColumn{source.occurrence, known.columns[i]})
			}
			if isJoined {
				return true
			}
		}
	}
	return false
}

// isConfining reports whether each alternative of other determines a shard when it equals column of candidate.
func (a *analysis) isConfining(other *operand, candidate locator, column *Column) bool {
	a.spendSteps(1 + (len(other.values)+len(other.columns))/8)
	if a.frame != nil && other.hasConstant() {
		return false // The shard is given, and a constant may name a row of another.
	}
	if len(other.values) > 0 && (candidate.target == nil && column.Type == OtherType || !other.hasValuesOf(column)) {
		return false
	}
	if slices.ContainsFunc(other.values, value.isSequenceValue) && a.findSequenceTable(candidate) == nil {
		return false
	}
	return !slices.ContainsFunc(other.columns, func(source tableColumn) bool {
		return len(candidate.columns) > 1 || !source.occurrence.isConfined || source.column.Type != column.Type ||
			a.mayReplaceDuplicate(source, candidate) ||
			!slices.ContainsFunc(source.occurrence.table.locators, func(known locator) bool {
				return len(known.columns) == 1 && known.columns[0] == source.column && known.hasSameTarget(candidate)
			})
	})
}
