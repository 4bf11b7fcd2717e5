# Reading the index through a cache, and searching it at full size

## Problem

Segments were mapped and read in place. That had three effects:

- A byte that the disk changed gave wrong answers until the next background checksum. `TestSilentlyChangedByteNeverReachesAnAnswer` gets one from release 0.1.0.
- Queries mapped pages faster than the node dropped them. One partition of 150 million rows reached a resident set of 11.6 GiB on a budget of 2.
- In key order an account's rows lie on every page of every column, so a small account took 47 to 176 ms there, and all accounts 64 to 329 ms.

Figures are from the benchmarks in `internal/search`, on VMs with 8 AMD EPYC cores, unless they say otherwise. Three values are three VMs. "Before" is 5d54c5b.

## Roofline

On these VMs a block of 4 KiB costs about 5 µs from the page cache with its checksum, and under 1 µs from the index's cache. Both are mostly memory latency.
A partition of 150 million rows has 3,200 segments, so one read per segment is 16 ms of CPU. An exact facet over all rows must read at least 3 bits per row, 56 MB.
A range on a column that does not follow the key order reads its 3 bytes per row, 450 MB.

## Layouts

| Option | Outcome |
|---|---|
| Keep the mapping, and verify each page at its first use | Wrong: the kernel can evict the page and read it again unnoticed |
| Sort the partition by account | Not built. It is the only layout whose queries do not grow with the segment count. But chunks arrive by key range, so each replica would rewrite every row several times, and verify reads by key range |
| Sort each segment by account | Not built. It needs a read per column and segment, scatters range scans, and makes the zones useless |
| Keep key order, and add a list of rows by account with one byte per column | Chosen: one read per segment, for 8 B per row in the benchmark, where one account is too large to be listed, and about 14 B otherwise |

So a query's work still grows with the segment count. What fell is the work per segment, and `cluster init` gives a large cluster four times the partitions.

The cache copies bytes out instead of pinning blocks, so it has no reference counts and leaves no garbage. A file of the first format gets its block checksums when it is opened, and one reader serves both formats.

## What each change gained

| Change | Before | After |
|---|---|---|
| Cache, groups and up to 4 cores per query together, 150 million rows, one run of five query forms: a small account | 47 to 176 ms, with 108 to 367 ms of CPU | 10 to 34 ms, with 32 to 122 ms of CPU |
| The same: all accounts | 64 to 329 ms, with 132 to 544 ms of CPU | 10 to 110 ms, with 32 to 434 ms of CPU |
| The same: peak resident set | 11,917 MiB | 1,428 MiB |
| The same, 2 million rows, one run: a change | 5.1 CPU-µs | **7.1 CPU-µs** |
| Memtables of 61,440 rows instead of 16,384; 6 million rows, one run on a loaded 32-core machine | 6.6 CPU-µs and 274 B per change | 5.6 CPU-µs and 223 B |
| Bit slices: the facets' time in a profile of 33 s | 30.6 s | 17.7 s |
| Adjacent cache sets for adjacent blocks, with the slices: copying from the cache, same profile | 24.1 s | 15.8 s |
| Resident samples of dictionaries: finding a term, same profile | 10.1 s | 11.0 s: no gain |
| Parallel disk reads in a query; 37.5 million rows, page cache emptied every 2 s: p50 of one account | 6,081, 220, 513 ms | 187, 123, 159 ms |
| Parallel key lookups: 100 changes on a simulated disk of 1 ms | 159 ms | Under 20 ms |

The three changes with a profile lowered its total only from 109 s to 103 s. The second profile had more reads from the disk.
Writing the manifest after a flush, its compact masks, and the term-major check of postings were not measured by themselves.

All changes together, with 2 million rows:

| | Before | After |
|---|---|---|
| A change, CPU-µs | 4.3, 3.3, 4.4 | 3.6, 2.7, 4.3 |
| Building a row, ns | 1,067, 753, 1,247 | 1,064, 621, 785 |
| The first verify of a row, ns | 743, 753, 938 | 1,043, 661, 942. The faster check is spent on the groups and the reads |
| A small account with a filter on the status, ms | 0.30, 0.20, 0.58 | **0.70, 0.68, 0.65**, and 1.2 to 2.6 times as long in the other forms |
| `bench` with 1 million rows, 2 partitions and 8,000 writes/s: the search nodes' CPU in 35 s | 21.0, 17.4, 21.1 s | 19.5, 17.6, 18.4 s |
| The same: their peak resident set, MiB | 467, 523, 453 | **816, 663, 837** |

A small index pays for the checksums: each hit takes about 20 reads from the cache where it took 20 loads.
In a profile of the search nodes at 20,000 writes/s, applying took 16%, queries 17%, and flushes and merges 9%. About half was Raft, sockets and the scheduler.

## Expensive queries

One million rows, all nodes on 4 cores of a loaded machine, and 20 searches a second with three facets of 9,000 values. One run each:

| | Small search: p50, p99 | Refused of 600 |
|---|---|---|
| Release 0.1.0 | 4.9 s, 8.2 s | 77 |
| Time slices to the query that has had the fewest, and a second pool of slots in the gateway | 5.2 s, 7.1 s | 148 |
| Also by the mean cost of the query's form, and with facets sorted only once | 41 ms, 140 ms | 0 |

The first design passed its unit test and failed here. A slice lasts for at least one segment, and a new expensive query ranked like a cheap one, so first slices alone filled the slots.
The last row has two changes, and the cheaper facets also end the overload. `TestQueriesWithALongFirstSliceDoNotStarveAnotherForm` isolates the scheduling: 1.6 s in arrival order, and under 40 ms.

## Wrong guess: one replica can take a partition's searches

The estimate for 150 million rows was 1.3 cores. It was 3.1 to 3.7 of the 4 that queries may use, with p99 from 0.5 s to refusals. A third of that load is within the targets on two VMs of three.
A busy replica therefore declines some queries, and its clients stay with the next one. That is tested for correctness; its balance on a cluster was not measured here.

## Updating only the changed columns

`BenchmarkColumnOverlay` is the write path of that design. A patch leaves its row in place and keeps its columns in memory, up to a memtable's size, and a full overlay is folded into its most patched segment.
It neither stores nor searches the overlay, so its costs are a lower bound. One run each, on a loaded 32-core machine:

| Rows, changes | Whole rows: bytes, CPU per change | Overlay |
|---|---|---|
| 2 million, 4 million | 195 B, 4.1 µs | 105 B, 3.6 µs |
| 37.5 million, 4 million | 353 B, 9.5 µs | 238 B, 7.8 µs |
| 37.5 million, 12 million | 325 B, 9.1 µs | **2,291 B, 26.6 µs** |

It was rejected. It wins in a short run, until the patches of old rows, a few hundred in each segment, have filled the overlay. From then on each fold rewrites a segment for few patches.
An overlay on disk would avoid that, but each query would have to join it with every segment. That was not built.
