# What the fixes on hot paths cost

d7954b1 and 113de4e ran alternately, three times each, on an otherwise idle VM with 32 AMD EPYC cores. The figures are
for all fixes together; none was measured alone, and later commits were not measured.

| Figure | d7954b1 | 113de4e |
|---|---|---|
| Fenced source, share of a plain server's rate | 0.72, 0.67, 0.75 | 0.61, 0.62, 0.62 |
| Fenced source, share of its WAL | 1.00 | 1.04 |
| 8 shards on a server, share of the rate | 0.66, 0.67, 0.58 | 0.60, 0.58, 0.65 |
| Row API on PostgreSQL, CPU µs per write | 688, 612, 663 | 799, 817, 715 |
| Built-in store, CPU µs per write | 852, 855, 855 | 875, 820, 801 |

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

No run had an anomaly. `bench` called all six PostgreSQL runs invalid, for a reason that was not recorded.

`verify` of 500,000 rows on PostgreSQL took 5 s instead of 1.9 s, on a shared machine and not alternately. The servers
now compute its hashes.
