# A migration of a composite type never completed

- **Found by:** a model that tested the operator's commands.
- **Symptom:** The source committed `ADD ATTRIBUTE`, the shards refused the type, and the streams waited.
- **Cause:** The shards follow only the changes of enums and domains, and nothing refused the others.
- **Fix:** After `start`, a migration is rolled back if it changes a composite type of the table's values.
- **Test:** `TestMigrationCannotBypassTheFenceOrChangeACompositeType`.
- **Cost:** None.
