# `migrate` skipped a file that differed only in its indexes

- **Found by:** a model that tested the operator's commands.
- **Symptom:** `DROP INDEX i; CREATE UNIQUE INDEX i` exited with 0 and changed nothing, after the same file without
  `UNIQUE`.
- **Cause:** The last file's hash left out `CREATE INDEX`, and the build took any relation of that name for its own.
- **Fix:** A completed file's index statements are recorded and compared too. A build fails if its name belongs to
  another table's relation, or to an index that should be unique and is not.
- **Rejected:** Hashing the whole file. The correction of a failed index would then run the other statements twice.
- **Test:** `TestMigrationBuildsTheIndexesOfItsOwnFile`.
- **Cost:** None.
