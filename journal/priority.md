# Keeping the copy out of the write latency

## Problem
The copy could move 400,000 rows/s, but write p99 then rose from 11 ms to 60 or more, so the pacer held it at one task and the run was still invalid.
All figures are single runs of the reference workload with 2 to 8 million rows, on a 32-vCPU VM whose speed varied by half from hour to hour. [gains.md](gains.md) has the alternating runs.

The tails were attributed with a log of every Raft sync, Apply call and scheduler delay above 12 ms, with `perf` on the block layer, and with each thread's run queue time.

## The machine
| Operation | Cost |
|---|---|
| Waking a thread on an idle vCPU | 47 µs |
| A random memory read | 450 to 740 ns; 250 to 390 ns in huge pages |
| First touch of memory that the host has not backed | 220 to 390 MB/s per thread |
| The disk | One queue, 0.85 to 1.2 GB/s. A 32 KiB sync takes 0.6 ms alone, 5.4 ms beside four writers of 1 MiB, and 1.5 ms beside four of 256 KiB |
| Unlinking a file (the file system discards) | Every request waits about 0.3 ms per MiB |
| The kernel's scheduler | It packs threads onto few vCPUs: 50 were runnable while 20% of the time was idle |

## Disk
| Evidence | Change | Result |
|---|---|---|
| Syncs of 30 ms on all three source replicas at once, when their memtables flushed | Every created file is written back in pieces, one per node at a time | Rare at 2 million rows afterwards |
| Requests of 2 MiB although the pieces were 128 KiB | A write no longer crosses a piece, since the kernel writes a large page back whole. At the same time: stream batches are compressed, and a log of large frames is not zeroed ahead | The first valid run: 299,000 rows/s, p99 14 ms |
| With 8 million rows, syncs of 30 to 45 ms every few seconds, even without a copy. They coincided with discards of 25 to 65 MB | Large files are unlinked and then truncated in steps. The first version missed the change log, which used `RemoveAll` | |
| At 80,000 writes/s, Apply waited during the copy. A busy disk gives each node about 85 MB/s, and the total table's flushes need more | Source nodes get four times the piece size | Made together with the changes in [overload.md](overload.md) |

Waiting for each piece before filling the next made flushes serial, and an import stalled for up to 1.1 s. A writer now waits only for the previous piece.
`O_DIRECT` was no faster in a microbenchmark, and verify would then read every chunk from the disk.

## CPU
Six verifies in one run, at six tasks, compared priorities for bulk work inside a process:

| Bulk work runs | Verify | Write p99 |
|---|---|---|
| On locked threads at nice 10 | 7.5 s | 42 ms |
| On locked threads under `SCHED_IDLE` | 13.1 s | 33 ms |
| As ordinary goroutines | 3.7 s | 144 ms |
| The same, one at a time per node | 7.1 s | 22 ms |

Low-priority threads were the obvious design and the wrong one. They were preempted three quarters of the time, probably also while holding mutexes of Pebble's cache and of the runtime,
and every wait of a locked goroutine costs two thread switches. One run with them collapsed. They are in the history as "Read uncached rows on the leader only, pace bulk disk writes, and run bulk work on low-priority threads".

Priorities between whole processes have no such inversion:

| Processes | Verify | Write p99 |
|---|---|---|
| Pinned to separate cores by role | 3.6, 3.9 s | 36, 38 ms |
| Source and generator at nice -10, which needs a privilege | 2.9 to 4.8 s | 15 to 27 ms, and 65 once |
| All others at nice 10 to 19 | 2.9 to 4.6 s | 15 to 38 ms |

The last needs no privilege and was chosen. It went too far on a saturated 8-core machine: shard nodes at nice 7 held 297 elections and never caught up.
The values are now 5 and 8, and apply only where there is a core per node.

## GOMAXPROCS
Go wakes a thread for each idle processor when requests arrive. With 15 processors the source's leader spent 1.2 of its 5 cores in the scheduler, and with 4 it spent 0.3 of 2.9.
Fixed low counts took the whole cluster from 17.4 cores to 13.5 (in a run with fewer rows), and saturate at a higher rate. So the count follows the load.
The first controller aimed at 80% of the peak use, and ratcheted up on its own spinning, to 8.6 cores for the source nodes instead of 6.2. It now aims at the mean, and also rises when goroutines wait to run.

## The third round: deciding under noise
Whole runs differed by more than any change did, because the host withheld up to 20% of the CPU time for tens of seconds. So these comparisons ran **inside one run**:
a patched build switched every process between the variants on a common clock, every 0.5 to 2 s, and the generator kept a histogram per period. "Slow" is the share of writes above 18 ms, which the guard holds to 1%.
A backlog carries over into the next period, which exaggerates the differences. Each table is one run of repeated verifies or of one copy, at 40,000 writes/s.

A timeline of 50 ms steps, with each process's run queue time, collections and slowest sync, found three causes.

### The kernel's scheduler
In a slow period the generator's threads waited 85 to 160 ms per 50 ms on run queues, while 5 cores were idle. That fits the kernel's rule of scanning fewer cores for an idle one as utilization approaches 85%.
No priority helps, because the write side's threads wait behind each other.

| Shard, search and splitter nodes | Slow, in three runs | Ranges per period, in the last |
|---|---|---|
| At nice 5 and 8 only | 4.2%, 7.9%, 9.1% | 4.4 |
| With their autogroup at nice 19 (no effect: `bench` starts them in one session) | 12% in the second | |
| Under `SCHED_IDLE` | 0.4%, 1.2%, 0.2% | 3.3 |
| Confined to 14 of 32 cores | 2.3% and 1.4% in the last two | 2.9 |

`SCHED_IDLE` has the best tail, but only a privileged process can leave it, and any other program could starve the node. A session per node would prevent that, and made 17 to 31% slow, on a noisy host.
Confinement landed first (9a5b7f8). It also confined searches, whose p99 in a verify rose to 138 ms. Pinning the source and the generator to the other cores, or `SCHED_BATCH`, added nothing.

| Variant, on a quiet host | Slow | Ranges per period | Search p99 |
|---|---|---|---|
| Three tasks and no other limit | 2.7% | 5.2 | 34 ms |
| Confined to 14 cores, four tasks | 0.02% | 4.2 | 46 ms |
| Confined to 11 cores | 0.06% | 3.7 | 67 ms |
| Five machine-wide slots for shard and search nodes | 0.3% | 2.7 | 18 ms |
| **Bulk work pauses above 38 runnable threads** | 0.04% | 3.1 | 11 ms |

The pause was chosen: it alone keeps both the write guard and the search target, needs no privilege, and adapts to the write rate. It costs a quarter of verify's rate against confinement.
Thresholds of 16 to 28 made verify three to five times slower. The value was measured on one kernel, whose count appears to include threads that have just gone to sleep; on an older one the pause may begin later.

The source's leader also ran at 85% of its four processors, so the backlog of one slow sync lasted 50 ms. Three more processors lowered a period's median p99 from 13 to 10 ms in a copy and from 15 to 12 in a verify;
in a second, noisy run from 30 to 24, and not in the verify (15, 17). Source nodes now aim at 70%. Halving the round interval lowered the mean by 1.2 ms, before the split too, so it does nothing for the guard and was not kept.

### The disk's queue
Each of nine nodes could queue a piece, and a sync makes three or four passes through that queue. The nodes now take turns through a file lock. Median p99 of a period, and the disk's MB/s:

| Pieces of chunks in the queue | Fast disk | Slow disk |
|---|---|---|
| One of 128 KiB per node | 10 ms, 1,164 | 40 ms, 532 |
| **Two of 256 KiB** | 8 ms, 1,011 | 23 ms, 545 |
| Two of 512 KiB | 10 ms, 1,107 | 33 ms, 468 |
| One of 512 KiB | 9 ms, 854 | 31 ms, 449 |
| Three of 256 KiB | 8 ms, 1,091 | 32 ms, 540 |

Flushes no longer share the chunks' turn. Before, lag reached 6.1 and 10.8 s on a slow disk; since, it has stayed under 1 s in such runs. That was not measured by itself.

The slow disk is a step: from one second to the next the disk drops from 1.2 GB/s to a flat 540 MB/s, with syncs of 12 to 30 ms, as a throttle on the host would cause.
The live writes take 330 MB/s of that. The pacer needs 7 s to reach one task, and the tasks in flight need 18 s to finish, so such a run misses the guard.

### The generator's collections
Three collections caused 40% of one run's slow writes. Every goroutine that allocates during a mark phase must first do 64 KiB of marking, so with thousands of goroutines the process stops for 40 ms or more.
The generator now holds a ballast, and calls of one client share their timeout context, which was 47% of its allocations. The ballast alone made the heap grow into fresh pages, whose TLB flushes cost 0.6 cores, so they are touched first.

### zstd for chunks
With Pebble's balanced profile, 6 million rows wrote 14.8 GB instead of 17.3. The copy took 20.7 s instead of 24.1, and verify 8.3 s instead of 5.6: no gain, in one run each. Not kept.

### Pausing the write-back on a throttled disk
6f3b26b detects repeated stalls of the write-back and then pauses after each piece for 45 s. Its three runs met a host with 20 to 50% steal, so they show nothing about latency; two did not finish.
The third, with pauses of 2 ms, copied 1.8 million rows again, probably because commits in flight timed out. It was reverted: the pacer must shrink the work in flight first.

## The fourth round: the disk's queue again
### Four pieces instead of two
With two pieces, a copy of 4 to 8 million rows ran at 12 tasks with p99 far below its bound, and the disk wrote 600 to 750 MB/s of its 1,400. Timers showed tasks scanning for 1.7 s and committing for 4.7 s, nearly all of it in the lock's queue.
Under load, passing the lock on takes longer than writing the piece. Whole copies of 8 million rows, alternating:

| Pieces | Copy (s) and write p99 (ms), host with up to 12% steal | Quiet host |
|---|---|---|
| Two | 42.7, 21 | 29.7, 20; 28.0, 16 |
| **Four** | 36.0, 26; 30.5, 27 | 21.4, 15; 22.4, 15 |

Without the lock, inside one run, the disk wrote 950 MB/s instead of 620 and p99 rose from 14 to 18 ms. The disk is now busy for 86% of the time: 44% with chunks and flushes, and 33% with flush commands and metadata. A shard's chunk costs 10 such requests per replica.

The threshold of the pauses was tried upward too, inside one run of ten verifies. It stays, because the next step already breaks the guard:

| Runnable threads | 38 | 44 | 50 | 58 | No limit |
|---|---|---|---|---|---|
| Rate, relative | 1 | 1.13 | 1.27 | 1.28 | 1.85 |
| Slow | 0.4% | 1.1% | 1.2% | 1.9% | 11% |

### The slow disk is an episode
Wrong guess, held for two rounds: that the slow disk is a rate limit, below which latency is normal. An experiment spaced the pieces out after the first stalls, down to 65 MB/s, and recovered with a half-life of 60 s. Six copies of 8 million rows on the second VM:

| First spacing | Copy (s) | Write p99 (ms) | Longest write (s) |
|---|---|---|---|
| None | 49, 48 | 30, 3,391 | 0.18, 10 |
| 1.2 ms | 106, 84 | 53, 877 | 0.14, 1.4 |
| 1.8 ms | 107, 110 | 38, 27 | 0.11, 0.06 |

The first runs of the first two rows also had 8 and 5% steal. In all but the very first run, the disk fell to 350 to 400 MB/s for 12 to 22 s and stalled 10 to 130 times a second, **whatever the copy wrote**. It then recovered by itself, and took 800 MB/s again.
The live writes alone need 330 MB/s, so no pacing keeps the guard in such an episode. Writing 50 GB at 1.5 GB/s with `O_DIRECT` did not provoke one, and runs that wrote 27 GB in all have met one. The cause is probably the host's own write-back.

The spacing was kept with a half-life of 1.5 s, because the one collapse was without it. That is thin evidence. It made no run valid, and it may be why the largest lag rose in [the alternating runs](gains.md#29d71e0-against-82aa62a).

### Tried without a gain
- Prefetching the index's dictionaries for a scan, in order or 64 rows ahead. A quarter of a search node's verify is one load in `memmove`, which looked like a cache miss. Both variants were within the noise of 460 to 590 ns per row.

## Not built
- One polling thread per group of client connections. After the change above it could save about 0.5 of 14 cores.
- Verify during the copy. A `verify` must read what is stored when it is called, so a later one would still read everything, and the copy leaves few cores idle.
- One file per range and node. Metadata writes and flushes take a third of the disk's time during the copy.
