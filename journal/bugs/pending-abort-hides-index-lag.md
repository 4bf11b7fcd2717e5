# A pending abort hid the lag of an index that still answered

- **Found by:** a model that checked request histories.
- **Symptom:** An `abort` could not reach the index. 32 s after rows were deleted, a search returned them with a
  `lag_seconds` of 0.
- **Cause:** The split counts as ended from the abort's decision, and the controller kept lags only for a running split.
- **Fix:** Until the abort is complete, the lags stay, and every sink lags from the decision on.
- **Test:** `TestLagGrowsUntilAnAbortHasEmptiedTheSinks`.
- **Cost:** None.
