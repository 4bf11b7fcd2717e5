# Simulating the real code in virtual time

## Problem
The exhaustive model covered one key and left out rejoins, receipts, rebuilds and the code itself. Fault runs on real processes take tens of seconds each.

## Options
| Option | Outcome |
|---|---|
| Rewrite reader, copier and verifier as step functions under a deterministic scheduler | Exact replay, but it shapes all production code around the test. Not built |
| Run the goroutines as they are under `testing/synctest`, with a faulty network between them and in-memory stores | Chosen. About 30 CPU-ms per schedule of 4 s of faults and its recovery |

## Decisions
- **A call's fate is a hash** of the seed, the caller, the store, the arguments and the virtual time. A shared generator would hand out its numbers in goroutine order.
  Delays have nanosecond resolution, so few events tie. Of 200 seeds run twice, 182 gave identical traces, 17 differed only in the order of lines
  with the same timestamp, and 1 diverged: the spill goroutine races with the follower that drains the same queue.
- **Each seed enables about half of the fault kinds**, since with all of them a handoff would seldom pass its precheck. The test fails if a fault kind, or one of 17 events
  such as a rejected late chunk or a batch that stops at a later epoch, never occurs.
- **Stores are read after every request**, not by sampling clients. A stale row that is visible for one commit is found.
- **The check is exactness at the checkpoint**, which is stronger than the promises. Verify, chunks and handoffs all rely on it.

## Results
Seeds 1 to 75,000 passed on the first run. That alone proves little, so each mutation was tried: a broken guard, tombstone, floor or fence is reported within 0.4 s.
Seven more defects were put in by hand, one at a time:

| Defect | First failing seed of 2,000 |
|---|---|
| Coalescing across the first record of an epoch | 27 |
| A `Join` that does not raise the floor | 34 |
| `Release` without `ConfirmsFence` | 39 |
| An overflowed queue that resumes one position late | 50 |
| No resolver | 118 |
| A rejoin that does not copy receipts | 868 |
| Coalescing that drops receipts | None: a lost reply, a second writer and a handoff seldom coincide. Each schedule now ends by resending every session's last writes after a handoff, which finds it |

The bugs that were fixed came from reading the code while writing the checks; see [bugs-stream.md](bugs-stream.md).
