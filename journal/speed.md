# Speed of the whole split

All runs are on a VM with 32 AMD EPYC vCPUs and one virtual disk, with every node and the load generator on it.
Unless stated they are single runs, often beside other work, so they rank causes and prove no small gain.

## Roofline

| Resource | The machine | Needed for 500,000 rows/s beside 40,000 writes/s |
|---|---|---|
| Disk bandwidth | 1.1 GB/s sustained through the page cache; 3.5 GB/s with warm pages | 375 B compressed x 3 replicas + 114 B x 3 for the index = 0.73 GB/s while copying, and 0.2 GB/s for the writes |
| Disk flushes | 0.2 ms each on overwritten blocks, 0.6 to 1.4 ms on new ones; all files share one queue | Per range, 72 sinks x 3 replicas x about 3 flushes = 650. At 160 MiB per range that is 1,450/s; at 8 MiB it is 29,000/s |
| CPU per copied row | | Scan 2 µs, sstable 2.7, index segment 1.8, three chunk files 4, verify of nine copies about 14: about 25 µs, or 12.5 cores |
| CPU per write | | Measured at 40,000 writes/s with no copy: source 6.4 cores, shards 4, index 2.7, splitters 0.4, generator 3.5 to 5. That is 17 to 18.5 cores, or about 440 µs per write |

The copy alone would fit. The writes are the problem: at 440 µs each the machine is full at about 70,000/s, and 120,000/s allows 266 µs.
With 12.5 more cores busy, run queues grow and write p99 leaves its bound, so the pacer holds the copy at one to three tasks.

The source's leader is the tightest process. Of its 3.8 cores in one profile, 26% went to socket system calls (300 connections, about one request each),
21% to the Go scheduler, and 9% to Pebble lookups; with 8 million rows the lookups rose to 30%, at 50 to 100 µs per row cache miss.

## What was tried, in order

| Problem and evidence | Change | Result |
|---|---|---|
| The copy collapsed: write p99 of 10 to 55 s, and up to 2,372 threads blocked on the disk. Ranges were cut small so that 24 tasks had work, and each cost 650 flushes | Ranges of up to 160 MiB and at least 4 per table; 2 commits per task instead of 8; at most 4 tasks per splitter; attachments written back in 256 KiB pieces. These were made together | 2 million rows: write p99 in the copy 10 s to 133 ms, and the copy 8.0 s to 12.0 s |
| The pacer took its baseline as the streams started, got 197 ms, and so allowed 24 tasks | A baseline above 25 ms falls to any lower sample. A plain cap at 25 ms came first and was dropped: it pins a store whose own p99 is higher at one task | Not measured alone |
| 38% of the source leader's CPU was the Go scheduler, with 32 threads in each of 19 processes | A node gets 3 times its even share of the cores, and a source node 6 times | With `GOMAXPROCS=8` for all: source 9.2 to 6.4 cores, generator 4.7 to 3.5, p99 before the split 18 to 11 ms. The second run had fewer rows and huge pages too |
| Memtable inserts cost 12 µs, which looked like TLB misses | `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | Wrong guess: the source used 6.0 to 6.4 cores with and without it. Not kept |
| The second verify never ended, and its progress swung between 95% and 98%. The open-ended range came last, held the hottest rows, overflowed the fingerprint budget, and was split and read again while inserts grew it | That range goes first, and the budget is 5 times larger | It ends in 55 s |
| Rechecking keys that changed between two reads looked like verify's main cost in hot ranges. It was the scattered values: see [scaling.md](scaling.md) | Skip a key whose version lies between the two reads | Dropped: a corrupt row with such a version then passes, which a test rightly refuses |
| Storage nodes reached 2.1 to 2.6 GB | The Go heap gets 30% of the budget and the row store 55% | 1.8 to 1.9 GB with 1 million rows |

The stores' own changes are in [row-storage.md](row-storage.md), [replication-cpu.md](replication-cpu.md), [search-index.md](search-index.md) and [stream-reader.md](stream-reader.md).

## The second round

The steady load cost 18 cores, and every tail in it held the copy back. The changes are in [priority.md](priority.md), [overload.md](overload.md), [row-storage.md](row-storage.md#row-hints)
and [transport.md](transport.md), and [gains.md](gains.md) measures each by itself. Streams also send every 100 ms instead of 50, and the generator probes lag a fifth as often, which is part of the CPU saved.

Every run of the unchanged reference workload on the usual VM, in order. None had an anomaly. Steal is the time that the host withheld, as the mean and the highest 2-second value.

| Code | Steal, % | Rows/s | Write p99 before, and until ready | Valid |
|---|---|---|---|---|
| 6de2ec5 | Up to 5 | 97,000 | 24, 43 ms | No: discards of change log segments stalled the disk |
| With that fixed | Up to 33 | 61,000 | 22 ms, 10 s | No: it collapsed, with 829,000 writes not served |
| 81444b7 | Up to 6 | 177,000 | 49, 209 ms | No: syncs of up to 239 ms, also before the copy |
| 5b15e32 | 0 | 403,000 | 6.7, 14 ms | Yes |
| e3fbfe0 | 1.3, 7 | 299,000 | 7.9, 18 ms | No: the second verify |
| e3fbfe0 | 2.3, 11 | 212,000 | 12, 252 ms | No |
| With more margin in the pacer | 2.1, 10 | 213,000 | 8.8, 31 ms | No |
| The same | 1.2, 11 | 298,000 | 9.9, 20 ms | Yes |
| The same | 4.5, 16 | 218,000 | 10, 20 ms | No: the second verify |
| ffe6809, beside a test run on two cores | 2.8, 15 | 170,000 | 8.4, 53 ms | No |
| The same, for half of the run | 4.9, 21 | 145,000 | 16, 61 ms | No |
| ffe6809 | 2.2, 14 | 188,000 | 13, 32 ms | No |

The first four had a log of slow operations compiled in. The last six, and the three of f16d795 in gains.md, have a median of 179,000 rows/s and of 53 ms, and one is valid.
Narrow rows then gave 645,000, 514,000 and 421,000 rows/s with 5, 20 and 50 million.

### Distance from the roofline
| Stage | Limit when the host is quiet | Best run | Median run |
|---|---|---|---|
| Copy | The disk's 1.2 to 1.5 GB/s less 0.3 for the writes, at 1.5 kB per row: 600,000 to 800,000 rows/s | 577,000 | About 280,000 |
| Verify | About 12 spare cores at 8 µs per row: 1.5 million rows/s | 1.3 million | About 700,000 |
| One after the other | 430,000 to 520,000 rows/s | 403,000 | 179,000 |
| Writes | One goroutine applies the total table's writes, in 6 to 8 µs each while it has a core | At 100,000/s offered, the store's p99 was mostly under 20 ms for about 25 s, until the disk stalled for 0.74 s | 73,000/s of 90,000 on a slow host |

So a quiet host is within a quarter of the roofline, and 500,000 rows/s needs fewer bytes per row or an overlap. The larger gap is that a slow disk or host is not met by a slower copy soon enough to keep the p99 guard.
Whether any rate would keep it on such a host is not known: at one task, p99 was still 35 to 50 ms in those periods.

## The third round

The changes are in [priority.md](priority.md#the-third-round-deciding-under-noise) and [scaling.md](scaling.md). They aimed at valid runs, and raised no median rate beyond the noise.
Every run of the unchanged reference workload on the usual VM, none with an anomaly. The first is from before them, and the next two had diagnostics compiled in.

| Code | Steal, % | Rows/s | Write p99 before, and until ready | Valid |
|---|---|---|---|---|
| 3ddea5b | 3.1, 12 | 91,000 | 8.8, 111 ms | No: p99, and 10.8 s of lag on a slow disk |
| 9a5b7f8 | Up to 19 | 139,000 | 11, 34 ms | No |
| 96eb1f0 | 0 | 350,000 | 6.9, 8.5 ms | Yes |
| 942e149 | 4.4, 21 | 141,000 | 8.4, 22 ms | No |
| 942e149 | 1.7, 14 | 236,000 | 9.9, 15 ms | Yes |
| 942e149 | 5.6, 21 | 225,000 | 12, 16 ms | No: the second verify |

The manual's other workloads are of 942e149, except the runs at 60,000 to 100,000 writes/s, which are of the commits just before it, and those after the bound on pauses below.

- **A shared allocator halved verify.** A limit of two `malloc` arenas, meant to save memory, made 4 million rows take 8.6 to 10.6 s instead of 4.9 to 5.5. It was removed.
- **Pauses without a bound in time.** With 10 to 22% steal, 50 million narrow rows took 123 s to copy and 154 s to verify: 512 such rows take 0.15 ms, and each could be followed by 4 ms of pauses. Pauses now follow at least 0.5 ms of work.
  In the same period the reference at 60,000 writes/s took 70 s to copy, and 31 and 143 s to verify. A timeout ended both runs in their final check.
- **20 million narrow rows**, which [the fourth round](#the-fourth-round) explains. After that bound, one run at 1% steal took 40 s to copy and 36 s to verify, with writes of up to 1.2 s: 263,000 rows/s against 514,000 in the second round, so a regression is possible.
  The disk had 10 to 20 blocked threads at a low throughput then. Of two runs for a profile, one shared the machine with another cluster and one met 15 to 30% steal; neither finished.
  The runs on 25 hosts with 24 million rows show similar delays in verify.

### Distance from the roofline now
| Stage | Limit | Quiet host | What takes the rest |
|---|---|---|---|
| Copy | (1.6 GB/s less 0.33) / 1.5 kB = 850,000 rows/s | 485,000 | Flushes and metadata take a third of the disk's time, and two pieces in the queue cost 13 to 22% |
| Copy, slow disk | (0.54 GB/s less 0.33) / 1.5 kB = 140,000 rows/s | 150,000 to 190,000, with a fast start | Nothing: the disk is full, and so the guard is missed |
| Verify | 8.5 cores at 7 µs per row = 1.2 million rows/s. Beyond about 75% of the machine, writes queue | 1.25 million | |
| One after the other | 500,000 rows/s | 350,000 | |
| Writes | At 80,000/s the nodes and the generator use 22 cores, so 120,000/s needs about 30 | Served up to 80,000/s, valid at 40,000/s | The profile is flat. The largest part is the kernel's cost of one packet per request and reply |

## The fourth round

**The regression was the disk lock, and the stalls were the disk.** Two more runs of 20 million narrow rows were valid at 337,000 and 332,000 rows/s, with no write over 61 ms. The 1.3 s stall appeared in a reference run instead,
where the syncs of all 12 storage nodes took 0.8 s at the same moment. The copy had been slowed by the two pieces in the disk's queue: see [priority.md](priority.md#the-fourth-round-the-disks-queue-again).

With four pieces and ranges of 524,288 rows instead of 262,144, the same workload ran at 468,000 rows/s. A splitter then reached 1.91 GiB, so the limit is 393,216 rows. That change was not measured by itself.

Every run of the plain binary on the usual VM. None had an anomaly, but the two that did not finish were not checked. The manual has the last three. The first four ran beside other work on four cores. 903ab29 differs from the final code in [the index's mapped pages](memory-budget.md#mapped-index-pages-exceed-any-budget) and a socket option.

| Code | Workload | Steal, % | Rows/s | Write p99 before, and until ready | Valid |
|---|---|---|---|---|---|
| 29d71e0 | Reference | 1.1, 10 | 138,000 | 9.0, 21 ms | No |
| 29d71e0 | 5 million narrow | 0 | 451,000 | 8.5, 11 ms | Yes |
| 29d71e0 | Reference | 0.3, 2 | 106,000 | 87, 279 ms | No |
| 29d71e0 | 50 million narrow | 1.6, 12 | 227,000 | 12, 24 ms | No |
| Just before 903ab29 | 50 million narrow | 16, 44 | 177,000 | 42, 459 ms | No, and a write took 2.9 s |
| The same | 20 million narrow | 0 | 705,000 | 6.5, 8.3 ms | Yes |
| 903ab29 | Reference | 3.1, 17 | 180,000 | 8.4, 20 ms | No |
| 903ab29 | Reference | 0.4, 2 | 253,000 | 7.6, 14 ms | Yes |
| 903ab29 | Reference | 0.1, 2 | 263,000 | 9.3, 13 ms | Yes |
| 903ab29 | 5 million narrow | 0 | 625,000 | 6.7, 7.8 ms | Yes |
| 903ab29 | 50 million narrow | 1.1, 8 | 259,000 | 7.0, 21 ms | No |
| 903ab29 | 1 million | 0 | 223,000 | 7.4, 22 ms | No |
| 903ab29 | 10 million | 0 | 212,000 | 9.5, 1,212 ms | No |
| 40730b1 | Reference | 26, 54 | 230,000 | | No: the machine was overloaded from the cutover on, and a timeout ended the run in the second verify |
| 40730b1 | Reference | Up to 37 | 73,000 | | Stopped after the cutover |
| 40730b1 | Reference | 3.2, 11 | 216,000 | 12, 18 ms | Yes |
| 40730b1 | Reference | 0.2, 3 | 229,000 | 7.5, 14 ms | Yes |
| 40730b1 | Reference | 0.2, 2 | 115,000 | 7.6, 279 ms | No |

### Where the time goes
Within the guard, the machine can be about 76% busy, or 24 cores. The steady load takes 14 of them, a copied row 17 to 20 µs and a verified row 12 µs. That allows about 330,000 rows/s, and the valid runs are at 65 to 80% of it.
500,000 needs 5 more cores. The profile has no such item:

| Part of a copy's 20.5 cores | Cores |
|---|---|
| The first touch of memory that the host has not backed, mostly page cache for chunks | 3.1 |
| Waking threads, and the Go scheduler | About 3 |
| The load generator | 3.4, which includes its part of the line above |
| Every other function | Under 0.7 each |

`O_DIRECT` would move the first to verify, which would then read 12 GB through the disk's one queue. It was not built.

The rate falls with 50 million narrow rows because work that grows with the table takes the spare cores. At 20 million, the source's compactions took up to 2.7 cores, searches 1.3, and unmapping the index's pages 0.6.

## Not tried yet

- A pacer that counts the slow requests of the whole job against the 1% that the guard allows, and that sees reads.
- One file per range and node instead of one per range and shard.
- Bloom filters for lookups in Pebble's last level, which `DB.Get` skips.
