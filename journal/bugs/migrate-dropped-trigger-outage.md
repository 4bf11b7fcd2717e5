# A shard lost a column long before the trigger that used it

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** After a cutover, a migration that dropped both failed every write on the shards until its index builds
  had ended.
- **Cause:** Step 2 changed only columns. Everything else followed the source's index builds, and was skipped if one
  failed.
- **Fix:** Step 2's transaction drops obsolete triggers, policies and constraints, alters the columns, and applies all
  that needs no scan. Checks are added as `NOT VALID`, and step 4 validates them. Step 4 also runs after a failed build,
  and a shard that is ending its load meanwhile reads the definition again.
- **Test:** `TestWriteSideGetsItsTriggersAndConstraintsWithItsColumns`,
  `TestShardThatEndsItsLoadDuringAMigrationGetsItsIndex`.
- **Cost:** A few catalog queries while a shard is locked. The end of a load compares the definition twice.
