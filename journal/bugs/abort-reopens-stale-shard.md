# A shard of an aborted split became the write side

- **Found by:** a model that tested the end of a split.
- **Symptom:** One row API request during `abort` reverted an update and brought back a deleted row.
- **Cause:** The row API installed the released source again in epoch 1. A shard that the abort had not reached had
  epoch 3, which looked like proof of a restored source.
- **Fix:** The source ignores a stopped shard, and asks the controller whether a shard's split was aborted. A shard's
  stop no longer depends on its `TRUNCATE`, which a reader or a deadlock can prevent.
- **Test:** `TestShardOfAnAbortedSplitDoesNotBecomeTheWriteSide`, `TestHasAbortedNeedsADecisionThatCoversTheShard`.
- **Cost:** During an abort, the row API may need the controller.
