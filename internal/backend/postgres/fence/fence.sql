-- The fence of a table that can be a write side. A shard has its triggers from the start, and the total table from its first handoff on.
-- The script is idempotent.

-- convert_to is only stable, and the planner does not inline a function that claims more than its body.
CREATE OR REPLACE FUNCTION {meta}.compute_shard(shard_key text) RETURNS int LANGUAGE sql STABLE
  RETURN CASE WHEN 256 % {shard_count} = 0 THEN get_byte(sha256(convert_to(shard_key, 'UTF8')), 3) % {shard_count}
    ELSE (('x' || left(encode(sha256(convert_to(shard_key, 'UTF8')), 'hex'), 8))::bit(32)::int8 % {shard_count})::int END;

-- A server start ends every session, and a restored dump has another OID. Above read committed a snapshot can be older
-- than the session's proof, so no proof is kept for those levels.
CREATE OR REPLACE FUNCTION {meta}.get_token() RETURNS text LANGUAGE sql RETURN current_setting('transaction_isolation')
  || to_hex(pg_sequence_last_value('{meta}.ownership_token') # '{meta}.ownership_token'::regclass::oid::int8);

-- Returns true in tablesplit's sessions, and otherwise false or NULL. Any role can change the setting.
CREATE OR REPLACE FUNCTION {meta}.is_own_session() RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('tablesplit.writer', true) = 'on' AND (has_table_privilege(session_user, '{meta}.ownership'::regclass, 'UPDATE')
    OR has_table_privilege(nullif(current_setting('role'), 'none')::name, '{meta}.ownership'::regclass, 'UPDATE'));

-- Takes the drain locks, which hold off a handoff of the shard until the transaction ends. Returns true.
CREATE OR REPLACE FUNCTION {meta}.lock_shard(shard int) RETURNS boolean LANGUAGE sql
  RETURN pg_advisory_xact_lock_shared({lock_class}, {drain_lock}) IS NOT NULL
    AND ({is_shard} OR pg_advisory_xact_lock_shared({lock_class}, {first_shard_lock} + shard) IS NOT NULL);

-- Is check_shard without a query, but returns false or NULL unless the session has a proof.
CREATE OR REPLACE FUNCTION {meta}.is_known_open(shard int) RETURNS boolean LANGUAGE sql
  RETURN {meta}.lock_shard(shard) AND current_setting('{meta}.open_' || shard::text, true) = {meta}.get_token();

-- Raises an error unless this table is the shard's open write side, which it then stays until the transaction ends.
CREATE OR REPLACE FUNCTION {meta}.check_shard(checked_shard int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  owner record;
  -- A statement in a trigger must leave no proof for the outer one, whose snapshot is older.
  keeps_proof boolean := {meta}.lock_shard(checked_shard) AND pg_trigger_depth() <= 1;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'table % is on a standby, which is never a write side', {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Connect to the primary, as with target_session_attrs=primary.';
  END IF;
  SELECT ctid, * INTO owner FROM {meta}.ownership WHERE shard = checked_shard;
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    -- The snapshot may predate a handoff. currtid2 returns the row's last committed version. A row lock would detect
    -- that too, but fails in a read-only transaction, and overlapping ones starve the update that aborts a fence.
    IF currtid2('{meta}.ownership', owner.ctid) <> owner.ctid THEN
      RAISE 'the state of shard % of table % changed after the snapshot of the transaction', checked_shard, {table_literal}
        USING ERRCODE = 'serialization_failure', HINT = 'Retry the transaction.';
    END IF;
    keeps_proof := false;
  END IF;
  IF owner.is_owner IS NOT TRUE THEN
    RAISE 'table % is not the write side of shard %', {table_literal}, checked_shard
      USING ERRCODE = 'TS001', HINT = 'Send the write to the other side of the split.';
  ELSIF owner.confirmed_incarnation <> {meta}.get_incarnation() THEN
    PERFORM {meta}.check_database();
    IF (SELECT has_fence FROM {meta}.store) THEN
      RAISE 'the database was restarted or restored, and tablesplit has not yet confirmed that table % is the write side of shard %',
        {table_literal}, checked_shard USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The confirmation needs a splitter or a gateway.';
    END IF;
    -- The total table may still get its fence, and a finished shard never does again.
    keeps_proof := keeps_proof AND {is_shard};
  ELSIF {is_shard} AND EXISTS (SELECT FROM {meta}.flag WHERE name = 'lacks migration') THEN
    RAISE 'table % was restored from before a migration, which tablesplit has yet to repeat', {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The migration needs a splitter and every table.';
  ELSIF owner.fence <> 0 THEN
    IF clock_timestamp() < owner.fence_expires_at THEN
      RAISE 'shard % of table % is fenced for a handoff', checked_shard, {table_literal}
        USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
    END IF;
    PERFORM {meta}.randomize_sequence('{meta}.overrun_count') WHERE current_setting('transaction_read_only') = 'off';
    keeps_proof := false;
  END IF;
  RETURN NOT keeps_proof OR set_config('{meta}.open_' || checked_shard, {meta}.get_token(), false) IS NOT NULL;
END
$body$;

-- Implements check_key. It is STABLE for check_snapshot, because the calling statement may use the table too.
CREATE OR REPLACE FUNCTION {meta}.route_transaction(shard_key text) RETURNS boolean LANGUAGE plpgsql STABLE AS $body$
DECLARE
  key_text text := {meta}.normalize_key(shard_key);
  shard int := {meta}.compute_shard(key_text);
BEGIN
  -- The prefix tells an empty key from a setting that has been reset.
  IF set_config('{meta}.routed_key', '=' || key_text, true) IS NOT NULL AND {meta}.is_known_open(shard) THEN
    RETURN true;
  END IF;
  PERFORM {meta}.check_snapshot(coalesce(shard, -1));
  RETURN true;
END
$body$;

-- Routes the rest of the transaction to the key's shard. Its statements then need not match a row.
-- The planner keeps a VOLATILE call whose result is unused. It then inlines this one, which keeps the caller's snapshot.
CREATE OR REPLACE FUNCTION {meta}.check_key(shard_key text) RETURNS boolean LANGUAGE sql VOLATILE
  RETURN {meta}.route_transaction(shard_key);

-- Raises an error for a statement in whose snapshot the shards had another write side, if one of them no longer has.
CREATE OR REPLACE FUNCTION {meta}.reject_gained_shards(shards int[]) RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF EXISTS (SELECT FROM {meta}.ownership WHERE is_owner AND shard = ANY(shards)) THEN
    RAISE 'table % became the write side of a shard during the statement', {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
  END IF;
END
$body$;

-- Is check_shard for a statement that has run. A checked_shard of NULL stands for any shard of the table.
-- This function and its callers are STABLE, so that it reads the ownership in the statement's own snapshot.
CREATE OR REPLACE FUNCTION {meta}.check_snapshot(checked_shard int) RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  other_shards int[];
  is_open boolean;
BEGIN
  IF checked_shard IS NOT NULL THEN
    is_open := {meta}.check_shard(checked_shard);
    PERFORM {meta}.reject_gained_shards(ARRAY[shard]) FROM {meta}.ownership WHERE shard = checked_shard AND NOT is_owner;
    RETURN;
  END IF;
  SELECT array_agg(shard) FILTER (WHERE NOT is_owner), count(*) = 0 INTO other_shards, is_open FROM {meta}.ownership
    WHERE NOT is_owner OR fence <> 0 OR confirmed_incarnation <> (SELECT {meta}.get_incarnation());
  IF NOT is_open THEN
    PERFORM {meta}.reject_gained_shards(other_shards);
    IF cardinality(other_shards) < {shard_count} THEN
      RAISE 'the statement changed no row or may span shard keys, and table % is the write side of only some shards', {table_literal}
        USING ERRCODE = 'TS004', HINT = 'Start the transaction with SELECT {meta}.check_key(SHARD_KEY::text).';
    END IF;
    PERFORM {meta}.check_snapshot(shard) FROM {meta}.ownership ORDER BY shard;
  END IF;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.reject_shard_key_change() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  RAISE 'the shard key of table % cannot change after cutover', {table_literal} USING ERRCODE = 'TS003';
END
$body$;

-- tablesplit's own statements check the ownership themselves. Those of the user's triggers, which they may fire, do not.
-- PL/pgSQL prepares an expression again in each transaction that reaches it, so the common cases return early.
CREATE OR REPLACE FUNCTION {meta}.check_row() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
DECLARE
  key_text text COLLATE "C";
  has_row text;
  shard int;
BEGIN
  IF {meta}.is_own_session() AND pg_trigger_depth() = 1 THEN
    RETURN NULL;
  ELSIF OLD.{shard_key} <> NEW.{shard_key} THEN
    IF {is_shard} THEN
      PERFORM {meta}.reject_shard_key_change();
    END IF;
    PERFORM {meta}.check_snapshot({meta}.compute_shard(OLD.{shard_key}::text));
  END IF;
  key_text := coalesce(NEW.{shard_key}, OLD.{shard_key})::text;
  IF current_setting('{meta}.routed_key', true) = '=' || key_text THEN
    RETURN NULL;
  END IF;
  shard := {meta}.compute_shard(key_text);
  IF {meta}.is_known_open(shard) IS NOT TRUE THEN
    PERFORM {meta}.check_snapshot(coalesce(shard, -1));
  END IF;
  IF NOT {is_shard} THEN
    -- An assignment is faster than PERFORM.
    has_row := set_config('{meta}.has_row', 'on', true);
  END IF;
  RETURN NULL;
END
$body$;

-- Raises an error if the total table is the write side of no shard.
CREATE OR REPLACE FUNCTION {meta}.check_any_shard() RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  PERFORM {meta}.check_snapshot(0) WHERE NOT EXISTS (SELECT FROM {meta}.ownership WHERE is_owner);
  PERFORM set_config('{meta}.owns_a_shard', {meta}.get_token(), false);
END
$body$;

-- Takes the drain lock before any row lock, as check_key does. In the other order, a writer could hold a row and wait
-- behind a handoff, which waits for a transaction that needs the row.
-- It also refuses a statement on the wrong side before outdated rows can make it fail with another error.
CREATE OR REPLACE FUNCTION {meta}.begin_statement() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
BEGIN
  IF current_setting('{meta}.routed_key', true) <> '' OR {meta}.is_own_session() THEN
    RETURN NULL;
  ELSIF {is_shard} THEN
    IF {meta}.is_known_open({log}) IS NOT TRUE THEN
      PERFORM {meta}.check_snapshot({log});
    END IF;
  ELSIF (set_config('{meta}.has_row', 'off', true) IS NOT NULL
    AND pg_advisory_xact_lock_shared({lock_class}, {drain_lock}) IS NOT NULL
    AND current_setting('{meta}.owns_a_shard', true) = {meta}.get_token()) IS NOT TRUE THEN
    PERFORM {meta}.check_any_shard();
  END IF;
  RETURN NULL;
END
$body$;

-- After a partial cutover only the row tells whether the total table is its write side. This checks that ahead of the
-- constraints and the user's triggers. The shard key of a new row is NULL here if it is a generated column.
-- In a shard it compares the shard keys, because a row that moves to another partition fires no AFTER UPDATE trigger.
CREATE OR REPLACE FUNCTION {meta}.begin_row() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
DECLARE
  shard int;
BEGIN
  IF {is_shard} THEN
    IF OLD.{shard_key} <> NEW.{shard_key} THEN
      PERFORM {meta}.reject_shard_key_change();
    END IF;
  ELSIF (current_setting('{meta}.routed_key', true) <> '' OR {meta}.is_own_session()) IS NOT TRUE THEN
    shard := {meta}.compute_shard(coalesce(OLD.{shard_key}, NEW.{shard_key})::text);
    IF shard IS NOT NULL AND {meta}.is_known_open(shard) IS NOT TRUE THEN
      -- A name that is not ASCII sorts later still. Bits 0 to 2 of tgtype mark a BEFORE INSERT row trigger.
      PERFORM {meta}.check_snapshot(shard) WHERE TG_OP <> 'INSERT'
        OR NOT EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = TG_RELID AND tgname > TG_NAME AND tgtype & 7 = 7
          AND tgname !~ '^~tablesplit_');
    END IF;
  END IF;
  IF TG_OP = 'DELETE' THEN
    RETURN OLD;
  END IF;
  RETURN NEW;
END
$body$;

-- A statement on the wrong side can miss a row that the write side has, and then fires no row trigger.
-- A shard's updates and deletes fire none either.
CREATE OR REPLACE FUNCTION {meta}.check_statement() RETURNS trigger LANGUAGE plpgsql STABLE AS $body$
BEGIN
  IF NOT {is_shard} AND TG_OP = 'INSERT' AND current_setting('{meta}.has_row', true) = 'on'
    OR current_setting('{meta}.routed_key', true) <> '' THEN
    RETURN NULL;
  ELSIF {meta}.is_own_session() OR {is_shard} AND {meta}.is_known_open({log}) THEN
    RETURN NULL;
  ELSIF NOT {is_shard} AND current_setting('{meta}.has_row', true) = 'on' THEN
    -- check_row has accepted the statement's rows, but its condition may also match a row that only a shard has.
    IF NOT EXISTS (SELECT FROM {meta}.route WHERE NOT is_owner) THEN
      RETURN NULL;
    ELSIF {meta}.is_single_key_statement(TG_RELID) THEN
      RETURN NULL;
    END IF;
  END IF;
  PERFORM {meta}.check_snapshot(CASE WHEN {is_shard} THEN {log} END);
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF ({meta}.is_own_session() AND pg_trigger_depth() = 1) IS NOT TRUE THEN
    PERFORM {meta}.check_shard(shard) FROM {meta}.ownership ORDER BY shard;
  END IF;
  RETURN NULL;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.is_fence_enabled() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT count(*) FILTER (WHERE link = 'root') = 4 AND bool_and(tgenabled = 'A')
  FROM {meta}.list_relations() JOIN pg_trigger ON tgrelid = relation
  WHERE tgname IN ('tablesplit_statement', 'tablesplit_truncate', 'tablesplit_insert', 'tablesplit_update', 'tablesplit_row')
    OR tgname = 'tablesplit_begin' AND NOT {is_shard}
$body$;

-- Adds the triggers that only make the fence act earlier. An earlier release would copy one of them to the shards, so
-- they wait for deferred.sql. Triggers fire in the order of their names: the old row is checked before the user's
-- triggers, and the new row after them, because they may set its shard key.
CREATE OR REPLACE FUNCTION {meta}.install_early_checks() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.lock_table('SHARE ROW EXCLUSIVE');
  IF {is_shard} THEN
    CREATE OR REPLACE TRIGGER tablesplit_begin BEFORE INSERT OR UPDATE OR DELETE ON {table} EXECUTE FUNCTION {meta}.begin_statement();
    IF EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = {table_literal}::regclass) THEN
      CREATE OR REPLACE TRIGGER "~tablesplit_new_row" BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION {meta}.begin_row();
    END IF;
  ELSE
    CREATE OR REPLACE TRIGGER "!tablesplit_old_row" BEFORE UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION {meta}.begin_row();
    CREATE OR REPLACE TRIGGER "~tablesplit_new_row" BEFORE INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {meta}.begin_row();
  END IF;
  PERFORM {meta}.fence_partitions();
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
  PERFORM {meta}.install_early_checks() FROM {meta}.applied_script WHERE name = 'deferred';
  -- In a shard, false means that the split is finished.
  UPDATE {meta}.store SET has_fence = true WHERE NOT {is_shard};
END
$body$;

-- Waits for the open transactions that have written to shards, or to any shard if that is NULL, and holds off new ones.
CREATE OR REPLACE FUNCTION {meta}.drain_writers(shards int[]) RETURNS void LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {drain_lock}) WHERE shards IS NULL OR {is_shard};
  SELECT count(pg_advisory_xact_lock({lock_class}, {first_shard_lock} + shard)) FROM unnest(shards) shard;
$body$;

REVOKE ALL ON FUNCTION {meta}.reject_gained_shards, {meta}.check_statement, {meta}.check_truncate, {meta}.install_fence,
  {meta}.install_early_checks, {meta}.drain_writers FROM PUBLIC;
-- These run as the application, and ALTER DEFAULT PRIVILEGES may have removed the usual grant.
GRANT EXECUTE ON FUNCTION {meta}.compute_shard, {meta}.check_shard, {meta}.check_key, {meta}.normalize_key,
  {meta}.check_row, {meta}.check_snapshot, {meta}.get_token, {meta}.lock_shard, {meta}.is_known_open,
  {meta}.is_own_session, {meta}.begin_row, {meta}.check_any_shard, {meta}.reject_shard_key_change, {meta}.route_transaction TO PUBLIC;
