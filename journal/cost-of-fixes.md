# What the fixes on hot paths cost

d7954b1 and 7587f9d ran alternately, three times each, on an otherwise idle VM with 32 AMD EPYC cores. The figures are
for all fixes together; none was measured alone, and later commits were not measured.

| Figure | d7954b1 | 7587f9d |
|---|---|---|
| Fenced source, share of a plain server's rate | 0.72, 0.71, 0.68 | 0.55, 0.58, 0.55 |
| Fenced source, share of its WAL | 1.00 | 1.04 |
| 8 shards on a server, share of the rate | 0.68, 0.59, 0.61 | 0.61, 0.53, 0.63 |
| Row API on PostgreSQL, CPU µs per write | 655, 700, 653 | 839, 807, 835 |
| Built-in store, CPU µs per write | 817, 850, 812 | 872, 816, 912 |

The first three rows come from `RUN_COUNT=1 SLICE_COUNT=2 scripts/measure-postgresql-overhead.sh fenced shard`. The
others come from `tablesplit bench`, with and without `--store postgresql`, and this workload:

```yaml
rows: 50000
shards: 8
baseline: 2s
writes_per_second: 6000
reads_per_second: 600
searches_per_second: 20
steps: [copy, verify, {wait: 4s}, cutover, {wait: 4s}]
```

No run had an anomaly, a write over 0.13 s or a lag over 0.42 s. On PostgreSQL, all runs of d7954b1 and two of 7587f9d
were not valid, because write p99 more than doubled during the copy. Earlier, 113de4e had kept 0.62 of a plain
server's rate on the fenced source.

`verify` of 500,000 rows on PostgreSQL took 5 s instead of 1.9 s, on a shared machine and not alternately. The servers
now compute its hashes.
