# An incomplete abort closed the source again

- **Found by:** a model that tested the end of a split.
- **Symptom:** The source refused writes with `TS002` while a view kept a shard from being dropped.
- **Cause:** As in [abort-reopens-stale-shard](abort-reopens-stale-shard.md), with a shard that was stopped and
  empty.
- **Fix:** The same.
- **Test:** `TestShardOfAnAbortedSplitDoesNotBecomeTheWriteSide` has one shard of each kind.
- **Cost:** None.
