# The PostgreSQL copy beside native replication (R3, R16)

## The problem
The aim is twice the rate of native logical replication until copied, 1.5 times until ready, and half the rate in key
order for a random heap of four times the source's memory. **All three are missed.** The copy took 103 µs of CPU per row,
native replication 43, and a prototype without a search index, a version guard or a verify 12.

## Where the time goes
CPU µs per row for 600,000 rows and 4 shards, without writes, with the cheaper verify below. It is one run on a machine
with a load average over 70, so only the proportions count.

| Source | Shards | Splitters | Search index | Other nodes |
|---|---|---|---|---|
| 17 | 33 | 22 | 11 | 6 |

No function has over 5% of the servers' samples. Of the shards' statement time, `COPY FROM` is 45%, the verify 32% and
the index builds 23%. In the splitters, the scan with its routing and the index's rows is 26%, the verify 17%, the
commits 12%, and most of the rest is polling and the scheduler. With 64 shards on the same machine, the shards' servers
spent 45 CPU-seconds on the installation and about 25 on the end of the load, for 500,000 rows.

The first guesses were that the secondary indexes are maintained during the load, and that each copied row gets a
version row. Neither is so: the indexes follow the load, and a chunk is one binary `COPY` beside one range read of the
version table.

**Under writes, CPU is not the limit.** On 32 idle cores with one disk and 1,000 writes/s, the copy used 4 to 6 cores
after its first seconds, while native replication used 25. The likely cause is the pacing, which holds the source's
commits within 6 ms of their baseline, and at that time began without a baseline. Native replication has no such bound.

## What changed
| Change | Effect |
|---|---|
| A verify scans a range once, and gets the server's key and hash in place of the columns. It used to read the columns, and then the hashes in a second scan | One scan instead of two on every table. A shard sends about 100 bytes per row instead of 850, and the source only the searched columns |
| The hash covers the binary format of integers, text, times, UUIDs and JSON. Other types keep their text | `sha256` of `record_send` takes 2.8 µs, and a cheaper hash of the row's text 4.6 |
| A shard of up to 128 MiB builds its B-trees under a lock | One heap scan per index instead of two, and no wait for older snapshots. With a schema per shard, every verify of the database held one |
| At most eight shards of a server build at a time | Bounds the cores and the `maintenance_work_mem` that the end of the load takes |

A scan that returns few bytes would have escaped the pacing, which counts bytes, so the
server also sends the size of the omitted columns. Floats are hashed as text, because equal NaNs can differ in their bits.
A column that the schema declares as bytes is still decoded and hashed, since its text can be inexact.
Two tests waited for a concurrent build of a small B-tree, and now use a hash index.

## Figures
`ROW_COUNT=3000000 COPY_WRITE_RATE=1000 WRITE_RATES= scripts/compare-postgresql.sh SYSTEM`, on two 32-core AMD EPYC VMs
with one disk. tablesplit has a schema per shard. Each is one run, which is fewer than a comparison needs. The second
VM's cores waited 70 to 180 s for the host in each run.

| VM | System | Seconds until copied | Rows/s |
|---|---|---|---|
| First | Native | 7.1 | 426k |
| First | Native, on 8 cores | 24.4 | 123k |
| First | c8eb4975, before these changes | The script was stopped after 170 s; with native replication it took 93 s | |
| Second | Native | 15.0 | 200k |
| Second | With these changes, the concurrent installation and the pacer's baseline | 60.3, and 65.4 until ready | 50k |
| Second | c8eb4975 without a client (`COPY_WRITE_RATE=0`), so without pacing | 37.4 | 80k |

So the copy has a quarter of the native rate, and **no run isolates the gain of these changes**. An earlier release
reached 254k rows/s under 10,000 writes/s on such a VM. That was not repeated, so a regression is not ruled out.

The run without pacing had 2.4 million rows after about 15 s, at up to 370k rows/s, and spent the rest on the last
ranges and the end of the load. The paced run fell from 127k to about 40k rows/s after 2 million rows. What to measure
next is the shards on a disk of their own. [Later runs](where-time-goes-postgresql.md) have the end of the load, and the
copy without a client.

An earlier release, with a database per shard and 1,000 writes/s, as the median and range of three runs:

| Machine and table | Native, rows/s | tablesplit, rows/s | Writes/s served meanwhile |
|---|---|---|---|
| 8 cores, 3 million rows | 88k (74k to 91k) | 31k (28k to 51k) | All 1,000 |
| 8 cores, 4 million rows in key order, four times the source's memory (`SOURCE_CGROUP`) | 30k (29k to 31k) | 54k (39k to 57k) | All 1,000 |

## A heap in random order
Not built. These were weighed, by calculation alone:

| Option | Why not |
|---|---|
| A bitmap scan and a sort per range | [Measured earlier](postgresql-speed.md) at 1 to 1.5 times the index scan. A range of a large table has one row per block either way |
| Synchronized sequential scans, one per concurrent range | One pass over the table per 1.3 GB of ranges in flight, so it loses to the index from about 15 GB |
| One pass by block ranges into a spool on each splitter, from which the key ranges are served | The protocol allows it: the pass is a snapshot with the first read's `Low` and the last one's `High`, and a row that moves is in the stream. But it needs disk for the table, floors that stay for the whole copy, tasks that outlive their timeouts, and a second pass for the verify that shares no fault with the first |
| Chunks by block range, straight into the shards | The only one that scales. The sinks' progress, the rule for absent rows, the index's segments and the verify's digests are all by key range, and the shards' heaps would then be in random order too |
