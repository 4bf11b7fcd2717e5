# Restored shards and a restored controller overwrote an intact source

- **Found by:** a model that restored random sets of nodes, in one run.
- **Symptom:** After an abort and that restore, the old shards were the write side, and the source lost its newer
  values.
- **Cause:** The controller's running split counted as proof that the source was the restored table.
- **Fix:** If a shard's server has restarted and the source does not know the shard, the operator
  [chooses](bug-backup-of-earlier-split-takes-over.md), whatever the controller's split.
- **Test:** `TestShardBackupOfAnAbortedSplitIsRemoved/restored_controller`.
- **Cost:** A source from before `start` needs that choice if the shards restart at the same time.
- **Open:** If the source is down meanwhile, the restored controller confirms the shards, as it must for a plain restart.
  The source is then repaired from them when it returns: it kept 0 of 20 updates in one run. No fix was tried. A shard
  could record that only the controller confirmed it, so that the operator has to choose in this case too.
