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
| Rechecking keys that changed between two reads is verify's main cost in hot ranges | Skip a key whose version lies between the two reads | Dropped: a corrupt row with such a version then passes, which a test rightly refuses |
| Storage nodes reached 2.1 to 2.6 GB | The Go heap gets 30% of the budget and the row store 55% | 1.8 to 1.9 GB with 1 million rows |

The stores' own changes are in [row-storage.md](row-storage.md), [replication-cpu.md](replication-cpu.md), [search-index.md](search-index.md) and [stream-reader.md](stream-reader.md).

## Not tried yet

- Evaluating a write on the leader only, so that followers apply it without a lookup.
- Keeping a row's version beside its key, so that a put or a delete needs no read of the value.
- Serving many connections from one polling thread, and writing replies from it.
- Overlapping verify with the copy, while the chunk's pages are still in the CPU's and the kernel's caches.
- Lower scheduling priority for copy and verify work, which would let it use idle cores without raising write latency.
- One file per range and node instead of one per range and shard.
