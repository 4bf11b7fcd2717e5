-- The records of start, abort, retire and restores. The script is idempotent.

-- Has a row for each of the storeFlag constants that is set.
CREATE TABLE IF NOT EXISTS {meta}.flag (name text PRIMARY KEY);

-- The comments of the foreign keys in {meta}.relaxed_constraint.
CREATE TABLE IF NOT EXISTS {meta}.relaxed_comment (table_name text, name text, comment text, PRIMARY KEY (table_name, name));

-- The operator's consent that the total table takes over from this shard, where no record shows that this is safe.
CREATE OR REPLACE FUNCTION {meta}.abandon_shard() RETURNS void LANGUAGE sql AS $body$
  INSERT INTO {meta}.flag VALUES ('abandoned') ON CONFLICT DO NOTHING
$body$;
REVOKE ALL ON FUNCTION {meta}.abandon_shard FROM PUBLIC;

-- When this split first created each shard, in microseconds by the source's clock. See obsolete.go.
CREATE TABLE IF NOT EXISTS {meta}.shard_creation (shard int PRIMARY KEY, created_at int8 NOT NULL);

CREATE OR REPLACE FUNCTION {meta}.get_first_epoch(shard_number int) RETURNS int8 LANGUAGE sql STABLE AS $body$
  SELECT coalesce(max(epoch), 1) FROM {meta}.first_epoch WHERE shard = shard_number
$body$;

-- Reports whether a write side has moved in this split.
CREATE OR REPLACE FUNCTION {meta}.has_had_handoff() RETURNS boolean LANGUAGE sql STABLE AS $body$
  SELECT EXISTS (SELECT FROM {meta}.ownership WHERE epoch > {meta}.get_first_epoch(shard))
$body$;

-- In the total table, a hash of the message_prefix of each shard that an earlier release created.
CREATE TABLE IF NOT EXISTS {meta}.legacy_shard (shard int PRIMARY KEY, id text NOT NULL);

-- The acknowledged writes that this sink had, and their write side has lost. See lostwrite.go.
CREATE TABLE IF NOT EXISTS {meta}.lost_write (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  saved_at timestamptz NOT NULL DEFAULT now(),
  operation text NOT NULL,
  key json NOT NULL,
  -- The text of the table's row type, or NULL for a delete.
  content text,
  table_name text
);

-- The sink's cursor and floor before each join of a shard's last repair.
CREATE TABLE IF NOT EXISTS {meta}.log_gap (
  shard int, epoch int8, cursor_position int8, floor_position int8 NOT NULL, PRIMARY KEY (shard, epoch, cursor_position)
);
