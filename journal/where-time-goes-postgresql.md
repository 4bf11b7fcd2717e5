# Where the time of a PostgreSQL split goes

```sh
sed 's/^rows:.*/rows: 1000000/; s/^writes_per_second:.*/writes_per_second: 10000/' workloads/postgresql-sql.yaml >cycle.yaml
scripts/profile-postgresql-cycle.py cycle.yaml
```

This is the largest load that the cycle serves on one machine, and not the user's size. Everything runs on one 32-core AMD
EPYC VM with one virtual disk, which writes 1.8 to 2.3 GB/s and takes 0.12 to 0.21 ms for a synchronous write when it is
idle. There are 64 shards on 8 servers. Four times a second the script reads `/proc`, each server's `pg_stat_activity` and
the shards' catalogs. Row counts come from the servers' statistics, which are up to a second old.

## Beside f9125fb

The commits alternated, each with its own workload file: f9125fb has a database per shard and PgBouncer, and 14ffe96e has
schemas and the proxy. In the runs marked \*, the VM's cores waited 520 to 840 s for the host, against 6 to 11 s in the others.
No run had an anomaly, and none was valid.

| | f9125fb | 14ffe96e |
|---|---|---|
| Unserved writes | 1,002,498\*; 877,682\*; 167,310 | 34,551\*; 0; 0 |
| Time until ready, s | 49\*; 65\*; 59 | 42\*; 27; 26 |
| Write p99 before the split, ms | 393\*; 5.7\*; 6.2 | 1,139\*; 4.2; 2.9 |
| Write p99 until ready, ms | 19,792\*; 10,486\*; 199 | 122\*; 27; 20 |
| Write p99 in the 5 s after the cutover, ms | Over 10,000 in each | 25\*; 25; 111 |
| Longest write in the first cutover, s | 11.3\*; 10.5\*; 6.9 | 0.49\*; 0.48; 0.62 |
| In the rollback, s | 10.8\*; 17.8\*; 10.6 | 1.03\*; 0.31; 0.55 |

The present commit's first run collapsed in the second verify, while the host withheld 9 cores. That is how little slack
10,000 writes/s leave.

## The table

These are the two undisturbed runs of 14ffe96e, before the changes below.

| Phase | Took, s | Limit, s | Half, 90% and all of the shards were done, s after `start` | Write p50; p99, ms |
|---|---|---|---|---|
| Installation | 6.0, 5.9 | 0.5 | 3.2, 5.4, 6.0 and 3.1, 5.3, 5.9 | For all three: 1.6; 19 and 1.8; 21 |
| Streams start, and rows load | About 8 | 1.0 | Each range has rows of every shard. 1% of the rows were in at 8, and half at 11.6 | |
| End of the load | About 11, 9 | 0.1 | 19.4, 24.2, 25.2 and 18.0, 22.0, 23.2 | |
| Rest of the verify | 1.8, 2.1 | In the load's | | 1.5; 111 and 1.8; 16 |
| **Until ready** | **27.2, 25.5** | **1.6** | | |
| Streams only | | | | 1.3; 18 and 1.6; 9 |
| Cutover | 1.5, 1.4 | 0.01 | Not measured by shard | 2.8; 254 and 2.8; 367 |
| After it | | | | 2.0; 25 and 2.6; 111 |
| Rollback | 0.9, 1.1 | 0.01 | Not measured by shard | 3.2; 210 and 4.3; 313 |
| Second verify | 6.3, 6.0 | 0.3 | | 2.3; 38 and 3.0; 70 |

The load's end at about 14 s is extrapolated from its first half, because a shard's last range commits only after its
indexes. The limits divide the least known CPU time by the 25 cores that are idle before the split:

- The installation takes the shards' servers 180 ms for each shard, which is 11.5 s.
- A row takes 26 µs: 9 for the prototype's copy without indexes, 2.8 for a hash on each side, and 11 in the search index,
  for which no better figure is known. The four index builds take 3.3 more, and a verify alone 8. The disk would take the
  heap and its WAL, 1.7 GB, in 0.8 s.
- A handoff is a few commits in sequence, and a write takes 1.2 ms without a split.

So the time until ready is 16 times the limit. The product's own 48 µs for a row, from `perf` over 800,000 rows and 8
shards without writes on a busy machine, would allow 2.4 s with the installation.

| Cores, in the two runs | Before | Copy | Streams only | After the cutover | Second verify |
|---|---|---|---|---|---|
| The application's sessions | 3.2, 3.1 | 3.7, 4.0 | 3.4, 4.0 | 4.3, 5.1 | 4.5, 5.1 |
| The proxy and the load generator | 2.9, 2.6 | 3.4, 3.6 | 3.4, 3.8 | 4.1, 4.6 | 4.0, 4.1 |
| tablesplit's sessions on the source | 0 | 1.2, 1.3 | 0.7, 0.8 | 1.9, 2.3 | 2.4, 2.6 |
| On the shards | 0.2, 0.1 | 4.1, 4.5 | 2.4, 3.1 | 2.1, 2.7 | 5.1, 5.1 |
| WAL senders | 0 | 0.2, 0.2 | 0.3, 0.3 | 0.5, 0.6 | 0.3, 0.3 |
| Splitters | 0.1, 0.1 | 1.3, 1.5 | 0.7, 1.0 | 1.0, 1.2 | 2.0, 2.3 |
| Index and gateway | 0.1, 0.1 | 1.6, 1.7 | 1.8, 2.1 | 2.3, 2.6 | 2.4, 2.5 |
| **Idle** | 25, 25 | **15, 13** | 18, 15 | 14, 11 | 10, 9 |
| Disk: MB/s written | 61, 62 | 178, 184 | 109, 80 | 128, 128 | 106, 97 |
| Disk: busy, % | 52, 52 | 53, 57 | 61, 61 | 88, 89 | 58, 61 |

Sending is part of each process's CPU time, because all traffic is on loopback. The shards' sessions and the gateway also
serve bench's 2,000 reads a second from the sinks. The mean numbers of active sessions during the copy, by wait event:

| Sessions | Computing | Waiting for their client | Waiting for the WAL |
|---|---|---|---|
| The application's | 1.0, 1.3 | 5.7, 6.5 | 2.8, 5.6 |
| tablesplit's on the source | 0.6, 0.7 | 1.0, 1.4 | Less than those |
| On the shards | 3.7, 4.0 | 0.6, 0.7 | 0.3, 0.3 |

**The copy mostly waits, and for tablesplit's own limits.** Nearly half of the cores are idle, the disk writes a tenth of
what it can, and only four of the shards' sessions compute at a time, of which the streams keep two or three busy. Rows load
for about a quarter of the time. The rest is work for each shard, whatever its size. The last shards were last because they
waited for others: all have about the same work, and they finished at even intervals of 170 ms.

## The end of the load

`log_statement_stats` gave the CPU time of each statement, with 100,000 rows, 300 writes/s and all 64 shards in one
database. That was on 5 cores of a machine with a load average of 150, and each figure is one run.

| Cause | Change | Its effect by itself |
|---|---|---|
| The first shard that gets its last range starts the others' index builds, if they lack only that range. It checked each shard once. While several tasks run the others lack more, so they built as the last task reached them, two at a time | A shard is checked until its build has started | Not timed alone. It was found in the code, fits the even intervals above, and a test reproduces it |
| `ensureSlot` updates the row by which a migration tells a loading shard to read the definition again, so each shard is synchronized twice. The second pass queued for a bulk permit, and then waited for the source with it | Only the first pass takes a permit | From the last slot join to the end: 5.8 s, then 1.7 s |
| The shards join their database's slot one after another, and each planned a query over all 64 | All but the first read only themselves and the previous one | 4.4, then 1.2 CPU-seconds for that query. The joins took 8.8 s, then 6.0 s |
| Two searches for replaced routines read all of `pg_proc`, which grows with the shards | They use the index on the name | 3.0, then 0.15 CPU-seconds |

The four changes together, on the 32-core VM with the steps `copy` and `verify`. The three builds alternated, and the host
withheld nothing. The third has `coresPerBulkOperation` at 4 instead of 10, so each process has 8 bulk permits instead of 3.

| | 96c55f85, before | 50493915, after | And 8 permits |
|---|---|---|---|
| **Time until ready, s** | 32.6; 22.6; 26.0 | **19.2; 18.6; 19.4** | 14.7; 14.8; 14.8 |
| **Write p99 until ready, ms** (the bound is about 13) | 30; 20; 16 | **19; 17; 17** | 20; 30; 42 |
| The last shard is installed, s | 6.0; 6.0; 5.9 | 6.0; 5.6; 6.0 | 2.6; 2.8; 2.8 |
| Half of the rows are in | 15.3; 10.6; 11.7 | 10.7; 10.7; 10.7 | 8.0; 7.5; 8.6 |
| Half of the shards have their indexes | 23.8; 16.7; 18.2 | 12.1; 12.8; 12.7 | 10.8; 8.6; 8.9 |
| 90% have | 28.7; 20.2; 22.6 | 15.7; 15.4; 14.2 | 11.2; 9.4; 12.4 |
| All have | 30.1; 20.9; 23.7 | 16.0; 15.8; 15.0 | 11.6; 12.2; 12.4 |
| Idle cores during the copy | 12; 14; 13 | 13; 13; 13 | 10; 10; 10 |

So the split is ready 7 s sooner, at 12 times the limit. The gain is per shard, and so does not grow with the table. More
permits would gain another 4 s, but they nearly double the median p99, which already exceeds its bound. They stay at 3.

Not done:

| Option | Why not |
|---|---|
| No second synchronization, by a signal that only a migration writes | Partition changes and alterations also update that row, and so also repeat the pass. Each would need the new signal |
| Run the slot's query on the readers' warm connections | The session that holds the slot's lock would be idle meanwhile, and its 2 s timeout could end it under overload |
| A looser byte pacer | The streams alone raise p99 to 9 to 18 ms, so there is no allowance left to spend |
| Cache each session's `search_path` | A change of stores is 15% of the shards' statement time while they stream at 300 writes/s, but most of that seems to be its round trip |

The first guess was that one function makes a row slow. In the profile none has over 4% of the samples, outside the kernel's scheduler and spin locks.

## The pacer

`ROW_COUNT=2000000 COPY_WRITE_RATE=1000 scripts/compare-postgresql.sh SYSTEM` at 50493915, alternately:

| | Seconds until copied | Of that, installation | Further seconds until ready |
|---|---|---|---|
| Native replication | 4.9; 3.9; 3.9 | | |
| tablesplit | 39.3; 22.0; 26.4 | 5.4; 5.7; 5.3 | 6.5; 3.2; 1.5 |
| tablesplit without a client, and so without pacing, one run | 9.1 | 2.1 | 0.7 |

Pacing and the streams together make the copy about three times as long. The script measures no latency, so it does not show
what native replication, which is not paced, costs the application. Even without pacing the copy has 0.43 of the native rate.
At 48 µs a row, 32 cores could do 670,000 rows/s, or 1.3 times the native rate. So the aim of twice that rate needs a cheaper
row as well as less pacing, and it includes the search index and the verify, which native replication lacks.

## Every target

All are for one 32-core machine. "Not measured" means that no run of the present code has the figure.

| Target | Now | Limit | What stands in the way |
|---|---|---|---|
| A valid cycle at 40,000 writes/s, with 8 million rows | None is valid. 10,000 are served with 1 million rows. 30,000 collapsed in an earlier build. Not measured at the target | A bare server serves 40,000 with 14 idle cores. With the proxy the load alone [needs about 25](cutover-collapse.md#the-roofline) | p99 is 17 to 19 ms until ready, and 9 to 18 with only the streams. Nine servers flush to one disk, which is 89% busy after the cutover |
| The other layout, a database per shard | Not measured | | [Earlier](cutover-collapse.md#result), writes took up to 10 s behind PgBouncer |
| The copy at 2 times the native rate, and 1.5 until ready | 0.15 and 0.14. Not measured on 8 cores | 1.3 at the present CPU per row | The pacer, and 48 µs a row against the prototype's 12 |
| A random heap at half the rate in key order | Not measured. A scan had a twelfth | [A scan by block](postgresql-speed.md#scans) has about the same rate in both orders | The protocol is by key range. [The designs](postgresql-copy.md#a-heap-in-random-order) are not built |
| 80 µs of CPU for a write, to the shards | 312 (289 to 319) at 10,000 writes/s, and 200 (185 to 212) at 27,000. That includes the servers' background processes. The index and the other nodes add 26 to 44 | 59, the prototype's at 29,000 | 640 batches a second, each with [1.4 to 1.6 ms](sink-batch-cost.md) of fixed cost, and the idle cost |
| The same, to the total table | 340 and 410 in the cycle, for the source's sessions, the WAL senders and the splitters. That includes bench's reads from the sinks | 48, the prototype's | The same batches, from 64 logs. Not profiled |
| 0.9 of a bare rate on the streaming source | 0.77 (0.76 to 0.80) | 0.89, since the WAL sender adds 13% | The rest is not profiled. The second release had 0.85 on another VM, and no alternating run rules out a regression |
| 0.85 after a rollback | Not measured | [0.78](postgresql-speed.md#the-fence) with triggers that do nothing | The triggers stay, because DDL in a handoff [loses its bound](routed-fence.md#options) |
| 0.7 partly cut over | 0.57 (0.55 to 0.61) | The same 0.78 | `check_key` is a second statement |
| 0.8 on a shard | 0.74 (0.69 to 0.77) | 0.90, since the WAL sender adds 12% | The fence's triggers |
| Idle: 0.3 cores, and 4 connections per database | 0.69 cores, 23 connections to the source and 19 to a database of 8 shards, in one run | About 0 | Each process polls, from pools of its own. Most of the shards' statement time precedes execution |
| Longest write of 300 ms in a cutover or rollback, at peak | At 10,000 writes/s: 480 and 620 ms in the first cutover, 310 and 550 in the rollback, 290 and 250 in the second cutover | A few commits | Sessions that have planned nothing for the new side: the application's use 7.7 cores in the first cutover, against 3.4 before it |
| Overload at three times the capacity ends with the load | Not measured. [Earlier](cutover-collapse.md#result), latency was back within 6 s of a burst of 64,000 writes/s | | The target rate is not served |
| A rollback under overload completes | `TestRollbackUnderOverloadLosesNoWrite` passes. Not measured at a high rate | | The same |
| Lag within 5 s, 15 s after a splitter's kill or a server's restart, and no repair for a killed backend | Not measured. `workloads/postgresql-faults.yaml` has the kills, at 2,000 writes/s | | The same, and [cold sessions](one-slot-per-database.md#cold-sessions) |
| A failover with failover slots costs no comparison | `TestFailoverWithASynchronizedSlotCostsNoRepair` passes. Not measured under load | | Bench's local cluster has no standby |
| A 10-minute snapshot breaks no bound | Not measured. A batch's cost [did not grow](sink-batch-cost.md#a-long-snapshot) over 12,000 batches | | The target rate is not served |
| With OpenSearch, lag within 5 s and a search p99 of 200 ms | Not measured | Not counted | Not worked on |
| The five load reproductions pass | Four do. The bulk update's lag exceeded its bound in 2 of 4 runs on a busy machine | | The sink [starts only at the commit](sink-batch-cost.md#a-bulk-transaction) |
