# Writes that a takeover has kept are reported as lost

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A shard was restored, the total table took it over with every write, and it was cut over again. A restore of the
  total table then saved those writes as certain `put`s, and the documented import reverted later writes and deletes.
- **Cause:** The shard's log has lost those positions, and the takeover counted only while the total table was the write side.
- **Fix:** If the write side has received changes of a later epoch as a sink, its lost positions prove nothing. The rows go to
  an `uncertain_` file as `possible_put`, which `status` and the import ignore.
- **Rejected:** Comparing the rows with the write side's. A row that has changed since differs in both cases.
- **Test:** `TestWritesThatATakeoverKeptAreNotReportedAsLost`.
