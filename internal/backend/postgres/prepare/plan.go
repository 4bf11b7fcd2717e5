// Package prepare gives the shard key to the co-located tables that lack it, and proposes a group from the foreign keys.
// It needs no metadata schema: the column and its triggers become part of the user's tables, and outlast the split.
package prepare

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

// Derivation is a table whose shard key is that of the row that Key refers to.
type Derivation struct {
	Table, Parent pgddl.GroupTable
	Key           pgddl.ForeignKey
}

// IsComplete reports whether every row has its shard key.
func (d Derivation) IsComplete() bool {
	column := d.Table.FindColumn(d.Table.ShardKey)
	return column != nil && column.IsNotNull
}

// Plan says where each co-located table of a group gets its shard key.
type Plan struct {
	Group pgddl.Group
	Keys  []pgddl.ForeignKey
	// Derivations has each parent before its children.
	Derivations []Derivation
	// Unreachable has the tables that lack the shard key, and that no foreign key connects with one that has it.
	Unreachable []pgddl.GroupTable
	// foreignFills has the tables whose fill trigger is that of an earlier split with other shard keys.
	foreignFills []pgddl.GroupTable
}

// ReadPlan chooses the shortest path for each table, and among those one that cannot be NULL.
func ReadPlan(ctx context.Context, connection *pgx.Conn, group pgddl.Group) (*Plan, error) {
	keys, err := group.ListForeignKeys(ctx, connection)
	if err != nil {
		return nil, err
	}
	p := &Plan{Group: group, Keys: keys}
	filledOIDs, err := pgtable.QueryValues[uint32](ctx, connection, `SELECT tgrelid FROM pg_trigger JOIN pg_constraint
		ON conrelid = tgrelid AND tgargs = convert_to(conname::text, getdatabaseencoding()) || '\x00'::bytea
		WHERE tgrelid = ANY($1) AND tgname = $2`, group.ListOIDs(), pgddl.FillTriggerName)
	if err != nil {
		return nil, err
	}
	resolved := map[uint32]pgddl.GroupTable{}
	for _, table := range group.ListColocated() {
		if slices.Contains(filledOIDs, table.OID) && !p.hasFillTrigger(table) {
			p.foreignFills = append(p.foreignFills, table)
		}
		if table.FindColumn(table.ShardKey) != nil && !p.hasFillTrigger(table) {
			resolved[table.OID] = table
		} else if table.OID != group[0].OID {
			p.Unreachable = append(p.Unreachable, table)
		}
	}
	for {
		next := p.listNextDerivations(resolved, false)
		if len(next) == 0 {
			next = p.listNextDerivations(resolved, true)
		}
		if len(next) == 0 {
			return p, nil
		}
		for _, added := range next {
			resolved[added.Table.OID], p.Derivations = added.Table, append(p.Derivations, added)
			p.Unreachable = slices.DeleteFunc(p.Unreachable, func(table pgddl.GroupTable) bool { return table.OID == added.Table.OID })
		}
	}
}

func (p *Plan) hasFillTrigger(table pgddl.GroupTable) bool {
	return slices.ContainsFunc(p.Keys, func(key pgddl.ForeignKey) bool { return key.ChildRoot == table.OID && key.FillsShardKey })
}

// listNextDerivations returns those of the unreachable tables that have a key to one of resolved. A table keeps the
// key that an earlier run has chosen.
func (p *Plan) listNextDerivations(resolved map[uint32]pgddl.GroupTable, allowsNull bool) (next []Derivation) {
	for _, table := range p.Unreachable {
		for _, key := range p.Keys {
			parent, isResolved := resolved[key.ParentRoot]
			isUsable := key.FillsShardKey || !p.hasFillTrigger(table) && key.IsOnRoot && (allowsNull || !key.IsNullable)
			if key.ChildRoot == table.OID && isResolved && isUsable {
				next = append(next, Derivation{Table: table, Parent: parent, Key: key})
				break
			}
		}
	}
	return next
}

func (p *Plan) findDerivation(tableOID uint32) *Derivation {
	if index := slices.IndexFunc(p.Derivations, func(d Derivation) bool { return d.Table.OID == tableOID }); index >= 0 {
		return &p.Derivations[index]
	}
	return nil
}

// ListPathProblems returns the tables that cannot get a shard key, or whose own may be NULL.
func (p *Plan) ListPathProblems() (problems []catalog.Problem) {
	for _, table := range p.Unreachable {
		problems = append(problems, catalog.Problem{IsBlocking: true,
			Message: fmt.Sprintf("table %s has no column %q, and no path of foreign keys to a co-located table with the shard key",
				table.QuotedName(), table.ShardKey),
			Fix: "name its shard key with --colocate TABLE:COLUMN, co-locate its parent too, or make it a reference table"})
	}
	problems = append(problems, p.listForeignFillProblems()...)
	for _, table := range p.Group.ListColocated()[1:] {
		if column := table.FindColumn(table.ShardKey); column != nil && !column.IsNotNull && !p.hasFillTrigger(table) {
			problems = append(problems, catalog.Problem{IsBlocking: true,
				Message: fmt.Sprintf("shard key %q of table %s may be NULL", column.Name, table.QuotedName()),
				Fix:     "ALTER TABLE " + table.QuotedName() + " ALTER " + pgtable.Quote(column.Name) + " SET NOT NULL"})
		}
	}
	return problems
}

// listForeignFillProblems returns foreignFills if Run has a column to add, because it would replace their functions.
func (p *Plan) listForeignFillProblems() (problems []catalog.Problem) {
	if !slices.ContainsFunc(p.Derivations, func(d Derivation) bool { return !d.Key.FillsShardKey }) {
		return nil
	}
	for _, table := range p.foreignFills {
		problems = append(problems, catalog.Problem{IsBlocking: true,
			Message: fmt.Sprintf("table %s has the triggers that `tablesplit prepare` added for another shard key", table.QuotedName()),
			Fix: fmt.Sprintf("DROP FUNCTION %s, %s CASCADE, and likewise its parent's tablesplit_correct function; then drop the "+
				"column that they filled", getFunctionName("fill", table), getFunctionName("correct", table))})
	}
	return problems
}

// ListPendingProblems returns the tables that need Run.
func (p *Plan) ListPendingProblems() (problems []catalog.Problem) {
	for _, d := range p.Derivations {
		if !d.IsComplete() {
			problems = append(problems, catalog.Problem{IsBlocking: true, Message: fmt.Sprintf(
				"table %s has yet to get the shard key %q from %s", d.Table.QuotedName(), d.Table.ShardKey, d.Parent.QuotedName()),
				Fix: "run `tablesplit prepare`"})
		}
	}
	return problems
}

// checkOrphans returns the problem of a table with a row that has neither a shard key nor a parent, or nil.
func (d Derivation) checkOrphans(ctx context.Context, connection *pgx.Conn, timeout time.Duration) (*catalog.Problem, error) {
	condition := "true"
	if d.Key.FillsShardKey {
		condition = "child." + pgtable.Quote(d.Table.ShardKey) + " IS NULL"
	}
	query := d.Key.BuildOrphanQuery(condition)
	example, err := tabledef.FindExampleRow(ctx, connection, query, timeout)
	if example == "" {
		return nil, err
	}
	return &catalog.Problem{IsBlocking: true,
		Message: fmt.Sprintf("table %s has orphans, which can get no shard key: no row of %s matches the value %.200s of %s",
			d.Table.QuotedName(), d.Parent.QuotedName(), example, d.Key),
		Fix: "give those rows a parent, or delete them. This query finds them: " + query}, nil
}

// RowCheck scans tables for a problem, and returns it or nil. A timeout of 0 means none.
type RowCheck struct {
	Key pgddl.ForeignKey
	Run func(ctx context.Context, connection *pgx.Conn, timeout time.Duration) (*catalog.Problem, error)
}

// ListRowChecks returns the searches for orphans, and for foreign keys that join rows of different shard keys.
func (p *Plan) ListRowChecks() (checks []RowCheck) {
	for _, d := range p.Derivations {
		if !d.IsComplete() && (d.Key.IsNullable || !d.Key.IsValid) {
			checks = append(checks, RowCheck{d.Key, d.checkOrphans})
		}
	}
	for _, key := range p.Keys {
		d := p.findDerivation(key.ChildRoot)
		if !key.MayJoinShards() || len(p.Unreachable) > 0 || d != nil && d.Key.OID == key.OID {
			continue
		}
		query := key.BuildViolationQuery(p.buildKeyedRelation(key.ChildRoot, key.ChildRelation),
			p.buildKeyedRelation(key.ParentRoot, key.ParentRelation))
		checks = append(checks, RowCheck{key, func(ctx context.Context, connection *pgx.Conn, timeout time.Duration) (*catalog.Problem, error) {
			return tabledef.CheckForeignKeyRows(ctx, connection, key, query, timeout)
		}})
	}
	return checks
}

// buildKeyedRelation returns a FROM item with the rows of relation, and with the shard key that they have or would get.
func (p *Plan) buildKeyedRelation(tableOID uint32, relation string) string {
	d := p.findDerivation(tableOID)
	if d == nil || d.Key.FillsShardKey {
		return relation
	}
	return fmt.Sprintf("(SELECT child.*, parent.%s AS %s FROM %s child JOIN %s parent ON %s)",
		pgtable.Quote(d.Parent.ShardKey), pgtable.Quote(d.Table.ShardKey), relation,
		p.buildKeyedRelation(d.Parent.OID, d.Key.ParentRelation), d.Key.JoinCondition)
}
