# A rollback was "safe now" onto a total table that was known to differ

- **Found by:** a model that tested the operator's commands, as a lead.
- **Symptom:** After a cutover, `verify` found wrong rows in the total table. `status` still said that a rollback was
  safe, the rollback succeeded, and `verify --repair` then overwrote the intact shards.
- **Cause:** The controller recorded whether a verify passed, and not which copy differed.
- **Fix:** It records whether the total table differs from a cut-over shard. `rollback`, its dry run and `status` refuse
  while that holds. Only a later verify clears it, so a `rebuild` of another sink does not. A result from an earlier
  cluster version lacks the field, and counts if it has any difference.
- **Missed at first:** A model that reviewed the fix found that an outage of the index then blocked the rollback, because
  no verify could end. `rebuild total` now clears the record too.
- **Rejected:** Refusing after every failed verify. A damaged index is no reason to withhold the rollback.
- **Test:** `TestRollbackIsRefusedWhileTheTotalTableIsKnownToDiffer`.
- **Cost:** Such a rollback waits for a repair, also for the shards that had no difference.
