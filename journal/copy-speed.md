# From start to ready: hops, stages and placement

The hosts are VMs of 8 cores, and the source is capped at 3 GiB. Single hosts lost up to 5 cores to other VMs, so these runs rank causes and prove no small gain.
Each series repeated `copy, verify, abort` on one table, with a test build that changed its settings each time. Every verification that ended passed.
No series reached the end of `bench`'s own checks, so **none of these is a valid run**. The history on 25 hosts was checked, and had no anomaly.

## Roofline
| Stage | Per row | Limit |
|---|---|---|
| The source's leader reads its replica | 1.6 to 2 µs on a new table. At 40,000 writes/s it has 4.6 cores busy, and admits at most 1.2 s of work per second | 600,000 to 740,000 rows/s |
| Two followers scan and send | 375 B. They sent 740 MB/s together | About 1.8 million rows/s |
| The network | Four hops of 375 B: to a splitter, and to three replicas. Three would need a source that knows the shards | |
| All CPU | Scan 1.7 µs, splitter 7.5, three chunk files 2.3; reading back the source 3.8, the shards 5.8 and the index 4.1 | 25 µs, or 12.5 cores at 500,000 rows/s |

The CPU is from a profile of 4 million rows on an overloaded 32-core machine. **It was not reduced.** Its largest avoidable part is about 2 µs for the shards' reads through Pebble's block cache, which an iterator cannot bypass.

## Results at 40,000 writes/s
All had 16 commits per task.

| Hosts, rows | Split | Settings | Copy, then verification (s) | Rows/s to ready |
|---|---|---|---|---|
| 12, 16 million | 1 | Default | 25.5, 31.1 | 283,000 |
| | 2 | Default | Stopped after 130 s. The leader's host had lost 2 cores, and it admitted nothing | |
| 25, 14 million | 1 | Default | 15.1, 19.7 | 402,000 |
| | 2 | At most 16 copy tasks and 16 queued ranges | 37.9, 11.9 | 281,000 |
| | 3 | The same, with chunks through the leaders | 34.4, 28.1 | 224,000 |
| | 4 | Default | 18.1, 62.6 | 174,000 |
| | 5 | As 2 | 65.5, 24.3 | 156,000 |
| | 6 | As 3, with other load on the workers at its end | 107.5, 25.7 | 105,000 |

**The targets of 400,000 and 700,000 rows/s are missed.** The copy alone reaches 630,000 and 930,000. The source's leader is the limit, and more workers do not raise it.
The rate also falls as the table ages: by split 5 there had been as many writes as rows, and the leader took 3.4 µs or more per row instead of 2. The user's table gets 6% of that in 30 minutes, but it is old from the start.
Fewer copy tasks did not feed the leader better. Not built: reading that replica after moving the leadership, which needs a second reference scan.

## Each change
12 hosts, 10 million rows and 10,000 writes/s, in three rounds. The values of 49.5 and 65.0 s fell in periods when the leader's host lost 2 to 3 cores.

| Settings | Start to ready, s |
|---|---|
| Before, with verification behind the copy | 20.8, 20.8, 24.8 |
| 12 tasks at the start instead of 36, the newest tenth first, 16 commits per task instead of 2 | 20.0, 18.0, 65.0 |
| The same, and replicas fetch chunks from the splitter | 29.2, 19.1, 49.5 |
| The last, with 2 commits per task | 17.0, 25.8, 20.0 |

**None shows a gain in the time to ready.** Their direct effects were these.

| Change | Effect |
|---|---|
| 16 commits per task | A task's commits took 1.3 to 2.4 s at the median, instead of 7.4 to 9.5. **Reverted to 2.** On single, overloaded 8-core hosts whose nodes admitted little, 9 of 12 runs recopied rows with 16, and 3 of 11 with 2. The probable cause is a commit's timeout of 10 s, which does not know that it is throttled |
| 12 tasks at the start | The first ranges were durable within 4 s, instead of 4 to 12 |
| The newest tenth first | Not measured by itself. Those ranges took up to four times as long to scan, and came last |
| Replicas fetch a shard's chunk from the splitter | On 22 workers, the busiest sent 1.8 and 1.7 times the mean instead of 2.6. The number of hops is the same. The index's chunks still pass through its leaders, which parse them first |
| A proposal waits 2 s for the last follower, not 0.25 | A follower that missed it fetched each later file in turn, and failed verify tasks in 8 of 18 splits. Afterwards that happened once in 8 |
| A task reads its sinks' states first | After an abort, each splitter built its first chunks for the old generation. Two such splits scanned 17.6 and 13.6 million rows of 10 million |

## Placement by size
With the reference accounts, the largest shard has about a seventh of the rows. A replica's cost is now its size plus a fixed part, and the smallest replicas move first.
The figures are from the planner's model of a 900 GB copy, with five seeds.

| Fixed part | Largest node over the mean, 9 and 21 workers | Moved, in full replicas of 192 |
|---|---|---|
| Only that, as before | 1.30 to 1.48, 1.72 to 2.14 | 0 |
| 2 GiB | 1.10 to 1.17, 1.20 to 1.30 | 5.7 to 11.6 |
| Falls to 16 MiB as the shards grow to 32 GiB (chosen) | 1.06 to 1.08, 1.12 to 1.25 | 1.1 to 2.5 |

One local run with the threshold at 32 MiB moved replicas for 13 s during a throttled copy, with no recopied row and no anomaly. The effect on the rate was not measured.
