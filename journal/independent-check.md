# The independent check

A model that wrote none of the product listed the promises from the requirements, the README and every page of `docs/`, read the newest code,
and ran new workloads with new seeds. *Runs* below means that `bench` checked the promise in every run of [the results](#results).
*HTTP* means that `test/httpcheck` did. A named test was not run again for this check unless the results say so.
Other models repeated the check on later code: see [the second check](#the-second-check) and [the third](#the-third-check). The table of promises covers all three.
The third ran the default test set, which has nearly all the named tests. Rows marked † are new since the second.

## Promises

| Promise | Source | Evidence |
|---|---|---|
| An acknowledged write is fsynced on a majority | Promise 1 | Runs with simulated power loss and with a real one; `replication.TestHardCase*`, `wal.TestPowerLoss*` |
| It reaches the shard, the index and the total table with its final value | Promise 1 | Runs (every replica is compared with the model); HTTP |
| A retry takes effect once, across failovers and handoffs | Promise 1, client, HTTP API | Runs (resends); HTTP (repeats up to a minute later) |
| ... for at least 5 minutes | The same | `rowstore.TestReceiptsLastOneWholeGeneration`. No run repeats a write that late |
| 4xx, 503 and `ErrUnavailable` mean "not applied" | Client, HTTP API | Runs (`phantom_write`); HTTP |
| † A timed-out write may be applied later, but not from a connection that the client has given up | Client | `rpc.TestAbandonedCallResetsItsConnection`, and [one trial](#timed-out-writes-were-applied-40-s-late) with real packet loss |
| Conditions, and 200, 201, 404 and 412, follow the row's state | HTTP API | HTTP; `gateway.TestConditionsAndIdempotency` |
| Write-side reads are linearizable | Guarantees | Runs; HTTP |
| No sink goes backward, and no deleted row returns | Promise 2 | Runs; HTTP. **Was false**: see [the row hint](#a-row-hint-revived-a-deleted-row) |
| An incomplete sink says "not ready", never "not found" | Architecture R5 | Runs and HTTP, which read during copies and rebuilds |
| Lag is at most 5 s while all nodes are healthy | Promise 3 | Runs and HTTP without faults. **Was false** in [overload](#overload) |
| A paused sink delays no other | Architecture R7 | `paused-index.yaml`. Neither it nor `paused-shard.yaml` was run in the third check |
| One write side per key | Promise 4 | Runs (`two_write_sides`); HTTP; `postgres.TestFailover*` |
| A handoff holds writes for at most 2 s, also when a party other than the old owner's leader fails | Promise 4 | `TestHandoffPhases`; runs and HTTP without faults, within capacity |
| A late chunk reverts nothing | Requirements | `late-chunk.yaml`, `simulation.TestSchedules` |
| A truncated log costs a repair, not a restart; log and spool stay within their limits | Requirements, R8 | `long-copy.yaml`, `reader-down.yaml`, `spool-overflow.yaml`, `random-repair.yaml` |
| Streams do not echo, and stop | Requirements, R6 | Runs (`echo`, `log_not_quiet`) |
| A replica with an empty or old disk catches up before it votes or answers | Replication | Runs with `wipe` and `restore`; HTTP |
| Verify reads every replica, finds every difference and raises no false alarm | Copy and verify | Runs (no false alarm); two runs with a broken guard or tombstone (verify failed); `verify.TestFinds*`, `verify.TestLeaderIsComparedButIsNotTheReference`, `rowstore.TestVerifyFindsRowsPlantedInOneReplica` |
| A cutover needs a verify and is refused as a whole; a rollback works without the controller; commands can be repeated | Runbook, CLI | `operator.TestRunbookUnderWrites`, `handoff.TestOneUnreadyShardRefusesTheWholeRequest`; HTTP repeats interrupted commands |
| Search totals, facets, order and paging are exact | Search | Runs (`wrong_search`); `search.TestResultsEqualBruteForceScan`, `opensearch.TestSearchEqualsScan` |
| Every value is exact through every copy; the shard function never changes | Schema | `operator.TestEveryTypeIsExactThroughTheWholeCycle`, `schema.TestShardHashIsStable` |
| `PutBatch` is atomic per shard | Client | `client.TestPartlySavedBatchIsUnknown`. Nine runs on separate hosts had faults during the preload's batches, and lost none; `check/import-faults.sh` |
| Import and export round-trip; an export is one snapshot per store | Import and export | `transfer.Test*`, `rowstore.TestExportAndSnapshotIgnoreLaterWrites`; `check/import-faults.sh` |
| † A truncated JSON array, a reordered second header, mixed decimal marks, a time of day in a date and a float underflow are refused | Import and export, schema | `transfer.TestAmbiguousOrBadInputNamesTheCause`, `TestSecondHeaderInAnotherOrder*`, `schema.TestInexactInputIsRefused`, `TestGoValuesConvertOnlyWithoutLoss` |
| † After a total restart, writes that wait for a lookup are bounded and refused as `Overloaded`, and retries slow down after 2 s | Storage, client | `total-restarts.yaml`; `rowstore.TestFullHintQueue*`, `routing.TestRetrySlowsDown*` |
| † Chunk write-backs are spaced while the disk stalls | Copy and verify | `priority.TestFrequentStalls*` only. The third check had no slow disk |
| † A node with another schema or shard count stops; a cluster restarts at new addresses or with other controller nodes | Configuration, deployment | `operator.TestNewNodeWithAnotherSchemaStops`, `TestStoppedClusterRestartsAtOtherAddresses`, `TestClusterRestartsWithoutItsInitialControllerNodes` |
| † `abort` ends a `wait`; the last node of a role is not removed; `init` replaces no file | CLI | `operator.TestAbortEndsAWait`, `TestRemovalKeepsOneSplitter*`, `config.TestGenerateReplacesNoFile` |
| † The stored cluster has every command kind | Deployment | `compatibility.TestGenerateFixture`. **Was false** for the compressed write batch |
| A full disk or a corrupt file stops the node and loses nothing | Storage, search | `TestFullDisk*`, `TestCorrupt*`. `priority.TestFailedWriteBackFailsEveryLaterSync` |
| A rolling restart refuses no write; drained and dead nodes are replaced | Deployment | `operator.TestRollingRestartRefusesNoWrite`, `TestDrainedAndDeadNodesAreReplacedUnderWrites` |
| No balancing move starts during a handoff | Deployment | `operator.TestHotShardGetsItsOwnLeaderAndReaderNodesButNotDuringHandoffs` |
| Every port checks token and right; tokens rotate live; limits give a clear refusal | Configuration, HTTP API | `operator.TestEveryPortChecksTokenAndRight`, `TestTokensRotateLive`, `gateway.TestIncompleteAndOversizedRequestsAreRefused` |
| A node stays within `memory`, whatever the row count | Configuration | **False** as a limit: nodes reached 671 MiB with 128 MiB, and 2.7 GB with 1 GiB. The docs now call it a budget |
| No promise depends on clocks | Guarantees | Not checked here. One run on separate machines had skewed clocks; no committed test does |
| The same promises on PostgreSQL, with fences on plain SQL and after restarts | PostgreSQL | Runs and HTTP; `postgres.TestRowAPIBesidePlainSQL`, `TestRestartedOwnerWaitsForTheOtherTable`. No run partitions a server or cuts its power |
| The same promises on OpenSearch | OpenSearch | `opensearch.Test*`; `postgresql-opensearch.yaml`, which injects no fault into OpenSearch itself. **The lag bound does not hold** for it on 8 cores |
| A leader with a slow disk hands over, and batches wait for a slow follower | Replication | `hosts-slow-disks.yaml`; `replication.TestLeaderWithASlowDiskHandsOver`, `TestBulkWritesWaitOnlyForAFollowerThatMakesProgress` |
| A node's shard logs share `log_limit`, and an eviction costs at most a repair | Storage | `shared-log-budget.yaml`, with 2 to 10 rejoins a run; `changelog.TestFullBudgetTruncatesTheLargestLog` |
| Commits that a PostgreSQL server loses are found and repaired | PostgreSQL | `postgres.TestRestoreThatLosesOneChangeIsRepaired`, `TestBackupRestoredTwiceIsRepaired`, `TestHandoffThatBothServersLoseIsRepaired`. No run loses commits |
| † A synchronous standby has every write that was acknowledged or shown | PostgreSQL | `postgres.TestRetryWaitsForTheSynchronousStandby`, `TestCommitThatTheStandbyLacksIsNotShown`. No run has a standby |
| † A restored dump leaves one write side; a cutover is refused until the shards have each migration; `lastval()` is kept; `pgroute` needs only the write side | PostgreSQL | `postgres.TestRestoredDump*`, `TestCutoverIsRefusedUntil*`, `TestTriggersKeepLastval`, `TestRouter*`, on 17 and 18 |
| † A restored or missing OpenSearch index is never shown, and is copied again | OpenSearch | `opensearch.TestRestoredIndexIsNeverShown`, `TestMissingIndexOrAliasIsCopiedAgain` |
| OpenSearch shows no late write and no cut-off primary's rows | OpenSearch | `opensearch.TestTwoNodes` only |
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

## The second check

It read the changes from 3ddea5b to 78a7336, and wrote six workloads in `workloads/check` for them: `verify-hot-values`, `shared-log-budget`, `uneven-chunks`,
`postgresql-opensearch`, `hosts-slow-disks` and `peak-faults`. No run that finished had an anomaly.

### Faults found

| Symptom | Cause | Fix | Same seed afterwards |
|---|---|---|---|
| `rebuild search` on a busy OpenSearch took 135 s (seed 91012) | OpenSearch replaces one index at a time, about a second each. Eight partitions exceeded the command's 10 s, and each repeat emptied them again. `abort` had the same timeout | 4 s more per partition; `splitter.TestResetWaitsForEveryOpenSearchPartition` | 27 and 19 s, without a repeat |
| `bench` reported a lag of 145 s in two sinks, during which three verifies found them equal (seed 92102) | Inferred: a delete that timed out was applied after a write that was acknowledged later, and the probe waited for that write | The probe stops at such a delete; `workload.TestUnknownDeleteMayFollowALaterAcknowledgement` | Largest lag 11 s, on other hosts and with fewer faults |

### Misses and open points

- **A total power loss costs about 30 s at 40,000 writes/s.** Writes took over 2 s for 26 and 29 s after all source hosts lost power in a verify, and for 33 s after all shard hosts did.
  The nodes ran again after about 6 s. The two runs did not serve 658,602 and 505,012 writes. The first check saw 13 s, in a cutover; the two were not compared on one scenario.
  [Since halved](replication-recovery.md#writes-after-a-total-power-loss).
- In `peak-faults.yaml`, writes timed out for 26 s when one source replica restarted while another was being rebuilt. That is the documented cost of the recovery rule.
- **The history checker had no time bound** ([since fixed](checker.md)). At 6,000 writes/s, `postgresql-opensearch.yaml` (seed 93003) finished every step and verify. The check was still in `extendCandidate`
  after 4 minutes and was stopped, so that run has no verdict. The likely cause is many writes of unknown outcome on 40 hot rows. A shorter run (93006) did not finish within its 60 s,
  so PostgreSQL has no verdict on 78a7336. That commit differs from 24a70fc only in the pauses of bulk work and in the lag probe.
- On 8 cores, `postgresql-opensearch.yaml` had a largest lag of 5 to 45 s in four runs, and of 2 minutes before the fix above.
- A request to OpenSearch still ends after 30 s, so a reset of dozens of partitions on a saturated server can time out.
- Wrong guess: that the 52 to 64 rejoins of `postgresql-faults.yaml` came from the new jump at a server's start. 96eb1f0, which precedes it, had 60. In the one run whose logs were read, they were of shard logs that had no record yet.

### Read without a finding

| Code | Assumption | Checked against |
|---|---|---|
| Deferred blob values in `rowstore/compare.go` | A cloned handle stays valid while its iterator is open. Each value is hashed before the next fetch, and the buffer pool is released after the iterator. Value blocks are off | Pebble 2.1.7's source |
| Early failure of a slow leader's proposals | Raft copies an entry's data, and the error is `OutcomeUnknown` | etcd raft's `appendEntry` |
| Pooled chunk buffers and working sets | `rpc` has copied or written a body when a call returns, and nothing outlives `Apply` | The code |
| Verify's choice of replicas | A task's list is fixed, so a leader change skips none | The code |
| Shared log budget, write-back under a lock | Deletions are serialized per node; the lock guards no data; an error is sticky | The code, and a new test |
| PostgreSQL's jump and OpenSearch's seal | | The code and its tests only, not the servers' source |

### Changed tests

| Test | Verdict |
|---|---|
| `operator`'s `session.run` repeats a handoff that was refused for a time bound | **Less strict:** an intermittent refusal now passes there. `bench` still reports it as a missed bound |
| In-process clusters tolerate 5 s of silence on an intact link, and of slow syncs; the conformance suite repeats an unavailable comparison; the PostgreSQL tests' timeout is 5 minutes | Less strict about time, as strict about results. Cut links, real processes and the tests of slow disks keep the defaults |
| The pacer under noise, in 72f4d7f and again since | A change of behavior, not a looser test: "at least 16 tasks" became "3.5 to 4.1", and is now 14 to 16.4. It has gained an upper bound |
| The fenced write, membership, balancing and compatibility tests; OpenSearch's bulk and per-copy tests; PostgreSQL's restore with a slot | As strict or stricter |

### Runs

Cells give runs, faults and operations. Machines have 8 cores unless a row says otherwise. Time bounds were recorded, not judged. One more run did not start, because its OpenSearch was installed wrongly.

| Setting | 96eb1f0 to 9828e49 | 24a70fc | 78a7336 |
|---|---|---|---|
| One machine | 14, 220, 9.3 million | 33, 569, 6.8 million | 4, 63, 2.0 million |
| Handoff phases | | 36, 144, 2.9 million; longest stall 1.51 s | |
| One 32-core machine, 40,000 writes/s | | | 2, 16, 10.0 million |
| Seven or eight hosts with TLS, 40,000 writes/s | 1, 13, 5.9 million | 2, 25, 16.0 million | 1, 6, 9.7 million |
| PostgreSQL | 5, 59, 0.8 million | 3, 41, 0.4 million | |
| PostgreSQL with OpenSearch | 2, 36, 2.2 million | 4, 72, 2.2 million | 2 without a verdict |
| HTTP | 2, 26, 0.3 million | 2, 27, 0.4 million | 1, 10, 0.2 million |
| Mutations that were reported | 2 of 2 | 6 of 6 | |
| Seeds, not every one in a range | 91001 to 91039, 91101 | 91041 to 91079, 92001 to 92015, 92101, 92102 | 92102, 93001 to 93015 |

The 32-core run without faults (93002) had a longest write of 0.13 s and a largest lag of 0.42 s. It missed the p99 rule in the later verifies, with 28 ms against 17.5 ms.

## The third check

It read the changes from 82aa62a to 40730b1, except for PostgreSQL's installation, preflight and type mapping and the generation of configuration files.
It added `total-restarts.yaml`, `compressed-replay.yaml`, `hosts-preload-faults.yaml` and `import-faults.sh` to `workloads/check`.
Only `PutBatch` makes compressed write batches, so the last two cover those. One run had anomalies. No run after its fix had any.

### Timed-out writes were applied 40 s late

`hosts-preload-faults.yaml` (seed 94051, f4acef0) reported `lost_write` for 9 keys in all 9 replicas, `log_not_quiet` for 8 shards and one `wrong_search`. `verify` passed afterwards.
The two keys that the report shows ended with writes that were sent, by their ids, about 40 s before the checker's final read, and were applied after it. One replaced a later write.
The only client machine was saturated, and had retransmitted 635,000 TCP segments.

A client closed a silent connection in the orderly way, so its kernel went on retransmitting the requests, at intervals that double.
The docs allow a write of unknown outcome to be applied later, but no application expects that after it has seen later writes succeed.
A connection for calls now has `SO_LINGER` 0, so its end discards them. The checker was not loosened.

| One trial each: 1,000 writes/s, all of the client's packets lost for 14 s, the client killed after 11 s | Closed connections that still retransmit | Writes applied 27 to 29 s after the cut |
|---|---|---|
| 903ab29 | 2,708 | 551 |
| With the fix | 1 | 0 |

That this caused the run's anomalies is **inferred**: the report did not have those writes' outcomes, as it does now, and the same seed and faults were clean once without the fix.
With the fix they were clean under the same saturation, with 653,453 writes of unknown outcome. A request that is in the network or in a node's queue can still be late.
A first attempt to reproduce it with a 14 s partition near the end of a `bench` run (95071) showed nothing: the client's backlog outlasted the retransmissions.

### Other faults found

| Symptom | Cause | Fix |
|---|---|---|
| `go test ./internal/search` panicked since 7540dd3 | Its generator gave dates a time of day, which is now refused | 33fee6c |
| The stored cluster had no compressed write batch | The generator's count of command kinds was not raised | ad94332 writes it again |
| `compressed-replay.yaml` (95005) was invalid without an anomaly | `bench` cut the power of a node that it had just wiped, and took the missing journal for a wrong build | ea441bc. The same seed is valid |
| The first two runs of `import-faults.sh` found a difference | The script rewrote a file during its import: a process substitution had replaced `$!` | The same seeds pass. Those two runs are not counted |

### Misses and open points

- **Seed 93003 at 6,000 writes/s now has a verdict, but is not valid.** The check took 39 to 45 s and found no anomaly. OpenSearch lagged by up to 5.6 minutes on the saturated 8 cores,
  and in each of three runs one step timed out: the first `rebuild search` once, and the fourth verify twice.
- At its own 2,000 writes/s, `postgresql-opensearch.yaml` had a largest lag of 13 to 44 s in three runs.
- **One client machine does not recover at 40,000 writes/s.** In two of three runs it served about half of the writes from a fault to the end, with lag of up to 90 s. Its network was saturated.
  With three client machines the same faults gave 39,814 writes/s, a longest write of 11 s and a largest lag of 7.9 s. The retries' share of that load was not measured.
- After a power loss of all workers and two further faults, a verify took 136 s instead of 9 to 16 s (97051), while the writes kept their rate. The cause was not looked for.
- `rollback-kill-source-leader` held a write for 1.997 s on f4acef0, with four clusters on 8 cores. The bound is 2 s.
- PostgreSQL's comparison of triggers and constraints now precedes the fence, so a migration between the two is not seen.
- Not run: slow disks, `paused-index`, `paused-shard`, `hot-account`, `peak-faults`, the browser and alert tests, and any fault of OpenSearch or power loss of PostgreSQL under load. Time bounds were judged only by the handoff phases and by HTTP without faults.

### Changed tests and the checker

| Test | Verdict |
|---|---|
| The history checker's sweep | As strict. It accepts only an order in which no write is used twice, and an exhausted bound is the anomaly `undecided`. It agreed with Porcupine on 941,280 new histories of 10 to 16 operations, 319,726 of them not linearizable. All 6 mutations were reported on each commit |
| `TestSweepAgreesWithPorcupine`, `TestCheckAcceptsAHotRow` | Stricter: three times the seeds, more perturbations, and no `undecided` |
| `TestDeletedIndexIsAnErrorUntilRebuilt` became `TestMissingIndexOrAliasIsCopiedAgain`; a date with a time of day is refused | Changes of behavior. The reads must still fail |
| Two tests of PostgreSQL's cutover refusal use a dry run, and wait while it is refused for lag | As strict about results: an allowed cutover fails them at once, and the real one runs the same check |
| Placement, usage errors, `TestOwnerNeedsNoSuperuser`, OpenSearch's query test | Stricter |

Read without a finding: the pooled buffers of expanded batches (nothing outlives `Apply`), the resizing of hint slots, the hint queue's capacity, the warm-up, the disk schedule,
the retry delay, the layout check (the port opens after it), the standby barrier, and OpenSearch's history id.

### Runs

Cells give runs, faults and operations, on machines with 8 cores. 903ab29 adds a change to the index's memory use, 77fd74b the fixes above, and 40730b1, the final product code, reverts the first.
The f4acef0 binaries were built without cgo. Host faults were power losses, lost disks and partitions; two or three of each run hit the preload, and the last two of the f4acef0 run followed the load.

| Setting | f4acef0 | 903ab29 | 77fd74b | 40730b1 |
|---|---|---|---|---|
| One machine | 34, 566, 16.5 million | 30, 512, 10.4 million | 25, 424, 15.1 million | 24, 231, 8.1 million |
| Handoff phases | 36, 144, 2.9 million | | 36, 144, 2.7 million; longest stall 1.46 s | |
| Imports; the operations are rows | 4, 40, 8 million | 3, 30, 6 million | 2, 20, 4 million | 1, 10, 2 million |
| Seven hosts with TLS, 40,000 writes/s offered | 1, 9, 7.1 million; **90 anomalies** | 1, 9, 9.3 million | 1, 9, 12.6 million | 2, 16, 19.7 million |
| PostgreSQL 18 | 3, 36, 0.4 million | | 3, 40, 0.5 million | 1, 16, 0.1 million |
| PostgreSQL 17 | 2, 25, 0.4 million | 2, 22, 0.3 million | 2, 24, 0.5 million | 1, 9, 0.2 million |
| PostgreSQL with OpenSearch | 1, 18, 1.3 million | | 1, 18, 0.6 million | 1, 18, 1.5 million |
| The same at 6,000 writes/s, seed 93003 | 1, 16, 3.8 million | 1, 16, 7.4 million | 1, 17, 7.4 million | |
| HTTP, on both stores except for 903ab29 | 5, 48, 1.0 million | 4, 40, 0.7 million | 5, 52, 0.8 million | 3, 34, 0.5 million |
| Seeds, not every one in a range | 94001 to 94068 | 95001 to 95063, 94051 | 96001 to 96062, 94051, 95005 | 97001 to 97061 |

The default tests passed: `test/...`, PostgreSQL 17 and 18 and OpenSearch on 77fd74b, and the other packages on 40730b1 with the repaired generator.
