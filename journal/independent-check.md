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
| Lag is at most 5 s while all nodes are healthy | Promise 3 | Runs and HTTP without faults. **Was false** in [overload](#overload) |
| A paused sink delays no other | Architecture R7 | `paused-index.yaml`. `paused-shard.yaml` was not run again |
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
| A node stays within `memory`, whatever the row count | Configuration | **False** as a limit: nodes reached 671 MiB with 128 MiB, and 2.7 GB with 1 GiB. The docs now call it a budget |
| No promise depends on clocks | Guarantees | Not checked here. Another helper ran with skewed clocks; no committed test does |
| The same promises on PostgreSQL, with fences on plain SQL and after restarts | PostgreSQL | Runs and HTTP; `postgres.TestRowAPIBesidePlainSQL`, `TestRestartedOwnerWaitsForTheOtherTable`. No run partitions a server or cuts its power |
| The same promises on OpenSearch | OpenSearch | `opensearch.Test*` only. No `bench` run uses it, with or without faults |
| 1.2 billion rows are ready in 30 minutes, and 200,000 writes/s pass | Requirements | Nothing: `docs/capacity.md` is a projection |

## A row hint revived a deleted row

Found by reading `rowstore/workingset.go`, and reproduced by `TestHintBesideChunkKeepsDeletedRowAbsent`.
A hint carried `isLive`, which describes the leader's layers, and each replica collects tombstones on its own schedule. The leader had collected one and
sent "absent". A lagging follower still had the tombstone over a base row, and applied a chunk and that write in one call. After a chunk it rereads the base layer for
every row that is not live, so it took the deleted row as current, applied the update that the leader had refused, and diverged.
An `Apply` call with a chunk now uses no hint. `TestReplayIsDeterministic` missed it because it never ran its leader's collector.
It does now, and fails 4 of 100 seeds without the fix. No run on real processes showed this bug, and `stale-follower.yaml`, written for it, did not either.

## Overload

None of these gave a wrong answer. Each broke a time bound or kept a step from finishing, and each was run again with the same seed after its fix.

| Symptom | Cause | Fix | Same seed afterwards |
|---|---|---|---|
| Without a fault, writes timed out for good after a rollback: `hosts.yaml` once, `full-load.yaml` in 3 of 4 runs | Retries and receipts fed the backlog. Wrong guess: the sinks' nice value, but it also happened without that | [overload.md](overload.md) | `full-load.yaml`: longest write 0.9 s |
| 3 of 16 `random-power-loss.yaml` runs, five to a machine, did not finish the copy in 180 s | Chunks took longer than `tombstone_age`, and were rejected and read again | `change.FloorHold` | Copy in 25 to 40 s |
| A verify on a source with a cold cache made writes time out, twice for 12 s | The pacer needed 12 s to come down from 24 tasks, and its probe restored them | A p99 above 500 ms cuts the limit to a quarter | Not repeatable. In the next run's stall, p99 peaked at 1.4 s |
| Without a fault, a verify took 126 s, with lag of 11.7 s and writes of 10 s | 400 comparisons ran on one node: `RunBulk` starts every waiter after 2 s, a comparison outlived its call, and retries ignored the pacer | `RunQueuedBulk`, cancellation, `waitForPacer`. They were not measured apart | Verify 10.8 s, lag 0.8 s, longest write 0.5 s |

`go test ./internal/simulation` also hung on 4 cores, because `RunBulk` waited on a channel outside the test's virtual time.

## Read without a finding

`rpc` (socket, writer, suspected connections, compression), the paced write-back and truncation in `priority`, client sessions and the send window,
compressed batches, the placement gate, and the PostgreSQL ownership confirmation. Left as they are, from reading and from the runs:

- A suspected shared connection is closed only after 2 s of silence from the whole peer. While a stream to that peer delivers, one that is dropped silently waits for TCP's timeout.
- A shard's log gets a 64th of `log_limit`. With 1 GiB for log and spool, a hot shard outran both while the total table was down for 7 s, and its repair delayed the rollback by 39 s. A node's shards [now share the limit](liveness.md#a-hot-shards-log).
- **Open:** in `full-load-faults.yaml`, seed 88002, such a repair did not end within 105 s and the rollback step failed. The machine was saturated, the pacer held one task,
  and tasks of 30 s were rejected below the floor (`tombstone_age` 5 s) once the hold had expired. A hold that lasts until the sink is complete would remove that part.
- `FloorHold` covers the built-in sinks. PostgreSQL and OpenSearch keep tombstones for 5 and 10 minutes.

## Results

8-core virtual machines. No run had an anomaly. *Failed* means that a step did not finish. A whole round is the fault suite's one-machine workloads, the 36 handoff phase runs,
64 random seeds and `workloads/check`; the mutation tests passed in each, and are not counted. Seeds differ from round to round, except to repeat a failure.

| Commit | One machine: runs | Faults | Operations | Failed | HTTP: runs, faults | Nine hosts with TLS, 40,000 writes/s |
|---|---|---|---|---|---|---|
| c94edc6 | 147 | 1,916 | 47.0 million | 16 | | |
| ac767bf to 3e5ffc5 | 2 | 0 | 7.0 million | 1 | 14, 152 | 1 run, collapsed |
| 5b15e32 | 28 | 393 | 12.9 million | 0 | 2, 26 | 1 run, 9 host faults and 6 power losses; the pacer's stall |
| 1668802 | 136 | 1,731 | 21.8 million | 0 | 8, 76 | 2 runs, 13 faults |
| a554340 | 24 | 201 | 3.2 million | 0 | | 1 run |
| f16d795 | 134 | 1,651 | 19.7 million | 0 | 8, 74 | 1 run; the piled-up comparisons |
| cc2f930 | 134 | 1,673 | 20.9 million | 1 | 8, 72 | 2 runs, 10 faults |
| f042602 | 8 | 147 | 0.6 million | 0 | | 1 run, 3 power losses |
| 4f8c551, with 60 random seeds but without the suite and the phases | 68 | 1,215 | 8.4 million | 0 | 2, 22 | |

Of the first 16 failures, 10 were a mistake in `stale-follower.yaml` (a cutover without a verify), 3 the copies below the floor, 1 the collapse, and 2 `cache-miss.yaml` runs,
two to a machine, whose `rebuild total` timed out. Those two seeds pass on 1668802. A few more runs of c94edc6 and a554340 were stopped unfinished, and are not counted.
