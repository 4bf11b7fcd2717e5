# The copy: ranges, failures and pacing

## Problem
One scanned range scatters over 64 shards and 8 index partitions, and each chunk is a synced file on three replicas.
The copy has to survive any sink or task failing, and must not raise the application's write p99 by more than 10 ms.

## Where progress lives
| Option | Outcome |
|---|---|
| A range table in the controller | Rejected: it can disagree with a sink after a gap or a rebuild, and each of those needs its own code |
| Derived from each sink's `State.Copied` | Chosen: a restart, a gap, a rebuild and a new sink are the same path |

Split points differ between passes, so a range is cut at every boundary of any sink's copied set. A resumed copy then
scans no row twice (`TestResumesAfterRestartWithoutRecopying`).

Sinks join the log over some tens of milliseconds. Starting at the first would scan the early ranges again for the others,
so a pass waits up to 2 s for sinks that are not ready.

## Several owners
After a cutover, a range of the total table or of an index partition comes from up to 64 stores.

| Option | Outcome |
|---|---|
| One task per owner | Rejected: 64 times the chunks, all overlapping, and a repair would scan the total table 64 times |
| A streaming merge of 64 scans | Rejected: it deadlocks if the owners share a connection pool |
| Buffer and sort, with a byte limit per owner | Chosen |

## Costs
From CPU profiles of `workloads/reference.yaml` on a 32-core machine that was overloaded by other work, so the shares are
more reliable than the times. The splitters spent about 5.5 µs per row: 2.7 on the sstable, of which 1.4 compression, and
1.8 on the index segment. The source's followers spent about 2 µs on the scan, and the shard nodes over 4 µs on writing
three copies of the chunk files. A copy task of 88,000 rows took about 0.55 s to scan and build and 0.1 to 0.3 s to commit.
Verify reads nine copies of each row.

## Pacing
The limit on concurrent tasks follows the owners' write p99 and the lag, by multiplicative increase and decrease.

- A verify that measured its own baseline would take the copy's latency for it, so both share one pacer.
- A dead sink's lag grows without bound. Lag above 10 s is ignored, or one dead sink would slow the copy for all others.
- Wrong guess: that a floor of one task was enough against stalling. When the latency had another cause, the job stayed at
  one task to its end. It now pauses after 10 s there and measures the baseline again.
- Tasks of equal size that start together stay in step. In the traces, eight of them finished within 60 ms of each other,
  after 1,700 file syncs at once. A task now commits to two sinks at a time.
- Wrong guess: that a small table should be split finely enough to occupy every core. Each range costs 216 synced files
  whatever its size, and with 2 million rows in 48 ranges those syncs starved the source's log: write p99 reached 10 s.

## Overlapping verify with the copy
Not built. Both jobs are limited by the same latency budget, so an overlap could gain only the idle tail of the copy, about
one task's duration. It would also verify the first ranges longer before the cutover. This was reasoned, not measured, and it was [built later](verification-behind-the-copy.md).
