# A restored controller ran an old migration's SQL again

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A backup had a migration as its active command. After the restore, that script undid a later default and
  a `REVOKE`.
- **Cause:** The source remembers only the last script, and the step compared no generation.
- **Fix:** Each migration records its generation on the source. One from before the controller's last
  restart fails if the source has a generation that the controller does not know. At first that
  covered only a started split. A script with statements installs the source's metadata anyway, so it now records one before `start` too.
- **Rejected:** The first fix ran no SQL of any migration from before a jump of the controller's revisions. The same
  tester showed that a plain restart of the controllers jumps too, and so dropped an active migration.
- **Test:** `TestRestoredControllerDoesNotRunAnOldMigrationAgain`, and the same `BeforeTheStart`.
- **Cost:** One more write on the source for each migration.
