-- The rules that a write side needs besides the fence (R24). The script is idempotent.

-- Returns the foreign keys within the group, or only those from and to table related. See pgddl.ForeignKey.
CREATE OR REPLACE FUNCTION {meta}.list_foreign_keys(related regclass DEFAULT NULL) RETURNS TABLE (
  oid oid, name text, child_relation text, parent_relation text, child_root oid, parent_root oid, child_shard_key text,
  parent_shard_key text, child_columns text[], parent_columns text[], join_condition text, joins_shard_keys boolean,
  is_nullable boolean, is_valid boolean, is_on_root boolean, fills_shard_key boolean
) LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $body$
  WITH group_table AS (SELECT root, shard_key FROM {meta}.list_tables() WHERE {is_group})
  SELECT * FROM ({foreign_keys}) found WHERE related IS NULL OR related::oid IN (child_root, parent_root)
$body$;

-- Returns the body of a trigger function that refuses a row of table checked if a foreign key joins it to a row with
-- another shard key, or NULL. It runs at the commit, when NEW may be outdated, so only the stored rows prove that.
-- A parent's new shard key first waits for the transactions that are adding children, which hold FOR KEY SHARE.
-- Above read committed it would not see their rows, and so is refused, unless it replaces a provisional key.
-- The triggers of `prepare` do the rest for a key that fills the shard key, unless is_replica keeps them from firing.
CREATE OR REPLACE FUNCTION {meta}.build_key_checks(checked regclass, is_replica boolean) RETURNS text
LANGUAGE sql STABLE AS $body$
  SELECT string_agg(format(template, child_relation, parent_relation, join_condition, child_shard_key, parent_shard_key,
      (SELECT string_agg(format('OLD.%I', column_name), ', ') FROM unnest(child_columns || child_shard_key) column_name),
      (SELECT string_agg(format('NEW.%I', column_name), ', ') FROM unnest(child_columns || child_shard_key) column_name),
      (SELECT string_agg(format('parent.%I', column_name), ', ') FROM unnest(parent_columns) column_name),
      (SELECT string_agg(format('NEW.%I', column_name), ', ') FROM unnest(parent_columns) column_name),
      format('RAISE foreign_key_violation USING MESSAGE = %L, CONSTRAINT = %L, TABLE = TG_TABLE_NAME, SCHEMA = TG_TABLE_SCHEMA;',
        format('foreign key "%s" of table %s joins rows with different shard keys', name, child_relation), name),
      (EXISTS (SELECT FROM pg_trigger WHERE tgrelid = checked AND tgname = '~fill_shard_key'))::text,
      (SELECT string_agg(format('OLD.%I', column_name), ', ') FROM unnest(parent_columns) column_name)),
    E'\n' ORDER BY child_relation, name, template)
  FROM {meta}.list_foreign_keys(checked), LATERAL (
    SELECT 'IF TG_OP = ''INSERT'' OR TG_OP = ''UPDATE'' AND NOT record_image_eq(ROW(%6$s), ROW(%7$s)) THEN
      IF EXISTS (SELECT FROM (SELECT NEW.*) child JOIN %2$s parent ON %3$s WHERE parent.%5$I <> NEW.%4$I) THEN
        IF EXISTS (SELECT FROM (SELECT NEW.*) child JOIN %2$s parent ON %3$s
          WHERE EXISTS (SELECT FROM %1$s child WHERE %3$s AND child.%4$I <> parent.%5$I)) THEN %10$s END IF;
      END IF;
    END IF;' WHERE child_root = checked AND (is_replica OR NOT fills_shard_key)
    UNION ALL SELECT 'IF OLD.%5$I <> NEW.%5$I AND current_setting(''transaction_isolation'') <> ''read committed''
      AND (%11$s AND current_setting(''tablesplit.has_stale_shard_keys'', true) = ''on'') IS NOT TRUE THEN
      RAISE ''after a cutover, the shard key of a parent can change only under READ COMMITTED'' USING ERRCODE = ''TS003'';
    END IF;' WHERE parent_root = checked AND NOT {is_shard}
    -- Under a deferred key, another row can take over the children of one that is deleted or gets another id.
    UNION ALL SELECT 'IF TG_OP = ''DELETE'' OR TG_OP = ''UPDATE'' AND NOT record_image_eq(ROW(%12$s), ROW(%9$s)) THEN
      IF EXISTS (SELECT FROM %2$s parent WHERE (%8$s) = (%12$s) AND parent.%5$I <> OLD.%5$I) THEN
        IF current_setting(''transaction_isolation'') <> ''read committed'' THEN
          RAISE ''after a cutover, the shard key of a parent can change only under READ COMMITTED'' USING ERRCODE = ''TS003'';
        ELSIF EXISTS (SELECT FROM %2$s parent JOIN %1$s child ON %3$s WHERE (%8$s) = (%12$s) AND child.%4$I <> parent.%5$I) THEN
          %10$s
        END IF;
      END IF;
    END IF;' WHERE parent_root = checked
    UNION ALL SELECT 'IF OLD.%5$I <> NEW.%5$I THEN
      PERFORM FROM %2$s parent WHERE (%8$s) = (%9$s) FOR UPDATE;
      IF EXISTS (SELECT FROM %2$s parent JOIN %1$s child ON %3$s WHERE (%8$s) = (%9$s) AND child.%4$I <> parent.%5$I) THEN
        %10$s
      END IF;
    END IF;' WHERE parent_root = checked AND NOT {is_shard} AND (is_replica OR NOT fills_shard_key)) templates(template)
  WHERE parent_shard_key <> '' AND NOT joins_shard_keys
$body$;

-- Returns the co-located tables whose shard key is a sequence's value or a random UUID.
CREATE OR REPLACE FUNCTION {meta}.list_key_generators() RETURNS TABLE (root regclass, sequence regclass, expression text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $body$
  SELECT root, CASE WHEN attidentity <> '' THEN pg_get_serial_sequence(root::text, attname)::regclass
    ELSE replace(substring(expression FROM '^[(]?nextval[(]''(.*)''::regclass[)]'), '''''', '''')::regclass END, expression
  FROM {meta}.list_tables() JOIN pg_attribute ON attrelid = root AND attname = shard_key::name AND attgenerated = ''
  LEFT JOIN pg_attrdef ON adrelid = root AND adnum = attnum, pg_get_expr(adbin, adrelid) expression
  WHERE attidentity <> '' OR expression ~
    '^[(]?(nextval[(]''[^()]*''::regclass|(\S+[.])?(gen_random_uuid|uuidv[47]|uuid_generate_v(1|1mc|4))[(])[)]([)]::[a-z ]+)?$'
$body$;

-- Returns the session's last value of a sequence as text, or '' if it has none.
CREATE OR REPLACE FUNCTION {meta}.get_current_value(sequence regclass) RETURNS text LANGUAGE plpgsql AS $body$
BEGIN
  RETURN currval(sequence)::text;
EXCEPTION WHEN object_not_in_prerequisite_state THEN
  RETURN '';
END
$body$;

-- Records the value that the client may have read from the shard key's sequence before the statement.
CREATE OR REPLACE FUNCTION {meta}.record_earlier_key() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  PERFORM set_config('{meta}.earlier_key', {meta}.get_current_value(sequence), true)
    FROM {meta}.list_key_generators() WHERE root = TG_RELID;
  RETURN NULL;
END
$body$;

-- Returns a shard key that the transaction may write, for a row that precedes its parent, or NULL if it may write any.
-- See prepare/triggers.go.
CREATE OR REPLACE FUNCTION {meta}.get_provisional_key() RETURNS text LANGUAGE plpgsql STABLE AS $body$
#variable_conflict use_variable
DECLARE
  route text := current_setting('{meta}.routed_key', true);
  target_shard int := CASE WHEN {is_shard} THEN {log} WHEN route ^@ '#' THEN substr(route, 2)::int END;
BEGIN
  IF route ^@ '=' THEN
    RETURN substr(route, 2);
  ELSIF (target_shard < {shard_count}) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT key_text FROM (SELECT {format_key}(stored.{shard_key})::text FROM {table} stored
      UNION ALL SELECT {meta}.normalize_key(CASE WHEN pg_typeof((NULL::{table}).{shard_key}) = 'uuid'::regtype
        THEN md5(number::text) ELSE number::text END)
      FROM generate_series(0, 64 * {shard_count}) number) candidate(key_text)
    WHERE {meta}.compute_shard(key_text) = target_shard LIMIT 1);
END
$body$;

-- Brings the trigger that runs build_key_checks() up to date. condition is its WHEN clause.
CREATE OR REPLACE FUNCTION {meta}.install_key_checks(target regclass, is_replica boolean, condition text) RETURNS void
LANGUAGE plpgsql AS $body$
DECLARE
  checks text := {meta}.build_key_checks(target, is_replica);
  body text := format(E'#variable_conflict use_column\nBEGIN %s RETURN NULL; END', checks);
  suffix text := CASE WHEN is_replica THEN '_replica' ELSE '' END;
  trigger_name name := 'tablesplit_same_shard_key' || suffix;
  function_name text := (SELECT '{meta}.check_foreign_keys_' || table_number || suffix FROM {meta}.list_tables()
    WHERE root = target);
BEGIN
  IF (SELECT prosrc FROM pg_proc WHERE oid = to_regproc(function_name)) <> body OR to_regproc(function_name) IS NULL
    AND checks IS NOT NULL THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
      SET search_path = pg_catalog, pg_temp AS %L; GRANT EXECUTE ON FUNCTION %1$s TO PUBLIC', function_name, body);
  END IF;
  IF checks IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = target AND tgname = trigger_name) THEN
    PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE', target);
    EXECUTE format('CREATE CONSTRAINT TRIGGER %I AFTER INSERT OR UPDATE OR DELETE ON %s INITIALLY DEFERRED
      FOR EACH ROW WHEN (%s) EXECUTE FUNCTION %s(); ALTER TABLE %2$s ENABLE %5$s TRIGGER %1$I',
      trigger_name, target, condition, function_name, CASE WHEN is_replica THEN 'REPLICA' ELSE 'ALWAYS' END);
  END IF;
END
$body$;

-- Brings the triggers of those rules up to date with a table's definition. It locks the table only to add one.
-- A shard gets them at its cutover, because any trigger before an insert makes COPY write one row at a time.
CREATE OR REPLACE FUNCTION {meta}.install_table_rules(target regclass) RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  member record;
  trigger_names name[] := ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = target);
  is_routed text := CASE WHEN {is_shard} THEN 'true' ELSE 'current_setting(''{meta}.routed_key'', true) <> ''''' END;
BEGIN
  SELECT * INTO STRICT member FROM {meta}.list_tables() WHERE root = target;
  -- A correction by the triggers of `prepare` runs as a replica, and can break the row's other foreign keys.
  PERFORM {meta}.install_key_checks(target, false, 'current_setting(''session_replication_role'') <> ''replica''
    OR current_setting(''tablesplit.corrects_shard_keys'', true) = ''on''');
  -- A loader or a subscription can write a row whose foreign key holds only until the next cutover.
  PERFORM {meta}.install_key_checks(target, true, '{meta}.is_own_session() IS NOT TRUE
    AND coalesce(current_setting(''tablesplit.corrects_shard_keys'', true), '''') = ''''');
  IF target IN (SELECT root FROM {meta}.list_key_generators()) AND '!tablesplit_draw_key' <> ALL(trigger_names) THEN
    PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE', target);
    EXECUTE format('CREATE TRIGGER "!tablesplit_draw_key" BEFORE INSERT ON %s FOR EACH ROW WHEN (%s)
        EXECUTE FUNCTION {meta}.draw_shard_key%s();
      CREATE OR REPLACE TRIGGER "!tablesplit_earlier_key" BEFORE INSERT ON %1$s
        WHEN (%2$s AND (current_setting(''{meta}.routed_key'', true) ^@ ''#'') IS NOT TRUE)
        EXECUTE FUNCTION {meta}.record_earlier_key()', target, is_routed, member.trigger_suffix);
  END IF;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.install_rules() RETURNS void LANGUAGE sql AS $body$
  SELECT count({meta}.install_table_rules(root)) FROM {meta}.list_tables() WHERE root IS NOT NULL
$body$;

-- Is install_rules() in a store that has had a cutover, or has been prepared for one.
CREATE OR REPLACE FUNCTION {meta}.refresh_rules() RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.install_rules() WHERE {meta}.has_had_handoff()
    OR EXISTS (SELECT FROM {meta}.list_tables() JOIN pg_trigger ON tgrelid = root AND tgname = 'tablesplit_same_shard_key')
$body$;

REVOKE ALL ON FUNCTION {meta}.refresh_rules, {meta}.install_key_checks, {meta}.install_table_rules, {meta}.install_rules,
  {meta}.record_earlier_key, {meta}.get_provisional_key FROM PUBLIC;
