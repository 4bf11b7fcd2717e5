# Where the time goes

One run of [workloads/scale-full.yaml](../workloads/scale-full.yaml) with 14ffe96e: 1.2 billion narrow, generated rows under 40,000 writes/s.
It had three source hosts of 8 vCPUs and 54 workers of 4, one of which was destroyed during the copy. [Capacity](../docs/capacity.md) has the method and what is not real.
The run ended with no anomaly and served every request, but [missed the latency bounds](full-size.md#a-cycle-that-ends). The VMs share their processors, and equal runs differ by a factor of two or more: [two repetitions](full-size.md#hedged-queries-and-standby-slots) ran at a third and at half of this rate.

## The table

| | Copy, with verification behind it | Cutover, rollback, cutover | Verify after the rollback |
|---|---|---|---|
| **Duration** | **925 s**, of which the copy took 898 | 0.28, 0.35, 0.38 s | **993 s** |
| [Limit](#the-limit), and the ratio to it | 360 s: 2.6 | Not counted | 380 s: 2.6 |
| What sets the limit | A source follower's CPU | | The source leader's CPU |
| Half of the hosts, 90% and the last had finished, ±2 s | Copy: 899, 899, 899 s. Verification: 923, 923, 925 s | Shorter than a sample | 993, 993, 995 s |
| Write p50 and p99. Before the split: 19, 155 ms | 18, 120 ms | 14 to 16, 77 to 180 ms | 19, 297 ms |
| Read p50 and p99. Before the split: 14, 131 ms | 14, 100 ms | 10 to 14, 60 to 147 ms | 15, 259 ms |
| Search p50 and p99 for one account; for all | During the copy: 22, 203 ms; 145, 2,490 ms | Too few | 25, 153 ms; 155, 1,688 ms |
| Source leader: computing, sending, disk, steal time, idle | 58, 16, 0.4, 3, 23% | | 63, 16, 0.4, 4, 17% |
| Source followers: the same | 45, 5, 0.8, 8, 41% | | 35, 3, 1, 5, 56% |
| Workers: the same | 33, 10, 1, 9, 47% | | 29, 8, 0.6, 10, 53% |
| Time in which a runnable thread had no core: leader, followers, workers | 47, 16, 28% | | 53, 8, 22% |
| [Waiting](#the-waits) for the leader's admission | 29% of the time, at 1.1 million rows/s | | **70%**, at 1.0 million |
| Waiting for a source replica's four slots | **32%**, at 1.6 million; always a follower | | 5%, at 2.7 million |
| Waiting for one worker's two slots | 3%, at 0.2 million | | 5%, at 2.6 million |
| None of these was saturated | 37%, at 1.3 million | | 20%, at 1.4 million |
| Why the last hosts were last | They waited for the others | | The same |

From the start to the end of the second cutover took 1,970 s, against a limit of 790 s. Both include the workload's 50 s of waits.

**There is no tail.** Every range goes to all shards and is read on all 291 replicas, so all hosts finish with the last range. A slow host delays every range instead.
The destroyed worker left no tail either. Its six replicas were replaced after 62 s, and restored in 23 to 34 s. The other replicas were read meanwhile, and the count of verified rows had caught up a minute later.

## How it was measured
[run-host.sh](../scripts/run-host.sh) sampled each host, the nodes' `/metrics` were read every 2 s, and the source's nodes and three workers wrote CPU profiles throughout.
A host had finished when its count of ingested or compared rows last rose; the index has no such counter.
The shares are of all cores' time. Sending is the two processes that relay a VM's traffic, so the nodes' own socket calls count as computing. Disk is `iowait`.

### The limit
It is the time that the busiest resource needs for the work that this run did, if it never waits, and the load keeps the cores that it used. So it takes today's cost per row as given.

| Resource | Until ready | Verify after the rollback |
|---|---|---|
| A follower's CPU | 860 CPU-seconds of scans and 1,350 of comparisons on 6.2 free cores: **360 s** | 1,330 on 6.2: 220 s |
| The leader's CPU | 970 of comparisons on 3.15 free cores: 310 s | 1,060 on 2.8: **380 s** |
| A worker's CPU, less an estimate for the load | 170 s at the median, and 240 s for the busiest | Up to 170 s |
| A worker's disk | Up to 33 GB written: 70 s at the median of 470 MB/s, and 270 s at the slowest of 125 | 9 GB written, 8 read |
| A follower's network | 62 GB at 650 MB/s: 95 s | 15 GB |

The bandwidths were measured after the run: `dd` of 2 GiB with `oflag=direct` on 22 VMs, and eight TCP connections from one follower.
Computing the generated rows is about 60% of a follower's scans and comparisons, and 75% of the leader's. A real source would read its disk instead.

### The waits
Each window of 4 s counts for the first of these that holds: the leader's admission was congested for over a tenth of it; a source replica used over 3.2 slots; a worker's stores used over 1.2.
The rates are the rows that the leader compared. What the tasks waited for in the remaining windows was not measured. The guess is each range's slowest replica, since some worker lost about 2 of its 4 cores to steal time in the average window.

## What stands in the way of twice the limit
That would be 720 s and 760 s. Only the second change was tried.

| Obstacle | Measurement | Possible change |
|---|---|---|
| **The writes cost the leader more as its live layer grows,** and admission takes that from verify | Two profiles of 60 s in the second verify, with a live layer of 3.8 and 7.8 GB. Lookups rose from 59 to 85 CPU-seconds and compaction from 15 to 56. Congestion rose from 9 to 21% of the time, and verify fell from 2.3 million rows/s to 0.4 million. Over all windows of 20 s, congestion and rate have a correlation of −0.86 | Fewer sorted runs per lookup, of which there were 10 to 14. Lookups on the followers, which were half idle. Or the leader's comparison at its own rate, since today it holds up the other 290 |
| The followers have four slots for both scans and comparisons | They were saturated for a third of the time until ready, while 41% of their cores were idle | Six slots on a replica that serves no requests [showed no gain](full-size.md#hedged-queries-and-standby-slots) on slower VMs, where the leader or the workers set the rate, and were reverted |
| The leader relays its own traffic | 1.2 of its 8 cores, against 1.05 for verify | None: it is these VMs' network |

At the 2.2 million rows/s of its first two minutes, the second verify would have taken 550 s.

## The slowest requests
- **Steal time moves write p99 more than the copy does.** Their p99 was 155 ms before the split, while one client VM lost 2.2 cores and one follower 4.6. It was 28 ms in the 20 s after ready, when none of those hosts lost over 0.3.
  The 297 ms of the second verify came with a leader that was 79% busy.
- **The bound of 2 s was missed only after the last cutover,** for three seconds, by writes of up to 2.7 s. One worker lost 3.2 of its 4 cores then, and led a shard. The balancer, which does not consider latency, changed 23 preferred leaders in the same 8 s, one of them three times. The samples cannot separate the two.
- **A search stayed with a slow replica.** A partition's query took 17 ms on average on the fastest node, 32 ms on the median one, and 120 ms on the slowest, with a correlation of 0.72 to steal time.
  The two slowest nodes served 23 and 25 queries a second, and the median one 16, because a client left a replica only when that declined a query. A search for all accounts waits for the slowest of 32 partitions.
  [Hedged queries](hedged-queries.md) have since lowered p99 by a sixth to a half, except while all of a partition's replicas are slow. Each partition also had over 1,000 segments, and reading their blocks was half of a query's CPU.
