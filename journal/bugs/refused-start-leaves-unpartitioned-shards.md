# A start that the first release refused left unpartitioned shards

- **Found by:** a model that reviewed the capture under upgrades.
- **Symptom:** After an upgrade, `start` succeeded on the partitioned table, and the copy retried without end.
- **Cause:** The refused start had created the shards' tables, and the next one kept them.
- **Fix:** `start` removes a shard of an earlier release that has no row, has joined no log and has had no slot.
- **Test:** `TestStartReplacesAShardThatARefusedStartHasLeft`.
- **Cost:** One query per shard at `start`.
