-- The metadata of every store. {meta} is the metadata schema, and {table} is the user's table.
CREATE SCHEMA {meta};

-- Every change takes a value when it commits, so last_value is at or above the position of every log record.
CREATE SEQUENCE {meta}.position INCREMENT 2 MINVALUE 2 MAXVALUE 281474976710654;

-- Changes whenever commits may have been lost: at a server start, and when a dump is restored or the database is cloned.
CREATE FUNCTION {meta}.get_incarnation() RETURNS text LANGUAGE sql STABLE
  RETURN extract(epoch FROM pg_postmaster_start_time())::text || ' ' || pg_relation_filepath({position_literal});

CREATE TABLE {meta}.store (
  format_version int NOT NULL,
  log int NOT NULL,
  shard_count int NOT NULL,
  -- Any role may emit logical messages, so the tail accepts only those with this secret prefix.
  message_prefix text NOT NULL DEFAULT gen_random_uuid(),
  -- The result of describe_table() that the stream expects.
  description text NOT NULL,
  -- ALTER COLUMN TYPE ... USING can rewrite rows and keep the description. It changes both of these, and harmless commands only one.
  file_node oid,
  column_versions text,
  -- The OID and the label of each enum value that a column can have. A rename changes rows without a log record.
  enum_labels text[],
  is_loaded boolean NOT NULL DEFAULT false,
  has_had_slot boolean NOT NULL DEFAULT false,
  -- The statements that reverse the changes outside this schema.
  undo text[] NOT NULL
);

-- Each row is a change.State reduced to one shard, so that the shards' logs are applied concurrently.
CREATE TABLE {meta}.state (
  shard int PRIMARY KEY,
  encoded bytea NOT NULL,
  -- Unless the epoch is 0, a sink may have shown rows up to this version before its server started, and has not caught up yet.
  shown_epoch int8 NOT NULL DEFAULT 0,
  shown_position int8 NOT NULL DEFAULT 0
) WITH (fillfactor = 10);

-- The part of the state that SQL reads.
CREATE TABLE {meta}.ownership (
  shard int PRIMARY KEY,
  epoch int8 NOT NULL,
  is_owner boolean NOT NULL,
  fence int8 NOT NULL DEFAULT 0,
  fence_expires_at timestamptz,
  overrun_count int8,
  -- The fence that ended the previous epoch.
  released_fence int8 NOT NULL DEFAULT 0,
  -- The incarnation in which this row is known to be current. See confirmation.go.
  confirmed_incarnation text NOT NULL DEFAULT {meta}.get_incarnation()
);

-- Advances when a write passes an expired fence. That keeps the fence expired even if the clock steps back.
CREATE SEQUENCE {meta}.overrun_count;

-- A row without an entry has the version 1.1. An entry without a row is a tombstone.
CREATE TABLE {meta}.row_version (
  position int8 NOT NULL,
  epoch int8 NOT NULL,
  deleted_at timestamptz,
  shard int NOT NULL,
  -- False after a plain SQL write, whose log record has a nearby position.
  is_exact boolean NOT NULL,
  key bytea PRIMARY KEY,
  -- In a combined copy, the exact cells that the table had to round.
  remainder bytea
) WITH (fillfactor = 80);
CREATE INDEX ON {meta}.row_version (deleted_at) WHERE deleted_at IS NOT NULL;

CREATE TABLE {meta}.receipt (
  sequence int8 NOT NULL,
  position int8 NOT NULL,
  epoch int8 NOT NULL,
  written_at timestamptz NOT NULL DEFAULT now(),
  outcome int NOT NULL,
  shard int NOT NULL,
  session bytea NOT NULL,
  PRIMARY KEY (shard, session)
) WITH (fillfactor = 50);

CREATE TABLE {meta}.log_head (
  -- The position of the last marker. A snapshot that sees it sees every change through it.
  position int8 NOT NULL,
  -- The incarnation of the last marker, and the positions that its first marker jumped over.
  incarnation text NOT NULL DEFAULT {meta}.get_incarnation(),
  jump int8range NOT NULL DEFAULT 'empty',
  -- False until a version other than 1.1 matters for an imported row: the log has started, or tombstones were collected.
  versions_imports boolean NOT NULL DEFAULT false,
  -- The recent 99th percentile of the row API's write latency.
  write_latency_microseconds int8 NOT NULL DEFAULT 0,
  written_at timestamptz NOT NULL DEFAULT now()
) WITH (fillfactor = 10);
INSERT INTO {meta}.log_head VALUES (nextval({position_literal}));
SELECT nextval({meta_literal} || '.overrun_count');

-- A publication FOR ALL TABLES includes these two, which have no primary key, and would make their updates fail.
ALTER TABLE {meta}.store REPLICA IDENTITY FULL;
ALTER TABLE {meta}.log_head REPLICA IDENTITY FULL;

CREATE FUNCTION {meta}.describe_table() RETURNS text LANGUAGE sql STABLE SET search_path = pg_catalog AS $body$
  SELECT format('(%s), %s, replica identity %s, %s fence triggers, publication %s',
    (SELECT string_agg(format('%I %s%s', attname, format_type(atttypid, atttypmod),
        CASE WHEN attcollation NOT IN (0, '"default"'::regcollation) THEN ' COLLATE ' || attcollation::regcollation END), ', ' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
    (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'), relreplident,
    (SELECT count(*) FROM pg_trigger WHERE tgrelid = c.oid AND tgname LIKE 'tablesplit\_%' AND tgenabled = 'A'),
    -- The server skips without an error the changes that the publication lacks. The ids reveal a change that was reverted.
    coalesce((SELECT format('%s.%s', r.oid, p.xmin) FROM pg_publication p JOIN pg_publication_rel r ON r.prpubid = p.oid
      WHERE pubname = {meta_literal} AND prrelid = c.oid), 'missing'))
  FROM pg_class c WHERE c.oid = to_regclass({table_literal})
$body$;

-- Returns how the table was altered, or NULL.
CREATE FUNCTION {meta}.find_alteration() RETURNS text LANGUAGE plpgsql AS $body$
DECLARE
  expected {meta}.store := (SELECT store FROM {meta}.store);
  description_now text := coalesce({meta}.describe_table(), 'missing');
  file_node_now oid;
  column_versions_now text;
  enum_labels_now text[] := ARRAY(SELECT DISTINCT e.oid || ' ' || enumlabel FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
    JOIN pg_enum e ON enumtypid IN (t.oid, t.typelem, t.typbasetype) WHERE attrelid = to_regclass({table_literal}) ORDER BY 1);
BEGIN
  SELECT relfilenode, (SELECT string_agg(xmin::text, ' ' ORDER BY attnum) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)
    INTO file_node_now, column_versions_now FROM pg_class c WHERE oid = to_regclass({table_literal});
  IF description_now <> expected.description THEN
    RETURN format('was altered from %s to %s', expected.description, description_now);
  ELSIF file_node_now <> expected.file_node AND column_versions_now <> expected.column_versions THEN
    RETURN 'was rewritten by ALTER TABLE';
  ELSIF NOT enum_labels_now @> expected.enum_labels THEN
    RETURN 'has an enum value that was renamed';
  ELSIF EXISTS (SELECT FROM pg_inherits WHERE inhparent = to_regclass({table_literal})) THEN
    RETURN 'has a child by inheritance, whose rows cannot be split';
  ELSIF (file_node_now, column_versions_now, enum_labels_now) IS DISTINCT FROM (expected.file_node, expected.column_versions, expected.enum_labels) THEN
    UPDATE {meta}.store SET file_node = file_node_now, column_versions = column_versions_now, enum_labels = enum_labels_now;
  END IF;
  RETURN NULL;
END
$body$;

CREATE FUNCTION {meta}.reject_changed_key() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  RAISE 'a trigger or a key column''s length or precision would store the row under another key, or not at all';
END
$body$;

-- Takes record_count positions, and logs a marker with them, the epochs and payload. Returns the position before them.
-- The commit lock orders the marker against every other commit, and is released only when the transaction is visible.
CREATE FUNCTION {meta}.append_marker(record_count int8, payload bytea) RETURNS int8 LANGUAGE plpgsql AS $body$
DECLARE
  base int8;
  head int8;
BEGIN
  PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
  -- A new incarnation may have lost commits whose positions a sink has. A jump keeps them from being issued again.
  -- Its length is random, so that two restores of one backup do not continue with the same positions.
  UPDATE {meta}.log_head SET incarnation = {meta}.get_incarnation() WHERE incarnation <> {meta}.get_incarnation();
  IF FOUND THEN
    base := {meta}.append_marker(({min_jump} * (1 + random()))::int8, '');
    UPDATE {meta}.log_head SET jump = int8range(base, position, '()');
  END IF;
  SELECT last_value INTO base FROM {meta}.position;
  head := base + record_count + record_count % 2;
  PERFORM setval({position_literal}, head);
  UPDATE {meta}.log_head SET position = head;
  PERFORM pg_logical_emit_message(true, message_prefix, 'M'::bytea || int8send(base) || int8send(head) ||
    (SELECT string_agg(int4send(epoch::int4), '' ORDER BY shard) FROM {meta}.ownership) || payload) FROM {meta}.store;
  RETURN base;
END
$body$;

-- Leaves a gap in the log that every sink finds, and that ends above sink_cursor. It is wide enough for the positions that
-- the sequence does not know of: those of changes that bypassed the triggers, and those that were lost with a restore or a failover.
CREATE FUNCTION {meta}.skip_positions(sink_cursor int8 DEFAULT 0) RETURNS void LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {commit_lock});
  SELECT setval({position_literal}, greatest(last_value, sink_cursor + sink_cursor % 2) + (1::int8 << 34)) FROM {meta}.position;
$body$;

-- The next slot starts after a gap, so the sinks rejoin and are repaired.
CREATE FUNCTION {meta}.drop_slot() RETURNS void LANGUAGE plpgsql AS $body$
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
REVOKE ALL ON FUNCTION {meta}.append_marker, {meta}.find_alteration, {meta}.skip_positions, {meta}.drop_slot FROM PUBLIC;

-- For applications that route their own SQL.
CREATE VIEW {meta}.route AS SELECT shard, epoch, is_owner FROM {meta}.ownership;
GRANT USAGE ON SCHEMA {meta} TO PUBLIC;
GRANT SELECT ON {meta}.route TO PUBLIC;
