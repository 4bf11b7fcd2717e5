-- An open snapshot keeps every old version of a state row. A lookup in descending order of this column finds the
-- current one first. It changes only every few seconds, so most updates add no index entry. See meta/state.go.
ALTER TABLE {meta}.state ADD COLUMN write_period int8 NOT NULL DEFAULT 0,
  DROP CONSTRAINT state_pkey, ADD PRIMARY KEY (shard, write_period);
