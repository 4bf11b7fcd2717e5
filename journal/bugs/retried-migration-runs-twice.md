# One `migrate` ran its SQL twice

- **Found by:** a model that tested the operator's commands.
- **Symptom:** A splitter restarted during an index build while a second migration waited. The first one's `UPDATE` ran
  twice.
- **Cause:** The client's retry was a new request, and its file was no longer the last one.
- **Fix:** The client sends an id, and from cluster version 3 on the controller keeps the last eight.
- **Rejected:** Joining an equal active migration. The retry can arrive after that has ended.
- **Test:** `TestRetriedMigrationDoesNotRunAgainAfterALaterOne`.
- **Cost:** None.
