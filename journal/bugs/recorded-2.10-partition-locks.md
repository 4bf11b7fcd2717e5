# Catalog queries locked partitions

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Fixed.
- **Symptom:** The user's partition DDL could deadlock with tablesplit.
- **Cause:** `pg_partition_tree` keeps a lock on each relation while it waits for the next. A slot's creation, a
  migration's index build and the blueprint's query for indexes still called it.
- **Fix:** They use `BuildPartitionTree`, which takes no lock.
- **Test:** `TestIndexBuildHoldsNoPartitionWhileItWaitsForAnother`. The other two uses have no test of their own.
- **Cost:** None.
