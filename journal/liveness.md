# Lagging followers, slow and cold leaders, and a hot shard's log

Four known faults cost availability and no correctness. The runs are on 8-core AMD EPYC VMs: three hosts with every role, TLS, and one client machine.
*Before* is the commit that preceded these changes, and *after* also has a few unrelated commits. Each figure is one run unless it says otherwise.
The options marked *not built* were rejected by reasoning alone.

## A follower's lag in a bulk load

One follower's network was held to 120 Mbit/s during `bench`'s preload, and the leader was killed after 35 s. A probe sent single writes through a gateway.

| | Load | That follower's lag at the kill | Longest gap between the probe's writes |
|---|---|---|---|
| Before | 68 MB/s | 1.6 GB | No write in the remaining 59 s |
| Batches wait | 25 MB/s | Under the 1 s between samples | 2.9 s |
| Also smaller packets, two runs | 26 MB/s | The same | 1.0 and 1.2 s |

The guess in [scaling.md](scaling.md) was right: the new leader was elected at once, and could commit nothing until the slow follower had its log.

A second cause showed in the rates. The follower took 28 MB/s while it was current, and 16 MB/s once it was behind. Its packets then filled Raft's window of 8 MiB,
and `rpc` compresses nothing above 4 MiB. So a follower that fell behind once became slower, and stayed behind: without any cap, two of the five sampled runs before the change left one about 450 MB behind.
A backlog is now sent in packets of 2 to 3 MiB. The catch-up rate with only that change was not measured.

| Option | Outcome |
|---|---|
| Every write waits for every live follower | Not built: a slow follower would slow the application |
| The importer polls the replicas' status | Not built: it misses `PutBatch`, and other importers |
| A bound in bytes | Not built: one value does not fit both the source and 64 shards. The 0.4 s window existed already |
| A batch waits on the leader, for at most 1 s per 256 KiB | Chosen. A batch of 1 KiB waits at most 4 ms, so nothing has to tell an import from an application |

Progress means a new applied index. With the match index, a follower whose applier hangs would have slowed every import for good.

Without a cap, the preload of 3 million rows took 33.1, 32.8 and 30.4 s before, and 34.5, 31.0 and 32.3 s after, alternately.
Of eight preloads of 2 million rows, seven took 17 to 21 s on either side, and one after the change took 27 s for an unknown reason.

**Single-row writes, stream batches and chunks wait for no follower, and that stays.** This is reasoning from the figures here and in [scaling.md](scaling.md), not a new run.

- A bound can only be kept by holding the writes to the slow follower's rate. One whose disk was held to 10 MiB/s fell behind by 20 MB/s, so the application would have lost about two thirds of its rate.
  One slow disk would then make writes time out for as long as it is slow. Today it costs nothing unless a second replica fails too.
- The bound would not save that second case. The group then commits at the slow follower's rate, which is below the load, with or without a backlog. It would help only if the follower recovers just before the failover.
- A bounded delay, as for batches, does not lower the rate of independent clients. It adds latency and leaves the lag.
- Disk use is bounded: beyond 8 GiB of log the follower gets a snapshot.

What would help is replacing a replica that stays behind. Placement does that only for a dead or draining node, so the operator has to drain it.

## A hot shard's log

`full-load-faults.yaml` with seed 88002 did not repeat the failure: on these VMs its 14 faults ended before the first cutover. `check/hot-shard-outage.yaml` causes the outage directly.

| Three runs each | Rejoins | Rows copied again | Catch-up |
|---|---|---|---|
| Before | 1 in each | About 20,000 | 2.6, 3.3, 3.8 s |
| After | 0 | 0 | 1.8, 2.7, 4.1 s |

So the repair is gone, but at this size and on an unsaturated machine it was cheap. A repair that does start is as slow as it was, and its chunks can still be rejected below the floor.

| Option | Outcome |
|---|---|
| One limit for the node, oldest segment first | Not built: every shard node would always fill `log_limit`, and a hot shard would evict a quiet one's held records |
| New limits once a second, from the free space | Not built: with six hours of retention no space is free, and a hot shard fills its share in about a second |
| A log exceeds its share only for held records, and evicts other logs' records that are not held | Chosen. Disk use without an outage is unchanged |

## A cold leader

At 40,000 writes/s the source's leader was killed, and restarted after 5 s with an empty page cache.

| | After the restart |
|---|---|
| Before | Leadership returned after 19 s. Writes timed out for the remaining 25 s of the load |
| After | Leadership stayed until the load ended. Longest write 0.12 s; the failover itself cost 1.0 s |

In the run before, the failover had also stalled writes for over 10 s, with a follower that was still behind from the preload.

A follower's row cache warms as it applies writes. Its block and page caches do not, because it gets the old rows as hints. So a delay alone does not suffice, and a node's only group does not return under load.
Shards return after 60 s, since their concentration on fewer nodes is a lasting cost. That value is a guess: no run measured it.

## A slow disk on the leader

The followers commit without the leader, but Raft lets it apply only what it has synced. The old rule needed 2 s without any sync, and a throttled disk does sync, in ever larger batches.
The leader now counts the ticks in which it lacks an entry that was committed 100 ms ago. The same count keeps leadership from returning to a node that is still slow.

| 100 operations/s and 10 MiB/s, at 40,000 writes/s | Longest write | p99.9 |
|---|---|---|
| Before | Timeouts for 12 s. An earlier run on nine hosts had 5.5 s | 10 s |
| Handover after 0.75 s | 2.7 s | 1.8 s |
| The old leader also fails its proposals at once, instead of after 0.5 s | 1.9 s | 1.3 s |

One more run before and one after were stopped during the final comparison, and have no report.
Apply lag is deliberately not a trigger: an overloaded leader would pass the overload on, and get it back.

## The write path

The new checks run once per tick. `BenchmarkWrites` with 64 groups at 120,000 writes/s, ten runs each, alternately: the median CPU per write was 33.4 µs before (29.6 to 34.6) and 33.5 µs after (26.4 to 35.9).
