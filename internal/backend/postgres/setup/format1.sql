-- The functions of log.sql and fence.sql that Go calls, for a store of format 1. Its triggers take a value of the
-- sequence {meta}.position for each change, under the commit lock, so a marker's position is exact and needs no reader.

CREATE OR REPLACE FUNCTION {meta}.get_last_position() RETURNS int8 LANGUAGE sql AS $body$
  SELECT last_value FROM {meta}.position
$body$;

CREATE OR REPLACE FUNCTION {meta}.lock_head() RETURNS int8 LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {commit_lock});
  SELECT last_value FROM {meta}.position;
$body$;

CREATE OR REPLACE FUNCTION {meta}.append_anchor(reader_numbering uuid, is_required boolean) RETURNS void
  LANGUAGE sql SET lock_timeout = '50ms' AS $body$
  SELECT {meta}.append_marker(0, '') FROM {meta}.log_head WHERE is_required OR position < {meta}.get_last_position()
$body$;

CREATE OR REPLACE FUNCTION {meta}.emit_probe() RETURNS int8 LANGUAGE sql SET lock_timeout = '50ms' AS $body$
  SELECT {meta}.append_marker(0, '');
  UPDATE {meta}.log_progress SET probe = position, probe_position = position, visible_position = position
    FROM {meta}.log_head RETURNING probe;
$body$;

CREATE OR REPLACE FUNCTION {meta}.drain_writers(shards int[]) RETURNS void LANGUAGE sql AS $body$
  SELECT pg_advisory_xact_lock({lock_class}, {drain_lock})
$body$;

CREATE OR REPLACE FUNCTION {meta}.is_fence_enabled() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT count(*) = 4 FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
  WHERE tgrelid = to_regclass({table_literal}) AND tgname LIKE 'tablesplit\_%' AND tgenabled = 'A'
    AND relreplident = 'f'
$body$;

-- Format 1 has both from the start.
CREATE OR REPLACE FUNCTION {meta}.install_fence() RETURNS void LANGUAGE sql AS '';
CREATE OR REPLACE FUNCTION {meta}.widen_replica_identity() RETURNS void LANGUAGE sql AS '';

CREATE OR REPLACE FUNCTION {meta}.restore_capture() RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.enable_fence() WHERE NOT {meta}.is_fence_enabled()
$body$;

REVOKE ALL ON FUNCTION {meta}.lock_head, {meta}.append_anchor, {meta}.emit_probe, {meta}.drain_writers,
  {meta}.restore_capture FROM PUBLIC;
