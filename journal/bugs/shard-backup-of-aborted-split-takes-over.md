# A shard's backup from an aborted split became the write side

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Reads returned old rows. With a second cluster, the repair erased every newer row of the source.
- **Cause:** The confirmation compared epochs of two splits, and only the source's asked the controller about an abort.
- **Fix:** Both tables record when their split first created the shard. A shard with an earlier record, or whose split
  the controller knows to be aborted, is ignored by the source and removed. A source with an earlier record cannot
  overrule the shards.
- **Test:** `TestShardBackupOfAnAbortedSplitIsRemoved`, `TestSourceOfAnEarlierSplitJoinsThePresentOneOrStaysClosed`.
- **Cost:** The order of two splits relies on the source's clock. A shard that was created before cluster version 3 has
  no record, and counts as the earliest.
- **Rejected:** A random id shows that two tables are from different splits, but not which of them was restored.
