-- The columns, indexes and sequences that log.sql and fence.sql need. The script runs once, before them.

ALTER TABLE {meta}.log_head
  -- The transaction that moved the head last, and when the head was last known to be current.
  ADD writer xid8, ADD marked_at timestamptz NOT NULL DEFAULT now(),
  -- Whether the table owned a shard at the last marker. If not, no plain SQL change can follow that marker.
  ADD is_owner boolean NOT NULL DEFAULT (NOT {is_shard}),
  -- Whether lock_head has skipped its random number of positions.
  ADD has_random_offset boolean NOT NULL DEFAULT false,
  -- The end of the WAL at the last marker, the transactions that were open then, and an LSN before the start of each.
  ADD lsn pg_lsn, ADD open_ids xid8[], ADD open_lsns pg_lsn[];
UPDATE {meta}.log_head SET lsn = pg_current_wal_insert_lsn();

-- These return a shard key's text as the row API prints it, whatever the session's DateStyle and TimeZone.
CREATE OR REPLACE FUNCTION {meta}.format_time_key(key date) RETURNS text LANGUAGE sql STABLE
  RETURN CASE WHEN NOT isfinite(key) THEN key::text
    ELSE to_char(extract(year FROM key) + (key < '0001-01-01')::int, 'FM9990000')
      || to_char(100 * extract(month FROM key) + extract(day FROM key), 'FM"-"00"-"00') END;
CREATE OR REPLACE FUNCTION {meta}.format_time_key(key timestamp) RETURNS text LANGUAGE sql STABLE
  RETURN {meta}.format_time_key(key::date) || coalesce('T' || key::time::text || 'Z', '');
CREATE OR REPLACE FUNCTION {meta}.format_time_key(key timestamptz) RETURNS text LANGUAGE sql STABLE
  RETURN {meta}.format_time_key(key AT TIME ZONE INTERVAL '0');
GRANT EXECUTE ON FUNCTION {meta}.format_time_key(date), {meta}.format_time_key(timestamp),
  {meta}.format_time_key(timestamptz) TO PUBLIC;

-- Returns the text from which the shard is computed, for any text that SQL accepts as the key.
CREATE OR REPLACE FUNCTION {meta}.normalize_key(shard_key text) RETURNS text LANGUAGE sql STABLE
  RETURN {format_key}(shard_key::{shard_key_type})::text;

-- The previous release's check_shard needs a handoff to conflict with FOR KEY SHARE.
CREATE UNIQUE INDEX ON {meta}.ownership (shard, epoch, fence);

-- A query in a trigger costs a good part of a single-row statement. So a session reads a shard's ownership once, and
-- keeps this token in a setting as proof that the shard was open. Every change of the ownership replaces the token.
-- One that closes a shard holds its drain lock until it commits, so no session can pair the new token with the old row.
CREATE SEQUENCE {meta}.ownership_token;
GRANT SELECT ON {meta}.ownership_token TO PUBLIC;

-- nextval would replace the session's lastval(), and random() would advance its seed.
CREATE FUNCTION {meta}.randomize_sequence(target regclass) RETURNS int8 LANGUAGE sql
  RETURN setval(target, 1 + (uuid_hash_extended(gen_random_uuid(), 0) & ((1::int8 << 62) - 1)));
SELECT {meta}.randomize_sequence('{meta}.ownership_token');

CREATE FUNCTION {meta}.replace_token() RETURNS trigger LANGUAGE plpgsql AS $body$
BEGIN
  PERFORM {meta}.randomize_sequence('{meta}.ownership_token');
  RETURN NULL;
END
$body$;
CREATE TRIGGER replace_token AFTER UPDATE ON {meta}.ownership EXECUTE FUNCTION {meta}.replace_token();
ALTER TABLE {meta}.ownership ENABLE ALWAYS TRIGGER replace_token;
