# Writes to a formerly generated column were discarded

- **Found by:** a model that built cases from public bug reports of other tools.
- **Symptom:** After `DROP EXPRESSION` on the shards, values written to the column never reached the total table, and a
  rollback lost them.
- **Cause:** The table's description omits `attgenerated`, and the reader's mapping discards generated columns.
- **Fix:** `find_alteration` records the generated columns. The reader also checks them at each Relation message,
  because a poll would let it confirm a second of changes first. The migration then repairs the sinks, since records
  that were already passed on lack the column.
- **Test:** `TestOwnAlterationLeavesNoStaleValueAfterARollback`.
- **Cost:** One repair. A table with generated columns costs a catalog query per second and per Relation message.
