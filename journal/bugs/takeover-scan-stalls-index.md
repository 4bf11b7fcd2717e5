# The index waited for the previous write side after a takeover

- **Found by:** a model that tested the saving of lost writes.
- **Symptom:** The source was restored while the index was paused, and the shard took over. With the source then down,
  the resumed index got no write.
- **Cause:** Before the index applies a takeover, `PlanTakeoverScan` read the state of the previous write side, to save
  the writes that only the index has. `PlanLostWriteScan` needed the other table in the same way.
- **Fix:** If that table does not answer within 2 s, both scans select its writes above the write side's `LastChange`,
  which are the ones that the repair discards. They still wait for a table that may be the write side.
- **Rejected:** Reverting the scan, which would lose those writes.
- **Tests:** `TestIndexAppliesATakeoverWhileThePreviousWriteSideIsDown`, and `internal/split/recovery/lostwrite_test.go`.
- **Cost:** Without that table the index waits 2 s per shard, and writes whose loss was accepted are saved too. A table
  of an upgraded cluster has no `LastChange` until its majority restarts. The file then lists the whole epoch before the takeover.
