# `migrate` succeeded although no write side got its policy

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A role kept reading rows that a new restrictive policy hides on the source.
- **Cause:** An object that a shard refused was only logged.
- **Fix:** A missing relation now [refuses the migration](migrated-trigger-fails-shard-writes.md). Any other refusal
  by a write side makes it exit with 1.
- **Left:** A new foreign key, or a unique index without the shard key, exits with 0 after a cutover. Only `check`
  reports it.
- **Test:** `TestMigrationFailsIfAWriteSideCannotFollowIt`.
- **Cost:** None.
