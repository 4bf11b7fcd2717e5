# `abort` lost a foreign key that it could not add again

- **Found by:** a model that tested the end of a split.
- **Symptom:** `abort` exited with 0, and the key and its record were gone.
- **Cause:** Adding a key needs `REFERENCES`, and dropping it does not. The error was only logged.
- **Fix:** `check` and `cutover` refuse without that privilege. `abort` stays incomplete, and prints the SQL, while a
  key cannot be added. It also restores the comment.
- **Test:** `TestCutoverDropsNoKeyThatTheRoleCannotRestore`, `TestAbortWaitsUntilItCanRestoreEveryKey`.
- **Cost:** After a referenced table is renamed or dropped, `abort` needs the operator.
