# Balancing leaders and readers by load

## Problem

Leaders and shard readers were spread by count. A shard with half of the writes shared its leader's node with 21 other leaders, and that node used 1.02 cores where the other two used 0.83.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Load of a group | Commands and reads submitted at its leader, from the status that placement already polls | `Statistics.WritesPerSecond`: it has no reads, and is 0 on a sink. The Raft index: batching makes a hot group look like a warm one |
| Load of a node | Each member has the group's weight once and the leader twice. In one soak sample the source's leader used 0.87 cores and its followers 0.43 | Leaders only: a hot shard's followers would attract the leaders that left its leader |
| Load of a reader | Records per second, plus 10 for each of up to 20 batches per second | Records alone: see below |
| The total table's reader | Not counted | Counting it would move every idle shard reader off its splitter, just before the cutover moves all load to them |
| Hysteresis | A weight rises after three 5 s samples a quarter above it, and falls after 5 minutes. Moves start at a gain of a tenth of the mean load, and then run to a local optimum. Each lowers the sum of squared loads, so fixed weights cannot cycle | A moving average: it changes every second, so no threshold rules out a cycle |
| Handoffs | The splitter takes a 3 s hold at the controller and renews it each second. The first call waits up to 0.5 s for earlier moves | A flag in the heartbeat: heartbeats are 300 ms apart, and a handoff takes 100 ms |
| Controller failover | Weights are saved in the controller's state when they change. A new leader continues from them, after 15 s in which a handoff renews its hold | Weights only in memory: see below |
| Replicas | By count, and [later by size](copy-speed.md#placement-by-size) | A move copies the hottest shard's data while it is hottest |

## Measurements

One virtual machine with 8 AMD EPYC cores: 64 shards on 3 shard nodes, 2 splitters, 5,000 writes/s and 1,000 reads/s, half of them on one account.
The steps were `copy, verify, cutover, {wait: 25s}, {wait: 40s}`, and the figures are from the last one. Each series alternates three runs by count (`ed832a5`) with three by load. No run had an anomaly.

| Series | Balanced by | Busiest shard node, cores | Idlest shard node | Splitters, cores | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|---|
| 1 | Count | 1.05, 1.02, 1.02 | 0.81, 0.82, 0.84 | 0.23/0.21, 0.21/0.21, 0.21/0.21 | 4.8, 3.8, 3.7 | 26, 22, 19 |
| 1 | Load, readers by records | 0.94, 0.93, 0.96 | 0.87, 0.84, 0.87 | 0.32/0.07, 0.12/0.29, 0.32/0.07 | 5.9, 6.5, 4.4 | 32, 44, 21 |
| 2 | Count | 1.03, 1.02, 0.97 | 0.83, 0.81, 0.78 | 0.20/0.21, 0.24/0.22, 0.22/0.22 | 2.5, 4.8, 7.0 | 13, 25, 32 |
| 2 | Load | 1.02, 0.94, 0.94 | 0.91, 0.86, 0.87 | 0.23/0.22, 0.23/0.23, 0.21/0.23 | 3.3, 5.9, 5.6 | 18, 28, 38 |
| 3, a core per shard node | Count | 0.88, 0.88, 0.85 | 0.74, 0.75, 0.74 | 0.26/0.26, 0.23/0.23, 0.23/0.21 | 4.7, 3.1, 2.6 | 37, 24, 19 |
| 3, a core per shard node | Load, with the transfer fix | 0.88, 0.85, 0.87 | 0.80, 0.79, 0.75 | 0.26/0.21, 0.23/0.25, 0.27/0.18 | 3.6, 3.3, 2.7 | 22, 24, 25 |

The gap between the busiest and the idlest shard node fell from about 0.20 to 0.09 cores. **Latency did not improve.** With shared cores the p99 was higher in all six pairs, and with a core per node there was no difference.
With three nodes every node applies every write, so little load can move, and no node was saturated. A cluster with more shard nodes than replicas is covered only by the planner's tests.

## Wrong guesses

- **A reader's cost is its records.** By records the hot reader got a splitter to itself, and the balance was worse than by count (series 1). A reader with 40 records/s costs about 0.004 cores, and the one with 2,500 about 0.045, because each sends 20 batches per second. The batch cost was fitted to those two points.
- **The lowest of three samples is a safe weight.** It is biased low, so with ±20% noise a later triple raised it: 3 moves in a simulated hour, in 1 of 20 seeds. The lowest sample now triggers the rise, and the median is the new weight.
- **A new controller leader can simply measure again.** It forgets the 5-minute peaks, and balances for whichever shards are cut over at that moment. The soak, which has a handoff every 11 s and faults on the controller, moved 229 and 261 leaders in 50 minutes.
  A simulation of that pattern made 189 moves with a failover every 150 s and 14 without. The tolerance had also left out the followers' load; including it gave 74 and 4. Saving the weights gave 4 and 4. The series above predate both changes.
- **A leader transfer takes milliseconds.** In all six runs of series 1 and 2 that moved leaders, the longest write took 304 to 329 ms. The preference is a membership change, followers apply lazily, and Raft ignores `MsgTimeoutNow` while a membership change is unapplied.
  The transfer then held writes until its 300 ms timeout, and was retried 5 s later. That hit 2 of 12 transfers in a test. When the leader waits until the member reports that it has applied the change, it hit 0 of 24, and the longest writes of series 3 took 72 to 194 ms.
