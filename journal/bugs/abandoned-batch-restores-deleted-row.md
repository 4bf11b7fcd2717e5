# A cancelled batch brought back a deleted row

- **Found by:** a model that reviewed the fix of [late writes](recorded-1.14-late-write.md).
- **Symptom:** On PostgreSQL, a `PutBatch` timed out in a slow trigger. The same client put and deleted the batch's last row,
  and the batch then inserted it.
- **Cause:** The batch had read its receipts already, and shared no lock with the cancellation. The first fix had noted
  this, and wrongly guessed that only a delete which gets "not found" was affected.
- **Fix:** A cancellation tries the batch's session lock before it reads the receipts, and is held while that is taken.
- **Test:** `TestCancellationWaitsForItsRunningBatch`.
- **Cost:** One statement per cancellation.
