# A migrated trigger made every write fail

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a cutover, `migrate` of an audit trigger exited with 0, and the shards' writes failed with 42P01.
- **Cause:** Only a cutover checked that the shards have the relations that triggers and policies use.
- **Fix:** The source's transaction makes that check on each write side, and is rolled back if it fails.
- **Rejected:** A rehearsal that is rolled back, which would lock the source twice and repeat the SQL's effects on
  sequences.
- **Test:** `TestMigrationFailsIfAWriteSideCannotFollowIt`.
- **Cost:** After a cutover, a migration holds the source's lock for some catalog queries more. If the table uses other
  relations, it also waits up to 1.5 s for the shards.
