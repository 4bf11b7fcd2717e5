# The index waits for the previous write side after a takeover

- **Found by:** a model that tested the saving of lost writes.
- **Symptom:** The source was restored while the index was paused, and the shard took over. With the source then down,
  the resumed index got no write.
- **Cause:** Before the index applies a takeover, `PlanTakeoverScan` reads the state of the previous write side, to save
  the writes that only the index has.
- **Verdict:** Open, with no attempt. Reverting the scan would lose those writes, which is worse than the delay.
- **Test:** `recovery/takeover-scan-stalls-index.py` in `test/knownbugs`.
