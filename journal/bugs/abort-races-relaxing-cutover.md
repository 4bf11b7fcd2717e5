# A delayed cutover dropped a foreign key during `abort`

- **Found by:** a model that tested the end of a split.
- **Symptom:** The key and its record were gone after `abort`.
- **Cause:** The cutover kept retrying the drop, and never checked that the split still ran.
- **Fix:** The drop, and the fence's installation, take the lock that the abort's stop takes, and fail on a stopped
  store.
- **Test:** `TestDelayedCutoverChangesNothingAfterAnAbort`.
- **Cost:** None.
