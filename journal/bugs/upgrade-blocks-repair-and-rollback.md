# An upgrade from `f9125fb` blocks a repair, and the recovery of lost rows

- **Found by:** a model that tested the operator's commands.
- **Symptom:** With only the splitters upgraded, a repair never ended. After a whole upgrade, the `verify` that found rows which
  `f9125fb` had lost from the shards made the changelog's `rollback` fail, and the advised repair deleted them from the total table.
- **Cause:** The repair called a method that those nodes lack. Any difference of the total table ruled out a rollback.
- **Fix:** Below cluster version 4 a repair saves nothing, as in that release. Until a verify has passed since the upgrade, a
  verify allows the rollback if every listed difference is a row that the write side lacks and the index has. A model that
  reviewed the fix pointed out that a row in the total table alone can be a lost delete.
- **Rejected:** Allowing every rollback until then. The total table may be the damaged one.
- **Tests:** `TestRepairNeedsTheSinksRowsOnlyFromVersion4`, `TestOnlyRowsThatAnUpgradedWriteSideLacksAllowARollback`.
