# The targets on one machine

**No target of the reference workload is met.** [The manual](../docs/performance.md) has the command and the summary. The runs had an otherwise idle VM
with 32 AMD EPYC vCPUs and one virtual disk, on a shared host. None is left out.

## Each target
"Now" is the median of the three runs of `079e6c62` [below](#beside-f9125fb).

| Target | Now | Roofline | Profile | Attempts | What stands in the way |
|---|---|---|---|---|---|
| 9 of 10 runs valid | **0 of 3** | Write p99 may rise by 10 ms, or double. A sync takes 0.6 ms alone, and 1.5 ms beside paced writers | Without steal time only write p99 until ready misses, at 41 and 49 ms. Read p99 stays at 9 and 10 ms, so the writes wait for the disk and not for a core | [Paced write-back and priorities](priority.md), [admission](admission.md), [a budget of cores](core-budget.md), which was valid on tmpfs and on a fast disk, once each | [The disk's slow episodes](#the-disk). The load alone needs two thirds of what the disk takes then |
| 300,000 rows/s to ready | **115,000** | A row writes 1.7 kB on nine replicas, and the load 200 MB/s. That allows 500,000 rows/s at 1,050 MB/s, and **50,000 at the 290 MB/s of an episode**. CPU: at least 12 µs per row | 24 µs per row at `f9125fb`, a third of it verify's reads. The disk took 386 to 506 MB/s on average | [zstd for chunks](priority.md#zstd-for-chunks), no gain; [verify behind the copy](verification-behind-the-copy.md), which now ends 0.7 to 2.5 s after it; 392,000 rows/s [on tmpfs](core-budget.md#results) | The target needs 720 MB/s for 27 s, and no run of this code had that for more than 6 s |
| 200 µs of CPU per write after the cutover | **346** | 67 µs | Shards 196, total table 65, index 58, splitters 14, others 4. At `f9125fb`, 63% was wake-ups, sockets, RPC and Raft | [Aligned rounds](aligned-rounds.md), the main change since `f9125fb`, whose shards take 237 µs. Sends from the Raft loop and [a poller for clients](client-poller.md), both removed | 64 Raft groups share 200 writes per round, so an entry has three. The roles other than the shards already take 141 µs. The rest is [flat](aligned-rounds.md#what-is-left) |
| 4.5 kB of disk per write | **6.1** | 1.3 kB | At `f9125fb`: Raft logs 2.0, pages that each sync writes again 0.9, change logs 1.2, flushes and compactions 1.3 to 2.8, index 0.2 to 0.5 | [Deltas and compressed entries](write-cost.md#what-each-change-gains); [the log as the value store](write-cost.md#a-row-written-once), rejected for its scans | A write is stored three times: in the Raft log, the change log and Pebble. Followers without a change log would save 0.85 kB, and leave one copy of it |
| A valid cycle at 80,000 writes/s | **Not measured,** since 40,000 is not valid | At today's cost, 28 cores for the nodes, 7 for the generator, and 490 MB/s | [The first release](first-release-performance.md#other-workloads) served that rate, and missed the p99 bound | [Overload](overload.md) | The machine has 32 cores, and an episode 290 MB/s. It needs both targets above |

### Other shapes
Each must be valid. **None is measured with the present code.** Those at 40,000 writes/s write to the disk like the reference, so they should meet the same episodes.
The valid runs below copied at most 3 million rows.

| Shape | Last measurement | Known obstacle |
|---|---|---|
| A hot account | None at full rate. `faults/hot-account.yaml` checks correctness. Ten hot rows: valid at 241,000 rows/s | One shard's leader takes the account's writes after the cutover |
| Bursts to 90,000 writes/s | Valid at 251,000 rows/s | A burst needs more than the disk takes in an episode |
| Heavy deletes | Valid at 210,000 rows/s | No tombstone is collected while chunks arrive |
| Wide rows | Valid at 10,200 rows/s | [Memory](write-cost.md#settings-measured-alone) |
| Random keys | [Two of three valid](write-cost.md#beside-the-first-release), at 94,000 to 184,000 rows/s, with `d98086f` | Nearly every write misses the row cache, and the lookup costs the leader [40 to 55 µs](full-size.md#the-full-run) |

The first four are single runs of [the first release](first-release-performance.md#other-workloads).

### Failures
| Failure | Now | Measured | Left |
|---|---|---|---|
| A replica stays slower than the writes | [It is replaced](bugs/recorded-3.10-slow-follower.md) after `replace_after` | Not under the reference load. `TestFollowerThatStaysSlowIsReplaced` passes | Without a spare node it still falls behind. [A leader with a slow link](final-check-builtin.md) is not replaced, because only followers are judged |
| A host is destroyed during verification | The other replicas are read, and the new one when it arrives | [With 1.2 billion rows](where-time-goes.md#the-table): six replicas were replaced after 62 s, and verification had caught up a minute later | Only the verification behind the copy does that. The `verify` command fails after its timeout |
| A restarted replica holds writes for 4.6 s | Its catch-up [passes admission](bugs/recorded-3.4-catch-up.md) | Not measured. `TestCatchUpYieldsToSlowRequestsUnlessCommitsNeedIt` passes | The stall was seen only on separate machines |

## Beside `f9125fb`
The whole reference workload, in this order, without a warm-up run. No run that ended had an anomaly or an unserved request. Latencies are in ms, and bold ones miss a guard.

| | `f9125fb` | `079e6c62` | `f9125fb` | `079e6c62` | `f9125fb` | `079e6c62` |
|---|---|---|---|---|---|---|
| Rows/s to ready | Stopped after 330 s, without a report | 114,593 | 124,917 | 89,341 | 102,168 | 157,941 |
| Write p99 before the split, until ready | | 16.8, **102** | 9.0, **28.8** | 7.6, **41.2** | 7.7, **35.1** | 16.9, **48.9** |
| Read p99, the same | | 6.9, **50.7** | 6.9, 8.5 | 5.4, 9.2 | 5.9, 8.7 | 6.1, 10.1 |
| Write p99 after the cutover | | 137 | 21.4 | 22.8 | 34.6 | 173 |
| The disk's mean wait then | | 1.62 | 0.15 | 0.17 | 0.36 | 0.80 |
| Second verify (s), and its write p99 | | 29.9, **116** | 18.2, 16.0 | 15.2, 11.1 | 17.2, 10.6 | 14.4, 12.4 |
| CPU per write (µs), and the shards' part | | 348, 196 | 376, 240 | 346, 205 | 378, 233 | 323, 186 |
| Disk per write (B) | | 5,980 | 6,691 | 6,369 | 6,428 | 6,144 |
| The disk during the copy (MB/s): mean, best 3 s | | 432, 680 | 448, 1,026 | 386, 1,049 | 417, 981 | 506, 1,040 |
| Samples of 3 s under 380 MB/s, in its first 66 s | | 11 of 22 | 14 of 21 | 14 of 22 | 16 of 22 | 7 of 17 |
| CPU time that the host withheld (s) | 2,933 | 1,090 | 39 | 2.9 | 2.2 | 5.6 |

The CPU per write fell by 8%, and the ranges do not overlap. No gain in the rate is shown. Write p99 until ready was higher in all three new runs than in both old ones,
as it was in two of three pairs [before](core-budget.md#results), so a regression is possible. After the cutover it follows the disk's wait in both commits.

## Beside `baseline`
The whole reference workload with `rows: 3000000`, on another VM, in this order. No run had an anomaly, none is valid, and the host withheld at most 46 s of CPU time.
`ae92714` does not report the cost of a write, so for both commits it is computed from the wait step's CPU seconds and the device's counters. `b2c4830e` has the row store of `079e6c62`, and adds hedged searches.

| | `ae92714` | `b2c4830e` | `ae92714` | `b2c4830e` | `ae92714` | `b2c4830e` |
|---|---|---|---|---|---|---|
| Rows/s to ready | 58,900 | 118,192 | 173,892 | 100,440 | 165,950 | 110,556 |
| Copy, verify (s) | 37.8, 13.2 | 24.7, 0.7 | 9.9, 7.3 | 29.2, 0.7 | 11.9, 6.2 | 26.5, 0.6 |
| Write p99 before the split, until ready | 23.4, **10,027** | 14.5, **46.1** | 101, **99.8** | 7.4, **21.5** | 31.7, **97.8** | 7.7, **29.4** |
| Read p99, the same | 9.5, **5,833** | 7.2, 11.1 | 13.8, 25.0 | 5.5, 8.1 | 8.6, **27.6** | 5.5, 7.9 |
| Other misses | 59,482 unserved writes, 11 s of lag, both p99 in the second verify | | Read p99 in the second verify | | The same | |
| Write p99 after the cutover | 183 | 23.8 | 143 | 17.0 | 127 | 22.0 |
| CPU per write (µs) | 469 | 302 | 429 | 291 | 433 | 304 |
| Disk per write (B) | 10,337 | 5,671 | 9,335 | 5,900 | 9,206 | 5,758 |
| The disk during the copy: MB/s, mean wait | 495, 1.38 | 452, 0.87 | 918, 0.55 | 406, 0.56 | 829, 0.54 | 426, 0.61 |

A write costs 30% less CPU and 38% fewer bytes, and p99 is lower in every run. **The median rate is a third lower than the baseline's.**
The one slow copy of the baseline collapsed, where the new code slowed down and served every write.

## The disk
Two copies of the baseline kept up over 800 MB/s for their 10 and 12 s, whereas the new commit's three slowed down within 6 s. That may be chance. It may also mean that the present way of writing chunks provokes
the slow disk, or that admission stays low for longer than it must. These runs cannot tell, and a copy with admission switched off would.

Every other copy met [slow episodes](priority.md#the-slow-disk-is-an-episode). Without steal time the device then wrote about 290 MB/s with a mean wait of 0.9 to 1.5 ms,
against 1,000 MB/s at 0.4 ms. A longer wait at a lower rate means that the device slowed down, and admission followed it. An episode lasted from 12 s to 39 s.

## Not tried
**Sinks at nice 5 [lose their leaders](intermittent-tests.md) beside other busy programs.** An unprivileged process cannot raise its priority again, so the fix is to delete the demotion.
Its gain was measured only [before the budget of cores](priority.md#cpu), and the disk's episodes hide any difference here. Alternating runs on tmpfs would decide it.

## Earlier runs
The manual's figures were then those of 16ef26f, so they were measured again. **No run had an anomaly, none of the six whole cycles was valid, and no gain in the rate is shown.**
[The manual](../docs/performance.md) has the commands. Each series had an otherwise idle VM with 32 AMD EPYC vCPUs on a shared host.

### The whole cycle at `ad1536c`
The reference workload and the reduced PostgreSQL workload ran alternately, PostgreSQL first, without a warm-up run. No run is left out. Each served its offered write rate without a client error, and missed only p99 guards.
Latencies are in ms.

| | Reference 1 | 2 | 3 | PostgreSQL 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| Rows/s to ready | 130,180 | 168,688 | 139,381 | 21,970 | 30,317 | 36,392 |
| Copy, verify (s) | 56.9, 4.5 | 44.2, 3.3 | 55.7, 1.7 | 17.0, 5.6 | 13.5, 2.8 | 11.3, 2.2 |
| Second verify (s) | 18.1 | 14.7 | 15.0 | 2.0 | 1.6 | 1.5 |
| Write p99 before the split, until ready | 9.6, **56.6** | 9.4, **38.9** | 9.5, **47.4** | 40.7, **65.3** | 14.5, 16.1 | 7.9, **23.7** |
| Read p99, the same | 7.5, **20.7** | 7.2, 9.4 | 7.2, 10.9 | 34.0, **67.1** | 9.4, 14.6 | 4.7, **22.4** |
| Write p99 in the wait before the cutover | | | | 32.6 | 29.6 | 7.8 |
| Write p99 in the wait after it | 27.6 | 21.5 | 18.8 | 276 | 195 | 202 |
| Write p99 in the second verify | 15.5 | 11.1 | 10.6 | **74.8** | **58.4** | **106** |
| Read p99 there, if it missed the guard | | | | **69.6** | **49.2** | **74.8** |
| Longest write, and in a handoff | 244, 91 | 360, 57 | 204, 59 | 731, 714 | 458, 430 | 575, 575 |
| Lag p99, maximum | 145, 353 | 136, 561 | 135, 302 | 391, 561 | 375, 461 | 369, 486 |
| Search p99, one account and all | 20.7, 37.4 | 13.1, 22.9 | 10.7, 20.7 | 73.7, 110 | 45.3, 93.7 | 45.3, 88.6 |
| `max_node_rss_bytes` (GiB) | 1.69 | 1.79 | 1.76 | 1.37 | 1.19 | 1.49 |
| `cpu_seconds_per_million_rows` | 135 | 94 | 104 | 399 | 260 | 216 |
| `cpu_microseconds_per_write` | 396 | 375 | 369 | 2,432 | 2,321 | 2,232 |
| `disk_bytes_per_write` | 6,583 | 6,457 | 6,875 | 17,870 | 19,318 | 19,616 |
| Whole run (s) | 172 | 153 | 160 | 66 | 55 | 52 |
| CPU time that the host withheld (s) | 101 | 3.6 | 2.3 | 1.2 | 0.9 | 0.5 |

Not analyzed:
- The copy misses the guard even when the host withholds almost no CPU time. The disk's latency, which [earlier runs followed](gains.md#each-change-by-itself), was not recorded.
- [The first release's manual](first-release-performance.md) gave 216,000 rows/s on one VM and 117,000 on another. It did not run on this one, so the 139,000 shows neither a gain nor a regression.
- On PostgreSQL, write p99 is about 200 ms or more in the 5 s after a cutover. No guard covers that step, and the runs do not show how long it lasts. The second verify begins right after the rollback, so its miss may have the same cause.

### Alternating with earlier versions
The reference workload with `rows: 3000000` and `steps: [copy, verify]`. Each cell has the rows/s and the write p99 in ms from start to ready. Every invalid run missed only p99 guards.

| Pair | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 1 | `16ef26f` | 67,744, 106, invalid | 133,772, 41, invalid | 253,595, 9.9, valid |
| 1 | `fd6f272` | 254,217, 10.2, valid | 166,072, 21.8, invalid | 125,538, 48.6, invalid |
| 2 | `ae92714` (`baseline`) | 65,378, 195, invalid | 185,722, 22.8, invalid | 186,716, 38.1, invalid |
| 2 | `22b3b12` | 239,657, 11.2, valid | 143,655, 28.2, invalid | 136,752, 27.1, invalid |

The newer commit's median rate is 1.24 times the older one's in the first pair and 0.77 times in the second. The ranges overlap in both.
Write p99 before the split rose from between 7.3 and 7.8 ms at `16ef26f` to between 9.2 and 9.3 at `fd6f272`. [The client poller](client-poller.md) and [the batches of hints](write-cost.md#what-each-change-gains) each wait up to 1 ms, and are the probable causes.
