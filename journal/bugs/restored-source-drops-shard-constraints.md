# `migrate` dropped constraints that only a restored source lacked

- **Found by:** a model that tested the operator's commands.
- **Symptom:** An unrelated migration exited with 0, and took a unique index and a check from every write side.
- **Cause:** The shards follow the source's catalog, and a migration that changes no column left no record outside it.
- **Fix:** Each table counts its migrations. While a write side has more than the source, a migration may neither drop
  nor change one of its objects.
- **Left:** `check` shows the difference, and `status` does not. Earlier releases counted no migration.
- **Test:** `TestWriteSidesDoNotFollowASourceThatHasLostAMigration`.
- **Cost:** A commit on each shard per migration.
