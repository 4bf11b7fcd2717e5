# `migrate` dropped a unique index before it built the replacement

- **Found by:** a model that tested the operator's commands.
- **Symptom:** Duplicates were committed in between, the build failed, and no table had a unique index.
- **Cause:** Every `CREATE INDEX` runs after the other statements, whatever its position in the file.
- **Fix:** A file that creates a unique index is rolled back if its other statements leave fewer of them.
- **Test:** `TestMigrationCannotDropAUniqueIndexBeforeItsReplacementIsBuilt`.
- **Cost:** Such a change takes two migrations.
