# A long read kept a new partition from a shard

- **Found by:** a model that read PostgreSQL's capture. The test reproduced it.
- **Symptom:** During a report or a dump, a shard lacked the source's new partition, and so rejected its rows.
- **Cause:** `CREATE TABLE ... PARTITION OF` needs the table's exclusive lock.
- **Fix:** If that lock is not available, the shard creates a table and attaches it, which waits only for writers.
- **Left:** PostgreSQL locks a default partition exclusively for either statement, so a table that has one still waits.
  So does a shard that has a partition to remove or rename.
- **Test:** `TestShardGetsANewPartitionDuringALongRead`.
- **Cost:** None.
