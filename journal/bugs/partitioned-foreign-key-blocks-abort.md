# Before PostgreSQL 18, `abort` could not restore a partitioned table's foreign key

- **Found by:** a model that reviewed the fixes to handoffs.
- **Symptom:** The second release lost the key, and after [that fix](abort-loses-foreign-key.md) the abort never
  completed.
- **Cause:** Those versions refuse `NOT VALID` on a partitioned table.
- **Fix:** The key is added to each partition and validated there, and the table's key then takes those over.
- **Test:** `TestAbortRestoresTheKeyOfAPartitionedTable`.
- **Cost:** On those versions, the abort waits until no row violates the key.
- **Also fixed:** With an orphan row, the error advised `ADD CONSTRAINT ... NOT VALID`, which that table refuses. It now
  has the statement without `NOT VALID`.
