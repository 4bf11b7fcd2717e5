-- The logs of a database share one replication slot, in which each has its own position. See capture/slot_group.go.
ALTER TABLE {meta}.log_progress
  -- The slot's name without the database's OID.
  ADD slot_prefix text NOT NULL DEFAULT {meta_literal},
  -- The commit from which the log is replayed. NULL if the log has no slot.
  ADD start_lsn pg_lsn;
-- A store of an earlier release has a slot of its own.
UPDATE {meta}.log_progress SET start_lsn = confirmed_flush_lsn FROM {meta}.store, pg_replication_slots
  WHERE slot_name = {slot_name};
