# The soak

`scripts/soak.sh` runs `workloads/soak.yaml`: 300,000 rows, 64 shards, 15 processes with 512 MiB each, 2,000 writes/s, a handoff every 14 s and a fault every 20 s on average.
Each run had its own virtual machine with 8 AMD EPYC cores. Time bounds were not judged.

## After the speed work

Runs D and E have only pauses and partitions, and the default build with cgo. E has 13 of the 20 cycles, and the profiler on.
D still limited glibc to two arenas; E trims it instead, at 88% of the budget, as main does ([memory-budget.md](memory-budget.md)).
A run with restarts on this code was stopped after 12 minutes, unchecked, when the allocator changed.

| | D | E |
|---|---|---|
| Commit, seed | `ecab43d`, 4 | `941d83c`, 5 |
| Duration | 2 h 01 min | 1 h 18 min |
| Operations; writes among them | 26,930,391; 14.5 million | 17,485,131; 9.4 million |
| Faults; handoffs | 354; 521 | 221; 339 |
| Anomalies; writes of unknown outcome | 0; 0 | 0; 0 |
| Longest write; longest during a handoff | 1.6 s; 1.02 s | 1.0 s; 0.79 s |
| Missed time bounds | p99 in the copy and verifies: up to 19 ms | The same: up to 24 ms |
| Peak RSS between samples, MiB | 412 | 495 |

The highest sample of any node, in the first and the second half:

| | D | E |
|---|---|---|
| RSS of a source node, MiB | 406, 411 | 460, 447 |
| RSS of a shard node | 401, 395 | 449, 450 |
| RSS of a search node | 374, 386 | 264, 269 |
| RSS of a splitter | 349, 333 | 353, 315 |
| RSS of a controller | 47, 47 | 57, 59 |
| Raft log of a source node, MiB | 87, 87 | 69, 69 |
| Change log of a source node, MiB (limit 64) | 54, 50 | 51, 49 |
| Spool, MiB (limit 32) | 32, 32 | 32, 32 |
| Log files of a node, MiB | 0.2, 0.4 | 0.1, 0.2 |
| Tombstones of a search node | 17,766, 17,361 | 18,115, 18,477 |
| Request ids of a source node | 20,638, 20,013 | 20,271, 19,893 |

- **Shard nodes are level.** Their highest RSS per eighth of D was 401, 399, 396, 389, 392, 391, 395 and 394 MiB. Working sets now come from a pool, and a shard's batch does not keep the capacity of a backlog.
- **Search nodes rose in D,** from 302 to 386 MiB, and were level in the last 45 minutes. Each of four merge workspaces keeps its largest size. With two, E's heap stayed at 154 MiB.
- **Source nodes rose by 12 MiB in D,** from 399 to 411, while their Go heap was level. It was not investigated.
- Neither the log files nor the controller's Raft log grew enough to be rotated or truncated.

## Before the speed work

These runs had a static build (`CGO_ENABLED=0`), which puts Pebble's cache on the Go heap.
A restart hides a leak, so run B has only pauses and partitions. Run C repeats A for 11 of the 20 cycles on a later commit, which has per-shard client sessions.

| | A | B | C |
|---|---|---|---|
| Commit, seed | `7a69a6a`, 1 | `7a69a6a`, 2 | `ddd9ece`, 3 |
| Duration | 2 h 03 min | 2 h 04 min | 1 h 08 min |
| Operations; writes among them | 27,477,417; 14.8 million | 27,574,939; 14.8 million | 15,150,055; 8.2 million |
| Faults | 371: 82 kills, 75 wipes, 65 restores, 84 pauses, 65 partitions | 372: 181 pauses, 191 partitions | 205, of all five kinds |
| Handoffs | 521 | 521 | 287 |
| Anomalies; writes of unknown outcome | 0; 0 | 0; 0 | 0; 0 |
| Longest write; longest during a handoff | 4.2 s; 0.83 s | 2.5 s; 1.45 s | 1.9 s; 1.29 s |
| Missed time bounds | p99 from start to ready | p99 in the copy and in verifies | None |

The highest sample of any node, taken every 30 s, in the first and the second half:

| | A | B | C |
|---|---|---|---|
| RSS of a source node, MiB | 417, 436 | 441, 443 | 407, 396 |
| RSS of a shard node | 422, 433 | 446, 459 | 408, 419 |
| RSS of a search node | 339, 333 | 321, 332 | 304, 323 |
| RSS of a splitter | 396, 361 | 396, 397 | 421, 391 |
| RSS of a controller | 49, 51 | 48, 49 | 42, 43 |
| Raft log of a source node, MiB | 103, 105 | 89, 89 | 84, 81 |
| Raft log of a shard node | 48, 64 | 49, 49 | 48, 48 |
| Raft log of a search node | 49, 49 | 49, 49 | 48, 49 |
| Raft log of a controller | 0.2, 0.5 | 0.2, 0.4 | 0.2, 0.3 |
| Change log of a source node, MiB (limit 64) | 53, 56 | 56, 50 | 54, 56 |
| Change logs of a shard node | 24, 23 | 24, 24 | 24, 24 |
| Spool, MiB (limit 32) | 32, 32 | 32, 32 | 32, 32 |
| Largest log file, MiB | 0.3, 0.6 | 0.2, 0.3 | 0.2, 0.5 |
| Tombstones of a source node | 13,029, 15,521 | 9,074, 9,011 | 13,278, 14,729 |
| Tombstones of a shard node | 8,627, 7,770 | 6,912, 6,834 | 7,289, 7,391 |
| Tombstones of a search node | 17,157, 17,690 | 18,461, 17,017 | 17,773, 18,441 |
| Request ids of a source node | 106,264, 487,815 | 75,363, 250,857 | 27,547, 27,660 |
| Request ids of a shard node | 56,506, 83,009 | 56,648, 75,660 | 17,982, 17,412 |
| Live layer of a source node, MiB | 474, 374 | 350, 400 | |
| Goroutines of a splitter | 523, 634 | 577, 511 | |
| Open files of a shard node | 661, 633 | 686, 662 | |

The peak RSS between samples was 459, 484 and 472 MiB, all within the budget.

### What was not flat

- **Shard nodes' memory.** In B their mean RSS per eighth of the run was 368, 395, 403, 407, 411, 417, 421 and 422 MiB. Heap profiles of a further run (`c25ecb9`) show 135 MB live after 4 minutes and 148 MB after 22, 28 and 34.
  The increase is in reused buffers that keep their largest size after a stall: Pebble batches, Raft send queues and working sets. The first two have a cap on what they retain. The growth slows, but two hours do not show its end.
- **Request ids in A and B.** A client's session then had a receipt in every shard, and a stall opens sessions. Beyond about 72,000, receipts overflow to disk, where the metric counts writes rather than keys, so it can reach ten minutes of writes.
  It fell back twice in B and once in A, but A ended during a rise. With per-shard sessions, C stayed under 28,000.
- **Log files** grow by up to 0.3 MiB per hour, mostly audit events. Nothing rotated the files of `cluster up` then.
- **The controller's Raft log** grows by 0.25 MiB per hour. It had not filled its first 16 MiB segment, so its truncation was not exercised.
- **The index's row count** rose from 300,000 to 350,000, because the workload's deletes increasingly hit deleted keys.

### Found on the way

- The first attempt stopped after one cycle: the workload ran `rebuild` after `verify`, and the next cutover was rightly refused.
- A and B moved 261 and 229 leaders in their first 50 minutes; see [placement.md](placement.md). With the fix, C moved 9 in its first 26 minutes, all in the first minute.
