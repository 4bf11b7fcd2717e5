# One slot, one poll and one catch-up for each database (R21, R26)

The figures are from 4 cores of a shared machine, in part with 25 to 50% steal, and from one run each. They show
orders of magnitude only. The cluster has 64 shards as schemas of one database, two splitters and an empty table.

## The problem
Each shard had a slot, so a database of 32 schemas decoded its WAL 32 times: 410 µs a write instead of 14. An idle split
took 2.5 cores before the cutover and 3.6 after it, with 440 to 510 sessions on the shards' server.

## A position for each log
A log's replay has to start at one of its own anchors, because a displaced marker would number the records differently.
The slot is confirmed at the lowest anchor of all logs, which is not an anchor of the others. So each log stores its own
`start_lsn`, and ignores earlier commits. That column also replaces everything that used to mean "this log has a slot":

| Before | Now |
|---|---|
| Create the slot | Set `start_lsn` to the end of the WAL. The first log also creates the slot |
| `drop_slot()` | Clear it. The last log also drops the slot |
| Confirm the slot | Raise it. The sender confirms the lowest one |
| The slot exists | It exists, and is not confirmed past `start_lsn` |

The last rule needs no record of who has moved or replaced the slot. The slot is named after the database's first shard,
so a database with one shard keeps its slot. An upgrade copies the slot with the lowest position to that name, and drops
the others. The same step would follow a move of the first shard to another database.

## A log that needs changes again
| Option | Outcome |
|---|---|
| Restart the one sender | Every log waits while the server reads from `restart_lsn`. A log that is halted by `TRUNCATE` would cause that twice a second |
| A temporary slot for each replay | 64 readers that start, or rewind once for their sinks, would need 64 slots |
| **Keep 2 MB for each log, and replay the rest on one temporary copy** | Chosen. The buffer is filled before a log has a session, so neither a start nor a cutover needs the server |

Replays take turns, so a long one delays another log's. A log whose session blocks the sender for 2 s moves to the
replay too. The server does not say which table has text that it cannot convert, so that repairs every log of the database.
The [delay among one log's own sinks](bugs/slot-rewind-delays-other-sinks.md) remains.

Before version 18 the server fails at any change from a time at which one listed publication did not exist. The sender
then continues without that log, which is replayed from its own start. The new tests pass on 16 too.

The first version reconnected so quickly that `pg_terminate_backend` followed by `pg_drop_replication_slot` lost the race
for a minute. It now waits 250 ms after a termination.

## The idle cost
| After | Cores before the cutover | After it |
|---|---|---|
| One slot | 2.5 | 3.6 |
| One poll for each database, and inspections only after DDL | 1.0 to 1.5 | |
| Also no `GetState` in the idle copy coordinator, and background polls in turn | 0.9 | 0.7, without the 0.16 of the controller and search nodes |

The target of 0.3 cores and 4 connections is missed: 22 to 32 sessions remained, before the pools were partitioned. What
is left are reads of each shard's state by the coordinator (every second), by the source's reader (2 s) and by the
check for lost commands (3 s). They could take a version of the state from the shared poll.

DDL is noticed by the statistics counters of the catalogs, which a session reports within 1 to 10 s. Summing `xmin` over
the catalogs would be exact, but reads tens of thousands of rows.

## Cold sessions
The guess was that the number of statements mattered. In fact a session plans each store's statements anew, for 20 to
150 ms, so the cost is sessions times stores. Under overload it fed itself: callers waited 10 ms and opened a session,
its first use started a confirmation query, and each timeout closed a warm session.

| After a restart of all servers | Outcome |
|---|---|
| A capped pool for the readers, and fewer confirmations | 540 sessions in 16 s, and no recovery in a minute |
| Also one new connection at a time | 50 sessions at once, and still no recovery |
| Also 8 stores for each pool, and 200 ms for a statement after its timeout | The streams ran after about 25 s |

The last two changes were not measured apart, nor was their effect on a handoff's stall.

## Reads across shards
The first version asked each shard for its head, by a probe and a marker, and then waited for two intervals of 100 ms.
The proxy now asks the splitters. One statement gives an LSN behind every commit of the database. It commits a message
only if some WAL is not flushed, because an asynchronous commit is visible before the server sends it. Only the logs
with changes before that LSN end their page and their batch. Each such batch delays the next catch-up by 1 ms, up to
70 ms, or continuous reads would leave a few rows for each commit. That constant was not tuned.

A quiet log ends no page, so at first a read passed an altered publication or a rewritten table until the heartbeat
noticed it. The statement now also sums the catalog rows of partitions and published tables, and a change of that sum
makes each log check its table first.

Through the proxy, a read that follows a write took 34 ms at the median on the idle cluster, and 40 ms beside 1,500
writes/s (300 ms at p90), with `fsync` off. None of the 200 was stale. The target of 20 ms is not shown.

## Failover slots
A copy of a slot lacks the `failover` property, and the renewal of a dormant slot is a copy. So the sender sets the
property each time it starts. `pg_sync_replication_slots()` never made a copy ready in the test, because it starts from a
new `catalog_xmin` at each call. The test uses `sync_replication_slots`, as users should.
