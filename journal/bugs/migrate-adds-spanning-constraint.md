# A migration added a constraint that did not hold

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After a cutover, `migrate` of a foreign key, or of a unique index without the shard key, exited with 0. The
  shards then accepted rows that violate it.
- **Cause:** Only a cutover asked for the operator's consent.
- **Fix:** With a shard cut over, step 1 compares those constraints before and after the SQL, and rolls back if there is
  a new one. A unique index is built only in step 4, so step 1 builds it on an empty copy of the table, in a savepoint.
  One that the user's own SQL has added makes step 4 exit with 1, until `cutover --relax-constraints` accepts it.
- **Rejected:** Refusing that last case in step 1. The streams would keep waiting for the columns of the same SQL.
- **Review:** A model that reviewed the fix found a refusal of a predicate with an enum value from the same file, and
  exit 1 after the rename of a relaxed constraint. The trial now drops a predicate that fails, and the consent is for a
  definition, whatever its name.
- **Test:** `TestMigrationAfterACutoverAddsNoConstraintThatSpansShards`.
- **Cost:** A few catalog queries while the source is locked.
