# Steady load and a cold cache

Two checks for work that the design defers. Each ran `tablesplit bench` on one VM with 8 AMD EPYC cores, 32 GiB and one virtual disk, with
`workloads/reference.yaml` at an eighth of its rates: 5,000 writes/s, 500 reads/s and 25 searches/s. That takes 4 to 5 of the 8 cores, and 19 GiB of the 24 GiB disk after 30 minutes.
No higher rate was tried. **No checked run had a wrong result, and each misses the p99 bound from start to ready.**

## 30 minutes of steady load

`rows: 1000000`, `steps: [copy, verify, {repeat: {count: 30, steps: [{wait: 60s}]}}]`, default settings, 15 nodes. The total table is the write side, and grows to 2.4 million rows.
A row for several minutes is the mean of each minute's figure.

| Commit | Minutes | Write p50, p99 (ms) | Read p50, p99 (ms) | Cores of all nodes | Of the shard nodes |
|---|---|---|---|---|---|
| 1668802 | 1 | 2.9, 8.7 | 2.2, 7.0 | 3.8 | 0.8 |
| | 1 to 5 | 2.9, 9.6 | 2.2, 7.7 | 3.8 | 0.9 |
| | 26 to 30 | 3.0, 11.7 | 2.3, 9.5 | 4.3 | 1.4 |
| | 30 | 3.0, 10.9 | 2.3, 8.7 | 4.2 | 1.4 |
| c94edc6 | 1 | 2.8, 7.4 | 2.1, 5.5 | 3.9 | 0.9 |
| | 1 to 5 | 3.0, 10.6 | 2.3, 8.2 | 4.3 | 1.0 |
| | 26 to 30 | 3.8, 19.6 | 2.7, 16.2 | 5.1 | 1.8 |
| | 30 | 3.2, 12.5 | 2.4, 9.9 | 4.9 | 1.8 |

On the later commit the median is within 5% of its start, and p99 is about a fifth higher. The source's CPU is flat. The shard nodes' CPU grows by 60 to 80%, and levels off in the last ten minutes.
The likely cause is compaction of their live layer, which is empty after the copy; it was not profiled.

## A cold cache, with memory at a quarter of the data

`scripts/cold-cache.sh` runs 3 million rows, 10.9 to 11.4 GiB on disk, with all 15 nodes in one cgroup of 2,700 MiB, page cache included. It drops the page cache after the preload.
The script was run under cgroup v1 only. The first six runs alternate. The old commit has `memory: 128MiB`, which gave the cache sizes that 256MiB gives now.

| Commit | Rows/s to ready | Write p99, read p99 (ms) | Longest write (s) | Read from disk, with the final check (GiB) |
|---|---|---|---|---|
| `ffe6809`, before | Not ready: two copies timed out after 5 minutes, and one verify failed | 45,900, 19,100; 23,100, 16,600; 20,100, 17,700 | 51, 29, 23 | 268, 299, 281 |
| `da3bebd` | 17,400, 17,100, 21,800 | 266, 86; 145, 71; 145, 48 | 0.8, 0.3, 0.4 | 55, 55, 46 |
| `9e1cb7e`, with later changes to verify and scheduling | 22,700, 29,000, 29,500 | 95, 48; 48, 34; 79, 41 | 0.3, 0.1, 0.2 | 54, 42, 44 |

The last six runs meet every rule but the p99 bounds, which this VM also misses without a cap (24 to 52 ms). In the first old run the final reads timed out, which left keys undecided.

Two things changed:

- **Readahead.** After 256 KiB of consecutive reads, Pebble reopens a file with `FADV_SEQUENTIAL`, which makes the kernel read twice the device's `read_ahead_kb`: 16 MiB here.
  A verify has hundreds of iterators that each need about a megabyte. The layers now use only Pebble's own readahead.
- **Anonymous memory** left too little page cache: see [memory-budget.md](memory-budget.md).

Each step, on three nodes with every role but the gateway and `memory: 512MiB`, under the same cap:

| Variant | Rows/s to ready | Write p99 (ms) | Search p99 (ms) | Read from disk (GiB) |
|---|---|---|---|---|
| Before | 25,600 | 155 | | 40 |
| Pebble's own readahead | 45,000 | 62 | | 28 |
| And the memory budget (`ecab43d`) | 37,200, 43,800, 37,100 | 76, 82, 139 | 46, 36, 48 | 26, 22, 23 |
| And `MADV_RANDOM` on the index, with prefetching for scans (`689e837`, reverted) | 19,200, 39,000, 17,900 | 520, 110, 750 | 137, 122, 154 | 33, 25, 33 |

The first two rows are single runs, so they show a direction only. `MADV_RANDOM` was the favoured guess, and made things worse.
Bloom filters in Pebble's last level were not tried: in this workload nearly every lookup finds its key. Neither was a pacer that runs less than one task.

## The first cold runs


`rows: 3000000`, `baseline: 15s`, `steps: [copy, verify]`, `log_limit: 256MiB`, with `bench --config`. The nodes have 10.6 to 11.8 GiB on disk at the end, and 14 GiB in the last run.
In a capped run, all nodes are in one cgroup with a limit of 2,700 MiB, page cache included, and the page cache is dropped after the preload. The generator is outside the cgroup.

The first attempt had the default 15 nodes with `memory: 128MiB`, the minimum. **The copy never finished**, and was stopped after 10 minutes. The nodes' anonymous memory reached 2.5 GB:
180 to 245 MB for each store, and 540 MB for the source's overloaded leader. That left about 0.2 GB of page cache, and the disk read 900 MB/s.
So `memory` is not honoured at its minimum. Without the cap and with the default `memory`, the same layout gave 80,000 rows/s and a write p99 of 19 ms.

The other runs have three nodes with every role but the gateway, and `memory: 512MiB`. Their anonymous memory is about 1.1 GB unless writes queue. In order of time:

| Commit | Cap | Disk readahead | Rows/s to ready | Write p99, read p99 (ms) |
|---|---|---|---|---|
| c94edc6 | yes | 8 MiB | Verify did not finish in 5 minutes; 1.2 million writes were not served | 26,700, 20,800 |
| c94edc6 | no | 8 MiB | 88,000 | 30, 27 |
| 1668802 | yes | 128 KiB | 35,000 | 1,155, 766 |
| 1668802 | no | 8 MiB | 57,000 | 416, 303 |
| 1668802 | yes | 8 MiB | Verify did not finish in 3 minutes; 730,000 writes were not served | 29,400, 4,010 |
| 1668802 | yes | 128 KiB | 17,000 | 618, 328 |
| 1668802 | no | 8 MiB | 22,000 | 4,390, 864 |
| 1668802 | yes | 8 MiB | 29,000 | 403, 241 |
| c94edc6 | no | 8 MiB | 28,000 | 496, 303 |
| 6aa49c9 | no | 8 MiB | 84,000 | 37, 34 |
| c94edc6 | no | 8 MiB | 105,000 | 31, 28 |
| 6aa49c9 | yes | 8 MiB | Verify did not finish in 3 minutes, and writes stalled. Stopped before its history was checked | |

The capped copies took 28 to 118 s. Verify is what fails: it reads all nine replicas at once, and a capped run that finished read 24 to 32 GiB from the disk, two to three times the data.

Two guesses were not borne out:

- The slow uncapped runs looked like a regression of the pacer, until the older commit gave one too. The VM's speed varies fourfold, so the table does not give the cost of the cap.
- The VM's readahead of 8 MiB looked like the cause, since index segments are mapped without `MADV_RANDOM`. Both runs at 128 KiB finished, but so did one of the four at 8 MiB. The readahead did matter, but in the row store.
