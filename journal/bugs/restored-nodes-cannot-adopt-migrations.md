# Nodes restored from before two migrations never served again

- **Found by:** a model that tested the operator's commands.
- **Symptom:** On PostgreSQL, the row API answered 503 and the streams stayed stopped.
- **Cause:** Only the nodes had the history of migrations.
- **Fix:** The source's `cluster_claim` keeps it too. The coordinator adopts it, and repeats the migration. So do
  `migrate` and `start`.
- **Rejected:** Adopting it only at the periodic renewal. The same tester ran `migrate` before that, and got a history
  that diverged.
- **Test:** `TestRestoredNodesAdoptTheMigrationsOfTheSource`.
- **Cost:** The recovery takes up to 13 s.

A model that tested the fix restored nodes from before the `start`, which renew no claim. Reading the claim now adopts
its migrations too (`TestNodesFromBeforeTheStartAdoptTheMigrationsOfTheSource`).
