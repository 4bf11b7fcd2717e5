# The total table replaced a backup whose writes it had discarded

- **Found by:** a model that reviewed [the fix of restored write sides](recorded-1.18-restored-write-side.md).
- **Symptom:** The shards were restored from an old backup with an accepted loss, and then from a later one. The total
  table took the shards, and the repair deleted the restored rows.
- **Cause:** `isSupersededBy` took a higher position for a superset, although it belonged to another history.
- **Fix:** A table records the positions that it discards, as one interval. It does not take the shard from a table whose
  log ends in that interval, so the shard waits for the operator.
- **Test:** `TestTableThatDiscardedWritesDoesNotReplaceABackupWithThem`.
- **Cost:** Two positions in a shard's state. A backup from between two accepted losses waits for the operator too.
- **Limit:** A table that was itself restored has no record of the writes that its restore removed.
