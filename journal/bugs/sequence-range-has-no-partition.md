# The shards' ids had no partition

- **Found by:** a model that tested the clients.
- **Symptom:** After the cutover of a table that is partitioned by a serial id, every insert failed.
- **Cause:** Nothing tested the values that the shards would issue.
- **Fix:** `check` and `cutover` test each shard's first value against the partitions, checks and domain that depend
  only on that column.
- **Test:** `TestCheckRefusesCutoverIfTheTableRejectsTheShardsValues`.
- **Cost:** Such a table needs a new partition before its cutover.
