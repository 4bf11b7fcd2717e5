package pgddl

import (
	"context"
	"slices"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// A comparison reads only the objects that the source still has. One that it has dropped could still be chosen in place
// of them: a routine's overload, a cast or an operator, or an enum under the name of a new one. Only objects that an
// Installer has created are removed.

// obsoleteObjectsQuery selects the statements that drop the managed objects which compete with the references $1.
const obsoleteObjectsQuery = `WITH reference AS (
  SELECT "Catalog" AS catalog, "Identity" AS name, CASE "Catalog" WHEN 'pg_type' THEN to_regtype("Identity")::oid
    WHEN 'pg_proc' THEN to_regprocedure("Identity")::oid END AS oid
  FROM jsonb_to_recordset($1::jsonb) given("Catalog" text, "Identity" text)
), own_type AS (SELECT ARRAY(SELECT unnest(ARRAY[oid, typarray]) FROM reference JOIN pg_type USING (oid) WHERE catalog = 'pg_type') AS oids)
SELECT DISTINCT format('DROP %s %s', kind, identity) FROM (
  SELECT 'pg_proc', 'ROUTINE', p.oid FROM reference, parse_ident(CASE catalog WHEN 'pg_proc' THEN name END, false) parts, pg_proc p
    WHERE catalog = 'pg_proc' AND proname = parts[2]::name AND pronamespace = to_regnamespace(quote_ident(parts[1]))
      AND p.oid NOT IN (SELECT oid FROM reference WHERE catalog = 'pg_proc' AND oid IS NOT NULL)
  UNION ALL SELECT 'pg_cast', 'CAST', oid FROM pg_cast, own_type WHERE oid >= 16384 AND ARRAY[castsource, casttarget] && oids
  UNION ALL SELECT 'pg_operator', 'OPERATOR', oid FROM pg_operator, own_type WHERE oid >= 16384 AND ARRAY[oprleft, oprright] && oids
) candidate(catalog, kind, oid), pg_identify_object(catalog::regclass, oid, 0) identified
WHERE obj_description(oid, catalog) = '` + managedComment + `' AND (catalog, identity) NOT IN (SELECT catalog, name FROM reference)`

func (i *Installer) listObsoleteObjectDrops(ctx context.Context) (statements []string, err error) {
	// The blueprint of a combined copy lacks what the shards of its database need.
	if len(i.Blueprint.sharedObjects) == 0 || i.Blueprint.isCombined {
		return nil, nil
	}
	references := slices.DeleteFunc(slices.Clone(i.Blueprint.listReferences(i.SchemaName)), func(r reference) bool {
		return !slices.Contains([]string{"pg_proc", "pg_type", "pg_cast", "pg_operator"}, r.Catalog)
	})
	err = pgtable.WithPortableOutput(ctx, i.Connection, func() error {
		statements, err = pgtable.QueryValues[string](ctx, i.Connection, obsoleteObjectsQuery, append([]reference{}, references...))
		return err
	})
	return statements, err
}

// dropObsoleteSharedObjects leaves one on which the table of another shard still depends to that shard.
func (i *Installer) dropObsoleteSharedObjects(ctx context.Context) error {
	statements, err := i.listObsoleteObjectDrops(ctx)
	// An operator precedes the routine that it calls.
	slices.Sort(statements)
	for index := 0; index < len(statements) && err == nil; index++ {
		_, err = i.Connection.Exec(ctx, "DO "+pgtable.QuoteLiteral("BEGIN "+statements[index]+
			"; EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN END"))
	}
	return err
}

// isTypeInUseQuery reports whether a column contains type $1, other than one that the tables $2 lose. They keep $3.
var isTypeInUseQuery = `SELECT EXISTS (SELECT FROM pg_class owner WHERE relkind IN ('r', 'p') AND NOT relispartition AND oid >= 16384
  AND EXISTS (` + pgtable.BuildUsedTypes("owner.oid") + `SELECT FROM used WHERE type = $1::text::regtype
    AND (owner.relname::text <> ALL($2) OR owner.relname || '.' || column_name = ANY($3))))`

// renameReplacedTypes frees the name of each type that the source has dropped and created again with another definition.
// What depends on it then differs from the source, and is replaced like any other object.
func (i *Installer) renameReplacedTypes(ctx context.Context) error {
	actual, err := i.readSharedObjects(ctx)
	if err != nil {
		return err
	}
	var tableNames, columnNames []string
	for _, table := range i.Blueprint.Group {
		tableNames = append(tableNames, table.Name)
		for _, column := range table.Columns {
			columnNames = append(columnNames, table.Name+"."+column.Name)
		}
	}
	for _, existing := range actual {
		kind, name, _ := strings.Cut(existing.Address, " ")
		if kind != "TYPE" && kind != "DOMAIN" || existing.Comment != managedComment || canBecome(existing, actual, i.Blueprint.sharedObjects) {
			continue
		}
		name = i.resolveSchema(name)
		var isInUse bool
		if err := i.Connection.QueryRow(ctx, isTypeInUseQuery, name, tableNames, columnNames).Scan(&isInUse); err != nil {
			return err
		} else if isInUse {
			continue
		}
		literal := pgtable.QuoteLiteral(name)
		rename := "DO " + pgtable.QuoteLiteral("BEGIN EXECUTE format('ALTER TYPE %s RENAME TO %I', "+literal+", '"+
			replacedRoutinePrefix+"' || "+literal+"::regtype::oid); END")
		if err := i.attempt(ctx, &existing, rename); err != nil {
			return err
		}
	}
	return nil
}

// canBecome reports whether the type existing, which is among actual, lacks at most some values of its namesake in expected.
func canBecome(existing object, actual, expected []object) bool {
	index := slices.IndexFunc(expected, func(o object) bool { return o.Name == existing.Name })
	if index < 0 {
		return true
	}
	remaining := listEnumValues(expected, existing.Name)
	for _, value := range listEnumValues(actual, existing.Name) {
		position := slices.Index(remaining, value)
		if position < 0 {
			return false
		}
		remaining = remaining[position+1:]
	}
	return expected[index].Definition == existing.Definition
}

// listEnumValues returns the names of the parts of a type, in their order.
func listEnumValues(objects []object, typeName string) (names []string) {
	for _, part := range objects {
		if part.IsPart && strings.HasSuffix(part.Name, " of "+typeName) {
			names = append(names, part.Name)
		}
	}
	return names
}
