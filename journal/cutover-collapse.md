# Why the PostgreSQL cycle collapsed at 10,000 writes/s, and what limits it now

With schemas and the proxy, the collapse at that rate is gone. The target of a valid cycle at 40,000 writes/s is missed.

## Problem

With 64 shards as databases and clients behind PgBouncer, 10,000 writes/s left over 100,000 writes unserved. Lag stayed
near 1 s while writes took over 10 s. Accepted TCP connections rose from under 115 to 1,200 a second at the cutover, or at
any other stall, and never fell again.

```sh
tablesplit bench --store postgresql --workload FILE --report report.json
```

All figures are from 32-core AMD EPYC VMs with one virtual disk, which does 3,300 `fdatasync` calls or 224 MB a second.
They are single runs unless a table says otherwise. Cores are from `/proc`, with each backend classified by
`pg_stat_activity`. Counts of plans are from `pg_stat_statements` with `track_planning`, at 16 shards on a busy machine.

## Causes

| Cause | How it showed | Change |
|---|---|---|
| `pgroute` probed the other side for each request that had waited 500 ms, and canceled the probe when the request ended. pgx then sends a cancel request and closes the connection. So a backlog added load and logins in proportion to its size | The code, and a test: 100 slow requests caused 100 probes, and all were canceled | No probe while the side answers other requests, one probe at a time for a database, and none is canceled |
| Each poll of the status compared all 64 definitions. It often hit its timeout, which closed those sessions too | tablesplit's sessions on the shards used 3.5 cores at 1,000 writes/s, largely in catalog queries | A poll inspects one shard, and any that has not passed within a minute |
| The proxy gave each database of 8 schemas 100 connections, reserved them by session, and took the one that had been idle longest. A connection plans a statement of each schema five times | 3 s after the cutover, 4,649 plans for 4,811 inserts. 20,000 writes/s held before the cutover, and not after it | A connection keeps to one shard. A database gets its share of the pool, opened before the cutover |
| A rollback waited for each of 64 fences with its own poll of the total table, and then marked that table's log | The code. A rollback held writes for 560 to 760 ms afterwards still, so this was not its main cost | The waits share one read, and mark nothing |
| Each shard had two pools of its own | The count of sessions | The shards of a database share theirs. A session gets the store's `application_name` and `search_path` when it changes stores |

Shards as schemas became the default of local clusters at the same time.

## The roofline

The same load without a split: 40,000 writes/s and 4,000 reads/s, on 300,000 rows with three secondary indexes.

| Clients | Writes/s served | Write p99 | Cores: server, generator, proxy | Idle cores |
|---|---|---|---|---|
| 200 direct connections | All | 14 ms, and 197 ms in the first seconds | 10, 5 | 14 |
| 64 direct connections | 30,600 | 10 s | 8, 7 | 15 |
| The proxy with a pool of 100 (1 to 3 cores stolen by the host) | 16,300 | 10 s | 9, 4, 3.4 | 14 |
| The same with `commit_delay = 400`, `wal_buffers = 128MB` and `wal_compression = lz4` | 19,500 | 10 s | 10, 3.6, 3.5 | 14 |
| 128 direct connections, on a host that stole 5 to 9 cores | 3,700 | 10 s | 5, 7 | 14 |

The load is bound by concurrency first: most active sessions wait for `WALWrite`, so the rate is the number of connections
divided by about 2 ms. The workload's former 64 connections could never have carried it. A pool smaller than the number of
clients also makes the proxy reset a connection at nearly each transaction. So its default limit rose from 100 to 300.

CPU is next. Latency climbs once about 24 of the 32 virtual cores are busy. Cores of a cycle through the proxy:

| | 10,000 writes/s, streaming | After the cutover | 20,000 writes/s, streaming |
|---|---|---|---|
| The application's sessions | 3.3 | 6.0 | 7.2 |
| The proxy | 2.5 | 2.7 | 3.0 |
| The load generator | 1.8 | 2.2 | 2.4 |
| tablesplit's sessions on the shards | 3.4 | 3.3 | 3.7 to 5.2 |
| Its sessions on the source, and WAL senders | 1.0 | 2.7 | 1.1 |
| Splitters, index and gateway | 3.0 | 4.4 | 3.6 |

The application, the proxy and the generator alone would need about 25 cores at 40,000 writes/s, so on this machine the
target leaves nothing for the split. Much of tablesplit's share does not follow the writes: it serves the bench's 2,000
sink reads a second, its lag probes and two polls of the status a second.

## A rollback under overload

The precheck refused a rollback while the total table was over 500 ms behind, which under overload is for ever.

| Option | Result |
|---|---|
| Wait | Enough if the backlog shrinks, so this is tried first |
| A rate limit in the shards' triggers | Not built: it is a new state that must expire, in every write's path |
| Repeat ordinary fences, with ever shorter gaps | Chosen. Each expires by R9, and a shard moves as soon as its fence is confirmed. A sink at 40% of the write rate took 12 fences |

The first version gave up after 2 s without progress. It passed with simulated stores, and never finished on PostgreSQL,
where one batch of a backlog can take longer than that. The limit is now 6 s.

## Wrong guesses

| Guess | Result |
|---|---|
| The fence's parsing of SQL text | R22 removed it, with no change |
| 64 WAL senders decode the same WAL | They used 1.3 cores at most |
| PgBouncer derives a SCRAM key for each server login | Real, but with MD5 the runs collapsed too |
| Schemas and shared pools are enough | Without the changes to the proxy's pool, the cutover moved the cost from logins to planning |

## Result

The cycle with 200,000 rows, at 6715223a. No run had an anomaly, and none was valid.

| At 10,000 writes/s, alternately | f9125fb: databases, PgBouncer | Now: schemas, the proxy |
|---|---|---|
| Unserved writes | 107,127; 62,834; 67,159 | 0; 0; 0 |
| Longest write, s | 18.2; 11.0; 12.4 | 0.62; 0.54; 0.79 |
| Write p99 before the split, ms | 58; 8; 7 | 6; 7; 6 |
| Write p99 during the copy, ms | 412; 122; 89 | 51; 138; 46 |
| Write p99 in the 5 s after the cutover, ms | Over 10,000 | 15; 14; 17 |
| Write p99 in the verify after the rollback, ms | Over 10,000 | 231; 120; 140 |
| Copy, s | 25.0; 10.9; 14.1 | 17.1; 14.9; 15.0 |

The present runs miss only the p99 bounds of the copy and the verifies, about 16 ms. One run of each of these:

| Load | Result |
|---|---|
| 20,000 writes/s through the proxy | Served until the cutover, with a p99 of 145 ms during the copy. Then a backlog builds, and 32,322 writes are not served |
| 10,000 writes/s with `--shard-databases` and `pooler: true` | From the cutover on, writes take up to 10 s. 33 are not served |
| 8,000 writes/s through the proxy, with 2 s bursts of 64,000 | The bursts are not served in full. Latency is back under 0.5 s within 6 s of each one's end |

The run with databases and PgBouncer has the clients of f9125fb, so it shows what the changes without the proxy and the
layout gain: 33 unserved writes instead of over 60,000, and a backlog that shrinks. The changes to `pgroute`, the status,
the pools and the streams were not timed one by one. No cycle ran with millions of rows.

## What remains

- The copy's set-up is not paced, and the shards of a database are installed one after another. With 200,000 rows the copy
  takes 15 to 42 s, much of it set-up.
- The first cutover meets sessions that have never run the shards' statements or triggers. In one run the handoff took
  128 ms and the slowest write 695 ms. The second cutover's figures were 125 and 186 ms.
- In a rollback, opening the shards at the total table took 200 to 265 ms after the last release. The cause is not traced.
- The fence's cost was not reduced. The application's sessions use 1.4 to 1.8 times the CPU on the shards, where the commits of
  eight servers also share one disk.
- Routed clients each learn of a handoff by a refusal, after which pgx prepares the refused statements again.
