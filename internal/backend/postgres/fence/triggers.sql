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

CREATE OR REPLACE FUNCTION {meta}.reject_shard_key_change() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  RAISE 'the shard key of table % cannot change after cutover', {table_literal} USING ERRCODE = 'TS003';
END
$body$;

-- Checks a row that no statement trigger has covered: one that a routed transaction writes, one that may belong to
-- another shard's table, or one without a statement trigger, as in a new partition or from a subscription.
-- tablesplit's own statements check the ownership themselves. Those of the user's triggers that they fire do not.
CREATE OR REPLACE FUNCTION {meta}.check_row() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
DECLARE
  key_text text COLLATE "C";
  shard int;
BEGIN
  IF {meta}.is_own_session() AND pg_trigger_depth() = 1 THEN
    RETURN NULL;
  ELSIF OLD.{shard_key} <> NEW.{shard_key} THEN
    IF {is_shard} THEN
      PERFORM {meta}.reject_shard_key_change();
    END IF;
    PERFORM {meta}.check_snapshot({meta}.compute_shard({format_key}(OLD.{shard_key})::text));
  END IF;
  key_text := {format_key}(coalesce(NEW.{shard_key}, OLD.{shard_key}))::text;
  IF current_setting('{meta}.routed_key', true) = '=' || key_text THEN
    RETURN NULL;
  END IF;
  shard := CASE WHEN {is_shard} OR current_setting('{meta}.routed_key', true) <> '' OR {meta}.is_own_session()
    THEN {meta}.compute_shard(key_text) ELSE {meta}.all_shards() END;
  IF {meta}.is_known_open(shard) IS NOT TRUE THEN
    PERFORM {meta}.check_snapshot(coalesce(shard, -1));
  END IF;
  RETURN NULL;
END
$body$;

-- A row that moves to another partition of a shard fires no AFTER UPDATE trigger.
CREATE OR REPLACE FUNCTION {meta}.check_moving_row() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
BEGIN
  IF OLD.{shard_key} <> NEW.{shard_key} THEN
    PERFORM {meta}.reject_shard_key_change();
  END IF;
  RETURN NEW;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.is_fence_enabled() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT count(*) FILTER (WHERE link = 'root') = CASE WHEN {is_shard} THEN 4 ELSE 3 END AND bool_and(tgenabled = 'A')
  FROM {meta}.list_relations() JOIN pg_trigger ON tgrelid = relation
  WHERE tgname IN ('tablesplit_statement', 'tablesplit_truncate', 'tablesplit_row',
    'tablesplit_insert', 'tablesplit_update')
$body$;

-- A WHEN clause is prepared for each statement. These spare the copy, and each update, a call per row.
CREATE OR REPLACE FUNCTION {meta}.create_shard_row_triggers() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  CREATE OR REPLACE TRIGGER tablesplit_insert AFTER INSERT ON {table} FOR EACH ROW
    WHEN (current_setting('tablesplit.writer', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0)
    EXECUTE FUNCTION {meta}.check_row();
  IF EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = {table_literal}::regclass) THEN
    -- A new partition has only the row triggers until fence_partitions() has run.
    CREATE OR REPLACE TRIGGER tablesplit_update AFTER UPDATE OR DELETE ON {table} FOR EACH ROW
      WHEN (current_setting('tablesplit.writer', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0)
      EXECUTE FUNCTION {meta}.check_row();
    -- Triggers fire in the order of their names, and the user's may set the shard key.
    CREATE OR REPLACE TRIGGER "~tablesplit_new_row" BEFORE UPDATE ON {table} FOR EACH ROW
      EXECUTE FUNCTION {meta}.check_moving_row();
  ELSE
    CREATE OR REPLACE TRIGGER tablesplit_update AFTER UPDATE ON {table} FOR EACH ROW
      WHEN (OLD.{shard_key} <> NEW.{shard_key}) EXECUTE FUNCTION {meta}.check_row();
  END IF;
  ALTER TABLE {table} ENABLE ALWAYS TRIGGER tablesplit_insert, ENABLE ALWAYS TRIGGER tablesplit_update;
END
$body$;

-- The table lock waits for every transaction that has written without the triggers.
CREATE OR REPLACE FUNCTION {meta}.install_fence() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF {meta}.is_fence_enabled() THEN
    RETURN;
  END IF;
  PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE');
  IF {is_shard} THEN
    PERFORM {meta}.create_shard_row_triggers();
  ELSE
    CREATE OR REPLACE TRIGGER tablesplit_row AFTER INSERT OR UPDATE OR DELETE ON {table} FOR EACH ROW
      WHEN (current_setting('{meta}.is_admitted', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION {meta}.check_row();
    ALTER TABLE {table} ENABLE ALWAYS TRIGGER tablesplit_row;
  END IF;
  CREATE OR REPLACE TRIGGER tablesplit_statement BEFORE INSERT OR UPDATE OR DELETE ON {table}
    EXECUTE FUNCTION {meta}.check_statement();
  CREATE OR REPLACE TRIGGER tablesplit_truncate BEFORE TRUNCATE ON {table} EXECUTE FUNCTION {meta}.check_truncate();
  ALTER TABLE {table} ENABLE ALWAYS TRIGGER tablesplit_statement, ENABLE ALWAYS TRIGGER tablesplit_truncate;
  PERFORM {meta}.fence_partitions();
  -- In a shard, false means that the split is finished.
  UPDATE {meta}.store SET has_fence = true WHERE NOT {is_shard};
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

REVOKE ALL ON FUNCTION {meta}.check_statement, {meta}.check_truncate, {meta}.create_shard_row_triggers,
  {meta}.install_fence, {meta}.upgrade_fence FROM PUBLIC;
-- A new partition gets clones of the row triggers, for which its creator needs this privilege.
GRANT EXECUTE ON FUNCTION {meta}.check_row, {meta}.check_moving_row, {meta}.reject_shard_key_change TO PUBLIC;
