# Bugs found in the copy, verify and the OpenSearch sink

| Symptom | Found by | Cause | Fix |
|---|---|---|---|
| 136 writes and deletes after a rollback never reached OpenSearch | `bench --search opensearch`, in verify and in the final check | A batch is planned, its rows are written, and it is then applied again to the newest state. The plan stopped at a record whose Release had not arrived. The Release arrived before the commit, which then accepted records that had no rows. The conformance suite has one log, so it could not see this | The commit covers only the planned part. `TestCommitCoversOnlyTheWrittenRows` |
| The copy took a latency of 1 s under its own load as the baseline | A `bench` run on an overloaded machine | Idleness was judged by the last successful latency sample, and samples timed out | The pacer counts running jobs |
| Verify stayed at 1% on an overloaded machine | The same run | Each range started with a 10 s timeout again, at one task, because of latency that verify did not cause | The timeout grows for all ranges, and the baseline is measured again at the lowest limit |
| Verify did not finish on a table whose newest rows are hot | `bench` on the reference workload | Every bucket of the hot ranges differed on eight replicas, which exceeded the fingerprint budget, and the last range grew with every insert | A larger budget, and the unbounded range goes first |
| `panic: close of closed channel` in `rpc` | A `bench` run on an overloaded machine | One dial attempt was marked as suspected twice | It is marked once |

## Verify never ended on a table with hot new rows
See [speed.md](speed.md): the open-ended range came last, and inserts grew it faster than it was split and compared.

## Copy and verify timed out with 1,024 shards on two busy cores
A task calls every sink, but its concurrency and timeouts were fixed. The copy now makes one concurrent commit per 32 sinks, and verify's timeouts grow with their number.
`make test` also ran two packages that each start clusters on the same two cores, and now gives a package four.
