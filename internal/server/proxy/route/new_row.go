package route

import "slices"

// No constraint has checked the NEW of a BEFORE trigger yet. A key in it still confines a statement if the row goes on to
// be stored with that key, because the statement then fails for a key of another shard. So the key is unknown wherever
// this trigger or a later one may still skip the row or overwrite the key.

// discard is a step that may skip the new row or overwrite its columns.
type discard struct {
	// index is that of the step. It is past the last one for a later trigger.
	index  int
	events eventSet
	// column is "" for all of them.
	column string
}

// listDiscards takes the result of traceFlow.
func listDiscards(steps []routineStep, flow []stepFlow) (discards []discard) {
	for index, step := range steps {
		if step.keyword == "return" {
			discards = append(discards, discard{index, flow[index].events & findReplacingEvents(step.expression), ""})
		}
		for _, target := range step.targets {
			if target[0] == "new" {
				discards = append(discards, discard{index, flow[index].events, append(slices.Clip(target), "")[1]})
			}
		}
	}
	return discards
}

// listLaterDiscards returns those of the triggers that fire after p.code, each with the given index.
func (p *confinementProof) listLaterDiscards(index int) (discards []discard) {
	for _, other := range p.allCode {
		routine := p.catalog.findTriggerFunction(other)
		if !other.IsBefore || other == p.code || other.Table != p.code.Table || other.Trigger < p.code.Trigger || routine == nil {
			continue
		}
		steps := splitRoutine(routine)
		for _, found := range listDiscards(steps, traceFlow(steps, other.Events)) {
			found.index = index
			discards = append(discards, found)
		}
	}
	return discards
}

// listNewRows returns the NEW of each of steps, which are those of a BEFORE trigger or its condition.
func (p *confinementProof) listNewRows(steps []routineStep) (rows []*variable) {
	flow := traceFlow(steps, p.code.Events)
	discards := append(listDiscards(steps, flow), p.listLaterDiscards(len(steps))...)
	// The shard key has chosen the shard, unless the trigger assigns it.
	isKeyAssigned := slices.ContainsFunc(discards, func(found discard) bool {
		return found.column == p.table.ShardKey && found.index < len(steps)
	})
	for _, step := range flow {
		row := newLocalRow(p.table, "new")
		row.columns[0].operand.columns[0].occurrence.isProposed = step.events&insertEvents != 0
		for index, column := range p.table.Columns {
			isKey, locators := column.Name == p.table.ShardKey, p.table.listLocatorsWith(column)
			// An update is not expected to give its row the unique key of another.
			events := step.events & insertEvents
			if slices.ContainsFunc(locators, func(candidate locator) bool { return !candidate.isOwn }) {
				events = step.events &^ deleteEvents
			}
			switch {
			case len(locators) == 0, isKey && !isKeyAssigned:
			case !isKey && p.catalog.mayRepeatInOtherShard(p.table, column):
				row.columns[index].operand = newConstant(externalValue)
			case slices.ContainsFunc(discards, func(found discard) bool {
				return found.index >= step.firstFollower && found.events&events != 0 &&
					(found.column == "" || found.column == column.Name && !isKey)
			}):
				row.columns[index].operand = nil
			}
		}
		rows = append(rows, &variable{row: row})
	}
	return rows
}

// mayRepeatInOtherShard reports whether a new row's value of column says nothing about the shard of a row that has it.
// Before its row is stored, a trigger looks for a unique value in order to avoid it.
func (c *Catalog) mayRepeatInOtherShard(table *Table, column *Column) bool {
	if column.IsGenerated || len(table.UniqueKeys) > 0 && slices.Contains(table.UniqueKeys[0].Columns, column.Name) {
		return false
	}
	for _, other := range c.tables {
		for _, candidate := range other.locators {
			if !candidate.isOwn && (slices.Contains(candidate.columns, column) || slices.Contains(candidate.targetColumns, column)) {
				return false
			}
		}
	}
	return true
}

// mayReplaceDuplicate reports whether a write of the row with source's unique key can avert the violation of that key.
func (a *analysis) mayReplaceDuplicate(source tableColumn, candidate locator) bool {
	return source.occurrence.isProposed && candidate.isOwn && candidate.target == source.occurrence.table && a.plan.Has(WritesShard)
}
