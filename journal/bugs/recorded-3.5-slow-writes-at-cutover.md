# Writes take over 2 s at a cutover on PostgreSQL

- **Found by:** a model that measured the first release; see [review](../review.md) and [one-machine](../one-machine.md).
- **Verdict:** Not reproduced at a rate that the cores sustain. Reproduced, and open, when they are saturated.
- **Runs:** `tablesplit bench --store postgresql` with the steps of `workloads/postgresql.yaml` and 30,000 rows. The clients,
  nine nodes and the servers shared 3 cores of a busy machine.

  | Shards | Row API writes/s | Longest write in a handoff, per run |
  |---|---|---|
  | 16 | 150 | 0.85, 0.82 and 0.73 s |
  | 16 | 500 | 1.5, 1.5, 3.2, 1.9 and 0.95 s. The second release, one run: 0.85 s |
  | 64 | 300 | 5.3 s. The run ended in a crash of `status` on a store's timeout, which is fixed |
  | 64 | 100 | Stopped after 5 minutes. The cutover took 101 s |

  The runs with 16 shards had no anomaly, and none was valid, because of the bounds on p99.
- **Cause:** Each shard commits its own transactions, so the same rate costs more CPU after a cutover. At 500 writes/s, under
  7% of the cores was idle from the cutover on. With 64 shards that was so from the copy on, even at 100 writes/s.
- **Tried:** Sampling `pg_stat_activity` of one shard server in one run. Commits that waited for the WAL were 24% of the
  samples in the cutover, and the check of the table's definition 18%. Nothing else reached 8%, so no single wait explains
  the stall, and nothing was changed.
- **Test:** `TestOverloadedRunsFailAsExpected`, outside CI.
