# verify --repair reported no difference although it had patched rows (fixed)

- **Found by:** an earlier model, which recorded it as open.
- **Symptom:** A task that failed after its patch was repeated, and found nothing.
- **Cause:** The findings existed only in the result of the task that patched.
- **Fix:** The coordinator first compares a range without a repair and keeps those findings. Only a range that differs
  gets a repairing task, and what that no longer finds counts as repaired.
- **Test:** `TestReportsARepairWhoseTaskFailsAfterThePatch`.
- **Cost:** With `--repair`, a range that differs is read twice.
