# Restored shards and a restored controller overwrote an intact source

- **Found by:** a model that restored random sets of nodes, in one run.
- **Symptom:** After an abort and that restore, the old shards were the write side, and the source lost its newer
  values.
- **Cause:** The controller's running split counted as proof that the source was the restored table.
- **Fix:** If a shard's server has restarted and the source does not know the shard, the operator
  [chooses](backup-of-earlier-split-takes-over.md), whatever the controller's split.
- **Test:** `TestShardBackupOfAnAbortedSplitIsRemoved/restored_controller`.
- **Cost:** A source from before `start` needs that choice if the shards restart at the same time.
- **See also:** [the same restore while the source is down](restored-shards-overwrite-stopped-source.md).
