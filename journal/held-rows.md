# Rows that violate a sink's constraints

## The problem
A sink retried a rejected batch until it applied. Three valid histories made that loop endless: two shards that exchange unique values through NULL,
a duplicate that was deleted behind the batch, and coalescing that reordered changes under an exclusion constraint. A deferrable constraint had the opposite fault.
PostgreSQL checks it with a trigger, which the replica role skips, so the total table took duplicates.

A sink cannot tell a conflict that another log will resolve from a real one. One mechanism therefore has to serve both.

## Options
Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Apply in log order, without coalescing | It does not order two logs. A deferrable constraint also needs whole transactions, which can exceed memory. |
| Merge the logs by commit time | Clocks order nothing, and one slow log would delay all. |
| Drop the total table's constraints at cutover | A rollback would have to build them again on the whole table, and could fail. |
| Hold the new version, and delete the old one | Held rows would never depend on each other. But plain SQL would see a row vanish and return, even in a valid history. |
| **Hold the new version, and keep the old one** | Chosen. To a reader it is lag. |

Keeping the old version has two costs. Held rows form cycles, so `conflictGraph` finds the set that can be replaced in one transaction.
And a row that takes a held row's old value waits with it. The graph has the keys of all held rows in memory; their values are read in pages.

The usual batch runs no conflict query. It pays one more round trip, two lookups in the empty `held_row`, and one in `pg_index`. That cost was not measured.
The earlier special case, which deleted conflicting rows of a shard that awaited a repair, is gone: such rows are held until the repair removes their cause.

## Deferrable constraints
| Option | Why not |
|---|---|
| `ENABLE ALWAYS` on the constraint's trigger | It needs a superuser. |
| Write under the origin role | The application's triggers and foreign keys would fire again. |
| `ON CONFLICT DO NOTHING` | PostgreSQL refuses it for a deferrable constraint. |
| A query after the write | It misses the uncommitted row of another log, or of the application. |
| **That query, after the application's earlier writers have ended, and under a lock that orders the logs** | Chosen. |

The wait and the lock apply only to a table with several shards and a deferrable constraint without the shard key.

## What the generated tables found
`test/generated` on the first release: 2 of seeds 1 to 6 stopped a reverse stream for good, one on a unique column and one on a primary key without the shard key.

| Found | Cause |
|---|---|
| An `xml` fragment stopped the stream | The sink's database had `xmloption = document`. Sessions now set it. |
| "replication message not supported" stopped a stream for good, in 1 of 100 seeds | PostgreSQL 18.6 sends Stream Abort under protocol 1, for a subtransaction of an aborted transaction that exceeds `logical_decoding_work_mem`. The first guess, a large subtransaction, did not reproduce it: the parent has to be the large one. |
| A column named `größe` in a LATIN1 database was refused | The connection that derives the schema did not set `client_encoding`. |
| The copy never completed, with a virtual column, TOAST values and savepoints | Each such update dropped the slot. |
| The server crashed in `pg_create_logical_replication_slot` | The same Stream Abort. A core dump showed `pgoutput_stream_abort` calling a null write callback. Slot creation now raises `logical_decoding_work_mem` to 1 GB. No limit at all would trade the crash for running out of memory under a bulk load. |
