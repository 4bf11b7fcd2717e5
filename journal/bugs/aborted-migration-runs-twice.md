# A migration that `abort` interrupted invited a second run

- **Found by:** a model that tested the operator's commands.
- **Symptom:** `migrate` exited with 1 although its `UPDATE` was committed, and left an invalid index. Its repeat
  applied the update again.
- **Cause:** `abort` ended the migration at any step, and dropped the record of the last file.
- **Fix:** A migration that has reached its index builds continues after the abort, and exits with 0. An earlier one
  says that its SQL may be committed.
- **Second fix:** The controller keeps the hash of the last file, and refuses that file after an abort.
- **Rejected:** Skipping it with exit 0. Nothing follows the table after an abort, so its change may have been reverted.
- **Tests:** `TestMigrationThatTheSourceHasCommittedContinuesAfterOneAbort`, `TestRepeatedMigrationDoesNotRunAgainAfterAnAbort`.
- **Cost:** `start` waits for that build. A second `abort` ends it.
