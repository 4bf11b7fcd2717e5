-- The change log of a table that can be a write side. head.go explains how positions are assigned.
-- The script is idempotent.

-- No sink has a higher position, unless commits were lost.
CREATE OR REPLACE FUNCTION {meta}.get_last_position() RETURNS int8 LANGUAGE sql STABLE AS $body$
  SELECT greatest(position, reserved_position) FROM {meta}.log_head, {meta}.log_progress
$body$;

-- A token bucket of the positions that markers leave for open transactions. Every marker has to leave them again, so
-- without a limit one long transaction beside a busy row API would use up the log.
CREATE TABLE IF NOT EXISTS {meta}.position_budget (
  capacity int8 PRIMARY KEY, refill_per_second int8 NOT NULL, balance int8 NOT NULL, refilled_at timestamptz NOT NULL);
INSERT INTO {meta}.position_budget VALUES (2 ^ 35, 2 ^ 21, 2 ^ 35, now()) ON CONFLICT DO NOTHING;

-- Returns as many of requested_count positions as the budget allows. The caller holds the commit lock.
CREATE OR REPLACE FUNCTION {meta}.take_positions(requested_count int8) RETURNS int8 LANGUAGE plpgsql AS $body$
DECLARE
  available_count float8;
  taken_count int8;
BEGIN
  -- Most transactions are short, and their positions are not worth a write.
  IF requested_count <= 4096 THEN
    RETURN requested_count;
  END IF;
  SELECT least(capacity, balance + greatest(extract(epoch FROM clock_timestamp() - refilled_at), 0) * refill_per_second)
    INTO available_count FROM {meta}.position_budget;
  taken_count := least(requested_count - 4096, floor(available_count / 1024));
  UPDATE {meta}.position_budget SET balance = available_count - taken_count, refilled_at = clock_timestamp();
  RETURN 4096 + taken_count;
END
$body$;

-- Returns the open transactions that have not changed the table. It can also return one that is releasing its locks.
CREATE OR REPLACE FUNCTION {meta}.list_unrelated_transactions() RETURNS xid[] LANGUAGE sql AS $body$
  WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
  SELECT array_agg(transactionid) FROM held WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock'
    AND virtualtransaction NOT IN (SELECT virtualtransaction FROM held
      WHERE mode = 'RowExclusiveLock' AND relation IN (SELECT relation FROM {meta}.list_relations()))
$body$;

-- Continues the log above sink_cursor, and above the positions of commits that may have been lost (R13).
-- The length is random, so that two restores of one backup do not continue with the same positions.
CREATE OR REPLACE FUNCTION {meta}.jump_log(sink_cursor int8) RETURNS void LANGUAGE plpgsql AS $body$
DECLARE
  first_position int8;
  last_position int8;
BEGIN
  PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
  UPDATE {meta}.log_progress SET numbering = gen_random_uuid() WHERE numbering IS NOT NULL;
  first_position := {meta}.get_last_position();
  -- The lost commits may cover the whole time since the last marker, at up to 128 MB of WAL a second, and the budget.
  SELECT greatest(first_position, sink_cursor) + {min_jump} * (1 + random()) + CASE WHEN is_owner AND has_had_slot
      THEN capacity + least(greatest(extract(epoch FROM now() - marked_at), 0) * (2 ^ 23 + refill_per_second), 2 ^ 42) ELSE 0 END
    INTO last_position FROM {meta}.log_head, {meta}.store, {meta}.position_budget;
  last_position := last_position + last_position % 2;
  UPDATE {meta}.log_progress SET jumps = jumps || int8range(first_position, last_position);
  UPDATE {meta}.log_head SET position = last_position, jump = int8range(first_position, last_position, '()'),
    incarnation = {meta}.get_incarnation(), writer = NULL, marked_at = now();
END
$body$;

-- Takes the commit lock, which orders the markers, and returns the position before the records of this transaction's marker.
-- It first leaves positions for the plain SQL changes that were committed since the last marker: two for each 32 bytes of WAL
-- since the oldest of their transactions began. The cap keeps that estimate from using up the positions.
-- An open transaction can also commit before the marker, or has done so and is not visible yet. It gets positions from the budget.
CREATE OR REPLACE FUNCTION {meta}.lock_head() RETURNS int8 LANGUAGE plpgsql AS $body$
DECLARE
  head {meta}.log_head;
  own_id xid8 := pg_current_xact_id();
  snapshot pg_snapshot;
  end_lsn pg_lsn;
  start_lsn pg_lsn;
  open_lsn pg_lsn;
  unrelated_ids xid[];
BEGIN
  PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
  PERFORM {meta}.jump_log(0) FROM {meta}.log_head WHERE incarnation <> {meta}.get_incarnation();
  SELECT * INTO head FROM {meta}.log_head;
  IF head.writer = own_id THEN
    RETURN head.position;
  END IF;
  -- pg_locks is slow, so it is read at most once for each MiB of WAL, and only while a transaction is older than that.
  IF head.lsn - 1048576 > ANY(head.open_lsns)
    AND div(pg_current_wal_insert_lsn() - '0/0', 1048576) > div(head.lsn - '0/0', 1048576) THEN
    unrelated_ids := {meta}.list_unrelated_transactions();
  END IF;
  SELECT pg_current_snapshot(), pg_current_wal_insert_lsn() INTO snapshot, end_lsn;
  SELECT least(min(lsn) FILTER (WHERE pg_visible_in_snapshot(id, snapshot)), head.lsn), min(lsn) INTO start_lsn, open_lsn
    FROM unnest(head.open_ids, head.open_lsns) AS known(id, lsn);
  IF head.is_owner THEN
    head.position := {meta}.get_last_position();
    head.position := head.position + 4096 + least(greatest(end_lsn - start_lsn, 0) / 16, ((1::int8 << 48) - head.position) >> 16)::int8;
    head.position := head.position + {meta}.take_positions((greatest(start_lsn - open_lsn, 0) / 16)::int8);
    -- An abort leaves no record of the versions that were issued, and a client may keep one. The offset gives it a chance
    -- of about 2^-31 to match a later write. Together with the estimate it is shorter than a jump.
    IF NOT head.has_random_offset THEN
      head.position := head.position + floor(random() * (2 ^ 32 - 2 ^ 26))::int8;
      UPDATE {meta}.log_head SET has_random_offset = true;
    END IF;
    head.position := head.position + head.position % 2;
  END IF;
  -- A snapshot does not list the open transactions from its xmax on.
  UPDATE {meta}.log_head SET position = head.position, writer = own_id, marked_at = now(), lsn = end_lsn, (open_ids, open_lsns) = (
    SELECT array_agg(id), array_agg(CASE WHEN id::xid = ANY(unrelated_ids) THEN head.lsn
      ELSE coalesce(head.open_lsns[array_position(head.open_ids, id)], head.lsn) END)
    FROM (SELECT pg_snapshot_xip(snapshot) UNION ALL
      (SELECT generate_series(pg_snapshot_xmax(snapshot)::text::int8, own_id::text::int8 - 1)::text::xid8 LIMIT 1024)) running(id));
  RETURN head.position;
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.emit_marker(base int8, head int8, payload bytea) RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF head >= 1::int8 << 48 THEN
    RAISE 'the log of table % has used all of its 2^48 positions', {table_literal};
  END IF;
  PERFORM pg_logical_emit_message(true, message_prefix, 'M'::bytea || int8send(base) || int8send(head) ||
    (SELECT string_agg(int4send(epoch::int4), '' ORDER BY shard) FROM {meta}.ownership) || payload) FROM {meta}.store;
END
$body$;

-- Takes record_count positions, and logs a marker with them, the epochs and payload. Returns the position before them.
CREATE OR REPLACE FUNCTION {meta}.append_marker(record_count int8, payload bytea) RETURNS int8 LANGUAGE plpgsql AS $body$
DECLARE
  base int8 := {meta}.lock_head();
  head int8 := base + record_count + record_count % 2;
BEGIN
  -- A gateway needs no other node, so one of an earlier release can still run after the store was converted.
  IF current_setting('tablesplit.writer', true) = 'on'
    AND coalesce(nullif(current_setting('tablesplit.script_revision', true), '')::int, 0) < {script_revision} THEN
    RAISE object_not_in_prerequisite_state
      USING MESSAGE = 'this node runs an earlier release than the cluster: stop or upgrade it';
  END IF;
  UPDATE {meta}.log_head SET position = head, is_owner = {logs_references} OR EXISTS (SELECT FROM {meta}.ownership WHERE is_owner);
  PERFORM {meta}.emit_marker(base, head, payload);
  RETURN base;
END
$body$;

-- Logs a marker at which the reader can confirm its slot. While the reader has seen no change since the last marker,
-- it is logged only if is_required, and takes no position. Such a marker must never be the first of a slot.
CREATE OR REPLACE FUNCTION {meta}.append_anchor(reader_numbering uuid, is_required boolean) RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  IF {meta}.get_last_position() > (SELECT position FROM {meta}.log_head) THEN
    PERFORM {meta}.append_marker(0, '');
  ELSIF is_required THEN
    PERFORM pg_advisory_xact_lock({lock_class}, {commit_lock});
    PERFORM {meta}.emit_marker(position, position, '') FROM {meta}.log_head, {meta}.log_progress WHERE numbering = reader_numbering;
    UPDATE {meta}.log_head SET marked_at = now() WHERE incarnation = {meta}.get_incarnation();
  END IF;
END
$body$;

-- Asks the reader for the position that it has at this point of the WAL. Returns the number of the probe.
CREATE OR REPLACE FUNCTION {meta}.emit_probe() RETURNS int8 LANGUAGE plpgsql AS $body$
DECLARE
  number int8 := nextval('{meta}.probe');
BEGIN
  PERFORM pg_logical_emit_message(true, message_prefix, 'P'::bytea || int8send(number)) FROM {meta}.store;
  RETURN number;
END
$body$;

-- Makes every sink rejoin the log above sink_cursor, and be repaired.
CREATE OR REPLACE FUNCTION {meta}.restart_log(sink_cursor int8) RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.jump_log(sink_cursor);
  SELECT {meta}.drop_slot();
  UPDATE {meta}.store SET has_had_slot = true;
  SELECT {meta}.append_marker(2, '');
$body$;

-- Marks the ownership of shards as current.
CREATE OR REPLACE FUNCTION {meta}.confirm_shards(shards int[], incarnation text) RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.accept_database();
  -- The marker makes the reader send each sink a batch, which one that has to rejoin rejects.
  PERFORM {meta}.append_marker(2, '') FROM {meta}.store WHERE has_had_slot OR EXISTS (SELECT FROM {meta}.ownership WHERE is_owner);
  DELETE FROM {meta}.flag WHERE name IN ('uncompared', 'needs choice');
  -- No fence from before the start may be released, because the other table may have been told to forget it.
  UPDATE {meta}.ownership SET confirmed_incarnation = incarnation, fence_expires_at = '-infinity' WHERE shard = ANY(shards);
END
$body$;

CREATE OR REPLACE FUNCTION {meta}.restore_capture() RETURNS void LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.widen_replica_identity();
  PERFORM {meta}.install_fence() FROM {meta}.store
    WHERE has_fence OR {is_shard} OR EXISTS (SELECT FROM {meta}.ownership WHERE NOT is_owner);
END
$body$;

-- The operator's override, for a server that has lost no commit while the other table cannot be reached.
CREATE OR REPLACE FUNCTION {meta}.confirm_ownership() RETURNS void LANGUAGE sql AS $body$
  SELECT {meta}.confirm_shards(array_agg(shard), {meta}.get_incarnation()) FROM {meta}.ownership;
  DELETE FROM {meta}.flag WHERE name = 'lacks migration';
$body$;

REVOKE ALL ON FUNCTION {meta}.jump_log, {meta}.lock_head, {meta}.emit_marker, {meta}.append_marker, {meta}.append_anchor, {meta}.emit_probe,
  {meta}.restart_log, {meta}.confirm_shards, {meta}.restore_capture, {meta}.confirm_ownership,
  {meta}.take_positions, {meta}.list_unrelated_transactions FROM PUBLIC;
