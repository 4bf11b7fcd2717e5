# A backup by `bench` lacked two sstables

- **Found by:** a sweep of random faults; see [the fourth check](../fourth-check.md).
- **Symptom:** In `random-upgrade` 6064 a restored node exited.
- **Cause:** The harness. Its upgrade resumed a paused node while its restore fault copied the files. The first guess,
  that SIGSTOP had not stopped every thread, was wrong.
- **Fix:** The copy excludes every start and stop, and waits for the threads to stop instead of for 20 ms.
- **Verdict:** Fixed.
- **Test:** `TestBackupDuringAnUpgradeHasEveryFile`.
- **Cost:** None.
