# PostgreSQL figures of the first release

These were in the manual of the first release (16ef26f), which captured changes with triggers.
[postgresql-speed.md](postgresql-speed.md) has the work that superseded them.

## Beside PostgreSQL's logical replication
The 32-core figures in this section and the next are of commit 870b4c1 or earlier, and the next section's 8-core figures of commit 3e5ffc5.
They predate the triggers' handling of `lastval()`, which lowers the peak rate of plain SQL by about 7%.

```sh
ROW_COUNT=2000000 STEP_SECONDS=8 WRITE_RATES="40000 80000 160000" scripts/compare-postgresql.sh native   # or tablesplit
```

Both get one source server, 64 databases on 8 servers, 2 million rows of about 750 B, and pgbench with 32 clients in transactions of 20 writes.
Native replication has a publication with a row filter and a binary subscription per shard. tablesplit also feeds a search index with three replicas,
and its time includes creating the tables. Each run ends by comparing the rows in SQL.
The figures are the median and range of three alternating runs on one 32-core AMD EPYC VM with one disk, PostgreSQL 18, fsync on.

| | Logical replication | tablesplit |
|---|---|---|
| Copy with 40,000 writes/s offered, rows/s | 316k (230k to 337k) | 235k (200k to 236k) |
| Writes/s served during the copy | 31.6k (29.1k to 33.6k) | 40.0k (40.0k to 40.1k) |
| Verify under that load | none | 2.4 s (2.3 to 2.7) |
| Highest writes/s served afterwards | 56k (44k to 59k) | 43k (35k to 58k) |
| Lag at that rate | 0.1 s | 0.2 to 0.3 s |
| CPU-seconds of the whole run, set-up included | 1,217 (1,169 to 1,232) | 1,038 (852 to 1,103) |

The aim of twice the native rates is missed. In both systems the source stops accepting more writes while lag is still under a second, so
replication does not set the write rate; with tablesplit the source also runs the triggers and logs old rows. The copy is slower and serves the whole offered load.
One tablesplit run served under 90% of 40,000 writes/s after the copy, and so was not offered more.

On an 8-core VM with 2 shard servers and `COPY_WRITE_RATE=10000`, three alternating runs give 108k rows/s (107k to 116k) for logical replication,
which serves 7.4k to 8.9k writes/s meanwhile, and 103k rows/s (76k to 114k) for tablesplit, which serves all 10k. That VM's speed varies by a factor of 2.
While most shards are being copied, changes reach the sinks every 300 ms instead of every 100 ms.

## Through the row API
`tablesplit bench --store postgresql --workload workloads/postgresql.yaml --report report.json` runs the whole cycle on 1 million rows and 64 shards,
with 300 clients and 15,000 single-row writes/s. Three runs on the same VM:

| Figure | Median (range) |
|---|---|
| Anomalies | 0 in every run |
| Start to ready, rows/s | 68k (58k to 95k) |
| Write p99 before the split, and until ready | 31 ms (28 to 40), and 168 ms (85 to 492) |
| Longest write stall | 0.74 s (0.44 to 0.84) |
| Maximum lag | 0.81 s (0.52 to 0.86) |

No run is valid, because write and read p99 during the copy exceed their bounds. At 40,000 writes/s none of three runs finished within 85 s.
The row API's transactions on one table commit one after another, so their latency grows with the disk's fsync time. Plain SQL commits in parallel.
On the 8-core VM, 15,000 writes/s before the split have a p99 of 40 ms (33 to 42). With 500,000 rows and 4,000 writes/s,
it is ready at 51k rows/s (45k to 53k), and write p99 rises from 20 ms (19 to 23) to 167 ms (165 to 209).

`workloads/postgresql-faults.yaml` kills or pauses splitters and servers nine times during the cycle. Three runs on 64 shards had no anomaly;
the longest stall was 4 s, and 0.2 s in a handoff. On the 8-core VM it is over 10 s, during the crash recovery of a server with 32 shards.
