-- What the change log needs, also in a store without a log. The script is idempotent.

CREATE OR REPLACE FUNCTION {meta}.reject_changed_key() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  RAISE 'a trigger or a key column''s length or precision would store the row under another key, or not at all';
END
$body$;

-- The next slot starts after a gap, so the sinks rejoin and are repaired.
CREATE OR REPLACE FUNCTION {meta}.drop_slot() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  FOR attempt IN 1..100 LOOP
    BEGIN
      PERFORM pg_stat_clear_snapshot();
      PERFORM pg_terminate_backend(pid) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
        WHERE slot_name = {slot_name} AND backend_type = 'walsender';
      PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = {slot_name};
      RETURN;
    EXCEPTION WHEN object_in_use THEN
      PERFORM pg_sleep(0.02);
    END;
  END LOOP;
  RAISE 'replication slot % is still in use', {slot_name};
END
$body$;
REVOKE ALL ON FUNCTION {meta}.drop_slot FROM PUBLIC;

-- Takes lock_mode, which is SHARE ROW EXCLUSIVE or ACCESS EXCLUSIVE, or raises lock_not_available. The application's
-- statements queue behind that request, so it is brief, and made only once the present holders have ended. The first
-- lock delays no statement, and its wait is long enough to cancel an autovacuum.
CREATE OR REPLACE FUNCTION {meta}.lock_table(lock_mode text) RETURNS void
  LANGUAGE plpgsql SET lock_timeout = '2s' AS $body$
DECLARE
  holders text[];
BEGIN
  LOCK {table} IN SHARE UPDATE EXCLUSIVE MODE;
  FOR attempt IN 1..25 LOOP
    SELECT array_agg(virtualtransaction) INTO holders FROM pg_locks
      WHERE relation = {table_literal}::regclass
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND locktype = 'relation' AND granted AND pid IS DISTINCT FROM pg_backend_pid()
        AND (mode = 'RowExclusiveLock'
          OR mode IN ('AccessShareLock', 'RowShareLock') AND lock_mode = 'ACCESS EXCLUSIVE')
        AND (holders IS NULL OR virtualtransaction = ANY(holders));
    IF holders IS NULL THEN
      SET LOCAL lock_timeout = '200ms';
      EXECUTE format('LOCK %s IN %s MODE', {table_literal}, lock_mode);
      RETURN;
    END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE lock_not_available USING MESSAGE = format('an open transaction holds a lock on table %s', {table_literal});
END
$body$;

-- A deferrable primary key is no replica identity, so a new partition has none, and the server would refuse every update
-- and delete that could reach it. Those are therefore published by a second publication, which lists the partitions
-- that have an identity. See publish_partitions().
CREATE OR REPLACE FUNCTION {meta}.needs_leaf_publication() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT EXISTS (SELECT FROM pg_partitioned_table JOIN pg_index ON indrelid = partrelid
    WHERE partrelid = to_regclass({table_literal}) AND indisprimary AND NOT indimmediate)
$body$;

-- The server skips without an error the changes that the publication lacks. The ids reveal a change that was reverted.
CREATE OR REPLACE FUNCTION {meta}.describe_publication() RETURNS text
  LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT format('%s.%s', r.oid, p.xmin) || CASE WHEN {meta}.needs_leaf_publication()
      THEN (SELECT '.' || xmin FROM pg_publication WHERE pubname = '{meta}_leaves') ELSE '' END
  FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
  WHERE pubname = {meta_literal} AND prrelid = to_regclass({table_literal})
$body$;

-- Returns how the publication or the fence was altered, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_capture_fault() RETURNS text LANGUAGE plpgsql AS $body$
BEGIN
  RETURN (SELECT CASE WHEN publication IS DISTINCT FROM {meta}.describe_publication()
    THEN 'has a publication that was altered or dropped'
    WHEN has_fence AND NOT {meta}.is_fence_enabled() THEN 'has fence triggers that were disabled or dropped' END
      FROM {meta}.store);
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.restore_publication() RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  owner regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = {meta_literal});
BEGIN
  IF NOT EXISTS (SELECT FROM {meta}.store WHERE publication = {meta}.describe_publication()) THEN
    DROP PUBLICATION IF EXISTS {meta}, {meta}_leaves;
    CREATE PUBLICATION {meta} FOR TABLE {table} {publication_options};
    EXECUTE format('ALTER PUBLICATION {meta} OWNER TO %s', owner);
    IF {meta}.needs_leaf_publication() THEN
      CREATE PUBLICATION {meta}_leaves {publication_options};
      ALTER PUBLICATION {meta} SET (publish = 'insert, truncate');
      ALTER PUBLICATION {meta}_leaves SET (publish = 'update, delete');
      EXECUTE format('ALTER PUBLICATION {meta}_leaves OWNER TO %s', owner);
      PERFORM {meta}.publish_partitions();
    END IF;
    UPDATE {meta}.store SET publication = {meta}.describe_publication();
  END IF;
END
$body$;

-- Restores the fence, the replica identity and the publication, and accepts the rest of the table's present definition.
-- The sinks rejoin and are repaired.
CREATE OR REPLACE FUNCTION {meta}.resume_stream() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  -- A combined copy has no log, and so no fence, publication or slot.
  IF NOT {has_log} THEN
    PERFORM {meta}.accept_definition();
    RETURN;
  END IF;
  -- Without its fence, the table may have taken writes for a shard of which it is a sink.
  UPDATE {meta}.store SET needs_repair = true WHERE has_fence AND NOT {meta}.is_fence_enabled();
  PERFORM {meta}.restore_capture();
  PERFORM {meta}.restore_publication();
  PERFORM {meta}.accept_definition();
  PERFORM {meta}.drop_slot();
END
$body$;
REVOKE ALL ON FUNCTION {meta}.lock_table, {meta}.restore_publication, {meta}.resume_stream FROM PUBLIC;
