# `verify` retried a row of another shard for 90 s

- **Found by:** a write past the fence into a shard that was a sink.
- **Symptom:** `verify` had no result for 90 s, and `status` showed nothing afterwards.
- **Cause:** The row was an error of the read, and the coordinator retries every error. An error records no result, so an
  earlier verification stayed valid.
- **Fix:** It is a difference of the kind `misplaced`. The report fails at once, and `status` names the row. The read of
  that table's range ends at the first such row. If the table is a write side, the total table counts as different too.
- **Rejected:** Not retrying `Halted`, which would still record no result.
- **Test:** `TestComparisonFailsOnARowOfAnotherShard`, `TestRepairAndRebuildOnPostgreSQLSaveRowsThatTheWriteSideLacks`.
