# Admission at each node

## Problem
With the source's hosts capped at a quarter of their data, 16ef26f left 516,000 writes unserved during verify. Its pacer saw the write p99 a second late, and could only stop starting tasks that lasted 10 s.

All figures are single runs on 8-core VMs, whose neighbors took up to 4 of their cores for minutes. "The capped run" is `workloads/capped.yaml` on 12 hosts, as in [docs/scaling.md](../docs/scaling.md).
The row store and the copy changed between the runs too, so the sequence ranks causes and proves no small gain.

## Design
| Question | Options | Choice |
|---|---|---|
| Signal | One per resource (pressure stall information, queue depths, `TCP_INFO`), or the requests' latency | The latency. It is what the guard bounds, and needs no constant per device. The round trip and the log's sync have loose targets, for nodes that serve no requests |
| Other processes | A shared file, or polling | Polling. The same call reaches the source's leader from a follower, and measures the round trip |
| Control | A duty cycle, or rates | Rates, which fall from the measured use. A duty cycle leaves the bursts as they are |
| Slots | Held for a task, with a timeout of 2 s against dead peers | Released around every wait for a peer, so the timeout and its bypass are gone |
| The central pacer | | Only bounds the tasks by their duration and by lag. Its baseline, probes and ceilings are gone, as is the spacing of write-backs, whose constants fitted one disk |

## The capped run, step by step
| Build | Result | Cause | Change |
|---|---|---|---|
| Deltas, with the old pacer | The copy took 120 s, and the leader's p99 reached 2 s | | |
| Admission and `O_DIRECT` readahead | The leader was 1.5 s behind **before the split**, with a quarter of its CPU idle | Probably the hint queue, which fell to one row per batch once scheduling delays counted as lookup time. `GOMAXPROCS` was 6 to 8 | Larger batches under a backlog, all processors, and blocks of 4 KiB, together: p99 28 ms before the split |
| That | Collapsed for good after 50 s. The leader read 500 MB/s with no scan running | Wrong guess: that Pebble prefetches only for scans. It also does for a sorted batch of lookups, whose blocks then never entered the page cache | Readahead only after 24 KiB of consecutive reads. Under a backlog the leader then read 30 to 50 MB/s |
| That | Backlogs of 1 s with no background work | The host was at its capacity: 1.7 cores of lookups, and the tunnel at 0.8 to 0.9 of its core | Four more processors than cores, and a row cache of 710 MiB instead of 467, together. The copy took 45 s |
| That | Verify ran one task at a time | Tasks that waited for the pacer's limit counted as slow, and lowered it further | One decrease takes effect before the next |
| That, on quieter hosts | Collapsed after 20 s, at the least rates, with more CPU per write and 100 MiB more memory | **A paused scan's iterator pins flushed memtables, and Pebble takes their size from the block cache.** Yielding made the backlog permanent. This was inferred, and not seen in a cache metric | A cursor is replaced after 400 ms, and finishes its batch at a higher rate after 2 s |
| That | Every write served, none over 0.23 s, 273,000 rows/s | | |
| That, twice more, the second time with capped workers | 100,000 rows/s with no write over 0.31 s; 93,000 with writes of up to 6.4 s | Not found. The source's followers lost 1.3 cores each in the second | |

## The controller's mistakes
- The first version lifted a limit as soon as the use was under half of it. A node's use comes in bursts, so most bursts ran unlimited. The limit now outlasts the gaps.
- Its baseline was the p90 of the last 10 s. In `bench` those include the end of the preload, whose batches take 50 ms. One run of the reference load with 5 million rows on 32 cores had a p99 of 47 ms against 12 before the split, probably for these two reasons.
- Any interval whose p99 passed the target counted as congestion. On a quiet VM many do with no job, so `cold-cache.sh` ran at 14,600 rows/s (with a fixed `GOMAXPROCS`). With a credit of 1% slow requests it ran at 25,500, at the same p99.

- It starved under steal time. With 500,000 rows on 32 cores, six runs gave 19,000 to 144,000 rows/s as the steal fell from 7 cores to 1, and only one was valid. Stalls came too often for the rate to recover, and ended too soon for a new baseline.
  Steal time now raises the target, a baseline above 50 ms may double, and the least rate lasts 2 s. The other figures in this entry are from before that change.
  After it, `workloads/small.yaml` on two cores gave 4,700 rows/s against 5,800 at 16ef26f. One `cold-cache.sh` gave 25,200 rows/s at a p99 of 35 ms, against 24,600 at 17.7 before it with about the same steal.
  Its baseline was 10.3 ms instead of 6.3, but the change may give up the guard at a few percent of steal.

## Process-wide settings
Single runs of the reference load on 32 cores. None was valid, so these do not settle much.

| Setting | With | Without | Decision |
|---|---|---|---|
| `GOMAXPROCS` follows the load | 6.4 cores before the split, 11.8 after the copy | 7.9 and 14.9 | Kept where stores share a machine. Removed elsewhere, because a disk read holds a processor without using CPU |
| Nice values, switched every second within one noisy run | Write p90 15 ms | 24 ms | Kept |
| The source's short time slice, likewise | 15 ms | 17 ms | Kept, although the gain is not clear |

On a quiet host a copy of 4 million rows, with a fixed `GOMAXPROCS`, had a write p99 of 31 ms and a read p99 of 11. That points to the disk's queue under chunk writes, and is open.
On a source host of its own, the pause for an idle core holds verify to one core even while latency is under its target. Whether that host needs the pause was not measured.

## Page cache
`scripts/cold-cache.sh` on one VM, in this order. Only the first run's contents were checked.

| Variant | Rows/s to ready | Write p99 before and during (ms) | Steal (s) |
|---|---|---|---|
| **`O_DIRECT`** | 25,500 | 5.9, 15.3 | 3 |
| Through the page cache, as before | 19,200 | 6.0, 22.1 | 22 |
| Read, then `FADV_DONTNEED` | 21,200 | 28.5, 36.9 | 56 |
| `O_DIRECT`, with the rates never lowered | 23,500 | 6.0, 28.5 | 23 |
| **`O_DIRECT`** | 23,300 | 5.9, 17.4 | 9 |

The run that dropped the pages met a noisy host and shows nothing. That design also drops a hot page that lies in a scanned span, and pays for the allocation.
On two VMs with 130 to 290 s of steal per run, nothing met the bounds. Without rates a write took 8.3 s. With them the longest took 1.1 s, but the copy was not done after 300 s. Without the pause for an idle core one took 22 s.

## Smaller reads per miss
Before the split the capped leader makes 5,000 to 6,000 reads a second. They took about 12 KB each with blocks of 16 KiB, 7.5 KB with 8 KiB and 5.8 KB with 4 KiB. The disk serves 40,000 such reads a second, so the bytes are not the limit, and CPU is.
Blocks of 8 KiB were kept, because smaller ones slow every scan. A lookup costs about 85 µs on these hosts, most of it in Pebble's iterators.

## Verifying the leader after moving the leadership
**Not built.** Its parts were measured in the capped run: the copy takes 36 s, a follower compares a row in 1.1 µs of slot time, and the leader needs 2.8.
A second pass over the former leader would take about 8 s at two slots, so about 360,000 rows/s instead of 273,000. It would add two passes to the durable progress, and a change of leader at 80% CPU.

## Keeping standbys warm
A stream sends an update as a delta, so a sink's row cache no longer filled with the hot rows. Wrong guess, for one commit: that the stream's occasional whole rows would do. They are one in 64.
The warmer costs a source replica about 300 to 450 reads a second while it is a sink. It was not measured by itself.
