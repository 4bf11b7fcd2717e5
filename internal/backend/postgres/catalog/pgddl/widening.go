package pgddl

import (
	"context"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// columnUsersQuery selects, for each trigger and policy that uses one of the columns $2 of table $1, the statement that
// drops it and those that restore a trigger.
var columnUsersQuery = relationsClause + `, used AS (
  SELECT classid, objid FROM relation r JOIN pg_attribute ON attrelid = r.oid AND attname::text = ANY($2)
  JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = attrelid AND refobjsubid = attnum)
SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass), format(
    '%s; ALTER TABLE %s %s TRIGGER %I; COMMENT ON TRIGGER %4$I ON %2$s IS %5$L', pg_get_triggerdef(oid),
      tgrelid::regclass,
    CASE tgenabled WHEN 'A' THEN 'ENABLE ALWAYS' WHEN 'R' THEN 'ENABLE REPLICA'
      WHEN 'D' THEN 'DISABLE' ELSE 'ENABLE' END,
    tgname, obj_description(oid, 'pg_trigger'))
  FROM pg_trigger WHERE tgparentid = 0 AND ('pg_trigger'::regclass, oid) IN (TABLE used)
UNION ALL SELECT format('DROP POLICY %I ON %s', polname, polrelid::regclass), ''
  FROM pg_policy WHERE ('pg_policy'::regclass, oid) IN (TABLE used) AND obj_description(oid, 'pg_policy') = '` +
	managedComment + `'`

// WidenColumns gives the columns of actual the blueprint's types, where those are wider. The server allows that only if
// no trigger or policy uses the column, as the fence uses the shard key. So it drops those, and restores the triggers.
// ApplyWithoutScan creates the policies again.
func (i *Installer) WidenColumns(ctx context.Context, actual *pgtable.Table) error {
	var names, clauses []string
	for _, column := range actual.Columns {
		expected := i.Blueprint.Group.FindTable(actual.Name).FindColumn(column.Name)
		if expected == nil || !column.IsWidenedBy(expected) {
			continue
		}
		clause := "ALTER " + pgtable.Quote(column.Name) + " TYPE " + expected.SQLType
		if column.Collation != "" {
			clause += " COLLATE " + column.Collation
		}
		names, clauses = append(names, column.Name), append(clauses, clause)
	}
	if len(clauses) == 0 {
		return nil
	}
	i.ownObjects = nil
	return pgtable.WithPortableOutput(ctx, i.Connection, func() error {
		type columnUser struct{ Drop, Restoration string }
		users, err := pgtable.QueryStructs[columnUser](ctx, i.Connection, columnUsersQuery, actual.OID, names)
		if err != nil {
			return err
		}
		statements := []string{"ALTER TABLE " + i.getTableName(actual) + " " + strings.Join(clauses, ", ")}
		for _, user := range users {
			statements = slices.Concat([]string{user.Drop}, statements, []string{user.Restoration})
		}
		_, err = i.Connection.Exec(ctx, strings.Join(statements, ";\n"))
		return err
	})
}
