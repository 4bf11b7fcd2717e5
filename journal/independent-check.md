# The independent check

A model helper that wrote none of the product listed the promises from the requirements, the README and every page of `docs/`, read the newest code,
and ran new workloads with new seeds. *Runs* below means that `bench` checked the promise in every run of [the results](#results).
*HTTP* means that `test/httpcheck` did. A named test was not run again for this check unless the results say so.

## Promises

| Promise | Source | Evidence |
|---|---|---|
| An acknowledged write is fsynced on a majority | Promise 1 | Runs with simulated power loss and with a real one; `replication.TestHardCase*`, `wal.TestPowerLoss*` |
| It reaches the shard, the index and the total table with its final value | Promise 1 | Runs (every replica is compared with the model); HTTP |
| A retry takes effect once, across failovers and handoffs | Promise 1, client, HTTP API | Runs (resends); HTTP (repeats up to a minute later) |
| ... for at least 5 minutes | The same | `rowstore.TestReceiptsLastOneWholeGeneration`. No run repeats a write that late |
| 4xx, 503 and `ErrUnavailable` mean "not applied" | Client, HTTP API | Runs (`phantom_write`); HTTP |
| Conditions, and 200, 201, 404 and 412, follow the row's state | HTTP API | HTTP; `gateway.TestConditionsAndIdempotency` |
| Write-side reads are linearizable | Guarantees | Runs; HTTP |
| No sink goes backward, and no deleted row returns | Promise 2 | Runs; HTTP. **Was false**: see [the row hint](#a-row-hint-revived-a-deleted-row) |
| An incomplete sink says "not ready", never "not found" | Architecture R5 | Runs and HTTP, which read during copies and rebuilds |
| Lag is at most 5 s while all nodes are healthy | Promise 3 | Runs and HTTP without faults, within capacity. See [overload](#overload) |
| A paused sink delays no other | Architecture R7 | `paused-index.yaml`, `paused-shard.yaml` |
| One write side per key | Promise 4 | Runs (`two_write_sides`); HTTP; `postgres.TestFailover*` |
| A handoff holds writes for at most 2 s, also when a party other than the old owner's leader fails | Promise 4 | `TestHandoffPhases`; runs and HTTP without faults, within capacity |
| A late chunk reverts nothing | Requirements | `late-chunk.yaml`, `simulation.TestSchedules` |
| A truncated log costs a repair, not a restart; log and spool stay within their limits | Requirements, R8 | `long-copy.yaml`, `reader-down.yaml`, `spool-overflow.yaml`, `random-repair.yaml` |
| Streams do not echo, and stop | Requirements, R6 | Runs (`echo`, `log_not_quiet`) |
| A replica with an empty or old disk catches up before it votes or answers | Replication | Runs with `wipe` and `restore`; HTTP |
| Verify reads every replica, finds every difference and raises no false alarm | Copy and verify | Runs (no false alarm); `verify.TestFinds*`, `rowstore.TestVerifyFindsRowsPlantedInOneReplica` |
| A cutover needs a verify and is refused as a whole; a rollback works without the controller; commands can be repeated | Runbook, CLI | `operator.TestRunbookUnderWrites`, `handoff.TestOneUnreadyShardRefusesTheWholeRequest`; HTTP repeats interrupted commands |
| Search totals, facets, order and paging are exact | Search | Runs (`wrong_search`); `search.TestResultsEqualBruteForceScan`, `opensearch.TestSearchEqualsScan` |
| Every value is exact through every copy; the shard function never changes | Schema | `operator.TestEveryTypeIsExactThroughTheWholeCycle`, `schema.TestShardHashIsStable` |
| `PutBatch` is atomic per shard | Client | `client.TestPartlySavedBatchIsUnknown`. No run sends batches during faults |
| Import and export round-trip; an export is one snapshot per store | Import and export | `transfer.Test*`, `rowstore.TestExportAndSnapshotIgnoreLaterWrites` |
| A full disk or a corrupt file stops the node and loses nothing | Storage, search | `TestFullDisk*`, `TestCorrupt*`. Nothing injects a failed `sync_file_range` |
| A rolling restart refuses no write; drained and dead nodes are replaced | Deployment | `operator.TestRollingRestartRefusesNoWrite`, `TestDrainedAndDeadNodesAreReplacedUnderWrites` |
| No balancing move starts during a handoff | Deployment | `operator.TestHotShardGetsItsOwnLeaderAndReaderNodesButNotDuringHandoffs` |
| Every port checks token and right; tokens rotate live; limits give a clear refusal | Configuration, HTTP API | `operator.TestEveryPortChecksTokenAndRight`, `TestTokensRotateLive`, `gateway.TestIncompleteAndOversizedRequestsAreRefused` |
| A node stays within `memory`, whatever the row count | Configuration | **Not a hard limit**: see [memory](#memory) |
| No promise depends on clocks | Guarantees | By reading; one run with skewed clocks in `docs/scaling.md`. No committed test skews a clock |
| The same promises on PostgreSQL, with fences on plain SQL and after restarts | PostgreSQL | Runs and HTTP; `postgres.TestRowAPIBesidePlainSQL`, `TestRestartedOwnerWaitsForTheOtherTable`. No run partitions a server or cuts its power |
| The same promises on OpenSearch | OpenSearch | `opensearch.Test*` only. No `bench` run uses it, with or without faults |
| 1.2 billion rows are ready in 30 minutes, and 200,000 writes/s pass | Requirements | Nothing: `docs/capacity.md` is a projection |

## A row hint revived a deleted row

Found by reading `rowstore/workingset.go`, and reproduced by `TestHintBesideChunkKeepsDeletedRowAbsent`.
A hint carried `isLive`, which describes the leader's layers, and each replica collects tombstones on its own schedule. The leader had collected one and
sent "absent". A lagging follower still had the tombstone over a base row, and applied a chunk and that write in one call. After a chunk it rereads the base layer for
every row that is not live, so it took the deleted row as current, applied the update that the leader had refused, and diverged.
An `Apply` call with a chunk now uses no hint. `TestReplayIsDeterministic` missed it because its leader collects tombstones on a timer that the test outruns,
and its calls have at most 12 entries.
