# Intermittent test failures

CI failed in two tests that usually pass. Both had a cause that a rerun would have hidden, so the whole suite was then run in loops
on 8-core virtual machines, at a load average of 25 to 90, and each failure was traced.

## What exposed them

| Condition | Found |
|---|---|
| The suite as CI runs it, and confined to 2 cores | The drain, the slot and the WAL |
| Five process-level test packages at once on 8 cores | The handoff's precheck |
| `GOMAXPROCS=32` on 8 cores, `-count 8`, beside a loop of 100 to 1,100 MB `dd conv=fsync` | Everything that needs one thread to starve for 500 ms |

With `GOMAXPROCS=8` and a similar load, the in-process tests had no such failure. Starvation is inferred from the logged silences, not traced.

## Bugs in the product

| Test | Cause | Fix |
|---|---|---|
| `TestStreamsContinueAfterTheControllerLosesCommands` (CI; 2 of 34 runs here) | `cluster drain` counted only replicas, and reported a splitter as drained at once. The test's `--cancel` could arrive before the controller's next 100 ms tick, so no lease moved and no term rose. | The status has `lease_count`, and the command waits for 0. The test also asserts that. |
| `TestClusterFromConfiguration` | The server was still using the slot for a stopped reader when `ReleaseLog` dropped it: "replication slot is active". A moment earlier, the drop would have found nothing and the new slot would have retained WAL for ever. | `ReleaseLog` takes the slot's advisory lock, and retries while the slot is in use. |
| `TestPowerLossKeepsEverySyncedRecord` | After a crash, a free file can have the name that a released segment gets later. The WAL's free list kept that path while the file was being removed. The node would stop, without losing data. | A release takes the path off the list first. |
| `TestEveryTypeIsExactThroughTheWholeCycle`, 1,024 shards | The precheck of a rollback made 1,024 calls that each returned the state of 1,024 shards, within 500 ms, and reported a lag that did not exist. | No call if the state already read has passed the head. |
| `TestVerifyFindsRowsPlantedInOneReplica` (once; the cause is inferred, and reproduced by a new test) | A transient error while reading back a repair restarted the task, which then found nothing: `verify --repair` reported 0 differences although it had repaired some. | The task retries the repair and keeps its findings. A task that crashes or times out after patching still loses them. |
| `TestOwnerNeedsNoSuperuser` | `Store.Uninstall` gave up after one 200 ms lock timeout. Only its caller in `Cluster` retried. | It retries by itself. |

## Faults in the tests

| Test | Cause | Fix |
|---|---|---|
| `TestHotShardGetsItsOwnLeaderAndReaderNodesButNotDuringHandoffs` (CI; not reproduced) | It compared actual leaders. In CI's output shard 0 moved from another node to its preferred one, which Raft does by itself after an election. | It compares the controller's choice, and waits until the chosen nodes lead. |
| Any operator test with `cutover` or `rollback` | Success at the first attempt is a speed target: a handoff gives up safely when a sink lags by 500 ms. | The harness repeats the command after those errors only. |
| `TestLostReleaseInFlightIsRejected` | A sink looked complete just before it rejoined a log that had lost records, and verify then refused. | `assertConverged` first waits until each sink has passed the owners' heads. |
| `TestClusterFromConfiguration`, again | Its fixture had no total table for a background loop, which panicked if the test lasted until the loop's first round. | The field is set. |
| `TestBackupRestoredTwiceIsRepaired` | `cp` of a running server's slots failed when the server removed the temporary slot of `pg_basebackup`. | The copy is repeated. |
| `TestTwoNodes` | It waited for a late write on the primary only, and a search of the replica then gave the right answer instead of the expected error. | It waits for both copies. |
| In-process replication and row store tests | A starved thread caused an election, or made the client's pool declare a server silent. The tests depend on the leader, or repeated a write without a request id. | The test cluster tells each host which links are intact (`IsLinkIntact`), and its clients' pool has `AssumesLiveServers`. A link with a fault keeps the production timeouts. |
| Conformance suite, `TestFencedWriteIsHeldUntilTheFenceResolves` | One replica's `Compare` gives up after 750 ms, and a fence expires after 1 s. | They retry, as verify and the handoff do. |
| PostgreSQL and OpenSearch servers (by reading; not observed) | They took an ephemeral port and closed it seconds before the server bound it. | `loopback.PortAllocator`, as for nodes. |

## Rejected

- A longer election timeout in all in-process tests. The failover tests would no longer run the production timeouts, and would take several times as long.
- Running those tests under `testing/synctest`. It is the complete answer, but needs an in-memory network under `rpc`.

## Result

No failure in 21 minutes of loops on three such machines, from 24a70fc with the fixes through 78a7336 added as they landed. The loops used
`GOMAXPROCS=32` with the disk load, 2 cores with the disk load, and the nice values that nodes get only on a machine with more cores than nodes.

| Package | Passing runs |
|---|---|
| `test` | 13 |
| `test/operator`, without the browser test | 11 |
| `test/compatibility` | 8 |
| `opensearch` | 12 |
| `postgres` | 21 |
| `simulation`, and its mutation tests | 28 and 5 |
| Each other package | 29 to 54 |

So few runs cannot exclude a rare failure. Tests of `rpc`, `gateway` and `client` on real sockets still assume that no thread starves for 700 ms.

## Two failures at a load average of 200
- `TestRewoundLogCostsRepair` rewound the log's head by hand, but kept the incarnation, which every real restore changes. Under load the new markers passed the sinks' cursors before the reader compared them, so nothing was repaired.
  With 40 processes at once only 18 runs passed in a minute. With the incarnation changed, 80 of 80 pass within 25 s. The test no longer reaches the branch for a head below a cursor.
- Simulation seed 4294968506 failed once, and in none of 120 replays. Two writes of one instant had been recorded in the reverse of their log's order. The checker now orders such writes by version, so it cannot see an inversion within one instant.

## A verify directly after a takeover
`TestRestoredWriteSideLosesNoWriteThatTheOtherTableHas` failed once in five runs: a recovery voided its verify, which said
"run it again". The test now waits until the sinks have caught up, and repeats the verify after that message only. Which
step voided it was not established. By reading, the polling supervisor can void a verify for a mark that `Settle` has
cleared since the poll.

## Failures on two cores, and at a load average of over 100
- Seed 3 of `test/generated` failed on two cores: a write waited 5 s for a lagging row and got the documented `TS002`. For a
  while the test accepted that error. It is strict again, and [the wait is fixed](bugs/conflict-wait-times-out.md).
- The set-up of OpenSearch's `TestTwoNodes` cancelled an allocation that no longer existed. It now lists the copies again.
- With other test runs on the same cores, handoffs were refused for lag in `random-sql` and `random-full-disk`, one timed out
  in `test/compatibility`, and so did a verify in PostgreSQL's `TestStoreConformance`. No wrong row was found. These tests are
  unchanged. `random-sql` alone passed six of six runs on two cores.

## A deadlock error in the test of the conflict wait
`TestConflictWaitContinuesWhileTheSplitterMakesProgress` once got the retryable `40P01` before its statement timeout. The cause was
not traced. By reading, a backend can begin another wait between the trigger's read of `pg_locks` and its `pg_blocking_pids`.
The test now retries after that error, and still needs one attempt that waits beyond 5 s. Nobody else has reviewed this change.

## An epoch that a test had fixed
`TestRestoredFinishedShardAsksOtherNodesWithoutTheController` failed in 2 of 24 runs on contended cores. It waited for a message with
epoch 3, but the takeover had reached epoch 5, and the shard rightly waited for that. The test now accepts any later epoch, and still
requires that the shard refuses a write. Nobody else has reviewed this change.

## A host that withholds half of the CPU time
With 50 to 60% steal time, `make test` on 32 cores reached a load average of 300 to 470. Random fault workloads and one
OpenSearch test then timed out, with no anomaly. The controller's elections reached term 77 in one of them. Moving the
temporary directory into memory ended the waits for the disk, but not the timeouts. `nproc` cannot see steal time.

A third run showed that the disk was the first cause. Nothing failed in four minutes at a load average of 290, and about 25
tests did within six minutes once 100 to 200 threads waited for `fsync`. `.ci/run` now keeps test data in memory, runs about
16 clusters at once instead of over 30, and runs the PostgreSQL and OpenSearch packages once, with the race detector, instead
of twice. Admitting each test by the run queue was considered and not built: packages without a cluster would hold the others back.

At that concurrency other causes showed:

| Test | Cause | Change |
|---|---|---|
| The simulation with the race detector | The comparison of one owner copied a slice that another owner's read wrote to | Each has its own |
| `TestRollbackUnderOverloadLosesNoWrite`, once in seven runs | By reading: between two rounds of fences the precheck waited 500 ms with writes open, so they were open for a quarter of the time, and a sink at a quarter of the write rate never caught up | That precheck does not wait. A simulated case at five times the sink's rate fails without that |
| Two tests of large transactions, with the race detector | Encoding a part of 2 MiB outlasted the 2 s idle timeout, again and again. The detector remapped shadow memory for each large allocation: 14.6 of 45 CPU-seconds | `clear_shadow_mmap_threshold` in `GORACE`: 1.7 of 18. A splitter that encodes under 1 MiB/s would still never finish |
| `random-recover`: a copy of 5,000 rows took 120 s | With more cores than nodes, sinks lower their priority, and the other jobs' processes starved them until they lost their leaders. Users' other programs can do the same | CI sets `GOMAXPROCS=8`, so it no longer exercises that priority. The product is unchanged |
| Django's migration under load got 40P01 on the unsplit database | One transaction altered three tables | Under load each transaction alters one table. Another alters three without load |
| OpenSearch's `IndexFollowsMigrations` reached its 2 minutes | A restart of the server took 100 s of them | CI runs its JVM without the optimizing compiler: 29 instead of 64 CPU-seconds for a start |

## Three failures in one run of CI
| Test | Cause | Change |
|---|---|---|
| `TestIndexBuildHoldsNoPartitionWhileItWaitsForAnother`; 1 of 150 runs | It waited for any lock wait, and an earlier partition's concurrent build can wait for the snapshot of the test's own query | It waits for a relation's lock: 0 of 150 |
| `TestGatewayThatMissesTheUpgradeIsRefused`, version 1; 1 of 24 runs | That release retries the refused write until its deadline, and reports only the timeout if it ends during an attempt | The request is repeated after such a timeout. Any other answer is judged as before |
| `check` on a newly started OpenSearch; not reproduced | It reported a party as down. By reading, it had the 1.5 s timeout of `status` | It asks again, for up to 10 s. The test delays one response by 2 s |

The same suite took 19 minutes on a VM without steal time and 32 in CI, with the CPU saturated in both. `.ci/run` now runs 6 jobs at once on 32 cores, instead of 10.

The nodes with the race detector now run after those jobs. Beside them a write waited for up to 172 s, and the verify took 330 s; afterwards, 0.2 and 0.8 s in one run.

Random pauses of 0.5 to 3 s, sent to a test's processes, showed one more cause in 14 runs. The server ends the transaction of a splitter that stalls for 2 s, and
`cutover` then failed with a bare 25P03. The handoff's checks are now repeated on a new session. Only the retry function has a test.
