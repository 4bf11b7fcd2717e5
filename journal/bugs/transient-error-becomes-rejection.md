# A missing table made a valid write invalid

- **Found by:** a model that reviewed the fixes of the row API.
- **Symptom:** While a trigger's audit table was renamed for 1 s, a write got 400, and so did its repeat.
- **Cause:** The fix of [rejected-write-is-retried](rejected-write-is-retried.md) counted 42P01 as the row's error.
- **Fix:** A missing object is retried again, unless a trigger raised that code itself.
- **Test:** `TestMissingObjectOfATriggerIsNoRejection`.
- **Cost:** An unknown name in a `regclass` column is retried too.
