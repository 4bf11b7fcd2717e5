-- The metadata of every store, in the schema {meta}. The script runs once. See scripts.go.
CREATE SCHEMA {meta};

-- Numbers the probes of the log. See head.go.
CREATE SEQUENCE {meta}.probe;

-- Changes whenever commits may have been lost: at a server start, and when a dump is restored or the database is cloned.
CREATE FUNCTION {meta}.get_incarnation() RETURNS text LANGUAGE sql STABLE
  RETURN extract(epoch FROM pg_postmaster_start_time())::text || ' ' || pg_relation_filepath('{meta}.probe');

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

-- Changes when a write passes an expired fence. That keeps the fence expired even if the clock steps back.
CREATE SEQUENCE {meta}.overrun_count;

-- Only sinks and the row API write entries. See etag.go. An entry without a row is a tombstone.
CREATE TABLE {meta}.row_version (
  position int8 NOT NULL,
  epoch int8 NOT NULL,
  deleted_at timestamptz,
  shard int NOT NULL,
  -- False if a trigger of format 1 wrote the entry, in which case the log record has a nearby position.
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
  -- The position of the last marker.
  position int8 NOT NULL,
  -- The incarnation of the last marker, and the positions that the log last jumped over.
  incarnation text NOT NULL DEFAULT {meta}.get_incarnation(),
  jump int8range NOT NULL DEFAULT 'empty',
  -- False until the log starts. An imported row needs no entry before that, because no sink gets its log record.
  versions_imports boolean NOT NULL DEFAULT false,
  -- The recent 99th percentile of the row API's write latency.
  write_latency_microseconds int8 NOT NULL DEFAULT 0,
  written_at timestamptz NOT NULL DEFAULT now()
) WITH (fillfactor = 10);
INSERT INTO {meta}.log_head VALUES ({first_position});
SELECT nextval({meta_literal} || '.overrun_count');

-- A publication FOR ALL TABLES includes these two, which have no primary key, and would make their updates fail.
ALTER TABLE {meta}.store REPLICA IDENTITY FULL;
ALTER TABLE {meta}.log_head REPLICA IDENTITY FULL;

-- For applications that route their own SQL.
CREATE VIEW {meta}.route AS SELECT shard, epoch, is_owner FROM {meta}.ownership;
GRANT USAGE ON SCHEMA {meta} TO PUBLIC;
GRANT SELECT ON {meta}.route TO PUBLIC;
