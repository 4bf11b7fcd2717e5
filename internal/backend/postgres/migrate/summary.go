package migrate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// tableSummary is the part of the source's catalog that the checks compare before and after a change.
type tableSummary struct {
	// Partitions has the name of each by its link.
	Partitions       map[string]string
	UniqueIndexCount int
	CaptureFault     string
	// CompositeFields has the fields of each composite type in the table's values. It is empty before the log starts.
	CompositeFields map[string]string
	// UniqueIndexes has the name, columns and options of each by OID. It leaves out the partitions of an index.
	UniqueIndexes map[string]string
	// SequenceNames has the sequences that the table's columns own or call, by OID.
	SequenceNames map[string]string
	// RetypedColumns is the result of list_retyped_columns(). ALTER TABLE may have created their indexes again.
	RetypedColumns []string
	TableCount     int
	// ColumnCounts has the highest attnum of each co-located relation, by OID.
	ColumnCounts map[string]int
	RowRules     []rowRule
	// FilledTables has the tables whose shard key a trigger of `prepare` fills.
	FilledTables []uint32
	PolicyRoles  []string
	// RoutineDigest changes with any routine or extension of the database.
	RoutineDigest string
}

// rowRule is a constraint, a NOT NULL or a unique index of a co-located relation or of a domain in it.
type rowRule struct {
	// Relation is an OID, or "" for a domain.
	Relation, Definition string
	// FirstColumn is the lowest attnum of a rule that any row satisfies if the total table's rows do, provided that all
	// its columns are new, and that a shard can add as NOT VALID. Otherwise it is 0.
	FirstColumn int
}

var tableSummaryQuery = pgtable.BuildUsedTypes("ANY(ARRAY(SELECT root FROM {meta}.list_tables()))") + `,
colocated AS (SELECT relation::oid FROM {meta}.list_tables(), {meta}.list_partition_tree(root) WHERE shard_key IS NOT NULL)
SELECT (SELECT jsonb_object_agg(link, relnamespace || ' ' || relname) FROM {meta}.list_relations() JOIN pg_class ON oid = relation
    WHERE link <> 'root'),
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
  {meta}.list_retyped_columns(), (SELECT count(root) FROM {meta}.list_tables()),
  (SELECT jsonb_object_agg(oid, relnatts) FROM colocated JOIN pg_class ON oid = relation),
  (SELECT jsonb_agg(rule) FROM (
    SELECT relation::text, rule.* FROM colocated, LATERAL (
      SELECT replace(pg_get_constraintdef(oid), ' NOT VALID', ''), (SELECT min(number) FROM unnest(conkey) number
          WHERE contype = 'c' OR contype = 'f' AND (SELECT relkind FROM pg_class WHERE oid = relation) <> 'p')
        FROM pg_constraint WHERE conrelid = relation AND contype IN ('c', 'f', 'x') AND conparentid = 0 AND coninhcount = 0
      UNION ALL SELECT 'NOT NULL ' || attnum, CASE WHEN atthasdef THEN attnum END FROM pg_attribute
        WHERE attrelid = relation AND attnum > 0 AND attnotnull
      UNION ALL SELECT substring(pg_get_indexdef(indexrelid) FROM ' USING .*$'), NULL FROM pg_index JOIN pg_class ON oid = indexrelid
        WHERE indrelid = relation AND indisunique AND NOT relispartition) rule
    UNION ALL SELECT '', concat(contypid, ' ', replace(pg_get_constraintdef(oid), ' NOT VALID', '')), NULL
      FROM pg_constraint WHERE contypid IN (SELECT type FROM used)
    UNION ALL SELECT '', 'NOT NULL ' || oid, NULL FROM pg_type WHERE typnotnull AND oid IN (SELECT type FROM used)
  ) rule("Relation", "Definition", "FirstColumn")),
  ARRAY(SELECT tgrelid FROM colocated JOIN pg_trigger ON tgrelid = relation AND tgname = '~fill_shard_key'),
  ARRAY(SELECT DISTINCT rolname::text FROM {meta}.list_relations() JOIN pg_policy ON polrelid = relation
    JOIN pg_roles r ON r.oid = ANY(polroles)),
  (SELECT concat(sum(hashtextextended(version, 0))) FROM (SELECT (oid, xmin)::text FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT (oid, xmin)::text FROM pg_extension) versions(version))`

func (a *alteration) summarizeTable(ctx context.Context) (summary tableSummary, err error) {
	err = pgtable.WithPortableOutput(ctx, a.connection, func() error {
		rows, _ := a.connection.Query(ctx, a.store.Expand(tableSummaryQuery)) // CollectExactlyOneRow returns the error.
		summary, err = pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[tableSummary])
		return err
	})
	return summary, err
}

// addsRowRule reports whether after has a rule that a row of a write side can violate although the total table's do not.
func addsRowRule(before, after tableSummary) bool {
	oldRules := map[[2]string]bool{}
	for _, rule := range before.RowRules {
		oldRules[[2]string{rule.Relation, rule.Definition}] = true
	}
	return slices.ContainsFunc(after.RowRules, func(rule rowRule) bool {
		columnCount, isOldRelation := before.ColumnCounts[rule.Relation]
		return !oldRules[[2]string{rule.Relation, rule.Definition}] && (rule.Relation == "" || isOldRelation && rule.FirstColumn <= columnCount)
	})
}

// checkEffect refuses what no follower can repeat.
func checkEffect(script pgddl.Script, before, after tableSummary) error {
	for name, fields := range after.CompositeFields {
		if previous, wasUsed := before.CompositeFields[name]; wasUsed && previous != fields {
			return fmt.Errorf("a migration cannot change the composite type %s: add a column of a new type instead", name)
		}
	}
	switch {
	case after.TableCount < before.TableCount:
		return errors.New("a migration cannot remove or rename a table of the split")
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

func requireKeptPartitions(before, after tableSummary) error {
	for link := range before.Partitions {
		if after.Partitions[link] == "" {
			return errors.New("a migration cannot remove a partition: drop or detach it on each write side")
		}
	}
	return nil
}

// requireKeptNames refuses the renames that a shard cannot follow while it takes writes.
func requireKeptNames(before, after tableSummary) error {
	for oid, name := range after.SequenceNames {
		if previous, wasUsed := before.SequenceNames[oid]; wasUsed && previous != name {
			return fmt.Errorf("after a cutover a migration cannot rename sequence %q: rename it on the source and on each shard yourself", previous)
		}
	}
	for link, name := range before.Partitions {
		if after.Partitions[link] != name {
			return errors.New("after a cutover a migration cannot rename a partition: rename it on the source and on each shard yourself")
		}
	}
	return nil
}

// replacesUniqueIndex reports whether a unique index is gone, and another one is new.
func replacesUniqueIndex(before, after tableSummary) bool {
	hasOwnIndex := func(own, other map[string]string) bool {
		for oid, index := range own {
			isCreatedAgain := len(after.RetypedColumns) > 0 && slices.Contains(slices.Collect(maps.Values(other)), index)
			if other[oid] == "" && !isCreatedAgain {
				return true
			}
		}
		return false
	}
	return hasOwnIndex(before.UniqueIndexes, after.UniqueIndexes) && hasOwnIndex(after.UniqueIndexes, before.UniqueIndexes)
}
