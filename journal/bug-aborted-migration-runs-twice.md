# A migration that `abort` interrupted invited a second run

- **Found by:** a model that tested the operator's commands.
- **Symptom:** `migrate` exited with 1 although its `UPDATE` was committed, and left an invalid index. Its repeat
  applied the update again.
- **Cause:** `abort` ended the migration at any step, and dropped the record of the last file.
- **Fix:** A migration that has reached its index builds continues after the abort, and exits with 0. An earlier one
  says that its SQL may be committed.
- **Left:** A file that succeeded runs again if it is repeated after an abort, so the tester's script still fails. A
  record that outlives the abort was rejected: nothing follows the table then, so it could skip a file whose change was
  reverted.
- **Test:** `TestMigrationThatTheSourceHasCommittedContinuesAfterOneAbort`.
- **Cost:** `start` waits for that build. A second `abort` ends it.
