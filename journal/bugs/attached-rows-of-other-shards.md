# Rows attached to the wrong shard were ignored

- **Found by:** a model that tested the lifecycle commands.
- **Symptom:** A partition with rows of shard 1 was attached on shard 0. `status`, `verify` and `rollback` passed, and
  `abort` dropped those rows.
- **Cause:** `has_foreign_rows` took the other shards from the ownership table, which on a shard lists only that shard.
  Comparisons skipped every row of another shard.
- **Fix:** Every shard that the table does not own counts as foreign, so the stream halts and handoffs are refused, as
  on the source. A comparison fails on such a row, and names it.
- **Test:** `TestRowsAttachedToAnotherShardRefuseTheRollback`, `TestComparisonFailsOnARowOfAnotherShard`.
- **Cost:** A partition that is attached with rows to a shard is scanned once.

Rejected: reporting the row as `extra`. A repair would then delete what may be its only copy.

Open: `verify` retries that failure like any other, so it names the row only after 90 s. `status` does not report it in a sink.
