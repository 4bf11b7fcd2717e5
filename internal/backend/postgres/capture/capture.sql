-- What the change log needs, also in a store without a log. The script is idempotent.

CREATE OR REPLACE FUNCTION {meta}.reject_changed_key() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  RAISE 'a trigger or a key column''s length or precision would store the row under another key, or not at all';
END
$body$;

-- Drops a replication slot, unless the log of a store in this database has a position in it. See slot_group.go.
CREATE OR REPLACE FUNCTION {meta}.drop_unused_slot(name text) RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  progress regclass;
  is_used boolean;
BEGIN
  FOR progress IN SELECT c.oid FROM pg_namespace n JOIN pg_class c ON relnamespace = n.oid AND relname = 'log_progress'
    JOIN pg_attribute ON attrelid = c.oid AND attname = 'start_lsn'
    WHERE nspname LIKE 'tablesplit\_%' AND has_schema_privilege(n.oid, 'USAGE') AND has_table_privilege(c.oid, 'SELECT')
  LOOP
    BEGIN
      EXECUTE format('SELECT EXISTS (SELECT FROM %s, pg_replication_slots WHERE slot_name = $1
        AND starts_with(slot_name, slot_prefix) AND confirmed_flush_lsn <= start_lsn)', progress) INTO is_used USING name;
    EXCEPTION WHEN undefined_table OR invalid_schema_name OR syntax_error THEN
      CONTINUE; -- An abort has just dropped it.
    END;
    IF is_used THEN
      RETURN;
    END IF;
  END LOOP;
  FOR attempt IN 1..100 LOOP
    BEGIN
      PERFORM pg_stat_clear_snapshot();
      PERFORM pg_terminate_backend(pid) FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid
        WHERE slot_name = name AND backend_type = 'walsender';
      PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = name;
      RETURN;
    EXCEPTION WHEN object_in_use THEN
      PERFORM pg_sleep(0.02);
    END;
  END LOOP;
  RAISE 'replication slot % is still in use', name;
END
$body$;

-- Gives up the log's position in its slot. The next one follows a gap, so the sinks rejoin and are repaired.
CREATE OR REPLACE FUNCTION {meta}.drop_slot() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  UPDATE {meta}.log_progress SET start_lsn = NULL;
  PERFORM {meta}.drop_unused_slot({slot_name});
END
$body$;
REVOKE ALL ON FUNCTION {meta}.drop_slot, {meta}.drop_unused_slot FROM PUBLIC;

-- Returns how the publication or the fence was altered, or NULL.
CREATE OR REPLACE FUNCTION {meta}.find_capture_fault() RETURNS text LANGUAGE plpgsql AS $body$
BEGIN
  RETURN (SELECT CASE WHEN publication IS DISTINCT FROM {meta}.describe_publication()
    THEN 'has a publication that was altered or dropped'
    WHEN has_fence AND NOT {meta}.is_fence_enabled() THEN 'has fence triggers that were disabled or dropped' END
      FROM {meta}.store);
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
REVOKE ALL ON FUNCTION {meta}.resume_stream FROM PUBLIC;
