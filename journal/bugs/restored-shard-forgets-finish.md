# Restored shards never learned of `finish` again

**Found by** a model that tested recovery. Shards that were restored to before `finish` waited for the source at every later restart.

`finish` reached a shard once, and [nothing compared the shards with the controller](restore-before-start-stale-copies.md), which has the
fix and its cost. **Test:** `TestLostFinishIsRepeated/shards`.
