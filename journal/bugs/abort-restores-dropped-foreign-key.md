# `abort` added a foreign key that the user had dropped

- **Found by:** a model that reviewed the fixes to handoffs.
- **Symptom:** The key's cascade deleted rows.
- **Cause:** So that `abort` would validate it, an unreleased change recorded a key that was only marked `NOT VALID` as
  if it had been dropped.
- **Fix:** That change is undone, and such a key stays `NOT VALID`.
- **Test:** `TestAbortDoesNotAddAKeyThatTheUserHasDropped`.
- **Cost:** None.
