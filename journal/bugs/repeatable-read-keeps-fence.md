# Repeatable read transactions kept an expired fence from being aborted

- **Found by:** a model that checked client histories on PostgreSQL.
- **Symptom:** The row API and every stream stopped for as long as the load lasted.
- **Cause:** Overlapping `FOR KEY SHARE` locks on the ownership row starved the update, which held the commit lock.
- **Fix:** The row lock is gone: see [check-key-read-only](check-key-read-only.md).
- **Test:** `TestTransactionsThatPassAnExpiredFenceDoNotDelayItsAbort`.
- **Cost:** None.
