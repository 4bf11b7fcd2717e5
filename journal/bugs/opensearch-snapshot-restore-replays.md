# OpenSearch showed the replay after a snapshot restore

- **Found by:** a model that tested the search index.
- **Symptom:** Older versions and deleted rows were readable while the stream replayed the log.
- **Cause:** The discard emptied the index, but kept the restored cursor and applied no restart.
- **Fix:** Each new generation first checks the current alias and history. If an index that fails the check is replaced,
  its shards become unconfirmed. That also covers a `rebuild`, `migrate` or tombstone collection that precedes the first
  read, a restore of the state alone, and a deleted index of an idle partition.
- **Rejected:** A restart in `discardIndex` alone, which the other paths bypass.
- **Test:** `TestReplayAfterASnapshotRestoreIsNotShown`, `TestDeletedIndexOfAnIdlePartitionIsCopiedAgain`.
- **Cost:** Two requests for each generation. A discarded partition is not ready until it has caught up.
