# The gain over the baseline, and of each change by itself

- From `baseline` to `903ab29`, on 3 million rows, the median rate to ready is 2.2 times as high and the CPU per row 42%, but the ranges overlap. Two of four runs were valid, against none.
- From `82aa62a` to `29d71e0`, on 8 million rows and a slow disk, the median rate rose by 12% and the disk's bytes fell by 13%. No run was valid, and the largest lag rose.
- From `baseline` to `f2638d4`, on 3 million rows, the median rate to ready doubled and the CPU per row halved, but the ranges overlap. Two of three runs were valid, against none.
  The verify time, the p99 before the split, the search p99 and the memory improved with disjoint ranges.
- An earlier comparison of `baseline` with `f16d795` gave 2.3 times the rate and a third of the CPU per row, with disjoint ranges.
- From `3ddea5b` to `96eb1f0`, on the full reference workload, the search p99 halved and every verify step met the p99 rule. The copy did not improve: the median rate fell from 158,000 to 139,000 rows/s, with overlapping ranges.
- No single change has a gain in rate that lies outside the noise: one binary gave 56,000 to 260,000 rows/s.
- Adaptive GOMAXPROCS clearly saves CPU. Sessions per shard, 100 ms batches and compression show no gain in rate or latency here.
- None of nine runs of the full reference workload was valid on this kind of machine: three each of `f16d795`, `3ddea5b` and `96eb1f0`. It was not run here on `f2638d4`.

## Method

The machine was a separate idle VM with 32 AMD EPYC vCPUs, 125 GiB, Linux 6.18 and ext4 on one virtual disk. Its host had other tenants. Each comparison had a fresh VM, so figures compare only within a table.
The builds took turns, each run with a fresh cluster and without a warm-up run. No run is left out, and none had an anomaly.
Unless stated otherwise the workload is the reference with 3 million rows, up to the first verify:

```sh
sed -e 's/^rows: .*/rows: 3000000/' -e '/^steps:/,/^faults:/c steps: [copy, verify]' workloads/reference.yaml > short.yaml
bin/tablesplit bench --workload short.yaml --report report.json
```

Rates are thousands of rows per second from start to ready. Latencies are in ms, before the split and from start to ready.
CPU is all nodes' seconds per million rows. Cores are those of the source nodes and of the load generator before the split.
Disk is the GB written and the mean ms per write request over the whole run, preload included, from `/sys/block/vda/stat`.
Steal is the percentage of all vCPU time over the whole run, from `/proc/stat`. Search p99 is for one account and for all accounts.

## `903ab29` against the baseline

| Round | Commit | Valid | Rate | Copy, verify (s) | Write p99 | Read p99 | CPU | Largest lag (s) | Largest node (GiB) | Disk (GB) |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | No | 73 | 22.2, 18.6 | 58.9, 203 | 19.5, 107 | 250 | 0.44 | 2.08 | 37 |
| 1 | `903ab29` | Yes | 248 | 8.1, 4.0 | 8.4, 10.2 | 6.6, 7.4 | 66 | 0.16 | 1.58 | 22 |
| 2 | `baseline` | No | 69 | 36.8, 6.5 | 31.0, 175 | 12.4, 64 | 230 | 0.56 | 2.14 | 38 |
| 2 | `903ab29` | No | 100 | 25.7, 4.3 | 7.3, 69 | 5.8, 18 | 119 | 0.26 | 1.66 | 27 |
| 3 | `baseline` | No | 84 | 30.9, 4.8 | 10.8, 137 | 7.4, 51 | 188 | 0.43 | 2.03 | 35 |
| 3 | `903ab29` | No | 107 | 21.0, 7.0 | 7.9, 109 | 6.3, 20 | 110 | 0.30 | 1.66 | 27 |
| 4 | `baseline` | No | 248 | 8.5, 3.6 | 52.5, 42 | 13.1, 29 | 78 | 0.13 | 1.80 | 27 |
| 4 | `903ab29` | Yes | 246 | 8.7, 3.6 | 7.1, 11.8 | 5.7, 6.9 | 63 | 0.14 | 1.61 | 22 |

The baseline's best run is as fast as the best of `903ab29`, with more than three times its write p99. So the gain is in latency, memory and the slow runs, and not in the peak rate.

## `29d71e0` against `82aa62a`

8 million rows, up to the first verify. The changes are four pieces in the disk's queue, their spacing while it stalls, compressed write batches, and the recovery after a restart. No run was valid.

| Round | Commit | Rate | Copy, verify (s) | Write p99 | CPU | Largest lag (s) | Rows copied again (thousands) | Disk (GB) |
|---|---|---|---|---|---|---|---|---|
| 1 | `82aa62a` | 88 | 68.5, 22.7 | 7.9, 86 | 189 | 0.44 | 0 | 88 |
| 1 | `29d71e0` | 109 | 61.1, 12.6 | 9.9, 102 | 126 | 0.41 | 193 | 72 |
| 2 | `82aa62a` | 111 | 56.5, 15.9 | 7.6, 62 | 129 | 0.53 | 755 | 80 |
| 2 | `29d71e0` | 113 | 54.4, 16.7 | 8.8, 221 | 136 | 2.53 | 817 | 74 |
| 3 | `82aa62a` | 108 | 58.6, 15.6 | 8.6, 138 | 153 | 0.74 | 535 | 81 |
| 3 | `29d71e0` | 153 | 37.6, 14.8 | 7.8, 58 | 100 | 1.69 | 257 | 65 |
| 4 | `82aa62a` | 101 | 64.7, 14.3 | 8.7, 113 | 139 | 0.50 | 385 | 83 |
| 4 | `29d71e0` | 121 | 52.8, 13.1 | 10.2, 135 | 118 | 1.31 | 162 | 70 |

Only the disk's bytes have disjoint ranges. Compressing the preload's batches accounts for about 10 GB by arithmetic, and did not shorten the preload (32 to 43 s against 30 to 38).
The rows copied again probably belong to commits that timed out on the slow disk. [priority.md](priority.md#four-pieces-instead-of-two) has the four pieces by themselves.

## `f2638d4` against the baseline

Each commit ran its own load generator, so the gain includes the generator's changes.

| Round | Commit | Valid | Rate | Copy, verify (s) | Write p99 | Read p99 | CPU | Lag p99 (ms), maximum (s) | Search p99 | Largest node (MiB) | Steal | Disk |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | No | 64 | 29.3, 17.4 | 25.5, 5,112 | 15.3, 5,145 | 305 | 5,767, 8.01 | 3,178, 3,867 | 2,255 | 0.24 | 40.0, 0.33 |
| 1 | `f2638d4` | No | 123 | 18.5, 5.9 | 8.1, 259.1 | 6.1, 59.1 | 126 | 328, 0.58 | 12.4, 22.3 | 1,720 | 0.54 | 29.5, 0.76 |
| 2 | `baseline` | No | 174 | 11.1, 6.1 | 15.3, 85.0 | 9.8, 58.9 | 110 | 66, 0.18 | 45.3, 42.8 | 1,880 | 0.41 | 29.0, 0.61 |
| 2 | `f2638d4` | Yes | 165 | 12.4, 5.8 | 8.4, 12.9 | 6.7, 7.5 | 102 | 136, 0.15 | 9.2, 16.8 | 1,672 | 0.41 | 27.5, 0.42 |
| 3 | `baseline` | No | 83 | 21.1, 15.0 | 14.3, 38.4 | 9.9, 23.3 | 211 | 57, 0.14 | 16.8, 39.2 | 1,993 | 0.95 | 36.2, 0.49 |
| 3 | `f2638d4` | Yes | 194 | 10.6, 4.8 | 8.3, 16.1 | 6.3, 7.6 | 84 | 135, 0.20 | 9.0, 14.4 | 1,645 | 0.06 | 26.6, 0.44 |
| Median | `baseline` | | 83 | 21.1, 15.0 | 15.3, 85.0 | 9.9, 58.9 | 211 | 66, 0.18 | 45.3, 42.8 | 1,993 | | |
| Median | `f2638d4` | | 165 | 12.4, 5.8 | 8.3, 16.1 | 6.3, 7.6 | 102 | 136, 0.20 | 9.2, 16.8 | 1,672 | | |

The ranges are disjoint for the verify time, both p99 before the split, both search p99 and the largest node.
They overlap for the rate, the copy time, both p99 from start to ready, CPU and lag. The baseline's second run was faster than two of the three runs of `f2638d4`, and the baseline's median lag p99 is lower.
The invalid runs missed the p99 rule for writes and reads. The first also left 7,533 writes unserved and missed the stall and lag bounds.
The invalid run of `f2638d4` had the slowest disk of the six.

## The full reference workload, `96eb1f0` against `3ddea5b`

`workloads/reference.yaml` unchanged. No run was valid.

| Round | Commit | Rate | Copy, verify (s) | Write p99 | Read p99 | CPU | Largest node (MiB) | Steal | Disk |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `3ddea5b` | 158 | 38.8, 12.0 | 8.1, 56.8 | 6.4, 32.6 | 108 | 1,838 | 1.75 | 87.0, 0.57 |
| 1 | `96eb1f0` | 139 | 43.4, 14.3 | 7.8, 101.4 | 6.0, 23.4 | 107 | 1,801 | 0.98 | 89.9, 0.70 |
| 2 | `3ddea5b` | 138 | 46.9, 11.3 | 11.3, 228.4 | 6.7, 75.3 | 98 | 1,854 | 0.29 | 89.7, 0.81 |
| 2 | `96eb1f0` | 149 | 41.7, 11.9 | 7.5, 127.5 | 6.0, 45.6 | 94 | 1,800 | 0.21 | 86.9, 0.62 |
| 3 | `3ddea5b` | 180 | 34.8, 9.6 | 10.0, 58.9 | 7.4, 19.8 | 80 | 1,796 | 0.07 | 82.7, 0.65 |
| 3 | `96eb1f0` | 122 | 54.0, 11.5 | 11.1, 68.1 | 6.3, 19.2 | 110 | 1,794 | 0.85 | 91.6, 0.72 |
| Median | `3ddea5b` | 158 | 38.8, 11.3 | 10.0, 58.9 | 6.7, 32.6 | 98 | 1,838 | | |
| Median | `96eb1f0` | 139 | 43.4, 11.9 | 7.8, 101.4 | 6.0, 23.4 | 107 | 1,800 | | |

The same runs:

| Round | Commit | Write p99 in the copy, first and second verify | Longest write in a handoff (ms) | Lag p99 (ms), maximum (s) | Search p99 | Other violations |
|---|---|---|---|---|---|---|
| 1 | `3ddea5b` | 62, 36.9, 20.1 | 119 | 332, 0.83 | 29.2, 57.6 | Write p99 in the second verify |
| 1 | `96eb1f0` | 111, 12.5, 14.6 | 81 | 167, 0.54 | 11.3, 22.0 | None |
| 2 | `3ddea5b` | 238, 15.9, 25.1 | 97 | 291, 7.21 | 22.1, 46.8 | Both p99 in the second verify, and the lag bound |
| 2 | `96eb1f0` | 137, 9.2, 9.2 | 51 | 174, 0.66 | 9.1, 20.2 | None |
| 3 | `3ddea5b` | 61, 24.3, 13.9 | 102 | 165, 4.21 | 18.4, 36.9 | None |
| 3 | `96eb1f0` | 72, 10.1, 16.6 | 104 | 165, 0.39 | 9.5, 17.8 | None |
| Median | `3ddea5b` | 62, 24.3, 20.1 | 102 | 291, 4.21 | 22.1, 46.8 | |
| Median | `96eb1f0` | 111, 10.1, 14.6 | 81 | 167, 0.54 | 9.5, 20.2 | |

All six missed the p99 rule for writes and reads from start to ready. For `96eb1f0` the copy alone is the cause: its six verify steps met the rule, against two of six for `3ddea5b`.
The ranges are disjoint for both search p99, the maximum lag, the read p99 before the split and the write p99 in the first verify. They overlap for everything else, including the lower rate and the higher write p99 of `96eb1f0`.
A disk write took 0.57 to 0.81 ms. The disk is the probable cause of the copy's latency, as in [the runs below](#each-change-by-itself); that was not tested.

## `f16d795` against the baseline

Each commit ran its own load generator, so the gain includes the generator's lower CPU use and its fewer lag probes.

| Round | Commit | Valid | Rate | Copy, verify (s) | Write p99 | Read p99 | CPU | Lag p99 | Cores | Disk |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `baseline` | No | 61 | 28.4, 21.0 | 41.5, 10,027 | 37.6, 5,177 | 291 | 8,356 | 7.82, 4.49 | 40.3, 0.48 |
| 1 | `f16d795` | No | 138 | 13.8, 7.9 | 7.8, 61.7 | 6.2, 22.7 | 93 | 166 | 4.73, 2.28 | 28.6, 0.85 |
| 2 | `baseline` | No | 79 | 22.3, 15.6 | 11.1, 163.8 | 7.8, 57.3 | 204 | 226 | 6.44, 3.92 | 36.2, 1.66 |
| 2 | `f16d795` | No | 123 | 17.9, 6.5 | 12.0, 57.3 | 10.8, 19.5 | 104 | 167 | 4.96, 2.43 | 29.4, 1.16 |
| 3 | `baseline` | No | 57 | 37.1, 15.8 | 9.8, 288.8 | 6.7, 98.3 | 280 | 231 | 6.10, 3.65 | 41.8, 1.46 |
| 3 | `f16d795` | Yes | 251 | 8.4, 3.6 | 9.1, 17.7 | 7.6, 10.1 | 66 | 143 | 5.03, 2.56 | 25.5, 0.46 |
| Median | `baseline` | | 61 | 28.4, 15.8 | 11.1, 288.8 | 7.8, 98.3 | 280 | 231 | 6.44, 3.92 | |
| Median | `f16d795` | | 138 | 13.8, 6.5 | 9.1, 57.3 | 7.6, 19.5 | 93 | 166 | 4.96, 2.43 | |

The ranges are disjoint for the rate, both durations, both p99 from start to ready, CPU, lag and cores. They overlap for the latency before the split.
The invalid runs missed the p99 rule. The first also left 89,414 writes unserved and missed the stall and lag bounds; its vCPUs waited 193 s for the host, against 4 and 9 s in the baseline's other runs.

## The full reference workload on `f16d795`

`workloads/reference.yaml` unchanged, on `f16d795`, once after each round above.

| Figure | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Valid | No | No | No | |
| Rate | 140 | 171 | 179 | 171 |
| Copy, verify (s) | 40.7, 16.5 | 36.0, 10.7 | 33.7, 10.9 | 36.0, 10.9 |
| Write p99 | 7.5, 61.4 | 8.1, 88.1 | 9.2, 59.1 | 8.1, 61.4 |
| Read p99 | 6.1, 19.1 | 6.4, 34.3 | 7.3, 23.7 | 6.4, 23.7 |
| Write p99 in the 20 s after the cutover | 34 | 66 | 54 | 54 |
| Longest write in a handoff (ms) | 120 | 106 | 57 | 106 |
| Lag p99 (ms), maximum (s) | 167, 2.3 | 214, 6.1 | 167, 3.8 | 167, 3.8 |
| Search p99, one account and all | 18.9, 38.9 | 16.9, 34.0 | 18.3, 34.0 | 18.3, 34.0 |
| CPU | 106 | 85 | 85 | 85 |
| Largest node (MiB) | 1,858 | 1,808 | 1,879 | 1,858 |
| Disk | 88.4, 0.71 | 84.2, 0.71 | 84.0, 0.70 | |

All three missed the p99 rule for writes and reads from start to ready. Run 2 also missed it in the second verify, and exceeded the lag bound of 5 s.

## Each change by itself

Each build is `c94edc6` with one change turned off. There were six rounds on two VMs, each with every build once and the unchanged one twice. Rounds 4 to 6 used another order.

| Turned off | Edit |
|---|---|
| Paced writes | `internal/node/replicas.go` uses `vfs.Default`, which also frees removed files at once |
| Priorities | `FavorProcess` and `DemoteProcess` return at once |
| Row hints | `needsHint` returns false |
| Adaptive GOMAXPROCS | `AdjustProcessors` returns at once, in the nodes and the load generator |
| Sessions per shard | `client/write.go` uses shard 0's session pool for every shard |
| 100 ms batches | `batchIntervals[urgencyNormal]` is 50 ms |
| Compression | `minCompressedBytes` and `maxZeroedFrameBytes` are 1 GiB: no batch is compressed, and frame size never stops the zeroing of WAL segments |

Medians and ranges, with the latencies from start to ready:

| Turned off | Valid | Rate | Write p99 | Read p99 | CPU | Lag p99 | Source cores | Generator cores |
|---|---|---|---|---|---|---|---|---|
| Nothing | 5 of 12 | 232 (56–260) | 18 (15–60) | 13 (10–26) | 68 (63–238) | 160 (136–367) | 5.0 (4.9–6.1) | 2.6 (2.6–3.1) |
| Paced writes | 1 of 6 | 135 (98–194) | 23 (20–245) | 13 (9–98) | 104 (70–124) | 160 (137–225) | 5.0 (4.8–6.6) | 2.7 (2.5–3.6) |
| Priorities | 0 of 6 | 218 (116–238) | 51 (21–89) | 25 (16–31) | 71 (67–111) | 144 (135–168) | 4.9 (4.9–5.2) | 2.6 (2.4–2.8) |
| Row hints | 1 of 6 | 156 (97–248) | 35 (17–537) | 18 (11–118) | 92 (67–128) | 168 (137–373) | 5.2 (5.1–5.5) | 2.5 (2.4–2.7) |
| Adaptive GOMAXPROCS | 1 of 6 | 200 (151–230) | 22 (18–172) | 14 (13–37) | 89 (80–113) | 144 (139–190) | 7.9 (7.5–8.1) | 4.2 (3.9–4.3) |
| Sessions per shard | 3 of 6 | 229 (97–251) | 22 (16–72) | 14 (10–24) | 71 (65–134) | 184 (153–207) | 5.0 (4.8–5.1) | 2.6 (2.5–2.7) |
| 100 ms batches | 1 of 6 | 179 (84–236) | 36 (16–73) | 15 (12–28) | 86 (68–143) | 124 (87–219) | 5.1 (4.9–5.2) | 2.7 (2.5–2.8) |
| Compression | 3 of 6 | 190 (86–251) | 44 (15–659) | 17 (10–627) | 80 (64–139) | 168 (138–228) | 5.0 (4.9–5.0) | 2.6 (2.5–2.7) |

Four medians lie outside the unchanged build's range. Without adaptive GOMAXPROCS, the source uses 7.9 cores instead of 5.0 and the generator 4.2 instead of 2.6.
With 50 ms batches, lag p99 is lower: 124 ms instead of 160. Without hints the generator uses 0.1 core less, although its code is the same. Every other difference is inside the range.

The noise follows the disk. In rounds 4 to 6, the rate and the mean time of a disk write have a correlation of -0.95 over 27 runs.
The 16 runs below 0.5 ms gave 192,000 to 251,000 rows/s, and the other 11 gave 56,000 to 203,000. The probable cause is the host's other tenants, to whose latency
the pacer responds; that was not tested. The next table keeps only those 16 runs. It is weak evidence: the limit was chosen afterwards, and a build affects the disk's latency too.

| Turned off | Rate | Write p99 | Conclusion |
|---|---|---|---|
| Nothing | 228, 243, 251 | 16, 18, 16 | |
| Paced writes | 192 | 20 | Probably a gain: none of its six runs exceeded 194, and 8 of the 12 unchanged runs did |
| Priorities | 219, 217, 238 | 21, 43, 35 | Probably a gain in latency: none of its six runs was valid |
| Row hints | 202, 248 | 24, 17 | No gain in rate shown. The medians suggest that hints save 0.2 of the source's cores |
| Adaptive GOMAXPROCS | 223, 230 | 20, 18 | A gain in CPU, also from start to ready: 80 and 81 against 65 to 68 |
| Sessions per shard | 248, 223 | 16, 17 | No gain. The change is for the recovery from a stall ([overload.md](overload.md)), which this workload does not inject |
| 100 ms batches | 236 | 23 | No gain shown, and they cost about 35 ms of lag |
| Compression | 251, 223 | 15, 17 | No gain in rate or latency. It saves about 5% of the disk's bytes: 27.0 and 27.5 GB against 25.6 to 25.9 |

The changes after `c94edc6`, and the others before it, were not measured by themselves.

### Every run

The runs are in the order of execution. Every invalid run missed the p99 rule, except the first. That one left 44,650 writes unserved in a stall that began before the split, and the stall did not recur.

| Round | Turned off | Valid | Rate | Copy, verify (s) | Write p99 | Read p99 | CPU | Lag p99 | Cores | Disk |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Paced writes | No | 142 | 15.0, 6.2 | 10000.0, 20.5 | 1712.1, 15.9 | 123 | 179 | 6.64, 3.63 |  |
| 1 | Priorities | No | 235 | 8.5, 4.3 | 8.3, 89.1 | 6.8, 30.3 | 69 | 147 | 4.97, 2.61 |  |
| 1 | Nothing | Yes | 254 | 8.0, 3.8 | 8.7, 14.9 | 6.7, 10.8 | 67 | 155 | 5.09, 2.72 |  |
| 1 | Row hints | No | 107 | 17.9, 10.3 | 8.9, 536.6 | 6.1, 117.8 | 120 | 373 | 5.18, 2.47 |  |
| 1 | Adaptive GOMAXPROCS | No | 182 | 10.5, 5.9 | 9.5, 19.7 | 7.0, 12.7 | 97 | 139 | 7.97, 4.25 |  |
| 1 | Sessions per shard | No | 236 | 8.6, 4.1 | 8.4, 26.0 | 7.0, 15.9 | 71 | 203 | 5.06, 2.68 |  |
| 1 | 100 ms batches | No | 156 | 13.2, 6.0 | 9.5, 72.7 | 8.4, 23.2 | 94 | 116 | 5.21, 2.78 |  |
| 1 | Nothing | Yes | 260 | 7.8, 3.7 | 8.7, 14.5 | 7.0, 10.2 | 63 | 367 | 4.88, 2.59 |  |
| 1 | Compression | No | 144 | 14.8, 6.0 | 7.7, 69.6 | 6.1, 22.7 | 93 | 169 | 4.90, 2.59 |  |
| 2 | Paced writes | No | 194 | 10.3, 5.2 | 7.5, 22.4 | 6.0, 9.3 | 70 | 137 | 4.75, 2.45 |  |
| 2 | Priorities | No | 174 | 11.6, 5.6 | 7.5, 60.2 | 5.9, 21.9 | 81 | 167 | 4.93, 2.54 |  |
| 2 | Nothing | No | 252 | 8.3, 3.6 | 7.3, 18.3 | 5.8, 12.5 | 66 | 188 | 4.89, 2.64 |  |
| 2 | Row hints | No | 97 | 19.4, 11.6 | 8.6, 46.3 | 6.0, 19.1 | 128 | 165 | 5.13, 2.44 |  |
| 2 | Adaptive GOMAXPROCS | No | 177 | 10.4, 6.6 | 13.2, 59.9 | 8.6, 19.8 | 99 | 167 | 7.81, 4.19 |  |
| 2 | Sessions per shard | Yes | 251 | 8.4, 3.5 | 7.7, 16.8 | 6.0, 12.2 | 65 | 207 | 4.79, 2.52 |  |
| 2 | 100 ms batches | No | 84 | 22.9, 12.8 | 8.4, 38.4 | 6.5, 13.4 | 143 | 87 | 4.89, 2.58 |  |
| 2 | Nothing | Yes | 237 | 8.9, 3.7 | 7.4, 15.8 | 6.0, 10.4 | 67 | 150 | 4.87, 2.65 |  |
| 2 | Compression | No | 86 | 29.1, 5.7 | 8.2, 108.0 | 7.1, 26.9 | 139 | 170 | 4.93, 2.58 |  |
| 3 | Paced writes | No | 129 | 17.2, 6.1 | 8.8, 23.6 | 7.1, 10.3 | 98 | 141 | 4.94, 2.59 |  |
| 3 | Priorities | No | 116 | 16.9, 8.9 | 8.9, 59.9 | 7.5, 25.7 | 111 | 168 | 4.94, 2.66 |  |
| 3 | Nothing | No | 206 | 9.6, 4.9 | 8.2, 25.2 | 6.6, 18.9 | 77 | 152 | 4.96, 2.62 |  |
| 3 | Row hints | No | 176 | 12.1, 5.0 | 8.8, 20.0 | 6.4, 11.1 | 83 | 137 | 5.19, 2.48 |  |
| 3 | Adaptive GOMAXPROCS | No | 218 | 8.7, 5.0 | 9.4, 23.4 | 7.2, 14.0 | 82 | 146 | 7.63, 4.04 |  |
| 3 | Sessions per shard | No | 97 | 21.3, 9.6 | 8.3, 71.7 | 6.3, 24.3 | 134 | 198 | 5.07, 2.72 |  |
| 3 | 100 ms batches | Yes | 222 | 9.5, 4.0 | 9.3, 16.2 | 6.9, 12.0 | 72 | 219 | 5.07, 2.73 |  |
| 3 | Nothing | No | 116 | 18.1, 7.9 | 8.4, 60.4 | 6.3, 24.7 | 114 | 167 | 5.46, 2.93 |  |
| 3 | Compression | Yes | 234 | 9.1, 3.8 | 8.3, 17.9 | 6.7, 12.1 | 69 | 138 | 4.97, 2.72 |  |
| 4 | Nothing | No | 56 | 40.9, 13.1 | 8.4, 56.1 | 6.2, 26.0 | 238 | 176 | 6.06, 3.11 | 38.7, 0.98 |
| 4 | Compression | No | 157 | 14.1, 5.0 | 7.7, 659.5 | 6.3, 626.7 | 88 | 228 | 4.95, 2.51 | 29.3, 0.72 |
| 4 | 100 ms batches | No | 236 | 8.5, 4.2 | 8.0, 22.9 | 6.7, 15.4 | 68 | 133 | 5.04, 2.55 | 26.0, 0.34 |
| 4 | Sessions per shard | No | 132 | 13.5, 9.2 | 11.5, 58.4 | 10.6, 19.2 | 102 | 170 | 5.05, 2.58 | 28.9, 0.68 |
| 4 | Adaptive GOMAXPROCS | No | 223 | 8.5, 4.9 | 9.2, 20.1 | 7.1, 14.4 | 81 | 139 | 7.91, 4.25 | 26.0, 0.39 |
| 4 | Row hints | No | 202 | 10.2, 4.7 | 10.2, 23.8 | 7.0, 17.0 | 78 | 167 | 5.46, 2.70 | 26.1, 0.38 |
| 4 | Nothing | Yes | 228 | 9.4, 3.8 | 8.0, 16.2 | 6.7, 11.7 | 68 | 136 | 4.93, 2.62 | 25.9, 0.34 |
| 4 | Priorities | No | 219 | 9.2, 4.5 | 8.2, 21.4 | 6.1, 15.7 | 70 | 135 | 4.87, 2.43 | 26.1, 0.37 |
| 4 | Paced writes | Yes | 192 | 10.4, 5.2 | 11.4, 20.4 | 9.1, 9.8 | 72 | 137 | 4.91, 2.66 | 26.6, 0.45 |
| 5 | Nothing | No | 91 | 22.2, 10.8 | 10.2, 50.7 | 8.8, 19.5 | 134 | 166 | 5.16, 2.72 | 32.1, 1.11 |
| 5 | Compression | Yes | 251 | 8.5, 3.5 | 9.1, 15.4 | 6.8, 10.1 | 64 | 166 | 5.04, 2.60 | 27.0, 0.35 |
| 5 | 100 ms batches | No | 203 | 9.8, 5.0 | 8.2, 32.6 | 6.5, 14.4 | 78 | 113 | 5.23, 2.76 | 26.5, 0.58 |
| 5 | Sessions per shard | Yes | 248 | 8.4, 3.6 | 9.1, 15.7 | 7.4, 11.1 | 67 | 153 | 4.90, 2.65 | 25.6, 0.39 |
| 5 | Adaptive GOMAXPROCS | No | 151 | 13.4, 6.5 | 9.8, 172.0 | 7.1, 37.4 | 113 | 190 | 8.14, 4.31 | 27.9, 0.59 |
| 5 | Row hints | Yes | 248 | 8.4, 3.7 | 9.2, 17.0 | 6.5, 11.0 | 67 | 169 | 5.30, 2.57 | 25.3, 0.38 |
| 5 | Nothing | No | 142 | 15.3, 5.8 | 8.8, 56.1 | 7.2, 15.4 | 96 | 169 | 5.02, 2.58 | 28.4, 0.73 |
| 5 | Priorities | No | 217 | 9.4, 4.5 | 7.9, 43.0 | 6.6, 30.7 | 73 | 140 | 5.20, 2.83 | 26.0, 0.41 |
| 5 | Paced writes | No | 110 | 20.7, 6.5 | 9.0, 143.4 | 7.0, 59.9 | 110 | 225 | 5.02, 2.64 | 30.2, 0.92 |
| 6 | Nothing | No | 243 | 8.6, 3.8 | 7.7, 17.8 | 6.3, 13.0 | 66 | 143 | 4.91, 2.61 | 25.7, 0.37 |
| 6 | Compression | Yes | 223 | 9.6, 3.9 | 14.1, 17.3 | 12.5, 10.9 | 72 | 140 | 5.01, 2.68 | 27.5, 0.39 |
| 6 | 100 ms batches | No | 87 | 28.1, 6.3 | 7.6, 64.3 | 6.0, 28.3 | 140 | 131 | 4.91, 2.59 | 32.9, 1.17 |
| 6 | Sessions per shard | Yes | 223 | 9.2, 4.2 | 8.1, 17.4 | 6.0, 10.5 | 71 | 157 | 4.92, 2.55 | 26.1, 0.41 |
| 6 | Adaptive GOMAXPROCS | Yes | 230 | 8.2, 4.9 | 8.7, 18.4 | 6.6, 13.8 | 80 | 141 | 7.46, 3.87 | 26.0, 0.35 |
| 6 | Row hints | No | 136 | 14.1, 7.9 | 8.3, 389.1 | 5.8, 56.3 | 101 | 270 | 5.18, 2.48 | 28.2, 0.77 |
| 6 | Nothing | Yes | 251 | 8.1, 3.8 | 8.4, 15.7 | 6.7, 11.3 | 65 | 139 | 5.09, 2.57 | 25.6, 0.36 |
| 6 | Priorities | No | 238 | 8.9, 3.8 | 7.9, 35.1 | 6.0, 25.2 | 67 | 135 | 4.91, 2.51 | 25.8, 0.37 |
| 6 | Paced writes | No | 98 | 19.6, 10.9 | 9.5, 244.7 | 7.4, 97.8 | 124 | 220 | 5.15, 2.74 | 31.3, 0.91 |
