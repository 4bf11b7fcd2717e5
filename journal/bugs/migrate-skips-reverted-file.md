# `migrate` skipped a file whose change had been reverted

- **Found by:** a model that read PostgreSQL's capture. The test reproduced it.
- **Symptom:** After the user's tool had dropped a constraint, the file that had added it exited with 0 and did nothing.
- **Cause:** The hash of the last file was the only evidence that it was in effect.
- **Fix:** A migration records the table's properties before and after its SQL. It runs again if the whole difference is
  gone.
- **Rejected:** Running it again after any change of the table, which would repeat an interrupted migration's `UPDATE`.
- **Later:** A file that was reverted in part is refused, and routines and partitions are among the properties. One that
  changed only rows, indexes or unsplit tables is still skipped.
- **Tests:** `TestLastMigrationRunsAgainOnlyIfItWasReverted`, `TestRepeatedMigrationIsNotSkippedAfterAReversal`.
- **Cost:** A catalog query while the migration holds the table's lock.
