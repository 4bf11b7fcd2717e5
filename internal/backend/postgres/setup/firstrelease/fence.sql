-- The fence of a table that can be a write side.
-- convert_to is only stable, and the planner does not inline a function that claims more than its body.
CREATE FUNCTION {meta}.compute_shard(shard_key text) RETURNS int LANGUAGE sql STABLE
  RETURN (('x' || left(encode(sha256(convert_to(shard_key, 'UTF8')), 'hex'), 8))::bit(32)::int8 % {shard_count})::int;

-- Holds each session's own lastval(), which only a call of nextval can set.
CREATE UNLOGGED SEQUENCE {meta}.saved_lastval MINVALUE -9223372036854775808 CYCLE;
GRANT USAGE ON SEQUENCE {meta}.saved_lastval TO PUBLIC;
-- Is used instead if this role cannot read the session's sequence, so that lastval() fails instead of returning another value.
CREATE UNLOGGED SEQUENCE {meta}.lastval_needs_grant_to_splitter MINVALUE -9223372036854775808 MAXVALUE -9223372036854775807 CYCLE;

-- nextval for the application's session, whose lastval() must remain the id of its last insert. An undefined one becomes 0.
CREATE FUNCTION {meta}.take_value(counter regclass) RETURNS int8 LANGUAGE plpgsql AS $body$
DECLARE
  saved int8 := 0;
  taken int8;
  ignored int8;
BEGIN
  BEGIN
    saved := lastval();
  EXCEPTION WHEN object_not_in_prerequisite_state THEN
  WHEN insufficient_privilege THEN
    saved := NULL;
  END;
  taken := nextval(counter);
  IF saved > -9223372036854775807 THEN
    ignored := nextval('{meta}.saved_lastval');
    ignored := setval('{meta}.saved_lastval', saved);
  ELSE
    ignored := nextval('{meta}.lastval_needs_grant_to_splitter');
  END IF;
  RETURN taken;
END
$body$;

-- Raises an error unless this table is the shard's open write side. The drain lock keeps it so until the transaction ends.
CREATE FUNCTION {meta}.check_shard(checked_shard int) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  owner {meta}.ownership;
  is_locked boolean := pg_advisory_xact_lock_shared({lock_class}, {drain_lock}) IS NOT NULL;
BEGIN
  IF current_setting('transaction_isolation') = 'read committed' THEN
    SELECT * INTO owner FROM {meta}.ownership WHERE shard = checked_shard;
  ELSE
    -- The snapshot may predate a handoff, in which case the row lock raises a serialization failure.
    SELECT * INTO owner FROM {meta}.ownership WHERE shard = checked_shard FOR SHARE;
  END IF;
  IF owner.is_owner IS NOT TRUE THEN
    RAISE 'table % is not the write side of shard %', {table_literal}, checked_shard
      USING ERRCODE = 'TS001', HINT = 'Send the write to the other side of the split.';
  ELSIF owner.confirmed_incarnation <> {meta}.get_incarnation() THEN
    RAISE 'the database was restarted or restored, and tablesplit has not yet confirmed that table % is the write side of shard %', {table_literal}, checked_shard
      USING ERRCODE = 'TS002', HINT = 'Retry the transaction. The confirmation needs a splitter or a gateway, and the shard''s other table.';
  ELSIF owner.fence <> 0 THEN
    IF clock_timestamp() < owner.fence_expires_at THEN
      RAISE 'shard % of table % is fenced for a handoff', checked_shard, {table_literal}
        USING ERRCODE = 'TS002', HINT = 'Retry the transaction.';
    END IF;
    PERFORM {meta}.take_value('{meta}.overrun_count');
  END IF;
  RETURN true;
END
$body$;

-- A trigger's WHEN clause is planned again for each statement, and this function's body once per session.
CREATE FUNCTION {meta}.check_key(shard_key text) RETURNS boolean LANGUAGE plpgsql AS $body$
BEGIN
  RETURN {meta}.check_shard({meta}.compute_shard(shard_key));
END
$body$;

-- Returns the text from which the shard is computed, for any text that SQL accepts as the key.
CREATE FUNCTION {meta}.normalize_key(shard_key text) RETURNS text LANGUAGE sql STABLE RETURN shard_key::{shard_key_type}::text;

CREATE FUNCTION {meta}.check_move(old_key text, new_key text) RETURNS boolean LANGUAGE plpgsql AS $body$
BEGIN
  IF {is_shard} THEN
    RAISE 'the shard key of table % cannot change after cutover', {table_literal} USING ERRCODE = 'TS003';
  END IF;
  RETURN {meta}.check_key(old_key) AND {meta}.check_key(new_key);
END
$body$;

-- Runs at commit, once per changed row. It takes one position per log record and gives the row a new version.
-- The version is odd and the positions of these records are even, so no version is ever that of another change.
CREATE FUNCTION {meta}.count_change() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  old_key bytea := {old_key};
  new_key bytea := {new_key};
  row_shard int;
  is_locked boolean := pg_advisory_xact_lock_shared({lock_class}, {commit_lock}) IS NOT NULL;
BEGIN
  IF old_key IS NOT NULL AND old_key IS DISTINCT FROM new_key THEN
    row_shard := {meta}.compute_shard(OLD.{shard_key}::text);
    INSERT INTO {meta}.row_version
      SELECT {meta}.take_value({position_literal}) - 1, epoch, now(), shard, false, old_key
      FROM {meta}.ownership WHERE shard = row_shard
      ON CONFLICT (key) DO UPDATE SET position = excluded.position, epoch = excluded.epoch, deleted_at = now(), is_exact = false;
  END IF;
  IF new_key IS NOT NULL THEN
    row_shard := {meta}.compute_shard(NEW.{shard_key}::text);
    INSERT INTO {meta}.row_version
      SELECT {meta}.take_value({position_literal}) - 1, epoch, NULL, shard, false, new_key
      FROM {meta}.ownership WHERE shard = row_shard
      ON CONFLICT (key) DO UPDATE SET position = excluded.position, epoch = excluded.epoch, deleted_at = NULL, is_exact = false;
  END IF;
  RETURN NULL;
END
$body$;

-- A TRUNCATE takes a position, so that a stream that lost it finds a gap.
CREATE FUNCTION {meta}.check_truncate() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  PERFORM {meta}.check_shard(shard) FROM {meta}.ownership;
  PERFORM pg_advisory_xact_lock_shared({lock_class}, {commit_lock}), {meta}.take_value({position_literal});
  RETURN NULL;
END
$body$;

-- WHEN is evaluated with the statement, so a write to the wrong side fails at once. The trigger itself is deferred.
-- tablesplit's own statements check the ownership and take their positions themselves.
CREATE CONSTRAINT TRIGGER tablesplit_insert AFTER INSERT ON {table} INITIALLY DEFERRED FOR EACH ROW
  WHEN (CASE WHEN {is_own_write} THEN false ELSE {meta}.check_key(NEW.{shard_key}::text) END)
  EXECUTE FUNCTION {meta}.count_change();
CREATE CONSTRAINT TRIGGER tablesplit_update AFTER UPDATE ON {table} INITIALLY DEFERRED FOR EACH ROW
  WHEN (CASE WHEN {is_own_write} THEN false
    WHEN OLD.{shard_key} = NEW.{shard_key} THEN {meta}.check_key(NEW.{shard_key}::text)
    ELSE {meta}.check_move(OLD.{shard_key}::text, NEW.{shard_key}::text) END)
  EXECUTE FUNCTION {meta}.count_change();
CREATE CONSTRAINT TRIGGER tablesplit_delete AFTER DELETE ON {table} INITIALLY DEFERRED FOR EACH ROW
  WHEN (CASE WHEN {is_own_write} THEN false ELSE {meta}.check_key(OLD.{shard_key}::text) END)
  EXECUTE FUNCTION {meta}.count_change();
CREATE TRIGGER tablesplit_truncate BEFORE TRUNCATE ON {table}
  WHEN (({is_own_write}) IS NOT TRUE) EXECUTE FUNCTION {meta}.check_truncate();
REVOKE ALL ON FUNCTION {meta}.take_value, {meta}.count_change, {meta}.check_truncate FROM PUBLIC;
-- The WHEN clauses run as the application, and ALTER DEFAULT PRIVILEGES may have removed the usual grant.
GRANT EXECUTE ON FUNCTION {meta}.compute_shard, {meta}.check_shard, {meta}.check_key, {meta}.normalize_key, {meta}.check_move TO PUBLIC;

-- The old row supplies the shard key of a delete, and the unchanged TOAST values of an update.
CREATE FUNCTION {meta}.enable_fence() RETURNS void LANGUAGE sql AS $body$
  ALTER TABLE {table} REPLICA IDENTITY FULL,
    ENABLE ALWAYS TRIGGER tablesplit_insert, ENABLE ALWAYS TRIGGER tablesplit_update,
    ENABLE ALWAYS TRIGGER tablesplit_delete, ENABLE ALWAYS TRIGGER tablesplit_truncate;
$body$;
SELECT {meta}.enable_fence();
CREATE PUBLICATION {meta} FOR TABLE {table} {publication_options};

-- Accepts the table's present definition, except for a disabled fence. The sinks rejoin and are repaired.
CREATE FUNCTION {meta}.resume_stream() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF {meta}.describe_table() NOT LIKE '%, replica identity f, 4 fence triggers, %' THEN
    PERFORM {meta}.enable_fence();
  END IF;
  PERFORM {meta}.drop_slot();
  IF NOT EXISTS (SELECT FROM {meta}.store WHERE split_part(description, ' ', -1) = split_part({meta}.describe_table(), ' ', -1)) THEN
    DROP PUBLICATION IF EXISTS {meta};
    CREATE PUBLICATION {meta} FOR TABLE {table} {publication_options};
    EXECUTE format('ALTER PUBLICATION {meta} OWNER TO %s', (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = {meta_literal}));
  END IF;
  UPDATE {meta}.store SET description = {meta}.describe_table(), file_node = NULL, enum_labels = NULL;
END
$body$;

-- Makes every sink rejoin the log above sink_cursor, and be repaired.
CREATE FUNCTION {meta}.restart_log(sink_cursor int8) RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.skip_positions(sink_cursor);
  SELECT {meta}.drop_slot();
  UPDATE {meta}.store SET has_had_slot = true;
  SELECT {meta}.append_marker(2, '');
$body$;

-- Marks the ownership of shards as current. Positions that may have been used and lost are skipped first.
CREATE FUNCTION {meta}.confirm_shards(shards int[], incarnation text) RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.skip_positions() FROM {meta}.store WHERE has_had_slot AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = {slot_name});
  -- The marker puts the jump before any write, and makes the reader send each sink a batch, which one that has to rejoin rejects.
  PERFORM {meta}.append_marker(2, '') FROM {meta}.store WHERE has_had_slot OR EXISTS (SELECT FROM {meta}.ownership WHERE is_owner);
  -- No fence from before the start may be released, because the other table may have been told to forget it.
  UPDATE {meta}.ownership SET confirmed_incarnation = incarnation, fence_expires_at = '-infinity' WHERE shard = ANY(shards);
END
$body$;

-- The operator's override, for a server that has lost no commit while the other table cannot be reached.
CREATE FUNCTION {meta}.confirm_ownership() RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.confirm_shards(array_agg(shard), {meta}.get_incarnation()) FROM {meta}.ownership;
$body$;
REVOKE ALL ON FUNCTION {meta}.enable_fence, {meta}.resume_stream, {meta}.restart_log, {meta}.confirm_shards, {meta}.confirm_ownership FROM PUBLIC;
