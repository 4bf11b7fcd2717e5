# `abort` during `migrate` stopped the row API

- **Found by:** a model that tested the end of a split.
- **Symptom:** The source had the new column and the schema did not, so every request got 503.
- **Cause:** The abort discarded the migration, although the source had committed its script.
- **Fix:** The abort is followed by a migration with an empty script, which adopts the source's columns.
- **Test:** `TestAbortAdoptsTheColumnsOfAnInterruptedMigration`.
- **Cost:** A new field in the controller's command, from cluster version 3.
