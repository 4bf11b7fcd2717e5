# The storage cost of a write

## Problem
A write of the reference workload cost about 8.2 kB of disk writes and 300 µs of CPU over all nodes. The targets are 4 kB and 170 µs.
This entry is about the row store's part. **Storage alone meets neither:** disk writes fell to 5.7 kB, and the change in CPU is within the noise.

## Method
| Name | What it is |
|---|---|
| Full rate | `tablesplit bench` on 32 AMD EPYC vCPUs: the reference with 2.5 million rows, and the steps copy, verify, wait 12 s, cutover, wait 12 s. Three runs of each commit, alternately |
| Quarter scale | The same on 8 vCPUs: 2 million rows, 12,000 writes/s, 100 clients, 16 shards, `memory: 640MiB`, waits of 30 s, with profiles. One run each |
| One replica | `go test ./internal/rowstore -run xxx -bench SteadyState -benchtime 1x` on 8 vCPUs, three variants at a time. A round is 3 million writes, without hints |

Disk bytes are the block device's. CPU times differ by 10 to 20% between equal runs, and bytes by about 3%.

## Roofline
42.5% of the writes carry a whole row, since 30% of the updates replace theirs. 52.5% are patches of two columns, and 5% deletes. A row compresses to 430 B.
With the key and the request id a write has about 220 B of information, so six replicas need **1.3 kB**, before any index or garbage collection.

Per write over all replicas, at quarter scale before the cutover. A µs is 2,600 cycles.

| Stage | Least bytes | Bytes: before, after | System calls | Least µs | µs: before, after |
|---|---|---|---|---|---|
| Raft logs of the write side | 660 | 1,599, 851 | 0.15: a write and a sync per round | 3.5 | 7.3, 8.2 |
| Raft logs of the sink | 660 | 1,290, 655 | 0.03 | 0.6 | 2.6, 1.3 |
| The page that each sync writes again | 0 | 350, 365 | | | |
| Change logs | 0, if they were the Raft logs | 1,287, 1,284 | 0.02 | 2 | 6.6, 5.0 |
| Flushes and compactions | 0, if the logs were the store | About 3,600, 2,000 | 0.1 | 5 | 25.9, 15.6 |
| Memtable inserts | | | | 4 | 9.3, 7.5 |
| Apply | | | | 6 | 22.3, 20.3 |
| Lookups, 0.3 per write with the reads | | | 0.5 | 3 | 18.8, 18.6 |
| Row store | 1,320 | 8,100, 5,200 | | 24 | 93, 76 |
| All nodes, with the index | | 9,138, 6,215 | 5.8 reads and writes | | 265, 234 |

Pebble's bytes are the remainder of the device's. The system calls of the single stages and the least times are estimates: 46 µs per sync, 1 GB/s for compression,
and 100 ns for each of about ten cache misses in Apply and seven in an insert. The profile is flat and bound by memory latency. Even free storage would leave about 160 µs.

## What each change gains
| Change | Measured | Result |
|---|---|---|
| Deltas in Pebble and to the sinks | Quarter scale | 9,138 to 6,814 B before the cutover, and 10,630 to 8,292 after it. Flushes and compactions 26 to 16 µs, and lookups 19 to 23 µs. With random keys: 13,430 to 9,471 B, and 409 to 368 µs |
| Hints without the old value unless the write is a patch, and compressed Raft entries | Quarter scale, together | The write side's logs 1,590 to 851 B, and 2,825 to 1,328 B with random keys |
| Lookups in key order on one iterator, with the last level's filters | Loads with random keys | 2 million reference rows: 69,000 to 112,000 rows/s. 8 million narrow rows, with 8 KiB blocks too: 63,000 to 167,000 rows/s |
| Hints in batches | Quarter scale; one replica | Lookups 23.5 to 18.6 µs. A batch of 8 costs 21 to 39 µs per row, and single lookups 25 to 54 µs. At 1.5 ms it raised write p99 from 6.5 to 9.5 ms in one run, so the interval is 1 ms |
| Level 0 compacts at 8 sublevels instead of 4 | One replica, with values separated from 128 B too | 793 to 738 B, as the mean of six rounds, at equal CPU |
| Values are rewritten at 300 blob files per range instead of 100 | `BenchmarkValuePlacement`, random keys | 1,330 to 1,130 B per row, with equal scans. No limit saved 25% on one replica, but leaves the locality of a scan unbounded |
| Blocks of 8 KiB instead of 16 in the live layer | One replica | 2 to 14% less CPU per write, and half the bytes per miss. A scan in the page cache takes 1.56 µs per row instead of 1.32. 4 KiB gained nothing more |
| Blocks of 16 KiB instead of 32 in chunks | Not alone | Loading such a block was a quarter of the lookups after a cutover |
| The copy's scan fetches values file by file | One replica | Random keys: 1.8 to 2.7 µs per row before, 1.1 to 1.7 after. Sequential keys: no change |

At full rate, with the first four changes (`6304d17` against `a638525`):

| Commit | `disk_bytes_per_write` | `cpu_microseconds_per_write` | Write p99 before the split, ms | Valid |
|---|---|---|---|---|
| Before | 8,369, 8,018, 8,201 | 332, 304, 271 | 9.4, 8.3, 7.5 | The third |
| After | 5,652, 5,643, 5,785 | 296, 300, 272 | 8.8, 8.6, 8.1 | The third |

The invalid runs missed the p99 guard while the host withheld 50 to 400 s of CPU. None had an anomaly.

## Thirty minutes
One run before the cutover on 8 vCPUs, with 1.2 million rows, 6,000 writes/s, 16 shards, `memory: 416MiB` and `log_limit: 128MiB`. The low rate and the small memtables make each write cost more than above.

| Three minutes up to minute | 3 | 6 | 9 | 12 | 15 | 18 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|
| CPU per write, µs | 430 | 467 | 468 | 472 | 467 | 464 | 482 | 496 | 465 | 447 |
| Disk writes per write, kB | 7.8 | 8.4 | 8.8 | 9.9 | 9.2 | 10.4 | 10.6 | 12.5 | 9.9 | 9.7 |
| A source node's files, MiB | 933 | 1,134 | 1,343 | 1,548 | 1,734 | 1,286 | 1,491 | 1,690 | 1,905 | 2,058 |

CPU holds within 20%. **Disk writes do not:** they end 24% higher, and peak 60% higher. The inserts more than double the table meanwhile, so its size per row hardly grows.

## Random keys at full rate
At quarter scale every write was served through the split, also before these changes. At full rate that was shown only [after the block cache got more shards](#beside-the-first-release). In one run of `workloads/shapes/random-keys.yaml` at `ca79e08`,
the table loaded at 102,000 rows/s, and the copy had not ended when a timeout stopped it after 235 s. The host withheld 16% of the CPU. The cause, and whether the writes were served, were not recorded.

### The block cache's locks
Six single runs looked for the cause, with 1 million rows, `steps: [copy, verify]` and `timeout 70`, on 32 cores that other tests shared. `memory: 512MiB` stands in for a larger table.

| Build | Memory | Load average | Copy | Notes |
|---|---|---|---|---|
| Before the change | 2 GiB | 110 to 160 | 26.5 s and 21.6 s | In the second, writes were behind before the split, and the scans began after about 12 s |
| Before the change | 2 GiB | 78 | 4.3 s | Valid, at 114,000 rows/s to ready |
| Before the change | 512 MiB | 56 | 90% after 40 s | The leader's p99 stayed near 0.4 s, and it served about 34,000 writes/s, later fewer |
| The same with a block profile and the two trials below | 512 MiB | Not recorded; up to 15% steal | 28.3 s | The same backlog |
| 16ef26f | 512 MiB | Not recorded | 5.7 s | Valid, at 84,000 rows/s to ready |

Both first guesses were wrong. In the valid run a scan took about 2 µs of slot time per row, and the slow runs at 512 MiB read almost nothing from the disk.
Admission did hold the copy near its least rates, but rightly: the leader's hint queue was full and refused writes.
Its 16 workers used only 1.3 to 1.9 cores, because **over 90% of the time that they were blocked in a batch was on the locks of Pebble's block cache**.
128 workers for 5 s at a time made the latency worse, and 24 processors did not end the backlog either.

`pebble.NewCache` makes 4 shards per processor, but only 4 in all if each would be under 4 MiB. At 512 MiB the cache had shrunk from 73 to 63 MiB since 16ef26f, just under that limit for 4 processors.
At 2 GiB it has 317 MiB. That gave 16 shards to a source node that opens it at 4 processors, and 4 shards from 20 processors on. These counts are computed, and were not read from the nodes.
`newBlockCache` now makes at least 32, or as many of 4 MiB as fit. Smaller shards might not hold a filter block.

Pebble alone, with 16 goroutines that get random rows of 700 B among 400,000, a cache of 63 MiB and 8 processors, three times alternately:

| Shards | Thousand lookups/s |
|---|---|
| 4 | 174, 185, 167 |
| 15 | 351, 365, 310 |
| 32 | 471, 432, 416 |

**The slow copy of 3 million rows at 2 GiB was not profiled.** That it has the same cause is an inference, and there the shards only double.
A lookup also takes more of these locks than at 16ef26f, for the delta and for twice the sublevels in level 0. Restoring `L0CompactionThreshold` to 8 is the next thing to try.

### Beside the first release
`16ef26f` and `d98086f`, which adds the cache shards, ran alternately on a VM with 32 AMD EPYC vCPUs that ran nothing else, on a shared host. They had 3 million rows, `steps: [copy, verify]`,
the default memory, no warm-up and `timeout 115`. The workload is `shapes/random-keys.yaml` with `rows: 3000000` and `steps: [copy, verify]`. The runs are in order, and each p99 is given before the split, then from start to ready.

| Commit | Valid | Anomalies | Rows/s to ready | Copy, s | Verify, s | Write p99, ms | Read p99, ms | Longest write, ms | Writes/s | CPU s per million rows | Steal time, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `16ef26f` | Timed out | Not checked | | 57.8 | | | | | | | 637 |
| `d98086f` | No | 0 | 94,229 | 22.2 | 9.7 | 11.1, 85.5 | 7.6, 42.8 | 168 | 39,990 | 184 | 184 |
| `16ef26f` | Yes | 0 | 162,039 | 12.0 | 6.5 | 8.4, 17.3 | 6.5, 11.4 | 33 | 39,995 | 110 | 35 |
| `d98086f` | Yes | 0 | 184,228 | 12.0 | 4.3 | 10.0, 13.5 | 7.1, 9.1 | 34 | 39,990 | 100 | 0.5 |
| `16ef26f` | Yes | 0 | 181,985 | 9.9 | 6.6 | 7.9, 11.7 | 6.3, 8.4 | 26 | 39,993 | 104 | 1.0 |
| `d98086f` | Yes | 0 | 176,088 | 13.7 | 3.4 | 10.3, 13.4 | 7.2, 8.4 | 28 | 39,991 | 108 | 1.7 |

The first run timed out at 71% of the verification. Its progress lines counted 1,558,507 writes at 39% of the copy, 2,529,498 at 86%, and 3,136,039 at the end: about 79,000 per line, at intervals of 2 s or more.
The second run had two violations, both of the p99 guard, which allowed 22.3 ms for writes and 17.6 ms for reads.

**The copy of over 230 s did not recur, and no gain over the first release is shown.** In the three runs with under 2 s of steal time, `d98086f` copied more slowly (12.0 and 13.7 s against 9.9),
verified faster (4.3 and 3.4 s against 6.6), and had a write p99 about 2 ms higher before the split. Both commits were much slower with high steal time.
The parent of `d98086f` was not run, so these runs do not separate the gain of the cache shards from that of an idle machine.

## Files of the base layer
Each chunk of each shard is a file, and Pebble merges none in its last level. A node now merges neighbors once it has over 2,048. With 20 million narrow rows and all 64 shards on one node,
the count peaked at 2,204 and ended at 440. It fell by 1,900 within 10 s, and again while it was below the limit, so deletions of base rows had made Pebble rewrite the whole layer.
A split of a billion rows showed the same: 18 to 42 sorted runs in the base layer, and more compaction debt than data. A node therefore deletes no base row while chunks arrive. That last change was not measured.

## Deltas
| Question | Chosen | Alternatives, not built |
|---|---|---|
| Where a delta is | A key space of its own, with Pebble's merge operator | On the row's key, a compaction would fold it in and write the whole row again. A key per column needs a range scan per lookup |
| How a sink gets it | The record has the set of changed columns, and the sender extracts them | A patch relative to the last whole row needs no merge, but every replica must then choose the same whole rows, which a rebuild does not |
| Proof of the previous version | The key is in a copied range, which the sink checks when it applies the batch | Accepting deltas ahead of the chunk is right in a first copy, and wrong after a gap |

A repair skips a row that has changed since it was read, which was right while every change was a whole row. The first version sent one update in 64 whole to make up for that.
Now the repair puts its row below the later delta.

## A row written once
Commit `bebdb72` has a prototype in which the log is the value store and Pebble holds pointers. It collects the oldest file at 40% garbage. Figures are per whole row and replica,
in rounds 2 to 4 of `BenchmarkValuePlacement`, and for a scan of 300,000 rows.

| Keys | Values in | Disk bytes | CPU, µs | Warm scan, µs | Cold scan, µs |
|---|---|---|---|---|---|
| Sequential | Log and Pebble | 1,008 to 1,121 | 10.9 to 12.7 | 3.3 | 14.4 |
| | The log only | 616 to 928 | 10.4 to 14.7 | 7.2 | 23.7 |
| Random | Log and Pebble | 1,162 to 1,824 | 16.4 to 27.8 | 1.9; 6.9 in another run | 4.4; 26 in another run |
| | The log only | 617 to 746 | 12.8 to 19.2 | 8.0 | 37.3 |

That would save about 900 B of the reference's 5,700, and no CPU, because collection looks up every row. It was rejected for the scan. A blob file is sorted, so a scan reads each block once.
The log is in the order of the writes, so a scan reads one block of 21 rows for each row. The user's table is larger than memory, and the copy and each verify scan all of it.

## Tried and rejected
- **Dropping a Raft log segment from the page cache before its reuse** (`65eb4c6`). `/proc/PID/io` charged 2 MB per commit, because zeroing a segment leaves large folios.
  The device wrote no more for that, so the change corrected only the counter, and cost 4 µs per write.
- **`O_DIRECT` for the Raft log.** A write and a sync took 44 to 58 µs of CPU instead of 64 to 109 in a C loop. That is 1 to 3 µs per write, and a follower's catch-up would read the disk on the Raft loop.
- **Huffman coding after MinLZ.** On synthetic blocks it saved 17% at 680 MB/s. For the change log that is 220 B for 2 µs, and CPU is what limits the split.
- **A goroutine per batch of hints** spent 2 to 3 µs per write on growing its stack.
- **Two calls of `Get`** cost as much as one iterator for a row and its delta, and are not atomic.
- **A base level of a quarter of the size** wrote no less.

Not built: deltas in the change log, which a reader that falls behind would have to expand by a lookup per record, at versions that may be gone; and followers that drop the records which
the reader has passed. The latter would save up to 850 B, but the retained log would have one copy.

## Settings measured alone
| Setting | With | Without | Decision |
|---|---|---|---|
| The unexported Pebble field in `setBlobBuffers`: 8 concurrent comparisons, five times each, alternately | 155 to 192 ns per row | 269 to 307 ns | Kept, and scans use it too |

The allocator, with 40,000 rows of 32 KB and `memory: 1GiB` on 8 vCPUs, two runs each:

| `mallopt` thresholds | `malloc_trim` | Peak RSS of source; shard, MiB | CPU per write, ms |
|---|---|---|---|
| No | No | 905, 896; 958, 967 | 5.3, 5.3 |
| Yes | No | 851, 827; 939, 915 | 4.3, 4.8 |
| No | Yes | 911, 906; 911, 905 | 4.5, 4.6 |
| Yes | Yes | 807, 837; 906, 903 | 4.4, 4.6 |

Both are kept. The thresholds save 60 MiB on the source, the trim holds the shards at its 88% of the budget, and neither costs CPU. Arenas grow with the core count: see [memory-budget.md](memory-budget.md).
