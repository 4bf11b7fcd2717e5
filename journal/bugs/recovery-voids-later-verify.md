# A recovery voided a verify that began after it

- **Found by:** `TestRestoredWriteSideLosesNoWriteThatTheOtherTableHas`, in 1 of 5 runs.
- **Symptom:** `verify` failed with "a rebuild, recovery or abort happened during the verify", although the recovery was over.
- **Cause:** `verify` first settles each store's `VoidsVerify` mark. The background supervisor could have read the same
  mark, and voided the verify afterwards.
- **Fix:** Both use one `Supervisor`, which reads the mark again, voids and clears it under a mutex per store.
- **Test:** `TestPollFromBeforeSettleVoidsNoLaterVerify`. The two operator tests that had repeated `verify` no longer do.
- **Cost:** One more read of a store's state per recovery.
