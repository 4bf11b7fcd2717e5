# A split of 1.2 billion rows

## Problem
The largest run had 100 million rows, and everything beyond was a projection. The VMs at hand have 25 GB of free disk, and the source needs about 100 GB even with narrow rows.
`bench` would have needed 19 GB for its model and 10 GB for its hints, hours for the preload, and a terabyte through the clients for the final comparison.
[docs/capacity.md](../docs/capacity.md) has the results. Every figure is from one run.

## A source without a disk
| Option | Outcome |
|---|---|
| A separate fake store behind the interfaces of `change` | Rejected: the writes, the log and the fence would not be the product's |
| A file system that computes sstables | Rejected: the offsets of compressed blocks need one pass over all rows, and a lookup would rebuild a block or a file |
| The base layer's iterator computes the rows | Chosen. `rowIterator` is an alias of Pebble's iterator in a normal build, so that pays nothing. The tagged build also writes the key sample and the last row, and keeps tombstones |

With 4 million narrow rows on one machine, three verifies cost the source's nodes 9.6, 7.0 and 6.9 CPU-seconds with stored rows, and 16.6, 14.2 and 14.0 with computed ones.
A quarter of the computation is the search for the account. It was left so, because stored rows would cost disk reads instead.

## Scaling the checker
| Part | Before | Now |
|---|---|---|
| Model | 16 B per key | A bitmap with ranks, and rows only for keys with an operation |
| Versions of the other rows | One per key | A sum of hashes per 4,096 keys, on which the copies must agree. It names a block instead of a key |
| The generator's hints | 8 B per key | A map of the written keys |
| Final comparison | Every row crosses the network to a client machine | Each host checks its own replicas, and sends 1 to 3 B per row |
| Searches | Two passes over all keys, with shared counters | One pass, beside the comparison |

Digests of whole blocks on each host would have sent less. They were rejected because naming a lost key would need a second pass.
The check took 66 s for 100 million rows, on a noisy source host, 146 s for 300 million, and 497 s for 1.2 billion. Each source host has to read all rows, which sets that time.

## The hosts
22 workers cannot hold three replicas of 85 B in the shards and 138 B in the index, which is 800 GB. A VM's disk does not grow with its cores, so the runs have 48 to 51 workers of 4 cores.
Steal time of up to 2.4 cores on the client VMs gave the first run a write p99 of 177 ms before the split. Later runs gave the quietest VMs to the source's leader and the clients.

## The runs
| Rows, commit | Result |
|---|---|
| 100 million, 026dd8b or just before | 928,000 rows/s. The copy ran in bursts of 2.6 million rows/s, and waited for verification at 1.05 million |
| 300 million, 8848e09 | Valid, at 748,000 rows/s. A worker was destroyed and drained 54 s later, and its replicas were restored within 32 s. Thirteen checksum errors in those restores were a race in the donor, which is fixed |
| 1.2 billion, af1004b | **Failed** after 8 minutes: see below |
| 1.2 billion, 1d1cad6 with 845c279 | Ended at 19% of the copy, when a client VM was lost |
| 1.2 billion, the same binary | Copied and checked with no anomaly, but stopped before it was ready: see below |

Wrong guess: that the cap of 16 tasks limited verification. With 47 it ran at 1.15 million rows/s instead of 1.05, on another leader, and the change was reverted.
The limit is the source's leader. With 5.9 of 8 cores busy it had more than 9 runnable threads in about nine samples of ten, so admission's pause for an idle core was nearly always on.
It left verify one of its four slots, although the write p99 of 14 to 24 ms was under its target of 31. Without verification the copy ran at 4.4 million rows/s.

## The failed attempt
A worker was destroyed at 150 million rows, and drained 42 s later. Verification needs every replica, so it stopped holding the copy back, and all rows were copied after 7 minutes. Four things gave way at that rate.

| Evidence | Cause | Change |
|---|---|---|
| Three shard restores had not ended after 290 s | They shared one donor, which sent about 11 MB/s against 18 MB/s of new chunks | [Backpressure](copy-backpressure.md), after these runs |
| Some search nodes kept up to 6 GB of replaced segments and reached 2,390 MiB. Two workers filled their disks | Comparisons ignored their cancellation, and kept their views while they waited behind merges. This was inferred from the code, and from the space returning when the merges ended | A scan ends with its call |
| The shards' base layer had up to 59 sublevels, and 7 GB of compaction debt for 6 GB of rows | Flushed deletions spanned all keys, so chunks could not go to the last level | No base row is deleted during a copy. The next run had a read amplification of 1 |
| Searches took 1.1 s on average on one node, against 18 ms on another | With 32 partitions a chunk has 12,000 rows. Beyond 1,024 segments each replica rewrites about 80% of all rows, and that node fell behind | None |

## The last attempt
The worker was destroyed at 5% of the copy and drained at once, on purpose, because the restores' convergence was not fixed yet. So this run does not show that the failure above is gone.

| Time from the start | Event |
|---|---|
| 0 to 5 minutes | Verification ran at about 900,000 rows/s |
| 10 to 20 minutes | It ran at 400,000 to 600,000. The leader's process rose from 3.8 to 4.6 cores. The first guess was steal time, but that stayed under 0.3 of a core. Its live layer, which reached 5.5 GB, is the next guess; no profile was taken |
| 21 minutes | A second worker's VM was lost, which went unnoticed for 4 minutes. The copy ran free and ended at 23 minutes. After the drain, index replicas of 4.9 GB were restored in 24 and 30 s, and shards of 1.5 GB in 37 to 44 s |
| 30 minutes | With 820 million rows verified, the machine time for a further 13 minutes was not available. `bench` was cut off from the splitters, so that its step failed, the load ended and the checks ran |
| After that | Verification ran at over 2 million rows/s without load. It then stood still for 3 minutes while the final comparison's exports ran, and was at 85% when the workers were released |

## Left open after those attempts
- Whether a source host of its own needs the pause for an idle core.
- Search p99. The workers lost 0.3 of a core to other VMs on average and up to 1, and a search for all accounts waits for the slowest of 32 partitions. With 300 million rows, the p99 inside ten search nodes was under 51 ms.
- Exports can starve verification, probably because a slot goes to the oldest work, and a worker's store has one slot.
- `bench` has no way to end a step early and still check the run, and the loss of one client machine discards the whole history.

## The whole cycle
The question, which one machine cannot answer because it has neither the disk nor separate hosts: does a split of 1.2 billion rows
become ready within 30 minutes under 40,000 writes/s, now that the source's leader [has all its slots](core-budget.md), and does it then
complete a cutover, a rollback, a second verify and a second cutover, with a worker destroyed during the copy and replaced without an operator?
A rehearsal with 120 million rows comes first. It must show which host sets the rate, and that the replacement lets verification end.

### Rehearsals
Both had 120 million rows, `replace_after: 1m`, and a worker that was destroyed during the copy. Both completed the cycle with no anomaly, and neither is valid, because the VMs had up to 4 cores of steal time.

| | First | Second |
|---|---|---|
| Build | 95967b1b, without cgo by mistake | With the first four changes below |
| Workers of 4 cores | 18, as they came | 33, the quietest of 39 |
| Start to ready | 280 s | 142 s |
| Cutover, rollback, cutover | 0.25, 1.05, 0.23 s | 0.84, 0.56, 0.29 s |
| Verify after the rollback | 263 s, during which six splitters were restarted for their stacks | 73 s, and 108 s in a repetition |
| Write p99 before the split, and until ready | 165, 795 ms | 627, 1,401 ms |
| Longest write | 1.8 s | 3.4 s |
| Search p99 for one account, and for all | 232, 2,621 ms | 120, 791 ms |

| Evidence | Change | Gain by itself |
|---|---|---|
| The dead splitter stayed in the routes and ran the fewest tasks, so it got all new ones every 3 s. Each failure ended a worker that completes pending ranges | It gets none until it answers a probe | The tail of the verification went from about 400,000 rows/s to over 3 million, on other hosts |
| One shard node had 3.5 GB for 2.0 GB of rows, and 1.6 GB of output from one unfinished compaction. A flush of deletions spans all groups, and a merge of small files takes it to the last level. At full size that would fill the disks | No base sstable spans two groups | A test shows that the other groups' files stay. The transient space is at most one shard |
| In five stack dumps of five, a task waited for 13 shards, which is one host. One such host had 2.5 cores of steal time, and took five times as long per row in its single slot | A store on 4 cores has two slots | Not measured by itself |
| No source replica used more than two of its four slots on average | Up to 32 tasks, on a cluster with that many splitters | Alternating every 20 s: 1.5 million rows/s against 1.06 million. Write p50 during those verifies was 49 and 78 ms, against 34 ms just before |

**Wrong guess: that the leader's decoding of rows for verify is its main cost.** In a profile of 90 s verify had 13% of the leader's CPU, over half of it the benchmark's computing of rows, and the lookups for writes and reads had 35%.
So verify by checksums was not built: the leader's files differ from its followers' anyway. The verify after a rollback still reads everything, as [the manual](../docs/copy-and-verify.md#verify) promises.

### The full run
It had 57 workers and the first four changes above, and all settings but `replace_after: 1m` had their defaults. `check` asked for 26.5 GiB on a worker with 23.9 free, and was overruled.
**It missed the 30 minutes, and did not serve all writes.** The source's VMs had under 1% of steal time when they were chosen, and later each lost 3 to 5 cores in turn.

| Minutes from the start | Event |
|---|---|
| 0 to 5 | 82 million rows were verified in 3 minutes. The leader then lost 4.9 cores to steal time, and the leadership moved twice |
| 5 to 14 | The leader used 6.8 of 8 cores with hardly any verify, and served as few as 9,000 writes/s. Lookups took 2.2 cores: the hot rows are 60 million here, against 6 million in the rehearsals, so nearly every write misses the row cache. Copy tasks timed out, and their snapshots fell below the sinks' floors |
| 14 to 19 | The source's nodes were restarted one by one, with `memory: 20GiB` and Bloom filters for the live layer's last level. Each follower that took over with the old setting stayed overloaded, at 5,000 to 36,000 writes/s. A busy leader does not hand back |
| 20 | A worker was destroyed at 36% of the copy. Its replicas were replaced after `replace_after`: index replicas of 2.1 GB in 26 s, and shards of 0.7 GB in 29 to 91 s |
| 20 to 52 | About 40,000 writes/s, and 500,000 verified rows/s. The copy ended at 45 minutes |
| 52 | Ready, with no difference. The cutover took 0.48 s, and the rollback 0.43 s |
| 53 to 60 | The second verify reached 11% in 6 minutes, which projects to 50. The machine time did not allow that, so the step was failed on purpose, by pausing the total table's sink and restarting the coordinator. **The second cutover did not run** |
| 60 to 81 | `bench` checked 205 million operations, and 11.0 billion rows on all nine copies: no anomaly. It needed 27 GiB, which was its `GOMEMLIMIT` |

| Figure | Result |
|---|---|
| Writes not served | 9.6 million of 146 million. The last write of over 2 s was in minute 20. 3.4 million had an unknown outcome |
| Write p50 and p99 | 31 and 154 ms before the split; 62 and 532 ms between the copy's end and ready; 16 and 219 ms after the cutover |
| Longest write in a handoff; largest lag | 0.42 s; 10 s |
| Search p50 and p99 | 30 and 257 ms for one account, and 178 ms and 9.1 s for all. 499 were not served. With no bulk work the p99 was still 179 ms and 1.4 s. No profile was taken |
| Rows copied again | 12 million |
| Largest worker node; fullest worker; all workers' disks | 1,829 MiB; 18.2 GB; 844 GB |
| A verify without load, stopped at 10% | 1.2 million rows/s. What limited it is not known |

The filters and the memory together lowered the lookups from 65 to 50 CPU-seconds in 30 s, and the data blocks' part from 28 to 10. They were not measured apart.
The filters help only a table whose rows are mostly in the base layer: a shard, or this generated source. A real source would read a data block for each of these writes.

**Wrong guess: that a tenth of the rows predicts the rate.** The rehearsals predicted 20 minutes, but their hot rows were a tenth too. The next rehearsal needs the full row count for the writes, even if it copies less.

Left open:
- A lookup costs the leader 40 to 55 µs, and only the leader makes them. That, not verify, is what to lower or to move to the followers.
- An overloaded leader's goodput falls to a fraction of its capacity, and stays there for minutes. It was not profiled in that state.
- While verification times out the copy is not held back. It ended up 330 million rows ahead.
- Search p99, and whether a second request to another replica would hide a host's steal time.

## A cycle that ends
The question: how long does the whole cycle take with 1.2 billion rows, at which write rate can it end, and what do the hosts do or wait for in each phase?
One machine has neither the disk nor separate hosts. [where-time-goes.md](where-time-goes.md) has the measurements.

The run had 14ffe96e, 54 workers, `replace_after: 1m`, and `memory: 20GiB` on the source from the start. Nothing was changed while it ran.
The VMs were 61 of 72, chosen by their speed and steal time in 20 s of full load. `check` asked for 28.0 GiB on a worker with 23.9 free, and was overruled; the fullest worker used 18.3 GB.

| Seconds from the start | Event |
|---|---|
| 216 | A worker was destroyed at 27% of the copy. No write took over 139 ms in the next 20 s |
| 898, 925 | Copied, and ready with no difference. No row was copied again |
| 945, 976 | Cutover in 0.28 s, rollback in 0.35 s |
| 1,969 | The second verify passed after 993 s, and the second cutover took 0.38 s |
| 2,583 | `bench` had checked 111 million operations and 10.9 billion stored rows in 536 s, with 21 GiB: no anomaly |

All 80 million writes were served, none with an unknown outcome, and the source kept its leader. Lag was at most 4.2 s. The largest worker node had 1,646 MiB, and the largest source node 13.6 GiB.
**The run is not valid.** Write p99 was 120 ms until ready and 297 ms in the second verify, and read p99 100 and 259 ms, against a bound of 50 ms that both already missed before the split. One burst of writes took up to 2.7 s.

It was ready 3.4 times as fast as the run before. It differs in the memory and the filters from the start, in 32 verify tasks instead of 16, and in a leader with 3% of steal time. These were not measured apart.

- **Wrong guess: that the cycle could not end at 40,000 writes/s.** The last run's 500,000 rows/s projected 90 minutes, and a lower write rate was planned. That rate was measured after 20 minutes of writes, and this run too fell to 400,000 at times after 25. A slow start probably makes the rest slower.
- **Wrong guess: that a short full load finds the quiet VMs.** One follower had 0.08 cores of steal time in that test and 4.6 in the baseline, 75 s later. The coordinating client had 0.03, and 1.8 on average until ready.
- `check` overestimates the disk by over half: 30.1 GB against 18.3.

## Hedged queries and standby slots
The question: do [hedged queries](hedged-queries.md) lower search p99, and do six slots on the source's followers shorten the time to ready, at full size?
One machine has no replica that is slower than the others, and no source host of its own. The run repeats the one above.

It was tried twice with the built-in store and index of d2900ea6, which differ from 14ffe96e's only by the two changes. A probe added a tenth to the searches.
**Neither attempt became ready under load, and both were much slower than the run above.** A worker was destroyed after 216 s in each.

| | The run above | First attempt | Second attempt, on other source VMs |
|---|---|---|---|
| End | Ready after 925 s | Stopped after 10 minutes at 26%, and not checked | Ended on purpose after 33 minutes at 94% |
| Verified rows/s | 1.3 million | 410,000 | 650,000 for 26 minutes, then about 200,000 |
| The leader's slot time per row | About 1.0 µs | 2.4 µs | 1.4 µs |
| The leader's admission was congested | 1% of the first 4 minutes | 20% | 3% of those 26 minutes |
| The workers' mean steal time | 9% | 17% | 18%, and over 50% on three |
| Windows of 4 s in which a follower used over 3.2 slots; over 4 | 32% or more; none | 17%; 8% | 15%; 7% |
| What set the rate | Several things in turn | A slow leader | Probably each range's slowest worker, since no slots or admission were saturated for long |

In the second attempt the leader handed over after 27 minutes, because its log synced slowly. Its successor then lost up to 4.8 of 8 cores to steal time.
To end the run, `bench` was cut off from the splitters until its step failed. The split was ready about a minute after the load stopped, with no difference.
**From the handover on it was overloaded:** 3.8 million of 84 million writes were not served, 1.7 million had an unknown outcome, and the longest took 23 s. No write had taken 2 s before.
Over the whole run write p99 was 10 s, lag reached 7 s, and search p99 was 414 ms for one account and 8.5 s for all, with 196 searches not served.
`bench` checked 118 million operations and 10.9 billion stored rows: no anomaly. That includes the searches' hits, but not their totals, since the index was incomplete until the load ended.

- **Hedged queries were kept.** [Clients with and without them](hedged-queries.md#measurements) ran side by side.
- **The six slots were reverted.** The followers seldom used more than four, so these runs show no gain. Nor do they exclude that the bursts cost the leader latency. The case that they were built for, a fast leader with quiet workers, did not occur.
- **Wrong guess: that 925 s was the cluster's rate.** It needs quiet VMs. Of the four attempts with this size since the leader has all its slots, the other three projected or took 36 to 52 minutes.
- A loop of MD5 did not find the slow leader: it ranked first of eight. Compression with random memory reads, for 60 s, spread eight further VMs by a factor of 1.5.
