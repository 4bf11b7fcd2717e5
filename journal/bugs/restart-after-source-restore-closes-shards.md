# A restart closed the shards after the source had been restored and repaired

- **Found by:** a model that tried to break [the fix](shard-backup-of-aborted-split-takes-over.md) that caused it.
- **Symptom:** The shards stayed unconfirmed.
- **Cause:** The repaired source kept the record of the earlier split from its backup.
- **Fix:** Its confirmation takes over the shard's record.
- **Test:** `TestSourceOfAnEarlierSplitJoinsThePresentOneOrStaysClosed`.
- **Cost:** None.
