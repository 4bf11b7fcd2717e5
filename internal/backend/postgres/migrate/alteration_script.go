package migrate

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/conn"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/tabledef"
)

const ownAlterationAdvice = "if the source already has the change, run `tablesplit migrate` without a file"

func (a *alteration) runOnce(ctx context.Context, script pgddl.Script, shardGrants []string, isCutOver bool) error {
	if len(script.Statements) == 0 {
		return nil
	} else if !a.isInstalled {
		return errors.New("the table differs from the schema, as `tablesplit check` shows; " + ownAlterationAdvice)
	}
	hash := sha256.Sum256([]byte(strings.Join(script.Statements, ";\n")))
	result, err := a.connection.Exec(ctx, a.store.Expand(`UPDATE {meta}.store SET script_hash = $1
		WHERE script_hash IS DISTINCT FROM $1 OR {meta}.is_script_reverted($1)
			OR EXISTS (SELECT FROM {meta}.script_effect WHERE script_hash = $1 AND built_indexes <> $2)`), hash[:], fmt.Sprint(script.Indexes))
	if a.hasRunScript = result.RowsAffected() > 0; !a.hasRunScript {
		return err
	}
	oldGrants, err := tabledef.RecordSourceGrants(ctx, a.store, a.connection)
	if err == nil {
		err = a.recordShardRevocations(ctx, script, shardGrants, oldGrants)
	}
	if err != nil {
		return err
	}
	before, err := a.summarizeTable(ctx)
	if err != nil {
		return err
	}
	if err := a.runStatements(ctx, script); err != nil {
		return err
	}
	after, err := a.summarizeTable(ctx)
	if err == nil {
		err = checkScriptEffect(script, before, after)
	}
	if err == nil && isCutOver {
		err = checkEffectOnWriteSides(before, after)
	}
	if err == nil {
		err = a.recordRevocations(ctx, oldGrants)
	}
	if err == nil {
		_, err = a.connection.Exec(ctx, a.store.Expand(`INSERT INTO {meta}.script_effect VALUES ($1, $2, $3) ON CONFLICT (script_hash)
			DO UPDATE SET old_properties = $2, new_properties = $3, built_indexes = NULL`), hash[:], before.Properties, after.Properties)
	}
	return err
}

func (a *alteration) runStatements(ctx context.Context, script pgddl.Script) error {
	if err := script.Run(ctx, a.connection, limitAlteration); a.wasAltered && conn.HasSQLState(err, "42") {
		return fmt.Errorf("%w; %s", err, ownAlterationAdvice)
	} else if err != nil {
		return err
	}
	_, err := a.connection.Exec(ctx, "SET LOCAL statement_timeout = 0")
	return err
}

// tableSummary is what runOnce compares before and after a script.
type tableSummary struct {
	Partitions, Properties []string
	UniqueIndexCount       int
	CaptureFault           string
	// CompositeFields has the fields of each composite type in the table's values. It is empty before the log starts.
	CompositeFields map[string]string
	// UniqueIndexes has the name, columns and options of each by OID. It leaves out the partitions of an index.
	UniqueIndexes map[string]string
	// SequenceNames has the sequences that the table's columns own or call, by OID.
	SequenceNames map[string]string
	// HasRetypedColumn means that ALTER TABLE may have created the indexes of a column again, with other OIDs.
	HasRetypedColumn bool
	TableCount       int
}

var tableSummaryQuery = pgtable.BuildUsedTypes("ANY(ARRAY(SELECT root FROM {meta}.list_tables()))") + `
SELECT ARRAY(SELECT link FROM {meta}.list_relations()), {meta}.list_properties(),
  (SELECT count(*) FROM {meta}.list_relations() JOIN pg_index ON indrelid = relation WHERE indisunique AND indisvalid),
  coalesce({meta}.find_capture_fault(), ''),
  (SELECT jsonb_object_agg(type::regtype::text, ARRAY(SELECT (attnum, attname, atttypid, atttypmod) FROM pg_attribute
      WHERE attrelid = typrelid AND attnum > 0 ORDER BY attnum)::text)
    FROM used JOIN pg_type ON oid = type, {meta}.store WHERE typtype = 'c' AND has_had_slot),
  (SELECT jsonb_object_agg(oid, concat_ws(' ', relname, indrelid, indkey, indnkeyatts, indimmediate,
      indnullsnotdistinct, indpred IS NULL))
    FROM {meta}.list_relations() JOIN pg_index ON indrelid = relation JOIN pg_class ON oid = indexrelid
    WHERE indisunique AND indisvalid AND NOT indisprimary AND NOT relispartition),
  (SELECT jsonb_object_agg(oid, relname) FROM pg_class WHERE relkind = 'S' AND oid = ANY(ARRAY(
    SELECT objid FROM {meta}.list_relations() JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = relation
    UNION SELECT refobjid FROM {meta}.list_relations() JOIN pg_attrdef d ON adrelid = relation
      JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = d.oid))),
  {meta}.list_retyped_columns() IS NOT NULL, (SELECT count(root) FROM {meta}.list_tables())`

func (a *alteration) summarizeTable(ctx context.Context) (tableSummary, error) {
	rows, _ := a.connection.Query(ctx, a.store.Expand(tableSummaryQuery))
	return pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[tableSummary])
}

func checkScriptEffect(script pgddl.Script, before, after tableSummary) error {
	for name, fields := range after.CompositeFields {
		if previous, wasUsed := before.CompositeFields[name]; wasUsed && previous != fields {
			return fmt.Errorf("a migration cannot change the composite type %s: add a column of a new type instead", name)
		}
	}
	switch {
	case after.TableCount < before.TableCount:
		return errors.New("a migration cannot remove or rename a table of the split")
	case slices.ContainsFunc(before.Partitions, func(link string) bool { return !slices.Contains(after.Partitions, link) }):
		return errors.New("a migration cannot remove a partition: drop or detach it on each write side")
	case before.CaptureFault == "" && after.CaptureFault != "":
		return fmt.Errorf("after the SQL the table %s: disable only your own triggers, by their names, "+
			"and update rows on their write side", after.CaptureFault)
	case after.UniqueIndexCount < before.UniqueIndexCount && slices.ContainsFunc(script.Indexes, pgddl.IndexStatement.IsUnique):
		return errUniqueIndexReplaced
	}
	return nil
}

var errUniqueIndexReplaced = errors.New("the SQL drops a unique index before its new one is built, so duplicates could be written: " +
	"create the new index in a migration of its own first")

// checkEffectOnWriteSides refuses what a shard cannot follow while it takes writes.
func checkEffectOnWriteSides(before, after tableSummary) error {
	for oid, name := range after.SequenceNames {
		if previous, wasUsed := before.SequenceNames[oid]; wasUsed && previous != name {
			return fmt.Errorf("after a cutover a migration cannot rename sequence %q: rename it on the source and on each shard yourself", previous)
		}
	}
	hasOwnIndex := func(own, other map[string]string) bool {
		for oid, index := range own {
			isCreatedAgain := after.HasRetypedColumn && slices.Contains(slices.Collect(maps.Values(other)), index)
			if other[oid] == "" && !isCreatedAgain {
				return true
			}
		}
		return false
	}
	if hasOwnIndex(before.UniqueIndexes, after.UniqueIndexes) && hasOwnIndex(after.UniqueIndexes, before.UniqueIndexes) {
		return errUniqueIndexReplaced
	}
	return nil
}
