# Positions, versions and the fence on PostgreSQL

## The problem
The protocol needs positions that rise, are the same in a replay, fit 48 bits and survive a lost slot. `State.Head`, a fence and a
snapshot's bounds are in the same units, and are needed while no reader runs. The row API has to return the version that the search index
will later show. One transaction may exceed memory, and the user's table may not get a column.

## Options
Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Commit LSN plus an index | 48 bits cannot hold both for a large transaction. A writer does not learn its commit LSN. |
| Each change's own LSN | Commit order differs, so the reader would wait for every open transaction. |
| A counter in the reader, anchored to an LSN and published through watermarks | A fence, a head and a write's version would all need a live reader. |
| Markers that declare LSN / 16 | A large transaction that commits after a marker overshoots the next one, and `Snapshot.High` is then too low. |
| `xmin` as the row's version | It does not rise per row, and wraps in 15 hours at 40,000 transactions/s. |
| **A sequence that every change advances at commit** | Chosen. |

A deferred trigger takes a sequence value per changed row under a shared *commit lock*. A *marker* takes that lock exclusively and logs the
sequence's value. So the changes between two markers never outnumber the gap between them, and the reader numbers them by counting.
The slot is confirmed only at a marker's commit record, which the server then replays (`SnapBuildXactNeedsSkip` skips only earlier commits).

PostgreSQL releases a transaction's locks after it becomes visible. A visible marker therefore proves that all before it is visible, which gives
`Snapshot.Low`. A marker written after the snapshot gives `High`. A commit that is logged but not visible delays both.

The fence is the trigger's `WHEN` clause, which runs with the statement and takes a shared *drain lock*. `LOCK TABLE IN SHARE MODE` would
drain too, but waits a second for autovacuum.

The costs: an upsert per plain SQL row, and row API transactions that hold the commit lock through their fsync, one after another.
Committing them in ticket order would overlap their writes; that is not built, and the row API does not pass the cycle at 40,000 writes/s.

## Fixed costs per commit
Measured with `bench` at 5,000 writes/s on 8 busy cores, 64 shards on 2 servers, single runs. The figure is the shard servers' CPU before cutover.

| Change | Cores |
|---|---|
| First version: pages every 10 ms | 5.4 |
| Pages every 100 ms, and a status whose write position stops the per-commit keepalives (not measured apart) | 2.9 |
| No WAL sender until a shard is an owner | 1.4 |

The profile showed `recv` under `WalSndLoop`: a sender makes a system call per WAL record of its server, whichever database it belongs to.
A dormant slot is replaced by a copy of a new one, because advancing it would read the same WAL. After cutover the senders are needed:
the shard servers take 10 to 11 cores at 15,000 writes/s.

Replication origins were not used to filter echoes: one session at a time can hold an origin, and the total table applies 64 logs at once.

## Bugs and wrong guesses
| Found by | Cause |
|---|---|
| Fault workload: "too many clients" | Two pools of 4 per shard in every process. The pools are smaller, and `check` computes the need. |
| Overloaded machine: 200,000 rows took 207 s to import | Probably the client's retries, each of which cancelled the running batch. A batch now outlives its caller. |
| Router test: the application's transaction was killed | Installing raised its table lock, and deadlocked. It takes the strongest lock first. |
| Router test: a shard's stream stopped silently | `a, s = s[i], slices.Delete(s, ...)` read the cleared element. pglogrepl replaces a flush position of 0 with the write position, which confirmed the whole future. |
| DDL test: `resume_stream()` was terminated | A restarting reader ended whichever session held the slot. It ends only WAL senders. |
| Review | `GetState` could report a fence that expired during the call, so a joining sink would have missed writes. |
| Review | A restored server's positions can be below the sinks' cursors. Every new slot starts after a gap of 2^34. |
| Review | `ALTER COLUMN TYPE ... USING` with the same type rewrites rows without a log record. It changes both the file node and the column's catalog row. |

Wrong guess: that native replication would fall behind at 64 shards, as it did on 14 cores. On 32 cores with 8 shard servers it kept up
with everything that the source accepted, and copied faster (docs/postgresql.md).

## Where the copy's CPU time goes
`scripts/compare-postgresql.sh` with 2 million rows and 10,000 writes/s, on one 8-core AMD EPYC VM with 2 shard servers. The machine is saturated.
In one run of 23 s, `perf` gave the shards' servers 67 core-seconds, the source 36, the splitters 35 and the search nodes 12. Of those, 40 were the first touch
of fresh memory. The first 4 s went to creating tables and about 500 sessions. The stream alone took 1.2 cores on the shards: 640 commits/s of 15 rows each.

| Rows/s, in run order | First series | Second series |
|---|---|---|
| Pages every 100 ms | 81k, 79k, 86k | 83k, 94k, 124k |
| Every 300 ms (first series: always; second: while most shards are incomplete) | 93k, 108k, 95k | 114k, 103k, 76k |
| 300 ms and ranges of 32 MiB | 92k, 94k, 78k | |
| Logical replication, serving 7.4k to 9.2k writes/s | 68k, 84k, 77k | 108k, 116k, 107k |

The longer interval won five of six pairs, with medians of 85k and 99k, and is kept for the copy only, because a handoff needs the new owner to be nearly caught up.
Smaller ranges lost all three. Twice the native rate is missed: the median of logical replication is 96k.
