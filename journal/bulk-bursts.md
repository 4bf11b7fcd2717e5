# Why the application's p99 rose on PostgreSQL while a third of the cores were idle (R16)

All figures are single runs of `workloads/postgresql-sql.yaml` with fewer rows, on 32-core AMD EPYC VMs whose hosts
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

## Tried without a gain

| Setting of the local servers | Write p99 until ready, at 10,000 writes/s on the disk |
|---|---|
| None | 52 ms |
| WAL segments of 1 MB, so that a new one is a short write | 76 ms |
| `wal_init_zero = off` on the shards | 62 ms, and commits wait for `WalSync` after the cutover |
| Two servers for the shards, `backend_flush_after` and small WAL buffers, before the changes above | 2,523 ms |
