# A file's inserts ran before the unique index that they relied on

- **Found by:** a model that tested the operator's commands.
- **Symptom:** `CREATE UNIQUE INDEX` and then `INSERT ... ON CONFLICT DO NOTHING` committed duplicates.
- **Cause:** Every index was postponed to step 4.
- **Fix:** A unique index is built in its place if a later statement writes to its table.
- **Cost:** That build has the limit of 1.5 s.
- **Test:** `TestMigrationKeepsTheOrderOfItsEffects`.
