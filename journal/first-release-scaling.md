# Runs of the first release on separate machines

These were in the manual of the first release (16ef26f). The runs for speed set `memory: 6GiB`, and their tables fitted in memory.
[The manual](../docs/scaling.md) has the hardware and the procedure, and [scaling.md](scaling.md) the work behind the figures.

## Start to ready in memory

That release verified after the copy.
[workloads/scale.yaml](../workloads/scale.yaml) has 12 million rows, which take 8 GB on each source host, at 40,000 writes/s. Its steps are copy, verify, cutover, rollback and cutover, with no second verify.

| Hosts (workers) | Rows | Rows/s to ready | Copy | Verify | Write p99: before, until ready | Longest write | Largest lag | Valid |
|---|---|---|---|---|---|---|---|---|
| 9 (6), other source hosts | 12 million | 191,000 | 44 s: 270,000 rows/s | 18 s: 650,000 rows/s | 37, 114 ms | 0.25 s | 2.0 s | No: p99 |
| 9 (6) | 12 million | 175,000 | 56 s: 210,000 rows/s | 13 s: 960,000 rows/s | 33, 35 ms | 0.33 s | 10 s | No: lag |
| 16 (13) | 12 million | 415,000 | 21 s: 570,000 rows/s | 7.8 s: 1,540,000 rows/s | 31, 35 ms | 0.31 s | 4.5 s | Yes |
| 25 (22) | 12 million | 443,000 | 18 s: 650,000 rows/s | 8.7 s: 1,380,000 rows/s | 42, 49 ms | 0.13 s | 0.47 s | Yes |
| 25 (22) | 24 million | 390,000 | 27 s: 900,000 rows/s | 35 s: 690,000 rows/s | 41, 204 ms | 0.33 s | 1.7 s | No: p99 |

The runs differ in small changes to its pacer, which [the journal](scaling.md#the-pacer-on-noisy-hosts) lists.

| Phase | Limit |
|---|---|
| Copy | Apparently the busiest worker's network, since every range has rows for every worker and the average worker uses under half of its cores. The workers receive 2.1 KB per row. On 25 hosts the busiest sends up to 280 MB/s while the mean is 70, and the source's two followers send 390 MB/s of the 930 that they reached at a peak |
| Verify | From 16 hosts on, the source's three replicas, which each read every row. That takes about one core on the leader, beside 4.6 for the writes and the tunnel, and two on each follower. The workers use 2 to 3.5 of their 8 cores |
| Verify, 24 million rows | The pacer. It ran at 1,150,000 rows/s until writes took 0.3 s twice, and then with 2 to 6 tasks. The cause of those delays is not known. The source's hosts read 15 to 70 MB/s from disk then, and one lost up to 2 cores to other VMs |

## Highest valid write rate

On 16 and 25 hosts the highest valid rate is the 40,000 writes/s above. On 9 hosts no run was valid, and none under 30,000 writes/s was made.
The next runs have 2 million rows, or 1 million in the last, and all but the last include a second verify after the rollback.

| Hosts | Writes/s | Result |
|---|---|---|
| 9, other source hosts | 30,000 | Not valid: write p99 38 ms before the split, 54 ms until ready and in the second verify |
| 9, other source hosts | 40,000 | Not valid: 39, 51 and 81 ms |
| 16 | 50,000 | Not valid: 24, 69 and 90 ms. Every write was served within 0.14 s |
| 25 | 200,000 | **58,000 writes/s were served**, and the rest timed out after 10 s or were not sent, also before the split. The copy did not end within its limit of 20 s. Five workers also ran clients |

Until the cutover one host takes every write, so more hosts do not raise the rate. That host's tunnel is at 0.8 of its one core at 40,000 writes/s, and at 0.98 in the last run, while the `source` node used 4.3 of 8 cores.
Even the bare echo misses the bound of 50 ms at 90,000 requests/s. No rate between 40,000 and 50,000 was tried.

## Machine faults

Nine hosts, three client machines of 8 vCPUs, 2 million rows and 40,000 writes/s, with the default `memory` and `--ignore-time-bounds`. The faults came from outside `bench`, and each run continued through verify, cutover, rollback and the final comparison.
The figures cover the whole run of 40 to 80 s, handoffs included.

| Fault | Anomalies | Write p99.9 | Longest write | Largest lag |
|---|---|---|---|---|
| A worker is destroyed during the copy, and its replicas are rebuilt (`replace_after: 20s`) | 0 | 81 ms | 0.22 s | 1.3 s |
| The zone of the source's leader is cut off for 15 s during a cutover, in a series of 101 handoffs | 0 | 971 ms | 1.5 s | 3.1 s |
| The source's leader loses power during the copy, with its unsynced writes, and restarts after 5 s | 0 | 864 ms | 1.1 s | 2.9 s |
| Between zones, a round trip 1 ms longer (set to 2 ms) and 1% loss each way | 0 | 73 ms | 0.25 s | 0.43 s |
| Clocks up to 14 minutes apart, on the client machines too | 0 | 65 ms | 0.17 s | 0.37 s |

Every write of these runs was answered. The next faults hit the source before a split, on three hosts with one client machine.

| Fault | Load | Longest write stall |
|---|---|---|
| The leader's disk is held to 100 operations/s and 10 MiB/s for 22 s | 40,000 writes/s | 1.9 s |
| The leader is killed, and restarts after 5 s with an empty page cache | 40,000 writes/s | 1.0 s, and 0.12 s after the restart |
| The leader is killed while one follower's network is held to 120 Mbit/s | `bench`'s preload | 1.0 and 1.2 s in two runs |
