# A `VACUUM` of the source blocked the first rollback after an upgrade

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `rollback` failed after 20 s, although `status` called it safe. No row was affected.
- **Cause:** A split that the previous release had cut over lacks the trigger `~tablesplit_wait`. Its next handoff created it,
  which needs a lock that `VACUUM` holds.
- **Fix:** A rollback tries once, and goes on without it. Only a source with both kinds of shard needs the trigger, and
  the coordinator already adds it to such a table in the background.
- **Test:** `TestRollbackAfterAnUpgradeDoesNotWaitForAVacuum`.
- **Cost:** That attempt takes 2 s, in which no write is held. After a partial rollback, conflicts with the rows of moved
  shards are handled as in the previous release until the `VACUUM` ends.
