package route

import (
	"fmt"
	"strings"
)

// The refusals that follow from a statement's shape.
var (
	errTooLarge = &Refusal{
		fmt.Sprintf("the statement has more than %d tokens or %d levels, or is too complex to plan",
			maxLexemeCount, maxDepth), "Divide it into smaller statements."}
	errUnparsed = &Refusal{"the proxy cannot parse the statement, which may write or lock a co-located table",
		"Correct the syntax, or use that of PostgreSQL 17."}
	ErrHiddenWrite = &Refusal{
		"a view, function, trigger or DO block writes or locks a co-located table from the source",
		"Write the co-located table in a statement of its own."}
	errWritesBothSides = &Refusal{
		"the statement writes or locks both a co-located table and an unsplit or reference table",
		"Use two transactions. In a locking clause, name only the co-located tables after OF."}
	errCopy = &Refusal{"COPY FROM into a co-located table does not name its shard key",
		"Copy the rows of each shard key separately after SET " + KeySetting + ", or use INSERT."}
	errWholeTable = &Refusal{"the statement truncates or locks a co-located table in all shards",
		"Delete or lock the rows of each shard key separately."}
	errForeignKey = &Refusal{"a foreign key cannot lead from an unsplit table to a co-located table",
		"Leave out the constraint, or co-locate the table."}
)

func newUnconfinedRefusal(table *Table, isInserted bool) *Refusal {
	if isInserted {
		return &Refusal{
			fmt.Sprintf("the shard of the rows inserted into %s does not follow from the statement", table.Name),
			fmt.Sprintf("Give %s or the parent's id as a literal or a parameter.", table.ShardKey)}
	}
	return &Refusal{
		fmt.Sprintf("the statement writes or locks rows, and does not restrict %s to one shard", table.Name),
		fmt.Sprintf("Add a condition on %s.%s, on a unique column or on the parent's id.", table.Name, table.ShardKey)}
}

func newNeedsSourceRefusal(name string) *Refusal {
	return &Refusal{
		fmt.Sprintf("the statement writes or locks a co-located table and uses %s, which needs the source", name),
		"Get that value in a statement before the first write. A small table can be made a reference table instead."}
}

func newComputedValueRefusal(table *Table, key UniqueKey) *Refusal {
	return &Refusal{
		fmt.Sprintf("the statement computes a value of %s (%s), which another shard may have",
			table.Name, strings.Join(key.Columns, ", ")),
		"Give the value as a literal or a parameter, or leave it to the column's default."}
}

func newCopiedValueRefusal(table *Table, key UniqueKey) *Refusal {
	return &Refusal{
		fmt.Sprintf("COPY FROM gives values to %s (%s), which another shard may have",
			table.Name, strings.Join(key.Columns, ", ")),
		"Use INSERT. Or leave the column to its default, and copy each shard key's rows after SET " + KeySetting + "."}
}

func newCrossShardCodeRefusal(code *CrossShardCode) *Refusal {
	return &Refusal{fmt.Sprintf("the statement runs %s of table %s, which %s", code.Name, code.Table, code.Reason),
		"Restrict that code to the shard key of its row, or to the row's parent or children."}
}
