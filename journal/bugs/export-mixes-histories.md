# An export across a recovery mixed two histories

- **Found by:** a model that checked request histories.
- **Symptom:** A shard lost two replicas during an export, and was recovered from the third. The export exited with 0.
  Its first rows had writes that the recovery had lost, and its last rows lacked them, although `low` covered them all.
- **Cause:** The client resumed after its last row in whatever state answered next. A restore or a PostgreSQL failover
  has the same effect, and OpenSearch read each page by itself.
- **Fix:** A scan reports a history ID, from the store's recovery revisions, or the server's start on PostgreSQL. If it
  has changed, or the positions have jumped or fallen, the client reads the earlier rows again and compares their hash.
  A difference fails the export (`client/export_history.go`). A new revision also interrupts a scan of OpenSearch.
- **Rejected:** Failing at every restart, which an idle table does not need. Comparing the highest exported version with
  the log's jump: a lost delete leaves no version, and plain SQL has none that is ordered.
- **Test:** `TestExportAcrossARestoreDoesNotMixTwoHistories`, `TestResumedExportFailsOnlyIfItCanMixTwoHistories`,
  `TestAmendmentInterruptsAnExportAndAnOrphanedIndexAnswersOnlyExports`.
- **Cost:** One hash per row. Under writes, an export that a restart of the whole store interrupts now fails, even if
  nothing was lost. So can one whose replica fails after the other table has restarted.
- **Regression:** A model that reviewed the fix found that one replica's crash failed an export under writes. The scan
  for the lower bound did not ask for the history ID, and the test's mock supplied it regardless. Both are corrected.
- **Open:** `TestKnownBugExportFailsAfterRestartsThatLostNoWrite` shows the failure after the other table's restart. No fix
  was attempted: the export reports it and can be repeated, whereas a looser comparison could pass a mixed one.
