# A column that was added again got the logged values of its predecessor

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** The user's tool added a column, dropped it and added it again before `migrate`. The stream gave the new
  column the old one's values, and a rollback made them current.
- **Cause:** The log identifies a column by name and type.
- **Fix:** `accept_migration` drops the write side's slot if the table has a dropped column above the highest accepted
  number, so the sinks are repaired. A name can also move by `RENAME`, which leaves no trace in the catalog. The reader
  therefore compares the order of the added columns in each Relation message with the catalog's.
- **Test:** `TestOwnAlterationLeavesNoStaleValueAfterARollback`.
- **Cost:** A repair in those cases, and a catalog query per Relation message once two columns were added.
