-- The fence's triggers. A shard has them from the start, and the total table from its first handoff on.
-- The script is idempotent.
--
-- PL/pgSQL prepares an expression again in each transaction that reaches it, so the common cases return early.

-- Admits an unrouted statement for all shards, or refuses it. It runs before the statement, so outdated rows cannot
-- cause another error first, and the drain lock precedes every row lock. In the other order, a writer could hold a row
-- and wait behind a handoff, which waits for a transaction that needs the row.
CREATE OR REPLACE FUNCTION {meta}.check_statement() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
BEGIN
  IF current_setting('{meta}.routed_key', true) <> '' OR {meta}.is_own_session() THEN
    RETURN NULL;
  ELSIF ({meta}.is_known_open({meta}.all_shards())
    AND ({is_shard} OR set_config('{meta}.is_admitted', 'on', true) IS NOT NULL)) IS NOT TRUE THEN
    PERFORM {meta}.check_snapshot({meta}.all_shards()), set_config('{meta}.is_admitted', 'on', true);
  END IF;
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.check_truncate() RETURNS trigger LANGUAGE plpgsql AS $body$
BEGIN
  IF ({meta}.is_own_session() AND pg_trigger_depth() = 1) IS NOT TRUE THEN
    PERFORM {meta}.check_shard({meta}.all_shards());
  END IF;
  RETURN NULL;
END
$body$;

-- A row that was inserted before its parent has a provisional shard key, which the triggers of `prepare` correct. The
-- caller still checks that the new key belongs to this shard, so a client gains nothing by the setting.
DROP FUNCTION IF EXISTS {meta}.reject_shard_key_change();
CREATE OR REPLACE FUNCTION {meta}.reject_shard_key_change(relation regclass) RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF current_setting('tablesplit.corrects_shard_keys', true) IS DISTINCT FROM 'on' THEN
    RAISE 'the shard key of table % cannot change after cutover', coalesce(pg_partition_root(relation), relation)
      USING ERRCODE = 'TS003';
  END IF;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.is_table_fenced(target regclass, is_reference boolean) RETURNS boolean
LANGUAGE sql STABLE AS $body$
  SELECT count(*) FILTER (WHERE link = 'root') = CASE WHEN is_reference THEN 1 WHEN {is_shard} THEN 4 ELSE 3 END
    AND bool_and(tgenabled = 'A')
  FROM {meta}.list_partition_tree(target) JOIN pg_trigger ON tgrelid = relation
  WHERE tgname IN ('tablesplit_statement', 'tablesplit_truncate', 'tablesplit_row',
    'tablesplit_insert', 'tablesplit_update', '~tablesplit_reference')
$body$;

CREATE OR REPLACE FUNCTION {meta}.is_fence_enabled() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT bool_and({meta}.is_table_fenced(root, shard_key IS NULL)) FROM {meta}.list_tables()
$body$;

-- Returns the statements that create a table's triggers, as a format for the table, its trigger_suffix and its shard key.
-- A WHEN clause is prepared for each statement. Those of a shard spare the copy, and each update, a call per row.
DROP FUNCTION IF EXISTS {meta}.create_shard_row_triggers();
CREATE OR REPLACE FUNCTION {meta}.build_fence_triggers(is_reference boolean, is_partitioned boolean) RETURNS text
LANGUAGE sql IMMUTABLE AS $body$
  SELECT string_agg(concat('CREATE OR REPLACE TRIGGER ', quote_ident(name), ' ', definition,
    CASE WHEN name <> '~tablesplit_new_row' THEN '; ALTER TABLE %1$s ENABLE ALWAYS TRIGGER ' || quote_ident(name) END), '; ')
  FROM concat('FOR EACH ROW WHEN ({meta}.is_own_session() IS NOT TRUE ',
    'OR pg_trigger_depth() > 0) EXECUTE FUNCTION {meta}.check_row%2$s()') application_row_check, LATERAL (VALUES
    (true, 'tablesplit_statement', 'BEFORE INSERT OR UPDATE OR DELETE ON %1$s EXECUTE FUNCTION {meta}.check_statement()'),
    (true, 'tablesplit_truncate', 'BEFORE TRUNCATE ON %1$s EXECUTE FUNCTION {meta}.check_truncate()'),
    (NOT {is_shard}, 'tablesplit_row', 'AFTER INSERT OR UPDATE OR DELETE ON %1$s FOR EACH ROW WHEN ('
      'current_setting(''{meta}.is_admitted'', true) IS DISTINCT FROM ''on'') EXECUTE FUNCTION {meta}.check_row%2$s()'),
    ({is_shard}, 'tablesplit_insert', 'AFTER INSERT ON %1$s ' || application_row_check),
    ({is_shard} AND NOT is_partitioned, 'tablesplit_update',
      'AFTER UPDATE ON %1$s FOR EACH ROW WHEN (OLD.%3$I <> NEW.%3$I) EXECUTE FUNCTION {meta}.check_row%2$s()'),
    -- A new partition has only the row triggers until fence_partitions() has run.
    ({is_shard} AND is_partitioned, 'tablesplit_update', 'AFTER UPDATE OR DELETE ON %1$s ' || application_row_check),
    -- Triggers fire in the order of their names, and the user's may set the shard key.
    ({is_shard} AND is_partitioned, '~tablesplit_new_row',
      'BEFORE UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION {meta}.check_moving_row%2$s()'),
    ({is_shard}, '~tablesplit_reference',
      'BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s EXECUTE FUNCTION {meta}.guard_reference()'),
    (NOT {is_shard}, '~tablesplit_reference',
      'BEFORE UPDATE OR DELETE ON %1$s FOR EACH ROW EXECUTE FUNCTION {meta}.guard_reference()'),
    (NOT {is_shard}, '~tablesplit_reference_insert',
      'BEFORE INSERT OR TRUNCATE ON %1$s EXECUTE FUNCTION {meta}.guard_reference_insert()')
  ) triggers(is_needed, name, definition) WHERE is_needed AND is_reference = (name ^@ '~tablesplit_reference')
$body$;

-- The table lock waits for every transaction that has written without the triggers. The application locks a group's
-- tables in any order, so under load each table of the source needs a transaction of its own.
CREATE OR REPLACE FUNCTION {meta}.install_table_fence(target regclass) RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  member record;
BEGIN
  SELECT * INTO STRICT member FROM {meta}.list_tables() JOIN pg_class ON oid = root WHERE root = target;
  IF {meta}.is_table_fenced(target, member.shard_key IS NULL) IS NOT TRUE THEN
    PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE', target);
    EXECUTE format({meta}.build_fence_triggers(member.shard_key IS NULL, member.relkind = 'p'),
      target, member.trigger_suffix, member.shard_key);
    PERFORM {meta}.fence_partitions();
  END IF;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.install_fence() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.install_table_fence(root) FROM {meta}.list_tables();
  -- In a shard, false means that the split is finished.
  UPDATE {meta}.store SET has_fence = true WHERE NOT {is_shard} AND NOT has_fence;
END
$body$;

-- Replaces the row triggers of earlier script revisions, which any role could skip by the setting tablesplit.writer.
CREATE OR REPLACE FUNCTION {meta}.upgrade_row_triggers() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  member record;
BEGIN
  FOR member IN SELECT DISTINCT root, trigger_suffix, shard_key, relkind, tgname = 'tablesplit_insert' AS is_fence
    FROM {meta}.list_tables() JOIN pg_class c ON c.oid = root JOIN pg_trigger t ON tgrelid = root
    WHERE tgname IN ('tablesplit_insert', 'tablesplit_same_shard_key_replica') AND NOT EXISTS (SELECT FROM pg_depend
      WHERE (classid, objid, refclassid, refobjid)
        = ('pg_trigger'::regclass, t.oid, 'pg_proc'::regclass, '{meta}.is_own_session'::regproc))
  LOOP
    IF NOT member.is_fence THEN
      -- refresh_rules() creates it again.
      PERFORM {meta}.lock_table('ACCESS EXCLUSIVE', member.root);
      EXECUTE format('DROP TRIGGER tablesplit_same_shard_key_replica ON %s', member.root);
    ELSIF {meta}.is_table_fenced(member.root, false) THEN
      PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE', member.root);
      EXECUTE format({meta}.build_fence_triggers(false, member.relkind = 'p'), member.root, member.trigger_suffix,
        member.shard_key);
    END IF;
  END LOOP;
END
$body$;

-- Replaces the triggers of script revision 1, whose statement trigger fires after the statement. Until then they call
-- the functions above, so they enforce the same rules at a higher cost. A fence that was disabled stays so, because
-- resume_stream() takes that as the sign that the table needs a repair.
CREATE OR REPLACE FUNCTION {meta}.upgrade_fence() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  was_enabled boolean;
  obsolete regprocedure;
  target record;
BEGIN
  IF to_regproc('{meta}.begin_statement') IS NULL THEN
    PERFORM {meta}.upgrade_row_triggers();
    RETURN;
  END IF;
  PERFORM {meta}.lock_table('ACCESS EXCLUSIVE') WHERE EXISTS (SELECT FROM pg_trigger
    WHERE tgrelid = to_regclass({table_literal}) AND tgname IN ('tablesplit_statement', 'tablesplit_begin'));
  was_enabled := {meta}.is_fence_enabled();
  FOR obsolete IN SELECT oid FROM pg_proc WHERE pronamespace = {meta_literal}::regnamespace AND proname IN (
    'begin_statement', 'begin_row', 'check_any_shard', 'reject_gained_shards', 'install_early_checks', 'tokenize_sql',
    'remove_parentheses', 'decode_name', 'resolve_relation', 'determines_shard_key', 'has_single_key_condition',
    'has_single_key_statements', 'is_single_key_statement')
  LOOP
    EXECUTE format('DROP FUNCTION %s CASCADE', obsolete);
  END LOOP;
  IF was_enabled THEN
    FOR target IN SELECT relation FROM {meta}.list_relations() LOOP
      EXECUTE format('DROP TRIGGER IF EXISTS tablesplit_statement ON %s', target.relation);
    END LOOP;
    PERFORM {meta}.install_fence();
  END IF;
END
$body$;

REVOKE ALL ON FUNCTION {meta}.check_statement, {meta}.check_truncate, {meta}.install_table_fence,
  {meta}.install_fence, {meta}.upgrade_fence, {meta}.upgrade_row_triggers FROM PUBLIC;
GRANT EXECUTE ON FUNCTION {meta}.reject_shard_key_change TO PUBLIC;
