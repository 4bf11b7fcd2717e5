# The baseline

The tag `baseline` is commit `ae92714`. It is the first that ran `workloads/reference.yaml` to its end.
The whole job first worked at `0985e2f`, but the reference workload collapsed there; [speed.md](speed.md) has the causes.

```sh
go build -o bin/tablesplit ./cmd/tablesplit
bin/tablesplit bench --workload workloads/reference.yaml --report report.json
```

One run on a VM with 32 AMD EPYC vCPUs, 125 GiB and one virtual disk. Unit tests used up to 4 of the cores during part of it.

| Figure | Value |
|---|---|
| Valid | No: write and read p99 during copy and verify are over their bounds. Nothing else is violated |
| Anomalies, echoed changes, recopied rows | 0, 0, 0 |
| Start to ready | 75,869 rows/s (copy 45.4 s, verify 60.0 s) |
| Writes served | 39,997/s of 40,000 |
| Write p99 before the split, and from start to ready | 41 ms, 221 ms |
| Longest write | 0.99 s, during the first verify |
| Longest write in the cutover, the rollback and the second cutover | 74 ms, 104 ms, 265 ms |
| Lag p99 and maximum | 80 ms in the slowest sink, 0.63 s |
| Search p99 | 56 ms |
| CPU from start to ready, all nodes | 240 s per million rows |
| Largest node | 2.46 GiB, over the 2 GiB budget |
