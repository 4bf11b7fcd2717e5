# A scan on a standby blocked every commit for 30 s

- **Found by:** a model that checked request histories on PostgreSQL.
- **Symptom:** Under `remote_apply`, the application's updates took up to 31 s during the copy.
- **Cause:** The replay waited for the scan's snapshot, and the scan for a commit on the primary, which waited for the
  replay.
- **Fix:** A standby is scanned only if it has `hot_standby_feedback`, and never under `remote_apply`, where a buffer
  pin or a lock could still delay commits.
- **Test:** `TestScansAvoidAStandbyOnWhichTheyWouldConflictWithTheReplay`.
- **Cost:** With a standby's default settings, scans read the primary.
