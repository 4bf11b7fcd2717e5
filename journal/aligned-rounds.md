# Rounds of replication at common instants

## Problem
After the cutover each of six shard nodes led about 11 groups and followed 21, and started its rounds on its own timer.
A node therefore woke and synced for its own round and for each of five peers', and an entry held two or three writes.
A profile put 63% of a write's CPU in wake-ups, sockets, RPC and Raft.

## Options
The reference load with 500,000 rows and `steps: [copy, verify, {wait: 5s}, cutover, {wait: 7s}]`, on an otherwise idle
VM with 32 AMD EPYC vCPUs. One run each, all valid. Equal runs differ by about 10%, which the first column shows: no
variant changes the work before the cutover much.

| Each row adds to the one above | µs per write before the cutover | After it | Disk after it, B | Write p50, p99 after it, ms |
|---|---|---|---|---|
| Each node on its own timer | 184 | 310 | 5,351 | 3.9, 20.5 |
| Sends from the Raft loop | 184 | 316 | 5,545 | 3.8, 14.8 |
| Rounds at multiples of 3 ms | 188 | 298 | 5,157 | 4.4, 16.8 |
| Hints read once per round | 203 | 290 | 5,242 | 4.5, 21.5 |
| Multiples of 6 ms | 186 | 254 | 5,301 | 6.6, 20.9 |

The longer period saves nothing on the source, which has one group, and raised its p99 from 7 to 11 ms. So a node with
one group uses 3 ms. One with several uses 5 ms, because a handoff takes several rounds: its longest write was 78 ms at
6 ms against 38 to 62 ms in the other runs, and the target is 100.

## Wrong guesses
- **That sends from the loop would pay.** They were built in full: a write that never blocks, and that leaves what the
  kernel refuses to a goroutine ahead of later frames. They showed no gain and were removed. The sender's goroutine
  probably runs on the loop's thread anyway once the loop sleeps.
- **That alignment alone would save a quarter,** as it had in a run with all intervals five times as long. It saves
  about 5%. The rest comes from the longer period, which puts more writes in an entry.
- **That a node should stay aligned for a second** after a busy tick. One client that waits for each answer can reach
  2,000 requests/s, and would then be held to 333. Alignment now follows each tick of 50 ms, from 4,000 requests/s on.
  That also leaves the sinks unaligned during the copy, whose calls wait for each other.

## What is left
The target of 200 µs is missed, and the floor is about 67. A profile of the shard nodes at a third of the rate is flat:
Apply 17%, sockets 16%, the lookups for hints 14%, the Raft loop 11%, the log's writer 6% and the scheduler 5%.
A lookup costs about 80 µs, two thirds of it in the live layer, where most rows of a new shard are absent.
The index takes a further 45 to 60 µs with its searches, and the total table as much as a sink.

Disk writes hardly fell, since only the page that each sync writes again depends on the rounds. The target of 4.5 kB
needs deltas in the change log, or followers without one ([write-cost.md](write-cost.md#tried-and-rejected)).
