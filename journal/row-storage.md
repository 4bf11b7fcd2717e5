# Row storage

## Problem
One Raft group takes every write before cutover, and each of its replicas evaluates every write, so one goroutine has 8 µs per write at 120,000 writes/s.
The same code has to ingest 500,000 rows/s beside live streams, and disk writes are scarce because nine replicas share one disk.

## Method
`go test ./internal/rowstore -run xxx -bench 'Source|Shards' -benchtime 1x`: one process, no Raft and no network, 2 million rows of about 750 B that compress 2:1,
the reference mix of writes. CPU is user plus system time, background work included. Unless a section says otherwise, figures are two runs on 4 cores of an
otherwise idle 8-core AMD EPYC virtual machine, in opposite orders. The runs differ by up to 20%, so smaller gaps mean nothing.
The alternatives were patches of a few lines to commit `0a548ac`, good enough to time and not to ship, and were not kept.

## Choices
| Question | Chosen | Alternative |
|---|---|---|
| Where chunks go (CPU per row; disk) | A base layer: 2.4, 2.4 µs; 438 B | Also set in the live layer, without a guard read: 15.3 µs (one run); 870 B, half of it the chunk's file |
| Guard for a streamed row (CPU; elapsed) | Blind, by the `change.State` invariant: 8.0, 7.3 µs; 2.9, 2.7 µs | Read first: 19.3, 17.2 µs; 12.1, 11.2 µs |
| Change log (CPU per write; disk) | Segment files: 22.8 µs (one run); 775 B | Keys in the live layer: 24.2, 23.7 µs; 895, 882 B, before any cost of truncation |
| Values (CPU per write; disk; CPU per scanned row) | In blob files: 22.8 µs (one run); 775 B; 2.0 µs | In the sstables: 20.1, 24.3 µs; 1,602, 1,627 B; 1.0, 1.1 µs |

Value separation is a real trade-off. It halves the disk writes, and doubles the cost of a scan of the live layer. The disk is the scarcer resource, and the gap
in writes should widen with the table's size. The two logs cost about the same. Files won because deleting one is free, and the log never passes through a compaction.

The base layer is a Pebble database of its own, not a key prefix. An ingest holds up the commit pipeline for a manifest sync, and a lookup in the base layer would
search the live memtables too. This was decided by reading Pebble's code, and the single database was not measured.

## Changes to the write path
| Commit | Change | Elapsed per write | CPU per write | Disk per write |
|---|---|---|---|---|
| `77e22d5` | One batch per Apply call | 10.7, 11.6 µs | 23.9, 25.6 µs | 815 B |
| `e7cae8e` | Batches collect many calls and commit in the background; huge pages for the row cache | 8.6, 8.0 µs | 25.1, 23.8 µs | 812 B |
| `452068b` | No lookup above the highest key; 256 KiB file writes; 16 KiB blocks; L0 compacts at 8 files | 10.4, 8.7 µs | 23.4, 20.2 µs | 762 B |
| `0a548ac` without sorting | Smaller memtables and caches | 10.2, 9.1 µs | 23.2, 20.7 µs | 775 B |
| `0a548ac` | Batches are sorted | 9.6 µs | 22.8 µs | 775 B |

On 4 cores the lookups, the commit and the compactions compete with the apply goroutine. With 32 shared cores `e7cae8e` took 7.0 µs, or 142,000 writes/s, in one run.
Uniformly random updates take 13.9 µs and 40.6 µs of CPU. Sorting shows no gain for the total table in these runs, and about 10% for the shards' streams (8.0, 7.3 against 8.7, 8.7 µs of CPU).

The largest remaining cost is a row cache miss: 25 to 30 µs here, and 50 µs or more in a cluster that fills the machine. About half of it is reading and decompressing a block of values.
Every replica paid it, inside Apply.

## Row hints
| Option | Why or why not |
|---|---|
| Evaluate on the leader, and replicate whole rows | Adds about 23 MB/s to each of three Raft logs at 40,000 writes/s, and the leader would need the results of writes that are not committed yet |
| Prefetch into the row cache on every replica | Hides the latency, and saves no CPU |
| The leader reads only the misses, and sends each with its write (chosen) | The followers read nothing, and Apply waits for no lookup. A replica checks a hint against the index of the key's last change, so the result does not depend on it |
| A storage engine of our own instead of Pebble | Estimated from a profile at 3.5 of 21 cores, of which hints and the receipt fix take most. Not built |

In profiles at 4 million rows a follower went from 2.6 cores to 1.1, together with the receipt fix in [overload.md](overload.md). [gains.md](gains.md) has the change by itself.
The first version had a bug, which the independent check found: see [independent-check.md](independent-check.md).

Blocks are now 16 KiB in the live layer and 32 KiB in chunks, since only a leader pays for a lookup, and verify scans six copies. That was not measured by itself.

## Row cache
A simulation of the reference mix at a twentieth of its size gave these misses per write. About 0.15 are unavoidable, being updates of old rows.

| Policy | Half the default size | Default size | A third larger |
|---|---|---|---|
| Ring with overwrite in place | 0.49 | 0.29 | 0.21 |
| Entries that were written again get a second lap | 0.47 | 0.25 | 0.18 |
| And an update enters only if its key was seen recently (chosen) | 0.42 | 0.20 | 0.16 |
| Up to three laps instead | 0.42 | 0.23 | 0.18 |

## What cluster profiles showed that the benchmark did not
- **Receipts.** A slow store makes clients open sessions, the sessions filled the receipt map, and each new one then cost a serial lookup: 37% of Apply in an overloaded run.
  A Bloom filter now skips those lookups, and the rest run in parallel.
- **First touch.** Filling the row cache took about half of Apply on the shard nodes during a copy. Pages are now touched ahead, in the background.
- **Commits under the apply mutex.** Every scan waited for the write buffer there, and so did the writes. It now commits first and locks afterwards.

The gain of each of these three was not measured by itself.

## Tried and rejected
These ran once each on a busy 32-core machine.
- **One malloc arena** should remove the allocator's overhead, but raised the CPU of verification by 45 to 60%.
- **Huge pages for the memtables** (`glibc.malloc.hugetlb=1`) saved 1 µs of user time in 22, and need an environment variable.
- **Blocks of 4 KiB** made a scan 45% slower than 8 KiB and a read no faster. 16 KiB made a scan 10 to 25% faster and a read 10% slower, so chunks have 16 KiB and the live layer 8.
- **Memtables of 30 MB** instead of 100 cost 2.7 µs and 140 B per write.
- **Scans that bypass the block cache** are not offered by Pebble 2.1. Scans bypass the row cache, and rely on the block cache's CLOCK-Pro policy.
