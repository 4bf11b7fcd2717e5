# An upgraded split took an aborted split's shard for its own

- **Found by:** a model that reviewed the fixes to handoffs.
- **Symptom:** As in [shard-backup-of-aborted-split-takes-over](shard-backup-of-aborted-split-takes-over.md).
- **Cause:** An earlier release had created both splits, so neither had a creation record.
- **Fix:** From cluster version 3, the source records a hash of the random message prefix of each such shard, which all
  its backups have too. A shard of an earlier release with another prefix is obsolete.
- **Test:** `TestSplitOfAnEarlierReleaseRecognizesItsShards`.
- **Cost:** None.
