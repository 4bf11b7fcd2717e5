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

## Not built
- One polling thread per group of client connections. After the change above it could save about 0.5 of 14 cores.
- Verify during the copy. A `verify` must read what is stored when it is called, so a later one would still read everything, and the copy leaves few cores idle.
- One file per range and node. Metadata writes and flushes take a third of the disk's time during the copy.
