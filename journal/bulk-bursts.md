# Why the application's p99 rose on PostgreSQL while a third of the cores were idle (R16)

Unless a table says otherwise, figures are single runs of `workloads/postgresql-sql.yaml` with fewer rows, on 32-core AMD EPYC VMs whose hosts
withheld up to 8 cores. "In memory" means that all data was on tmpfs. Cores are from `/proc`, with each backend classified
by `pg_stat_activity`.

## Problem

At 10,000 writes/s the write p99 was 45 to 231 ms during a copy or verify, and the bound is about 16. The suspects were
the CPU, the WAL's `fsync` behind bulk writes, and locks.

| Observation | Conclusion |
|---|---|
| In memory the p99 was as bad, and that of reads equalled that of writes | Not the disk, and not row locks |
| At 20,000 writes/s without steal time it was 8.6 ms before the split, and 34 ms while only the streams ran, with 11 idle cores | Not the average load, and not only bulk work |
| A page of the total log has records for every shard, and each range is an operation in every shard | 64 sessions wake at one instant, 10 times a second and for each range |

The pacer could not help. It limits bytes, and a shard's part of a range fits into the socket's buffer. It also had no
baseline, which needs a second without work while the pacer waited for a fifth of one. So its target was 6 ms, the
streams' bursts exceeded that, and the copy ran near its lowest rate: 32 to 41 s for at most a million rows.

## Changes

| Change | Instead of |
|---|---|
| Each shard's batch waits 1.5 ms longer than the previous shard's | A longer period, which saves half a core but keeps the burst, and uses up the 500 ms of a handoff's precheck |
| A process runs a few bulk operations at a time on a host with the application. A permit expires after 250 ms | The machine's core budget, which only nodes that serve requests switch on. Permits without an expiry, of which a paused server would hold all |
| The pacer takes its baseline from its first intervals, and counts every commit of its probe | The slowest of five, which made its p99 a p99.8 |
| `status` does not mark the end of a busy log, and its dry run sleeps for the usual lag before it polls | About 130 commits or 800 reads of a state for each poll |
| A rollback compares the shards' tables before it fences the first | One statement that fences all shards of a database. The comparison was most of a fence's cost, and the streams confirm each shard by itself anyway |
| Bench vacuums and checkpoints its preload | The copy set the hint bits of every page, and wrote the page to the WAL for its checksum |

They were not timed one by one, and the runs after them also have [the proxy's changes](proxy-speed.md), and lower
priorities for the splitters, the index and the shards' servers.

| In memory, 500,000 rows, 20,000 writes/s, no steal time | Before, with one server for the shards | After |
|---|---|---|
| Unserved writes | 13,322 | 0 |
| Longest write, s | 10.1 | 1.1 |
| Copy, s | 38 | 20 |
| Write p99 before the split, and until ready, ms | 8.6, 116 | 20, 91 |

## Priorities, and the load generator

Two causes were left. With every core busy for a moment, a woken backend still queued behind a shard's session. And the
generator, whose processors and ballast were sized for the row API, held up all its clients for 35 to 190 ms in a
collection every 5 s. That also inflated the baseline, and with it the bound.

So bench runs the splitters, the index and the shards' servers with `SCHED_IDLE`, gives the source's server a short time
slice, and counts a SQL write as four. This is a property of the one-machine test bed, and changes nothing for a user's
servers. The two changes were timed together, alternately with 5e830cfa, on the disk, at 500,000 rows and 10,000 writes/s:

| Write p99, ms | 5e830cfa | With both |
|---|---|---|
| Before the split | 26; 13; 14 | 2.4; 2.9; 2.4 |
| Until ready | 96; 47; 62 | 24; 22; 34 |
| While only the streams run | 77; 20; 25 | 11; 11; 10 |
| In the verify after the rollback | 179; 135; 81 | 12; 13; 17 |
| Longest write in the first cutover | 1,528; 635; 704 | 496; 495; 532 |

The bound fell too, from 25 to 50 ms to about 13, so no run is valid. `SCHED_IDLE` was not run above 10,000 writes/s, where
it could starve the shards after the cutover.

One run had 8 million rows at 4,000 writes/s. It was ready after 84 s, at 292 MB/s on the disk, with a write p99 of 28 ms,
and 24 ms in the second verify. Bench judged it valid, because the disk stalled for 145 ms in its baseline of 5 s. With an
undisturbed baseline it would not have been.

| Cores | 10,000 writes/s, streaming | After the cutover | 30,000 writes/s offered, streaming, at 5e830cfa |
|---|---|---|---|
| The application's sessions | 3.7 | 4.7 | 8.6 |
| The proxy | 1.2 | 1.5 | 3.3 |
| The load generator | 2.5 | 2.5 | 3.5 |
| tablesplit's sessions on the shards | 2.9 | 2.5 | 3.3 |
| Its sessions on the source, and WAL senders | 1.1 | 2.7 | 1.4 |
| Splitters, index and gateway | 2.8 | 3.4 | 2.7 |
| Idle | 16 | 13 | 7.4 |

## Tried without a gain

In a rollback, each stream commits its shard's `Release` at the total table under the commit lock, so the guess was that
the handoff's one commit waits for up to 64 of them. The runs "with both" above also sent those records with the next
ordinary batch, and let the resolvers poll without a marker. The last shard opened 59, 122 and 168 ms after the last
release, against 133, 154 and 79, so both were removed.

| Setting of the local servers | Write p99 until ready, at 10,000 writes/s on the disk |
|---|---|
| None | 52 ms |
| WAL segments of 1 MB, so that a new one is a short write | 76 ms |
| `wal_init_zero = off` on the shards | 62 ms, and commits wait for `WalSync` after the cutover |
| Two servers for the shards, `backend_flush_after` and small WAL buffers, before the changes above | 2,523 ms |

## What remains

- The slowest second of each copy, 78 to 114 ms, is the one in which the streams start. 64 sinks and readers, the gateway
  and the index then meet sessions that have planned nothing, and none of that is paced.
- An index build counts as a bulk operation for only 250 ms, and the index's own work is not paced on PostgreSQL.
- At 30,000 writes/s half of the application's active sessions wait for `WALWrite`, with 7 cores idle. Nine servers
  flush to one disk.
- tablesplit's sessions on the shards use about 3 cores at any write rate. A session changes stores for most statements,
  at a round trip each, and plans again every statement whose text the stores share.
- The fence's cost, the 80 µs per write and the idle cost were not worked on.
