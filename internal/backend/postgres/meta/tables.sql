-- The tables and columns that a store of the first release lacks. The script runs once, because it locks the tables.

-- False in the total table until its first handoff is prepared. Until then its writes need no confirmation (R18).
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS has_fence boolean NOT NULL DEFAULT true;
-- The result of describe_publication() that the stream expects.
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS publication text;

-- The server counts the streams' rows together with the application's writes.
ALTER TABLE {meta}.state ADD COLUMN IF NOT EXISTS replicated_row_count int8 NOT NULL DEFAULT 0;

-- What the reader knows and SQL cannot compute. See head.go.
CREATE TABLE IF NOT EXISTS {meta}.log_progress (
  -- Identifies the slot and the jumps, which determine every record's position. NULL while the slot is being created.
  numbering uuid DEFAULT gen_random_uuid(),
  -- No position lies strictly between the bounds of one of these.
  jumps int8range[] NOT NULL DEFAULT '{}',
  -- No sink has a position that is above both this one and the last marker's.
  reserved_position int8 NOT NULL DEFAULT 0,
  -- The position of the last record that could not have the one that its marker declared.
  displaced_position int8 NOT NULL DEFAULT 0,
  -- Every change through this position is visible.
  visible_position int8 NOT NULL DEFAULT 0,
  -- The highest probe that the reader has decoded, and the position that it had reached.
  probe int8 NOT NULL DEFAULT 0,
  probe_position int8 NOT NULL DEFAULT 0
) WITH (fillfactor = 10);
ALTER TABLE {meta}.log_progress REPLICA IDENTITY FULL;
INSERT INTO {meta}.log_progress SELECT WHERE NOT EXISTS (SELECT FROM {meta}.log_progress);

-- The links of list_relations() at the last follow_partitions().
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS partition_links text[];
-- Rows have come or gone with a partition, and their repair has not started.
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS has_unlogged_rows boolean NOT NULL DEFAULT false;

-- Format 1 also described the replica identity, the triggers and the publication.
UPDATE {meta}.store SET publication = split_part(description, ' ', -1);
UPDATE {meta}.store SET description = regexp_replace(description, ', replica identity ., \d+ fence triggers, publication \S+$', '');

-- The result of describe_identities() that the stream expects.
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS identities text;
-- An accepted alteration may have changed rows of which this table is not the write side.
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS needs_repair boolean NOT NULL DEFAULT false;

-- Identifies the last SQL that a migration has run on the source.
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS script_hash bytea;
-- The schema has these columns until the controller publishes their migration. Until then they read as NULL.
ALTER TABLE {meta}.store ADD COLUMN IF NOT EXISTS dropped_columns text[] NOT NULL DEFAULT '{}';
