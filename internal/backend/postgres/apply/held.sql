-- The latest version of each replicated row that a constraint keeps out of the table. See held.go.
CREATE TABLE IF NOT EXISTS {meta}.held_row (
  epoch int8 NOT NULL,
  position int8 NOT NULL,
  -- The shard's checkpoint before the first held version of the key, and the time of that version's arrival.
  since_epoch int8 NOT NULL,
  since_position int8 NOT NULL,
  held_at timestamptz NOT NULL DEFAULT now(),
  shard int NOT NULL,
  key bytea PRIMARY KEY,
  value bytea NOT NULL,
  violated_constraint text NOT NULL,
  -- NULL if the constraint involves no other row.
  conflicting_key bytea
);
CREATE INDEX IF NOT EXISTS held_row_by_age ON {meta}.held_row (shard, since_epoch, since_position);
CREATE INDEX IF NOT EXISTS held_row_by_conflicting_key ON {meta}.held_row (conflicting_key);
