# A new cluster took an aborted split's restored shards for the write side

- **Found by:** a model that tried to break [an earlier fix](shard-backup-of-aborted-split-takes-over.md).
- **Symptom:** The repair reverted every update of the source since the backup.
- **Cause:** A new controller knows of no abort, so the source looked like the restored one.
- **Fix:** Nothing shows which side was restored, so the shard stays closed and `start` is refused until the operator
  chooses.
- **Test:** `TestShardBackupOfAnAbortedSplitIsRemoved/new_cluster`.
- **Cost:** The row API waits for that choice. So does a cluster that has lost its controller and its source, if the
  shards restart too.
