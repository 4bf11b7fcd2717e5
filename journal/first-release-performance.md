# Runs of the first release on one machine

These were in the manual of the first release (16ef26f). They are not figures of later code, and most were never repeated.
[one-machine.md](one-machine.md) has later runs of the reference workload, [failover.md](failover.md) those of failovers, and [write-cost.md](write-cost.md#random-keys-at-full-rate) those with random keys.

The machine is a VM with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk, on a shared host. It runs all 19 nodes, with three replicas of everything and default settings, and the load generator.
Its disk and its CPUs vary by a factor of two or more from minute to minute, and the results follow them. All figures are measured at the clients.

```sh
make build
bin/tablesplit bench --workload workloads/reference.yaml --report report.json
```

## The reference workload

8 million rows of 750 B, 64 shards, 300 clients, 40,000 writes/s, 4,000 reads/s and 200 searches/s. A run takes about 3 minutes and 50 GB of disk.
The table has the median and range of three runs. [The journal](speed.md#the-fourth-round) lists each run, and the roofline.

| Figure | Target | Measured |
|---|---|---|
| Anomalies | 0 | 0 |
| Valid runs | All | **2 of 3**. The other missed the p99 guard during the copy |
| Start to ready, rows/s | 500,000 | **216,000** (115,000 to 229,000). The invalid run is the slowest |
| Write p99 before the split | | 7.6 ms (7.5 to 12) |
| Write p99 from start to ready | 20 ms, and the guard | 18 ms (14 to **279**) |
| Longest write in a cutover or rollback of 64 shards | 100 ms | 54 ms (42 to 55) |
| Sink lag, p99 | 250 ms | 138 ms (138 to 177) |
| Sink lag, maximum | 1 s | 0.46 s (0.25 to 0.60) |
| Search p99, one account | 20 ms | 10 ms (8 to 10) |
| Search p99, all accounts | 200 ms | 20 ms (17 to 21) |
| Largest node | 2 GiB | 1.76 GiB (1.72 to 1.79) |
| CPU seconds per million rows, all nodes, writes included | | 79 (75 to 121) |

Two further runs met a host that withheld up to half of the CPU time. They were ready at 230,000 and 73,000 rows/s, and neither finished the cycle.

The CPU allows about 330,000 rows/s within the guard, beside the 14 cores of the steady load. A row costs the disk 1.5 kB over six replicas, and the live writes take 330 MB/s.

**A second VM of the same kind is much slower.** Its disk falls from 1.2 GB/s to under 400 MB/s for 12 s or more at a time, which the live writes alone fill. Four runs there, up to the first verify, were all invalid:
117,000 rows/s (109,000 to 153,000), a write p99 of 119 ms (58 to 221), and a largest lag of 0.4 to 2.5 s.

Alternating with the tag `baseline` on such a VM with 3 million rows, four runs each, the rate is 176,000 rows/s (100,000 to 248,000) against 79,000 (69,000 to 248,000), so the ranges overlap.
Two of the four runs are valid, against none. [The journal](gains.md) has each run.

## Other workloads

Each figure is one run on the first VM without anomaly, at 40,000 writes/s unless stated. "p99" means that the run is invalid by that bound alone.

| Workload | Rows/s to ready | Valid | Notes |
|---|---|---|---|
| The reference with 1 million rows | 223,000 | p99 | |
| With 10 million | 212,000 | p99 | Writes took up to 1.5 s |
| With 3 million, at 60,000 and 80,000 writes/s | 129,000 and 78,000 | p99 | Every write was served. At 100,000 the run collapsed. The target of 120,000 is missed: at 80,000 the nodes and the generator use 22 cores without a copy |
| `small.yaml`: 200,000 rows, 2,000 writes/s | 120,000 | Yes | |
| `shapes/narrow-rows.yaml` with 5 million rows | 625,000 | Yes | |
| With 20 million | 468,000 and 705,000 | Yes | |
| With 50 million | 227,000 | p99 | The rate falls by far more than the 20% aimed at. **A search node reached 2.66 GiB**: see [search](../docs/search.md). Search p99 was 57 and 103 ms |
| `shapes/wide-rows.yaml`: 32 kB, 1,000 writes/s | 10,200 | Yes | The largest node used 1.84 GiB |
| `shapes/random-keys.yaml`, 3 million rows | 130,000 | Yes | The rollback held writes for 0.8 s |
| `shapes/heavy-deletes.yaml`, the same | 210,000 | Yes | |
| `shapes/hot-rows.yaml`, the same | 241,000 | Yes | |
| `shapes/bursts.yaml`, the same: 30,000 to 90,000 writes/s | 251,000 | Yes | |
| `failover.yaml` | 230,000 | Yes | The longest write is 0.53 s when the total table's leader is killed, and 0.46 s for a shard node |
| `faults/paused-index.yaml` | | p99 | In an earlier run, the index was within 5 s again 2.8 s after a pause of 60 s, which is about 800,000 changes/s |

On an 8-core VM at 5,000 writes/s, write p99 was 8.7 ms in the first minute and 10.9 ms in the thirtieth. With a cold cache and all nodes capped at a quarter of their data (`scripts/cold-cache.sh`, 3 million rows),
three runs there reached ready at 22,700 to 29,500 rows/s. Write p99 was 48 to 95 ms, which misses the bound, and no write took over 0.3 s.

## Commands and HTTP

| Operation | Result |
|---|---|
| Starting 19 nodes | 0.5 s |
| `import`, CSV, 1 million rows of 650 B | 164,000 and 214,000 rows/s; 124,000 over existing rows |
| `export` of them as JSON Lines, CSV, Parquet | 339,000, 439,000, 285,000 rows/s |
| `verify --repair`, `rebuild` of the index, `rebuild` of a shard, with 2 million rows under load | 2.1 s, 1.7 s, 1.3 s |
| HTTP `PUT` and `GET`, one connection | Median 2.2 ms and 1.6 ms |
| The same through one gateway, 256 connections | 22,000 and 21,000 requests/s, p99 28 ms and 36 ms |
