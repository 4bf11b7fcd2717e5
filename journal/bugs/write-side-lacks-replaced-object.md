# A write side dropped an object before it had the replacement

- **Found by:** a model that tested the operator's commands (refused-policy-drops-old-policy,
  renamed-exclusion-constraint-admits-overlaps, postgresql-16-migration-suspends-foreign-key).
- **Symptom:** A shard showed hidden rows, or acknowledged overlaps and orphans.
- **Cause:** Step 2 committed its drops although the new object was refused, or was left for step 4.
- **Fix:** A renamed constraint is renamed. A changed one is built during the pause. A step 2 whose replacement is refused
  is rolled back. Before the source commits, each database of write sides is asked for the policies' roles, and rehearses
  new routines and extensions.
- **Cost:** A file that changes a routine runs twice on the source, the first time with a rollback.
- **Test:** `TestWriteSideNeverLacksBothVersionsOfAnObject`.
