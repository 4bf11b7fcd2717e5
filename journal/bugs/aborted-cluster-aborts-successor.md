# An idle cluster aborted the split of another one

- **Found by:** a model that tested the operator's commands.
- **Symptom:** After `abort`, a new cluster split the same PostgreSQL table, as the runbook advises for a renamed
  column. The old one, still running, dropped the new shard tables every 3 s, or joined the split.
- **Cause:** A cluster took any lifecycle in the stores for its own lost command. Nothing named the cluster.
- **Fix:** The source's `cluster_claim` has the node addresses of the cluster that splits it, renewed every 10 s. A
  cluster without a split repeats no command under another's claim, and refuses the operator's while that claim is under
  30 s old.
- **Rejected:** An id in the controller, which a restore loses, and one in `cluster.yaml`, which existing clusters lack.
- **Test:** `TestAbortedClusterLeavesTheSplitOfAnotherClusterAlone`.
- **Cost:** One small write on the source every 10 s. A cluster that replaces a lost one waits 30 s, and needs `start`.

Two gaps remained:

- The idle cluster compared the tables with its own stopped index, and raised their epochs, which forced a repair. That
  is the inferred cause of one failure of the test, with a voided verify. The comparison now skips stopped sinks.
- A model that tested the fix brought back a started cluster after its replacement, and both repeated `start` in turn.
  A started cluster now neither repeats a command nor renews its claim under another's recent one
  (`TestReplacedClusterDoesNotTakeItsSplitBack`).
