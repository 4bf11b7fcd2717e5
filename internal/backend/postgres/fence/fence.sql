-- The ownership checks of a table that can be a write side. triggers.sql calls them. The script is idempotent.
--
-- A transaction is admitted for one shard or for all of them, and then holds a drain lock that excludes their handoff.
-- check_key admits it for one. A write without check_key may touch, or miss, a row of any shard, and so needs all.
-- No function here reads the user's table, so several tables can share one ownership.

-- convert_to is only stable, and the planner does not inline a function that claims more than its body.
CREATE OR REPLACE FUNCTION {meta}.compute_shard(shard_key text) RETURNS int LANGUAGE sql STABLE
  RETURN CASE WHEN 256 % {shard_count} = 0 THEN get_byte(sha256(convert_to(shard_key, 'UTF8')), 3) % {shard_count}
    ELSE (('x' || left(encode(sha256(convert_to(shard_key, 'UTF8')), 'hex'), 8))::bit(32)::int8 % {shard_count})::int END;

-- A server start ends every session, and a restored dump has another OID. Above read committed an imported
-- snapshot can be older than the session's proof, so those levels have other tokens, kept only for the transaction.
CREATE OR REPLACE FUNCTION {meta}.get_token() RETURNS text LANGUAGE sql RETURN current_setting('transaction_isolation')
  || to_hex(pg_sequence_last_value('{meta}.ownership_token') # '{meta}.ownership_token'::regclass::oid::int8);

-- Returns true in tablesplit's sessions, and otherwise false or NULL. Any role can change the setting.
CREATE OR REPLACE FUNCTION {meta}.is_own_session() RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('tablesplit.writer', true) = 'on' AND (has_table_privilege(session_user, '{meta}.ownership'::regclass, 'UPDATE')
    OR has_table_privilege(nullif(current_setting('role'), 'none')::name, '{meta}.ownership'::regclass, 'UPDATE'));

-- The shard number that stands for every shard of the table. It has a drain lock and a proof of its own.
CREATE OR REPLACE FUNCTION {meta}.all_shards() RETURNS int LANGUAGE sql IMMUTABLE RETURN 1 << 30;

-- Takes the drain locks, which hold off a handoff of the shard until the transaction ends. Returns true.
CREATE OR REPLACE FUNCTION {meta}.lock_shard(shard int) RETURNS boolean LANGUAGE sql
  RETURN pg_advisory_xact_lock_shared({lock_class}, {drain_lock}) IS NOT NULL
    AND ({is_shard} OR pg_advisory_xact_lock_shared({lock_class}, {first_shard_lock} + shard) IS NOT NULL);

-- Waits for the transactions that are admitted for one of shards, or for any if that is NULL, and holds off new ones.
-- One that is admitted for all shards may go on to call check_key, so its lock comes first.
CREATE OR REPLACE FUNCTION {meta}.drain_writers(shards int[]) RETURNS void LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {drain_lock}) WHERE shards IS NULL OR {is_shard};
  SELECT count(pg_advisory_xact_lock({lock_class}, {first_shard_lock} + shard))
    FROM unnest({meta}.all_shards() || shards) shard WHERE shards IS NOT NULL;
$body$;

-- Is check_shard without a query, but returns false or NULL unless the session has a proof.
CREATE OR REPLACE FUNCTION {meta}.is_known_open(shard int) RETURNS boolean LANGUAGE sql
  RETURN {meta}.lock_shard(shard) AND current_setting('{meta}.open_' || shard::text, true) = {meta}.get_token();

-- Raises an error unless this table is the shard's open write side, which it then stays until the transaction ends.
CREATE OR REPLACE FUNCTION {meta}.check_shard(checked_shard int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  state record;
  is_read_committed boolean := current_setting('transaction_isolation') = 'read committed';
  -- A statement in a trigger must leave no proof for the outer one, if that has an older snapshot.
  keeps_proof boolean := {meta}.lock_shard(checked_shard) AND (pg_trigger_depth() <= 1 OR NOT is_read_committed);
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'table % is on a standby, which is never a write side', {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Connect to the primary, as with target_session_attrs=primary.';
  END IF;
  -- Above read committed the snapshot may predate a handoff. currtid2 returns the row's last committed version. A row
  -- lock would detect that too, but fails in a read-only transaction, and overlapping ones starve the update that
  -- aborts a fence.
  SELECT min(shard) FILTER (WHERE NOT is_read_committed AND currtid2('{meta}.ownership', ctid) <> ctid)
        AS changed_shard, bool_or(is_owner) AS owns_any, bool_and(is_owner) AS owns_all,
      min(shard) FILTER (WHERE confirmed_incarnation <> (SELECT {meta}.get_incarnation())) AS unconfirmed_shard,
      min(shard) FILTER (WHERE fence <> 0 AND clock_timestamp() < fence_expires_at) AS fenced_shard,
      bool_or(fence <> 0) AS has_fence_record
    INTO state FROM {meta}.ownership WHERE checked_shard IN (shard, {meta}.all_shards());
  IF state.changed_shard IS NOT NULL THEN
    RAISE 'the state of shard % of table % changed after the snapshot of the transaction', state.changed_shard,
      {table_literal} USING ERRCODE = 'serialization_failure', HINT = 'Retry the transaction.';
  ELSIF state.owns_any IS NOT TRUE THEN
    RAISE 'table % is not the write side of %', {table_literal},
      coalesce('shard ' || nullif(checked_shard, {meta}.all_shards()), 'any shard')
      USING ERRCODE = 'TS001', HINT = 'Send the write to the other side of the split.';
  ELSIF NOT state.owns_all THEN
    RAISE 'table % is the write side of only some shards, and the statement is not routed to one', {table_literal}
      USING ERRCODE = 'TS004', HINT = 'Start the transaction with SELECT {meta}.check_key(SHARD_KEY::text).';
  END IF;
  IF state.unconfirmed_shard IS NOT NULL THEN
    PERFORM {meta}.check_database();
    IF (SELECT has_fence FROM {meta}.store) THEN
      RAISE 'the database was restarted or restored, and tablesplit has not yet confirmed that table % is the write '
        'side of shard %', {table_literal}, state.unconfirmed_shard
        USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The confirmation needs a splitter or a gateway.';
    END IF;
    -- The total table may still get its fence, and a finished shard never does again.
    keeps_proof := keeps_proof AND {is_shard};
  ELSIF {is_shard} AND EXISTS (SELECT FROM {meta}.flag WHERE name = 'lacks migration') THEN
    RAISE 'table % was restored from before a migration, which tablesplit has yet to repeat', {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The migration needs a splitter and every table.';
  ELSIF {is_shard} AND EXISTS (SELECT FROM {meta}.write_pause WHERE expires_at > clock_timestamp()) THEN
    RAISE 'table % is paused for a migration', {table_literal} USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
  ELSIF state.fenced_shard IS NOT NULL THEN
    RAISE 'shard % of table % is fenced for a handoff', state.fenced_shard, {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
  ELSIF state.has_fence_record THEN
    PERFORM {meta}.randomize_sequence('{meta}.overrun_count') WHERE current_setting('transaction_read_only') = 'off';
    keeps_proof := false;
  END IF;
  RETURN NOT keeps_proof
    OR set_config('{meta}.open_' || checked_shard, {meta}.get_token(), NOT is_read_committed) IS NOT NULL;
END
$body$;

-- Is check_shard for the calling statement, which must also not have a snapshot from before the table gained the
-- shard. This function and its callers are STABLE, so that it reads the ownership in the statement's own snapshot.
CREATE OR REPLACE FUNCTION {meta}.check_snapshot(checked_shard int) RETURNS void
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF {meta}.check_shard(checked_shard)
    AND EXISTS (SELECT FROM {meta}.ownership WHERE checked_shard IN (shard, {meta}.all_shards()) AND NOT is_owner) THEN
    RAISE 'table % became the write side of a shard during the statement', {table_literal}
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
  END IF;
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

-- Routes the rest of the transaction to the key's shard. It can be pipelined with the statements.
-- The planner keeps a VOLATILE call whose result is unused. It then inlines this one, which keeps the caller's snapshot.
CREATE OR REPLACE FUNCTION {meta}.check_key(shard_key text) RETURNS boolean LANGUAGE sql VOLATILE
  RETURN {meta}.route_transaction(shard_key);

REVOKE ALL ON FUNCTION {meta}.drain_writers FROM PUBLIC;
-- These run as the application, and ALTER DEFAULT PRIVILEGES may have removed the usual grant.
GRANT EXECUTE ON FUNCTION {meta}.compute_shard, {meta}.check_shard, {meta}.check_key, {meta}.normalize_key,
  {meta}.check_snapshot, {meta}.get_token, {meta}.all_shards, {meta}.lock_shard, {meta}.is_known_open,
  {meta}.is_own_session, {meta}.route_transaction TO PUBLIC;
