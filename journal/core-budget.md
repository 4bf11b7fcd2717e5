# A budget of cores for bulk work

## Problem
Bulk work paused while `/proc/loadavg` showed over 1.2 runnable threads per core ([priority.md](priority.md)). That
count includes other programs and cores that the node may not use, and each pause is a timer wake-up. On the source's own
host it left verify one of four slots although write p99 was under its target, which
[set the pace at 1.2 billion rows](full-size.md#the-runs).

## Design
A unit of bulk work holds one of a machine's *cores* beside its node's slot. A core is a lock on one byte of a file, so
it ends with its process.

| Question | Choice | Rejected |
|---|---|---|
| How a node waits | One goroutine per process tries all locks each millisecond | A blocking lock cannot be canceled, and waits for one holder while another core is free. Shared memory would raise `SIGBUS` on a full disk |
| A paused holder | Work runs anyway after 250 ms | |
| How many | A third of the cores while a node of the machine serves the application, and otherwise all | A share of the idle cores needs the machine's bulk use, which no node knows. Not built |
| A node with its own machine | No budget: its slots and its latency bound it | |

## Results
**The reference workload is still not valid, and no gain in its rate is shown.** All runs had 8 million rows on VMs with
32 AMD EPYC vCPUs that ran nothing else, on shared hosts. None had an anomaly, and none is left out.

The share of the cores, in development builds, with `steps: [copy, verify, cutover, {wait: 6s}]`:

| VM | Share | Disk | Rows/s to ready | Write p99 before, during (ms) | Read p99 during | Search p99, one account | Valid |
|---|---|---|---|---|---|---|---|
| 1, first run | 40% | Fast, with up to 2.5 cores of steal time | 195,000 | 7.5, 25 | 18 | 45 | No |
| 1 | 40% | tmpfs | 392,000 | 7.1, 11 | 8.3 | 31 | Yes |
| 1, without aligned rounds | 25% | Fast | 283,000 | 8.1, 11 | 7.6 | 19 | Yes |
| 2, first run | 25% | Slow for half of the copy | 114,000 | 8.1, 84 | 15 | 27 | No |
| 2 | 32% | The same | 142,000 | 11, 39 | 9.6 | 17 | No |
| 2 | 25% | The same, with a stall of 1 s | 100,000 | 9.3, 713 | 193 | 19 | No |

A third was chosen between the two valid runs, since 40% slowed the searches. The pause did not run on VM 1, so these
runs do not show what the budget gains by itself.

The whole reference workload, in this order:

| VM | Commit | Rows/s to ready | Write p99 before, during, in the second verify (ms) | Read p99 during | µs and bytes per write | Steal time (s) |
|---|---|---|---|---|---|---|
| 3 | `f9125fb` | 122,000 | 15, 75, 42 | 34 | 411, 6,317 | 246 |
| 3 | `124dfc6` | 133,000 | 11, 183, 136 | 132 | 358, 6,204 | 709 |
| 3 | `f9125fb` | 109,000 | 9.1, 104, 86 | 43 | 381, 6,285 | 873 |
| 4 | `124dfc6` | 100,000 | 62, 479, 17 | 98 | 371, 6,151 | 102 |
| 4 | `f9125fb` | 124,000 | 8.0, 199, 369 | 16 | 413, 6,689 | 15 |
| 4 | `124dfc6` | 135,000 | 11, 42, 29 | 9.4 | 326, 5,999 | 2.7 |

With much steal time the new commit had the worse tails. That may be real: steal time raises admission's target, and a
fixed budget does not shrink with the cores that are left, as the pause did. Three runs cannot tell.

## The limit is the disk
Wrong guess: that waiting for a CPU sets the tail. It does on 7 cores. On 32, nine of the eleven runs on a disk met
[the slow episodes](priority.md#the-slow-disk-is-an-episode): for 12 s or more the device took 250 to 400 MB/s, a
request waited 1 to 7 ms instead of 0.3, and on VM 2 half of the cores were idle. The load had written 32 GB before the
split began, so the cause is probably the host's write-back. 300,000 rows/s need about 720 MB/s with the live writes.
Only fewer bytes can help there.

## Not built
- **Decoding one replica per sink, and comparing the others by checksum.** A shard's chunk files are identical on all
  replicas, but the rows above them are read at different snapshots from files that differ. It would save at most 4 of
  about 30 µs per row, and no byte written, and the run on tmpfs passes the target without it.
- **Verify without the source's leader.** Its files differ from its followers', so no checksum stands for them, and the
  leadership would have to move. It now has all its slots on a host of its own. That was not measured on a cluster.
