# A migration's backfill bypassed the fence

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a cutover, an `UPDATE` within `DISABLE TRIGGER USER` changed only the total table, stopped its
  stream, and exited with 0.
- **Cause:** The migration did not check the fence before its commit.
- **Fix:** It is rolled back if it has altered the fence or the publication.
- **Test:** `TestMigrationCannotBypassTheFenceOrChangeACompositeType`.
- **Cost:** None.
