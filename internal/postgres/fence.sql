-- The fence of a table that can be a write side. A shard has its triggers from the start, and the total table from its first handoff on.

-- convert_to is only stable, and the planner does not inline a function that claims more than its body.
CREATE OR REPLACE FUNCTION {meta}.compute_shard(shard_key text) RETURNS int LANGUAGE sql STABLE
  RETURN (('x' || left(encode(sha256(convert_to(shard_key, 'UTF8')), 'hex'), 8))::bit(32)::int8 % {shard_count})::int;

-- Returns the text from which the shard is computed, for any text that SQL accepts as the key.
CREATE OR REPLACE FUNCTION {meta}.normalize_key(shard_key text) RETURNS text LANGUAGE sql STABLE RETURN shard_key::{shard_key_type}::text;

-- Makes a handoff conflict with FOR KEY SHARE. A confirmation does not, so no prepared transaction can delay one.
CREATE UNIQUE INDEX ON {meta}.ownership (shard, epoch, fence);

-- Raises an error unless this table is the shard's open write side. The drain locks keep it so until the transaction ends.
CREATE OR REPLACE FUNCTION {meta}.check_shard(checked_shard int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  owner {meta}.ownership;
  is_locked boolean := pg_advisory_xact_lock_shared({lock_class}, {drain_lock}) IS NOT NULL
    AND pg_advisory_xact_lock_shared({lock_class}, {first_shard_lock} + checked_shard) IS NOT NULL;
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    SELECT * INTO owner FROM {meta}.ownership WHERE shard = checked_shard;
  ELSE
    -- The snapshot may predate a handoff, in which case the row lock raises a serialization failure.
    SELECT * INTO owner FROM {meta}.ownership WHERE shard = checked_shard FOR KEY SHARE;
  END IF;
  IF owner.is_owner IS NOT TRUE THEN
    RAISE 'table % is not the write side of shard %', {table_literal}, checked_shard
      USING ERRCODE = 'TS001', HINT = 'Send the write to the other side of the split.';
  ELSIF owner.confirmed_incarnation <> {meta}.get_incarnation() THEN
    IF (SELECT has_fence FROM {meta}.store) THEN
      RAISE 'the database was restarted or restored, and tablesplit has not yet confirmed that table % is the write side of shard %',
        {table_literal}, checked_shard USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The confirmation needs a splitter or a gateway.';
    END IF;
  ELSIF owner.fence <> 0 THEN
    IF clock_timestamp() < owner.fence_expires_at THEN
      RAISE 'shard % of table % is fenced for a handoff', checked_shard, {table_literal}
        USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
    END IF;
    -- nextval would replace the session's lastval(), and random() would advance its seed.
    PERFORM setval('{meta}.overrun_count', 1 + (uuid_hash_extended(gen_random_uuid(), 0) & ((1::int8 << 62) - 1)));
  END IF;
  RETURN true;
END
$body$;

-- Routes the rest of the transaction to the key's shard. Its statements then need not match a row.
CREATE OR REPLACE FUNCTION {meta}.check_key(shard_key text) RETURNS boolean LANGUAGE plpgsql AS $body$
BEGIN
  RETURN {meta}.check_shard({meta}.compute_shard({meta}.normalize_key(shard_key))) AND set_config('{meta}.is_routed', 'on', true) = 'on';
END
$body$;

-- tablesplit's own statements check the ownership themselves. Those of the user's triggers, which they may fire, do not.
CREATE FUNCTION {meta}.check_row() RETURNS trigger LANGUAGE plpgsql AS $body$
DECLARE
  is_checked boolean;
BEGIN
  IF current_setting('tablesplit.writer', true) = 'on' AND pg_trigger_depth() = 1 THEN
    RETURN NULL;
  ELSIF OLD.{shard_key} <> NEW.{shard_key} THEN
    IF {is_shard} THEN
      RAISE 'the shard key of table % cannot change after cutover', {table_literal} USING ERRCODE = 'TS003';
    END IF;
    is_checked := {meta}.check_shard({meta}.compute_shard(OLD.{shard_key}::text));
  END IF;
  is_checked := {meta}.check_shard({meta}.compute_shard(coalesce(NEW.{shard_key}, OLD.{shard_key})::text))
    AND set_config('{meta}.has_row', 'on', true) = 'on';
  RETURN NULL;
END
$body$;

CREATE FUNCTION {meta}.begin_statement() RETURNS trigger LANGUAGE plpgsql AS $body$
DECLARE
  ignored text := set_config('{meta}.has_row', 'off', true);
BEGIN
  RETURN NULL;
END
$body$;

-- Checks a statement in whose snapshot other_shards had another write side, so that their rows may have been behind.
CREATE FUNCTION {meta}.check_unrouted(other_shards int[], has_row boolean) RETURNS boolean LANGUAGE plpgsql AS $body$
BEGIN
  IF other_shards IS NOT NULL THEN
    IF EXISTS (SELECT FROM {meta}.ownership WHERE is_owner AND shard = ANY(other_shards)) THEN
      RAISE 'table % became the write side of a shard during the statement', {table_literal}
        USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
    ELSIF NOT has_row AND EXISTS (SELECT FROM {meta}.ownership WHERE is_owner) THEN
      RAISE 'the statement changed no row, and table % is the write side of only some shards', {table_literal}
        USING ERRCODE = 'TS004', HINT = 'Start the transaction with SELECT {meta}.check_key(SHARD_KEY::text).';
    END IF;
  END IF;
  IF NOT has_row THEN
    PERFORM {meta}.check_shard(shard) FROM {meta}.ownership ORDER BY shard;
  END IF;
  RETURN true;
END
$body$;

-- A statement on the wrong side can miss a row that the write side has, and then fires no row trigger.
-- The function is STABLE so that it reads the ownership in the statement's own snapshot.
CREATE FUNCTION {meta}.check_statement() RETURNS trigger
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  other_shards int[];
  is_open boolean;
BEGIN
  IF current_setting('tablesplit.writer', true) = 'on' OR current_setting('{meta}.is_routed', true) = 'on' THEN
    RETURN NULL;
  END IF;
  SELECT array_agg(shard) FILTER (WHERE NOT is_owner), count(*) = 0 INTO other_shards, is_open FROM {meta}.ownership
    WHERE NOT is_owner OR fence <> 0 OR confirmed_incarnation <> (SELECT {meta}.get_incarnation());
  -- A shard's updates and deletes fire no row trigger, so it takes the drain locks here.
  IF {is_shard} OR NOT is_open THEN
    is_open := {meta}.check_unrouted(other_shards, NOT {is_shard} AND current_setting('{meta}.has_row', true) IS NOT DISTINCT FROM 'on');
  END IF;
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF (current_setting('tablesplit.writer', true) = 'on' AND pg_trigger_depth() = 1) IS NOT TRUE THEN
    PERFORM {meta}.check_shard(shard) FROM {meta}.ownership ORDER BY shard;
  END IF;
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.is_fence_enabled() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT count(*) FILTER (WHERE link = 'root') = 4 AND bool_and(tgenabled = 'A')
  FROM {meta}.list_relations() JOIN pg_trigger ON tgrelid = relation WHERE tgname LIKE 'tablesplit\_%'
$body$;

-- The table lock waits for every transaction that has written without the triggers.
CREATE OR REPLACE FUNCTION {meta}.install_fence() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF {meta}.is_fence_enabled() THEN
    RETURN;
  END IF;
  PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE');
  IF {is_shard} THEN
    -- A WHEN clause is prepared for each statement. These two spare the copy, and each update, a call per row.
    CREATE OR REPLACE TRIGGER tablesplit_insert AFTER INSERT ON {table} FOR EACH ROW
      WHEN (current_setting('tablesplit.writer', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0) EXECUTE FUNCTION {meta}.check_row();
    IF EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = {table_literal}::regclass) THEN
      -- A new partition has only the row triggers until fence_partitions() has run.
      CREATE OR REPLACE TRIGGER tablesplit_update AFTER UPDATE OR DELETE ON {table} FOR EACH ROW
        WHEN (current_setting('tablesplit.writer', true) IS DISTINCT FROM 'on' OR pg_trigger_depth() > 0)
        EXECUTE FUNCTION {meta}.check_row();
    ELSE
      CREATE OR REPLACE TRIGGER tablesplit_update AFTER UPDATE ON {table} FOR EACH ROW
        WHEN (OLD.{shard_key} <> NEW.{shard_key}) EXECUTE FUNCTION {meta}.check_row();
    END IF;
    ALTER TABLE {table} ENABLE ALWAYS TRIGGER tablesplit_insert, ENABLE ALWAYS TRIGGER tablesplit_update;
  ELSE
    CREATE OR REPLACE TRIGGER tablesplit_begin BEFORE INSERT OR UPDATE OR DELETE ON {table} EXECUTE FUNCTION {meta}.begin_statement();
    CREATE OR REPLACE TRIGGER tablesplit_row AFTER INSERT OR UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION {meta}.check_row();
    ALTER TABLE {table} ENABLE ALWAYS TRIGGER tablesplit_begin, ENABLE ALWAYS TRIGGER tablesplit_row;
  END IF;
  CREATE OR REPLACE TRIGGER tablesplit_statement AFTER INSERT OR UPDATE OR DELETE ON {table} EXECUTE FUNCTION {meta}.check_statement();
  CREATE OR REPLACE TRIGGER tablesplit_truncate BEFORE TRUNCATE ON {table} EXECUTE FUNCTION {meta}.check_truncate();
  ALTER TABLE {table} ENABLE ALWAYS TRIGGER tablesplit_statement, ENABLE ALWAYS TRIGGER tablesplit_truncate;
  PERFORM {meta}.fence_partitions();
  UPDATE {meta}.store SET has_fence = true;
END
$body$;

-- Waits for the open transactions that have written to shards, or to any shard if that is NULL, and holds off new ones.
CREATE OR REPLACE FUNCTION {meta}.drain_writers(shards int[]) RETURNS void LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {drain_lock}) WHERE shards IS NULL;
  SELECT count(pg_advisory_xact_lock({lock_class}, {first_shard_lock} + shard)) FROM unnest(shards) shard;
$body$;

REVOKE ALL ON FUNCTION {meta}.check_unrouted, {meta}.check_statement, {meta}.check_truncate, {meta}.install_fence, {meta}.drain_writers FROM PUBLIC;
-- These run as the application, and ALTER DEFAULT PRIVILEGES may have removed the usual grant.
GRANT EXECUTE ON FUNCTION {meta}.compute_shard, {meta}.check_shard, {meta}.check_key, {meta}.normalize_key,
  {meta}.check_row TO PUBLIC;
