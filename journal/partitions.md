# Partitioned tables and deferrable keys

## The problem
Both were refused. A split lasts for weeks, so a table that is partitioned by time gains and loses partitions during it.
Logical decoding reports none of that, and event triggers need a superuser. The rejected options below failed on paper; none was built or timed.

## Rows that come and go with a partition
| Option | Why not |
|---|---|
| Publish through the root | The log then omits `TRUNCATE` of a partition, and claims the root's replica identity for rows that have the leaf's. |
| Run the same `DROP` on the shards | The search index and the combined copies have no partitions, and the keys are gone from the source. |
| Let a `DROP` on the source reach the shards after a cutover | A table that is not the write side would delete acknowledged rows. |
| **Compare `pg_inherits` every second, and restart the log** | Chosen. It reuses the repair, at the cost of one comparison of the whole table. |

A partition that was created by `PARTITION OF`, or is empty, costs no repair. Polling alone would miss one that comes and goes between two polls,
so each read and each head also compare, and the reader checks that the relation of a change is still a partition.

## The shards' partitions
Creating a partition when a row fails for lack of one is not enough: after a cutover the application needs it first, and the row's partition may be gone again.
So a loop copies the source's partitions, and a row without one is held. That loop keeps every row. Only the repair deletes, and the emptied partition is dropped afterwards.

## Deferrable primary keys
`SET id = id + 1` logs the put of key 2 before the delete of key 2's old row. Comparing each delete with the key's last put would fix that without a buffer,
but not a row that takes a key and leaves it again, because the log lacks the value of the key's own row. The reader therefore reduces whole transactions.

A deferrable key cannot be a replica identity, so a new partition of a published table refuses updates until it gets one. That failed 9 of the first 18 partitioned seeds of `test/generated`.
Publishing each leaf only once it has an identity would avoid the errors, but a write to an unpublished leaf just before a handoff would be lost. `check` warns instead, and the test follows its advice.

## Ranges of a key with a linguistic collation
Not solved. Ranges follow the bytes of the key, in every store. The strings with one byte prefix are not contiguous under contractions or numeric ordering,
and a summary of the index's blocks would miss later inserts. Without an index in byte order, each range still costs a scan.
