# DDL did not see the writes that the total table lacked

- **Found by:** models that tested the operator's commands and ORMs (migrate-archives-stale-values,
  proxy-constraint-misses-shard-row, not-valid-check-blocks-rollback, replaced-unique-index-admits-duplicates,
  migration-reads-old-columns, migration-read-waits-for-own-lock, not-null-in-place-of-check-admits-null,
  shared-trigger-function-precedes-column).
- **Symptom:** A file archived old values and dropped their column. A check was validated although an acknowledged row
  violated it, and blocked the rollback. `SET NOT NULL` failed after a backfill. A migration's own reads lacked its
  column, or waited a minute for a stream that its lock held.
- **Cause:** DDL ran on the total table, without a catch-up, and its locks did not hold the shards' writers.
- **Fix:** A migration that reads rows, adds a constraint, or changes a routine together with columns pauses the write
  sides, and waits for the total table. Each shard resumes in the transaction that gives it the constraints. Reads after
  DDL run on the source.
- **Cost:** The application waits for that time: 1.3 s with 8 shards and 4.7 s with 64, on 4 shared cores, where it waited
  0.1 and 0.3 s. [The design](../ddl-by-effect.md) has the table.
- **Tests:** `TestMigrationThatDependsOnRowsSeesEveryWrite`, `TestMigrationKeepsTheOrderOfItsEffects`,
  `TestDDLChangesEveryWriteSideOrNone`.

## Review

A model that tried to break the fix found that the pause could stop the whole application: during an index build, after a
`ROLLBACK TO`, for a block that only filled a temporary table, and for as long as the controller was down. A pause that
nothing needs now ends after 3 s, and DDL that locks a table is refused without the controller. It also found that a
shard validated a constraint before it had the migration's own reference rows. Step 4 now waits for those.
