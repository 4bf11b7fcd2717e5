package pgddl

import (
	"fmt"
	"strings"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// CREATE OR REPLACE cannot change a function's result or the names of its parameters, and DROP ... CASCADE would leave
// a write side without the constraints and triggers that call it. So such a function is renamed out of the way. What
// calls it then differs from the source, and is replaced like any other object.

const (
	replacedRoutinePrefix = "tablesplit_replaced_"
	// isReplacedRoutine can use the index on proname. Each shard of a database adds about 100 rows to pg_proc.
	isReplacedRoutine = `proname LIKE 'tablesplit\_replaced\_%'`
)

// buildRoutineRename returns a statement that frees the name of the existing routine unless expected can replace it.
func buildRoutineRename(expected *object) string {
	identity := pgtable.QuoteLiteral(strings.TrimPrefix(expected.Address, "ROUTINE "))
	return "DO " + pgtable.QuoteLiteral(fmt.Sprintf(`BEGIN EXECUTE %s;
		EXCEPTION WHEN invalid_function_definition OR wrong_object_type THEN
		EXECUTE format('ALTER ROUTINE %%s RENAME TO %%I', %[2]s, '%[3]s' || %[2]s::regprocedure::oid); END`,
		pgtable.QuoteLiteral(expected.Create[0]), identity, replacedRoutinePrefix))
}

// replacedRoutineRemoval drops the renamed routines that no table of the database calls any longer.
// Without the cast, a session with enable_sort off would read all of pg_proc in the order of its primary key.
const replacedRoutineRemoval = `DO $$
DECLARE
  routine regprocedure;
BEGIN
  FOR routine IN SELECT oid FROM pg_proc WHERE ` + isReplacedRoutine + ` ORDER BY oid::int8 DESC LOOP
    BEGIN
      EXECUTE format('DROP ROUTINE %s', routine);
    EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN
    END;
  END LOOP;
END $$`
