# An upgrade from the first release during `pg_dump` stopped the row API and the streams

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Each upgraded node reported ready, and none could use the source until the dump ended.
- **Cause:** The upgrade's first step adds columns to metadata tables, on which the dump has a lock.
- **Fix:** Such a node fails `/readyz` and names the cause, so the rolling upgrade stops at its first node.
- **Test:** `TestNodeIsNotReadyWhileALockDelaysItsUpgrade`.
- **Open:** That node still serves nothing until the dump ends. The other nodes and plain SQL continue. No fix was built.
  `ADD COLUMN` and `RENAME` both conflict with the dump's lock, so the columns would have to be in other tables. But the
  second release reads and writes them where they are, and must keep working during its own upgrade. This release would
  need both layouts in every statement on those tables.
