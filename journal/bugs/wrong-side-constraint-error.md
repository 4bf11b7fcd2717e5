# The wrong side rejected a write for its outdated rows

- **Found by:** a model that tested PostgreSQL's handoffs.
- **Symptom:** A valid statement got 23505 or 23514 instead of `TS001`, so the client did not repeat it.
- **Cause:** The fence had only AFTER triggers, and constraints run before those.
- **Fix:** A BEFORE statement trigger refuses a table that owns no shard. For a partial cutover the source also has two
  BEFORE row triggers; the one for the old row is named so that it precedes the user's. A user's BEFORE INSERT trigger
  still runs first after a partial cutover, because it may set the shard key.
- **Later:** [The routed fence](../routed-fence.md) replaced both row triggers, because no unrouted write reaches a row.
- **Test:** `TestWrongSideRefusesAWriteBeforeItsOutdatedRowsCan`.
- **Cost:** On the write path, not measured: one more trigger call per statement on a shard; on the source one per row,
  and a row lock before each update or delete.
