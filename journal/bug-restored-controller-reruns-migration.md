# A restored controller ran an old migration's SQL again

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A backup had a migration as its active command. After the restore, that script undid a later default and
  a `REVOKE`.
- **Cause:** The source remembers only the last script, and the step compared no generation.
- **Fix:** A migration from before a recovery of the controller runs no SQL. It brings the other tables to the source's
  definition, and then fails with a message.
- **Test:** `TestRestoredControllerDoesNotRunAnOldMigrationAgain`.
- **Cost:** After such a recovery, the operator repeats a migration that had not run. A restore of every node at once
  leaves no sign of a recovery, and is not covered.
