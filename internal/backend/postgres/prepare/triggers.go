package prepare

import (
	"fmt"
	"hash/crc32"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgddl"
	"github.com/tablesplit/tablesplit/internal/backend/postgres/catalog/pgtable"
)

// Two functions keep a derived shard key equal to the parent's. They are ordinary objects of the user's schema, so the
// shards get them like any other trigger, and the streams skip them.
//
// The fill function sets the key of each row that is inserted or gets another parent, whatever the statement gives.
// A deferred foreign key lets a row precede its parent. Such a row gets a provisional key, and sets hasStaleKeys.
//
// The correct function updates the rows below one whose key has changed, and under hasStaleKeys those below any written
// row. At the commit it also corrects the row itself, whose parent may have come from another transaction.
const (
	hasStaleKeys  = "current_setting('tablesplit.has_stale_shard_keys', true) = 'on'"
	markStaleKeys = "PERFORM set_config('tablesplit.has_stale_shard_keys', 'on', true);"
)

// fillBody takes the provisional key from the fence if the table has one, because that refuses a key of another side.
const fillBody = `#variable_conflict use_column
DECLARE
  metadata_schema regnamespace;
BEGIN
  IF OLD.{key} IS NOT NULL AND record_image_eq(ROW({old_values}), ROW({new_values})) THEN
    NEW.{key} := OLD.{key};
    RETURN NEW;
  END IF;
  SELECT parent.{parent_key} INTO NEW.{key} FROM (SELECT NEW.*) child JOIN {parent} parent ON {join} FOR KEY SHARE OF parent;
  IF FOUND THEN
    RETURN NEW;
  ELSIF num_nulls({new_values}) = 0 THEN
    ` + markStaleKeys + `
  END IF;
  SELECT p.pronamespace INTO metadata_schema FROM pg_trigger t JOIN pg_proc p ON p.oid = t.tgfoid
    WHERE t.tgrelid = TG_RELID AND t.tgname IN ('tablesplit_row', 'tablesplit_insert');
  IF FOUND THEN
    EXECUTE format('SELECT %s.get_provisional_key()', metadata_schema) INTO NEW.{key};
  END IF;
  NEW.{key} := coalesce(OLD.{key}, NEW.{key}, (SELECT parent.{parent_key} FROM {parent} parent LIMIT 1), {any_value});
  RETURN NEW;
END`

// correctionStep skips the user's triggers, which must not see a change that the application has not made. Switching
// the role discards the session's plans, so it first looks for a row. Its lock waits for inserts below that row.
const correctionStep = `
  PERFORM FROM {table} child, {parent} parent WHERE {condition} FOR UPDATE OF child;
  IF FOUND THEN
    PERFORM set_config('session_replication_role', 'replica', true), set_config('tablesplit.corrects_shard_keys', 'on', true);
    UPDATE {table} child SET {key} = parent.{parent_key} FROM {parent} parent WHERE {condition};
    PERFORM set_config('session_replication_role', replication_role, true), set_config('tablesplit.corrects_shard_keys', '', true);
  END IF;`

// correctBody writes a row with a new shard key again under FOR UPDATE. Only then does the server take the change for
// that of a key, so that the fill function's FOR KEY SHARE returns the new version, or fails above read committed.
const correctBody = `#variable_conflict use_column
DECLARE
  replication_role text := current_setting('session_replication_role');
BEGIN
  IF TG_WHEN = 'BEFORE' THEN
    ` + markStaleKeys + `
    RETURN coalesce(NEW, OLD);
  ELSIF TG_OP = 'INSERT' OR OLD.%[1]s <> NEW.%[1]s THEN
    PERFORM FROM %[2]s parent WHERE %[3]s FOR UPDATE;
  END IF;
  IF OLD.%[1]s <> NEW.%[1]s THEN
    PERFORM set_config('session_replication_role', 'replica', true);
    %[5]s
    PERFORM set_config('session_replication_role', replication_role, true);
  END IF;%[4]s
  RETURN NULL;
END`

func (d Derivation) expand(template string, pairs ...string) string {
	return strings.NewReplacer(append(pairs, "{table}", d.Table.QuotedName(), "{parent}", d.Key.ParentRelation,
		"{key}", pgtable.Quote(d.Table.ShardKey), "{parent_key}", pgtable.Quote(d.Parent.ShardKey), "{join}", d.Key.JoinCondition,
		"{old_values}", pgtable.QuoteColumns("OLD.", d.Key.ChildColumns),
		"{new_values}", pgtable.QuoteColumns("NEW.", d.Key.ChildColumns))...).Replace(template)
}

// getFunctionName returns a quoted name that is unique for table, within PostgreSQL's 63 bytes.
func getFunctionName(action string, table pgddl.GroupTable) string {
	name := "tablesplit_" + action + "_" + table.Name
	if len(name) > 63 {
		name = fmt.Sprintf("%s_%08x", strings.ToValidUTF8(name[:54], ""), crc32.ChecksumIEEE([]byte(name)))
	}
	return pgtable.Quote(table.Schema, name)
}

// buildFunction returns the statements that create a trigger function for table. It runs with tablesplit's privileges,
// as a foreign key's check does with the owner's. Only the table's owner needs to call it, for a new partition.
func buildFunction(action string, table pgddl.GroupTable, body string) string {
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION %[1]s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
		SET search_path = pg_catalog, pg_temp AS %[2]s;
		REVOKE ALL ON FUNCTION %[1]s FROM PUBLIC; GRANT EXECUTE ON FUNCTION %[1]s TO %[3]s; `,
		getFunctionName(action, table), pgtable.QuoteLiteral(body), pgtable.Quote(table.Owner))
}

// buildAnyValue returns SQL for some value of a shard key's type.
func buildAnyValue(column *pgtable.Column) string {
	if column.IsEnum {
		return "enum_first(NULL::" + column.BaseType + ")"
	}
	switch column.BaseOID {
	case pgtype.UUIDOID:
		return "'00000000-0000-0000-0000-000000000000'"
	case pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		return "'epoch'"
	case pgtype.MacaddrOID, pgtype.Macaddr8OID:
		return "'00:00:00:00:00:00'"
	}
	return "'0'"
}

// buildColumnAddition returns the statements that add the column and the triggers of its own table. The column comes
// last and has no default, so no row is rewritten, and an INSERT without a list of columns keeps its meaning.
// active has the derivations whose tables then have their columns.
func (p *Plan) buildColumnAddition(d Derivation, active []Derivation) string {
	model := p.Group[0].FindColumn(p.Group[0].ShardKey)
	columnType := model.SQLType
	if model.HasNotNullDomain {
		columnType = model.BaseType
	}
	if model.Collation != "" {
		columnType += " COLLATE " + model.Collation
	}
	statements := d.expand("ALTER TABLE {table} ADD COLUMN {key} ") + columnType + "; " +
		buildFunction("fill", d.Table, d.expand(fillBody, "{any_value}", buildAnyValue(model)))
	for ancestor := &d; ancestor != nil; ancestor = p.findDerivation(ancestor.Parent.OID) {
		statements += buildCorrectFunction(ancestor.Parent, active)
	}
	return statements + buildCorrectFunction(d.Table, active) + fmt.Sprintf(`
		CREATE TRIGGER %[1]s BEFORE INSERT OR UPDATE ON %[2]s FOR EACH ROW EXECUTE FUNCTION %[3]s(%[4]s);
		CREATE CONSTRAINT TRIGGER "~correct_shard_key" AFTER INSERT OR UPDATE ON %[2]s INITIALLY DEFERRED
			FOR EACH ROW WHEN (%[5]s) EXECUTE FUNCTION %[6]s()`,
		pgtable.Quote(pgddl.FillTriggerName), d.Table.QuotedName(), getFunctionName("fill", d.Table),
		pgtable.QuoteLiteral(d.Key.Name), hasStaleKeys, getFunctionName("correct", d.Table))
}

// buildParentTriggers returns the statements that make parent correct the rows below it.
func buildParentTriggers(parent pgddl.GroupTable, active []Derivation) string {
	template := `CREATE OR REPLACE TRIGGER "~pass_inserted_shard_key" AFTER INSERT ON %[1]s FOR EACH ROW WHEN (%[3]s) %[4]s;
		CREATE OR REPLACE TRIGGER "~pass_updated_shard_key" AFTER UPDATE ON %[1]s FOR EACH ROW
			WHEN (OLD.%[2]s <> NEW.%[2]s OR %[3]s) %[4]s`
	// Under a deferred foreign key, the children of a deleted row remain if another row takes its id.
	template += `; CREATE OR REPLACE TRIGGER "~mark_deleted_shard_key" BEFORE DELETE ON %[1]s FOR EACH ROW %[4]s`
	if parent.PartitionKey != "" {
		// A row that moves to another partition fires only the trigger for inserts.
		template += `; CREATE OR REPLACE TRIGGER "~mark_shard_key" BEFORE UPDATE ON %[1]s FOR EACH ROW
			WHEN (OLD.%[2]s <> NEW.%[2]s) %[4]s`
	}
	return buildCorrectFunction(parent, active) + fmt.Sprintf(template, parent.QuotedName(), pgtable.Quote(parent.ShardKey),
		hasStaleKeys, "EXECUTE FUNCTION "+getFunctionName("correct", parent)+"()")
}

func buildCorrectFunction(table pgddl.GroupTable, active []Derivation) string {
	matchNewRow := func(alias string) string {
		return fmt.Sprintf("(%s) = (%s)", pgtable.QuoteColumns(alias, table.PrimaryKey), pgtable.QuoteColumns("NEW.", table.PrimaryKey))
	}
	var steps string
	for _, d := range active {
		if d.Table.OID == table.OID {
			steps = d.buildCorrectionStep(matchNewRow("child."))
		}
	}
	steps += buildDescendantSteps(table, matchNewRow("parent."), active)
	var rewrite string
	if column := table.FindColumn(table.ShardKey); column == nil || column.Generated+column.Identity == "" {
		rewrite = fmt.Sprintf("UPDATE %s parent SET %[2]s = parent.%[2]s WHERE %s;",
			table.QuotedName(), pgtable.Quote(table.ShardKey), matchNewRow("parent."))
	}
	return buildFunction("correct", table,
		fmt.Sprintf(correctBody, pgtable.Quote(table.ShardKey), table.QuotedName(), matchNewRow("parent."), steps, rewrite))
}

func (d Derivation) buildCorrectionStep(restriction string) string {
	return d.expand(correctionStep, "{condition}", d.expand("{join} AND child.{key} IS DISTINCT FROM parent.{parent_key} AND ")+restriction)
}

// buildDescendantSteps returns the steps for all the tables below the rows of table that satisfy restriction, which is
// SQL for the alias parent. A correction fires no trigger, so it cannot leave the next level to one.
func buildDescendantSteps(table pgddl.GroupTable, restriction string, active []Derivation) (steps string) {
	for _, d := range active {
		if d.Parent.OID != table.OID {
			continue
		}
		isBelow := fmt.Sprintf("(%s) IN (SELECT %s FROM %s)", pgtable.QuoteColumns("parent.", d.Table.PrimaryKey),
			pgtable.QuoteColumns("child.", d.Table.PrimaryKey), d.expand("{table} child JOIN {parent} parent ON {join} WHERE ")+restriction)
		steps += d.buildCorrectionStep(restriction) + buildDescendantSteps(d.Table, isBelow, active)
	}
	return steps
}
