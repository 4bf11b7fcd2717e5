# A migrated trigger made every write fail

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a cutover, `migrate` of an audit trigger exited with 0, and the shards' writes failed with 42P01.
- **Cause:** Only a cutover checked that the shards have the relations that triggers and policies use.
- **Fix:** If the migrated table uses other relations, the source rolls the migration back, checks each write side, and
  runs it again.
- **Failed attempt:** Asking the shards within the transaction, for at most 1.5 s. A model that reviewed it found that
  64 shards on a busy machine did not answer in time.
- **Test:** `TestMigrationFailsIfAWriteSideCannotFollowIt`.
- **Cost:** After a cutover, such a migration locks the source twice.
