# A repair with large rows never completed

- **Found by:** a model that tested the core.
- **Symptom:** 70 rows of 3 MB made a patch of 54 MB, which exceeds the limit of a replicated command. The repair
  repeated it without end, and the rollback stayed refused.
- **Cause:** A patch was sized by its number of keys.
- **Fix:** A patch is sent in parts of at most 4 MiB, or of one row.
- **Test:** `TestRepairsLargeRowsInSeveralPatches`.
- **Cost:** None.
