# The search index's layout

## Problem
A partition has to take a copy at about 3 CPU-µs per row, take 60,000 or more changes a second, and answer exact counts, facets and
sorted pages at the same time. It can hold 150 million rows, so nothing per row may be on the heap, and each change must still find the key's old row.

Unless a figure says otherwise, it comes from `internal/search/benchmark_test.go` (2 million rows, half of them one account's) on a 32-core AMD EPYC
virtual machine that other jobs kept at a load average near 300. Old and new builds ran at the same time. Trust the ratios more than the values.

## Options
| Option | Numbers | Outcome |
|---|---|---|
| Bleve | 117 to 360 CPU-µs per copied row (earlier prototype, not measured again) | Rejected |
| Scan of projected rows in Pebble | 865 ms for a count and a facet over 4 million rows (earlier prototype) | Rejected |
| Roaring segments with a Pebble key map | 7 µs per copied row, 20 µs per update (earlier prototype) | The starting point; both parts were replaced |
| Segments of at most 65,536 rows, with flat postings and a key table each | 0.64 µs per copied row, 5 µs per change | Chosen |

A segment of 65,536 rows is one Roaring container wide. Its postings keep Roaring's two forms, a 16-bit list or a bitmap, but lie in one array
that a counting sort fills and queries read in place. `BenchmarkPostings` in `internal/search/segment` keeps the comparison, for 25,000 rows:

| Terms | Roaring bitmap per term | Flat |
|---|---|---|
| 8 | 21 ns, 2.0 B per row | 9 ns, 1.0 B |
| 5,000 | 126 ns, 5.2 B | 12 ns, 2.4 B |
| Unique | 620 ns, 18 B | 13 ns, 4.0 B |

A Pebble key map was not built. Every replica would write an entry for each copied row and rewrite it at each merge, where now a replica only links the chunk's file.

## Decisions
- **One current row per key.** A change masks the old row at once, so the order of segments means nothing and merge timing cannot change an answer.
- **A merge moves rows, one segment at a time.** Its commit masks the source rows, and masks in the new segment those that changed meanwhile.
  Flush, merge and rewrite are one function. No merge needs a row map, double the disk or a record in the manifest.
- **The manifest holds the memtable.** The first idea was to store the masks as they are and let replay mask rows again. That is wrong: a tombstone
  collected after the manifest's index would be missing when replay reached a chunk that it had masked. The manifest is now an exact view of one log index.
- **Tombstones are masked when the collection is applied**, not when a merge meets them. "Not found" against "not ready" is then the same on every replica.
- **Queries, not changes, index the memtable.** Two of three replicas get no queries and pay nothing. See the wrong guess below.

## What each change gained
| Change | Before | After |
|---|---|---|
| A filter with few rows in a segment is checked row by row, without passes over 8 KiB bitsets | Small account, five query forms: 0.5 to 1.5 ms | 0.2 to 0.5 ms; the hot account is unchanged |
| A hash table per segment (6 B per row) instead of a Bloom filter (2 B) and a binary search | Key lookup 2.4, 2.7, 3.3 µs | 1.8, 2.0, 2.6 µs |
| Loading the first slot of every run's table before probing any | 1.8, 2.0, 2.2 µs | 1.4, 1.5, 1.6 µs |
| Sorting a memtable on 8-byte key prefixes | Measured only with the hash table: 5.6 µs per change | 5.1 µs |

Two more came from a CPU profile of `workloads/reference.yaml`:

- Eight adjacent chunks that fitted in one segment were rewritten. The benchmark's chunks of 25,000 rows never did, but a real range gives a small partition a few thousand,
  and merges took 36% of the search nodes' CPU. Chunks now stay unless 64 fit in a segment, or a run has over 1,024 segments.
- The chunk writers' buffers were in a `sync.Pool`, which the garbage collector emptied during the copy. Growing them again was a third of the writers' CPU. They now stay until the copy is idle.

## Wrong guess: scanning the memtable is cheap
The estimate was 0.2 ms a query. That holds for a small account, whose rows the shard number mostly rejects. For the hot account and for all accounts
every row was decoded, and in the next profile of `workloads/reference.yaml` the scan was the largest cost, 16% of the search nodes' CPU.
The figures are from `BenchmarkSearchMemtable` (8,192 rows) on an 8-core virtual machine, with three alternating runs of five query forms.

| Change | Small account | Hot account, or all |
|---|---|---|
| None | 95 to 148 µs | 0.5 to 4.7 ms |
| Compare the shard key before decoding, and go newest first | 39 to 80 µs | 0.6 to 3.0 ms: no clear gain, except under a sort by update time |
| A query builds an in-memory segment for up to two blocks of 1,024 rows, which later queries search | 32 to 41 µs | 0.10 to 0.32 ms, against 0.9 to 2.5 ms in the same series of runs |

The last row leaves out the build, about 1 µs per change on the replica that serves queries. The same commit costs a bitmap by its words instead of its bytes,
so facets use postings earlier; that was not measured by itself. A smaller memtable was rejected on paper: it adds a merge tier on every replica.

## Not measured
[search-scaling.md](search-scaling.md) has the later measurements at full size, and replaces the mapped files and the overlapped probes.

- The key lookup with 20 million rows: the benchmark's set-up ran into its timeout. The cost follows the number of runs, which grows by at most seven for each factor of eight in rows.
- An index larger than the page cache. A lookup then needs the key tables (6 B per row) in memory to avoid a read per run.
