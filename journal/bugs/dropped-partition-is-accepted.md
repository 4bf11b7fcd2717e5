# The rows of a dropped partition came back

Found by a model that tested the core. Reads across shards showed the rows, and a rollback restored them.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `partition-dropped-before-fence-returns` | The fence compared the partitions before it drained the writers | It compares them after the drain too, which also covers an attached partition and the source | `TestFenceFailsAfterItsWriterHasDroppedAPartition` |
| `partition-mirror-hides-dropped-partition` | The mirror locked one table, and accepted the partitions of all | It accepts only those of the locked table | `TestNewPartitionDoesNotHideADropInAnotherTable` |

After that fix the second script still failed once in two runs. By reading, that was [another bug](repair-request-is-undone.md).

**Cost.** One more listing of the partitions in each fence.
