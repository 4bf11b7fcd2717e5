# The reader: one queue per sink, and batches on a common tick

## Problem
One tail feeds 72 sinks, and a splitter may run 1,025 readers. A paused sink must cost the others nothing and memory must stay flat.
Every batch is a Raft round on three replicas, so the number of batches matters more than the reader's own work.

## Structure
These were compared by reasoning. Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Buffer | One ring of pages with a cursor per sink. A hung batch of 4 MiB for one shard would keep 256 MiB of pages alive, and a paused shard would spool and reread all 64 shards' changes | Copy each record into its sinks' own queues |
| Spool | Segment files with a format, to be cleaned up after a crash | Fixed slots in one unlinked file, with index and checksums in memory. Freed slots are reused |
| A sink behind the tail | Rewinding the one tail stalls the healthy sinks. Alternating it between two positions would make PostgreSQL decode its backlog again at each turn | A temporary second tail that such sinks share, nearest to the head first. A slot serves one tail, so only PostgreSQL rewinds |
| Start-up | Waiting some time for every sink's cursor, and starting at the lowest | Start at the head at once. Each sink is refilled when its cursor is known |
| Batch size | An equal share of memory, which was the first version: 128 KiB with 1,024 shards, too little for a hot one | Half is shared equally, and half is lent on demand |

`Options.DisableOriginFilter` exists only for `TestLoopEndsWithoutTheOriginFilter` and the simulation.

## Pacing
`tablesplit bench` on one 8-core VM: 19 nodes, 64 shards, 200,000 rows, 12,000 writes/s, which nearly saturates it. One run switched between the variants
every 3 s, three times round. Each cell is the median (range). "Tail" is how long a shard's log collects commits into a page.

| Batches | Tail | Before cutover: node cores | Lag p99, ms | After cutover: node cores | Splitter cores | Write p99, ms | Lag p99, ms |
|---|---|---|---|---|---|---|---|
| 20 ms after the last | 0 | 4.96 (4.95-5.12) | 41 | 5.75 (5.68-5.77) | 0.62 | 71 (69-73) | 75 |
| 20 ms after the last | 20 ms | 5.27 (4.95-5.33) | 43 | 6.09 (5.72-6.10) | 0.49 | 100 (57-110) | 98 |
| 20 ms, common tick | 20 ms | 4.89 (4.62-5.39) | 41 | 5.95 (5.87-6.01) | 0.52 | 86 (82-94) | 76 |
| 50 ms after the last | 20 ms | 4.55 (4.32-4.89) | 72 | 5.49 (5.46-5.69) | 0.52 | 43 (39-43) | 100 |
| **50 ms, common tick** | 20 ms | 4.30 (4.18-4.81) | 67 | 5.50 (5.39-5.54) | 0.48 | 31 (30-35) | 97 |

- The first two rows are the same configuration before the cutover, so the noise is about 0.3 core.
- 50 ms by itself saves about 0.6 core, and halves write p99 after the cutover. It adds up to 30 ms of lag, and as much to each wait of a chunk or a comparison, whose effect on the copy was not measured.
- The common tick was expected to hurt write p99 by its bursts. It did not: 43 ms became 31 ms. Its CPU gain is within the noise.
- Tail pacing cut the splitters' CPU by a fifth, but the total did not fall, and write p99 was worse in two of three rounds. It came from a profile at 40,000 writes/s,
  where each shard commits three times as often and wake-ups and system calls were over half of the splitters' 0.9 core. It was not measured again at that rate.

## Other figures
The same VM and load, with 20 ms batches, in one run with no anomaly:

| Figure | Result |
|---|---|
| Index paused for 25 s | 300,000 changes made up in 1.15 s, about 270,000/s with the live ones. The target is 400,000/s on 32 cores |
| Total table paused for 25 s | 8.3 s, about 48,000/s. That is a miss. The reader can supply far more (below); the total table applies as one Raft group, and was not profiled |
| Longest client stall, 64 shards | Cutover 37 to 128 ms (6 times, median 48); rollback 66 to 162 ms (5 times, median 147), while write p99 outside handoffs was up to 140 ms |

The reader alone, with `go test ./internal/stream -run '^$' -bench . -benchtime 1200000x` on a busy EPYC: 1.2 million changes/s from the tail to 72 sinks on 6 cores
(0.3 to 0.5 million on 4 contended ones), and 2.2 to 15 million/s out of a spool in the page cache. 1,025 idle readers take 28 MiB and 0.1% of a core.

## Handoff timing
Fault runs that paused a leader at the fence saw stalls of up to 1.68 s. The wait for the new owner had its own 0.8 s after a fence that an election could delay by 1 s.
The 0.8 s now count from sending the fence, so the two cannot add up.
