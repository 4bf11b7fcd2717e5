# Runs on one machine after the first release

The manual's figures were those of 16ef26f, so they were measured again. **No run had an anomaly, none of the six whole cycles was valid, and no gain in the rate is shown.**
[The manual](../docs/performance.md) has the commands. Each series had an otherwise idle VM with 32 AMD EPYC vCPUs on a shared host.

## The whole cycle at `ad1536c`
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

## Alternating with earlier versions
The reference workload with `rows: 3000000` and `steps: [copy, verify]`. Each cell has the rows/s and the write p99 in ms from start to ready. Every invalid run missed only p99 guards.

| Pair | Commit | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 1 | `16ef26f` | 67,744, 106, invalid | 133,772, 41, invalid | 253,595, 9.9, valid |
| 1 | `fd6f272` | 254,217, 10.2, valid | 166,072, 21.8, invalid | 125,538, 48.6, invalid |
| 2 | `ae92714` (`baseline`) | 65,378, 195, invalid | 185,722, 22.8, invalid | 186,716, 38.1, invalid |
| 2 | `22b3b12` | 239,657, 11.2, valid | 143,655, 28.2, invalid | 136,752, 27.1, invalid |

The newer commit's median rate is 1.24 times the older one's in the first pair and 0.77 times in the second. The ranges overlap in both.
Write p99 before the split rose from between 7.3 and 7.8 ms at `16ef26f` to between 9.2 and 9.3 at `fd6f272`. [The client poller](client-poller.md) and [the batches of hints](write-cost.md#what-each-change-gains) each wait up to 1 ms, and are the probable causes.
