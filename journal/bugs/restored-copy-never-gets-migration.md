# No command altered a combined copy that was restored from before a migration

- **Found by:** a model that checked request histories.
- **Symptom:** `status` asked for `migrate`. On the built-in store that changed nothing, and on PostgreSQL it failed if
  an earlier lost migration had dropped a column.
- **Cause:** An unchanged schema file skipped the copies, and a table lost only the last migration's dropped columns.
- **Fix:** Such a file alters the combined copies too, and a table loses every column that any migration has dropped.
- **Tests:** `TestRestoredCombinedCopyGetsEveryMigrationThatItHasLost`,
  `TestUnchangedSchemaFileAltersACombinedCopyThatLacksAMigration`.
- **Cost:** An unchanged schema file needs the combined copies to answer.
