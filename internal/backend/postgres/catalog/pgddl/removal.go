package pgddl

import (
	"fmt"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// BuildTableRemoval returns SQL that drops tables, a list of quoted names. It first drops the routines that an Installer
// has created and that depend on one of them, as by a parsed body or a parameter of its row type.
func BuildTableRemoval(tables []string) string {
	var literals []string
	for _, table := range tables {
		literals = append(literals, "to_regclass("+pgtable.QuoteLiteral(table)+")")
	}
	return "DO " + pgtable.QuoteLiteral(fmt.Sprintf(`DECLARE routine text; BEGIN
		FOREACH routine IN ARRAY ARRAY(SELECT DISTINCT objid::regprocedure::text FROM pg_class c JOIN pg_depend
			ON (refclassid, refobjid) IN (('pg_class'::regclass, c.oid), ('pg_type'::regclass, reltype))
			WHERE c.oid IN (%s) AND classid = 'pg_proc'::regclass AND obj_description(objid, 'pg_proc') = '%s')
		LOOP EXECUTE format('DROP ROUTINE IF EXISTS %%s CASCADE', routine); END LOOP; END`,
		strings.Join(literals, ", "), managedComment)) + "; DROP TABLE IF EXISTS " + strings.Join(tables, ", ") + "; "
}

// SharedObjectRemoval drops the types, functions and other objects that Installers have created in the database for
// tables that are gone. If anything still depends on one of them it drops none, because another table may also use
// them in a function's body, of which the catalog has no record.
const SharedObjectRemoval = `DO $$
DECLARE
  statement text;
  has_dropped boolean := true;
  is_used boolean;
BEGIN
  WHILE has_dropped LOOP
    SELECT false, false INTO has_dropped, is_used;
    FOR statement IN SELECT CASE type WHEN 'domain constraint'
        THEN (SELECT format('ALTER DOMAIN %s DROP CONSTRAINT %I', contypid::regtype, conname) FROM pg_constraint WHERE oid = objoid)
        ELSE format('DROP %s %s', type, identity) END
      FROM (SELECT * FROM pg_description WHERE description = '` + managedComment + `' OFFSET 0) managed,
        pg_identify_object(classoid, objoid, objsubid)
      WHERE type IN ('type', 'domain constraint', 'function', 'procedure', 'cast', 'operator', 'collation',
        'text search dictionary', 'text search configuration')
    LOOP
      BEGIN
        EXECUTE statement;
        has_dropped := true;
      EXCEPTION WHEN dependent_objects_still_exist OR syntax_error_or_access_rule_violation THEN
        is_used := true;
      END;
    END LOOP;
  END LOOP;
  IF is_used THEN
    RAISE dependent_objects_still_exist;
  END IF;
EXCEPTION WHEN dependent_objects_still_exist THEN
END $$; `
