# Journal

One file per key decision, with the options, numbers, failures and wrong guesses. An entry describes the code and the
package paths of its time. The [manual](../README.md#documentation) describes the present.

## The protocol and its commands

| File | Subject |
|---|---|
| [protocol.md](protocol.md) | One ordered history per shard, and one state machine for every store |
| [stream-reader.md](stream-reader.md) | The reader: one queue per sink, and batches on a common tick |
| [backfill.md](backfill.md) | The copy: ranges, failures and pacing |
| [verify.md](verify.md) | Verify under load |
| [verification-behind-the-copy.md](verification-behind-the-copy.md) | Verification behind the copy |
| [durable-commands.md](durable-commands.md) | Durable, fenced commands |
| [migrations.md](migrations.md) | Schema migrations and finish |
| [migration-session.md](migration-session.md) | A migration's indexes and its session |
| [widening-columns.md](widening-columns.md) | Widening a column in a migration |
| [stopped-streams.md](stopped-streams.md) | Telling a stopped stream from an idle one |
| [one-way-upgrades.md](one-way-upgrades.md) | Upgrades without mixed PostgreSQL clusters, and without versions 1 and 2 |
| [cluster-version.md](cluster-version.md) | The cluster version |

## Replication and recovery

| File | Subject |
|---|---|
| [replication-recovery.md](replication-recovery.md) | Recovering from an empty or old disk (R12), and from a total power loss |
| [replica-restore.md](replica-restore.md) | Restoring a replica at any size (R17) |
| [failover.md](failover.md) | Failover after a crash, and the start after a power loss |
| [liveness.md](liveness.md) | Lagging followers, slow and cold leaders, and a hot shard's log |
| [forced-recovery.md](forced-recovery.md) | Stores that come back without their last commits |
| [damaged-storage.md](damaged-storage.md) | Damaged storage |
| [placement.md](placement.md) | Balancing leaders and readers by load |

## Storage and search

| File | Subject |
|---|---|
| [row-storage.md](row-storage.md) | Row storage |
| [evidence-of-lost-rows.md](evidence-of-lost-rows.md) | Merges without tombstones, the check of each rewrite, two failed attempts to find any loss, and saved rows |
| [apply-steps.md](apply-steps.md) | Bounding a replay by its effect |
| [checking-replicas-after-an-upgrade.md](checking-replicas-after-an-upgrade.md) | Finding the replicas that an earlier release has damaged |
| [write-cost.md](write-cost.md) | The storage cost of a write |
| [search-index.md](search-index.md) | The search index's layout |
| [search-scaling.md](search-scaling.md) | Reading the index through a cache, and searching it at full size |
| [hedged-queries.md](hedged-queries.md) | Sending a late query to a second replica |
| [memory-budget.md](memory-budget.md) | Keeping a node within its memory budget |

## Clients and operators

| File | Subject |
|---|---|
| [transport.md](transport.md) | Framed TCP instead of gRPC |
| [client-and-formats.md](client-and-formats.md) | Row formats, client retries, import and export |
| [client-poller.md](client-poller.md) | One wake-up for many client connections, and why it was removed |
| [abandoned-requests.md](abandoned-requests.md) | Abandoned requests and excess connections |
| [import-dialects.md](import-dialects.md) | Import: the text formats of databases |
| [lag-display.md](lag-display.md) | Lag and progress as the operator sees them |

## PostgreSQL and OpenSearch

| File | Subject |
|---|---|
| [postgresql.md](postgresql.md) | Positions, versions and the fence on PostgreSQL |
| [postgresql-packages.md](postgresql-packages.md) | Dividing the back end into packages |
| [postgresql-capture.md](postgresql-capture.md) | Capture from the WAL alone |
| [postgresql-definitions.md](postgresql-definitions.md) | Shards that behave like the source |
| [comparing-definitions.md](comparing-definitions.md) | Comparing a shard's definitions with the source's |
| [whole-transactions.md](whole-transactions.md) | Whole transactions in sinks (R20), and lookups that ignore the statistics |
| [routed-fence.md](routed-fence.md) | A fence that asks for a route, and reads no SQL text (R22) |
| [opaque-etags.md](opaque-etags.md) | ETags instead of unordered versions (R23) |
| [database-identity.md](database-identity.md) | Which database is a store's |
| [sequence-blocks.md](sequence-blocks.md) | Sequence values after a restore |
| [one-slot-per-database.md](one-slot-per-database.md) | One slot, one poll and one catch-up for each database (R21, R26) |
| [sink-batch-cost.md](sink-batch-cost.md) | The cost of a sink's batch: one version for it, and two round trips |
| [table-groups.md](table-groups.md) | Table groups: keys, the cost of 20 tables, and reference tables (R24) |
| [prepare.md](prepare.md) | Derived shard keys, and one shard key per foreign key |
| [proxy.md](proxy.md) | The proxy as a pooler |
| [proxy-routing.md](proxy-routing.md) | The router, the side check, lookups and DDL (R25) |
| [proxy-consistency.md](proxy-consistency.md) | Unique values, reference commits, `now()` and deadlocks across sides |
| [proxy-commits.md](proxy-commits.md) | One path for every statement, and a commit that its servers confirm |
| [proxy-session-state.md](proxy-session-state.md) | A session's state as the server reports it |
| [ddl-by-effect.md](ddl-by-effect.md) | Recognizing DDL by its effect, and committing it on every side |
| [table-code-proof.md](table-code-proof.md) | Proving that a trigger stays on its shard |
| [proxy-speed.md](proxy-speed.md) | The proxy's roofline, wake-ups, cold backends and resets |
| [query-planner.md](query-planner.md) | Proving that a statement needs one shard, and `queries` |
| [where-time-goes-postgresql.md](where-time-goes-postgresql.md) | Where the time of a PostgreSQL split goes, and every target beside its figure |
| [postgresql-speed.md](postgresql-speed.md) | What a split costs PostgreSQL |
| [cutover-collapse.md](cutover-collapse.md) | Why the cycle collapsed at 10,000 writes/s, its roofline, and the rollback under overload |
| [bulk-bursts.md](bulk-bursts.md) | Why the application's p99 rose while a third of the cores were idle |
| [postgresql-copy.md](postgresql-copy.md) | Where a copied row's time goes, and designs for a heap in random order |
| [row-api-user-code.md](row-api-user-code.md) | A transaction of its own for a row API write that runs user code |
| [partitions.md](partitions.md) | Partitioned tables and deferrable keys |
| [held-rows.md](held-rows.md) | Rows that violate a sink's constraints |
| [lost-commits.md](lost-commits.md) | PostgreSQL servers that come back without their last commits |
| [opensearch.md](opensearch.md) | OpenSearch without transactions |
| [first-release-postgresql.md](first-release-postgresql.md) | PostgreSQL figures of the first release |

## Speed

| File | Subject |
|---|---|
| [baseline.md](baseline.md) | The baseline |
| [speed.md](speed.md) | Speed of the whole split |
| [gains.md](gains.md) | The gain over the baseline, and of each change by itself |
| [first-release-performance.md](first-release-performance.md) | Runs of the first release on one machine |
| [one-machine.md](one-machine.md) | Each target on one machine: its figure, roofline, attempts and obstacle, and the runs |
| [copy-speed.md](copy-speed.md) | From start to ready: hops, stages and placement |
| [priority.md](priority.md) | Keeping the copy out of the write latency |
| [admission.md](admission.md) | Admission at each node |
| [core-budget.md](core-budget.md) | A budget of cores for bulk work |
| [aligned-rounds.md](aligned-rounds.md) | Rounds of replication at common instants |
| [overload.md](overload.md) | Why overload fed itself |
| [replication-cpu.md](replication-cpu.md) | The CPU cost of replication |
| [long-runs.md](long-runs.md) | Steady load and a cold cache |
| [scaling.md](scaling.md) | Separate machines: one history from several clients, and the bottlenecks |
| [first-release-scaling.md](first-release-scaling.md) | Runs of the first release on separate machines |
| [full-size.md](full-size.md) | A split of 1.2 billion rows |
| [where-time-goes.md](where-time-goes.md) | That split's phases beside the hardware's limit |
| [copy-backpressure.md](copy-backpressure.md) | Backpressure on the copy |

## Checks and reviews

| File | Subject |
|---|---|
| [checker.md](checker.md) | The history checker |
| [checker-coverage.md](checker-coverage.md) | Checking plain SQL, forced recoveries and interrupted commands |
| [simulation.md](simulation.md) | Simulating the real code in virtual time |
| [storage-model-tests.md](storage-model-tests.md) | Every storage threshold, with the model test that crosses it |
| [limits-of-the-promises.md](limits-of-the-promises.md) | Where the documents promise less than the requirements |
| [fault-runs.md](fault-runs.md) | Fault runs of the first release |
| [soak.md](soak.md) | Two hours of handoffs and faults |
| [independent-check.md](independent-check.md) | The promises, their evidence, and what the independent check found |
| [postgresql-check.md](postgresql-check.md) | Independent check of the PostgreSQL and OpenSearch back ends |
| [review.md](review.md) | The code read against its libraries, and the unsafe defaults |
| [second-review.md](second-review.md) | The second review |
| [final-review.md](final-review.md) | The last changes, with tests run under random pauses |
| [fourth-check.md](fourth-check.md) | The independent check of cluster version 2, with each promise and its evidence |
| [final-check-postgresql.md](final-check-postgresql.md) | The final check of a table group through the proxy |
| [final-check-builtin.md](final-check-builtin.md) | The independent check of the built-in store at cluster version 4 |
| [user-review.md](user-review.md) | The command line, transfers and the API, used from the documents |
| [intermittent-tests.md](intermittent-tests.md) | Intermittent test failures and their causes |
| [preventable-caveats.md](preventable-caveats.md) | Removing the last preventable caveats |

## Bugs

Each `bugs/NAME.md` is one bug: who found it, how it showed, its cause, fix, test and cost. The `bugs/recorded-*.md` files
give the verdict on a fault that an earlier entry left open.

| File | Subject |
|---|---|
| [weakened-tests.md](weakened-tests.md) | Tests that the fixes had weakened |
| [cost-of-fixes.md](cost-of-fixes.md) | What the fixes on hot paths cost |
| [bugs/conflict-wait-times-out.md](bugs/conflict-wait-times-out.md) | A valid write failed behind a slow stream |
| [bugs/abort-changes-version.md](bugs/abort-changes-version.md) | An abort or a dropped column fails a valid `If-Match` |
| [bugs/import-misreads-nested-times.md](bugs/import-misreads-nested-times.md) | Import misread dates within arrays, ranges and composites |
| [bugs/money-skips-decimal-comma.md](bugs/money-skips-decimal-comma.md) | A decimal comma multiplied an amount of `money` |
| [bugs/opensearch-certificate-fails-requests.md](bugs/opensearch-certificate-fails-requests.md) | One OpenSearch address with an invalid certificate failed requests |
| [bugs/database-configuration-faults.md](bugs/database-configuration-faults.md) | Relative TLS paths, aliased URLs and long column names |
| [bugs-backfill.md](bugs-backfill.md) | Bugs found in the copy, verify and the OpenSearch sink |
| [bugs-bench.md](bugs-bench.md) | Bugs found by the fault runs on real processes |
| [bugs-replication.md](bugs-replication.md) | Bugs in replication |
| [bugs-rowstore.md](bugs-rowstore.md) | Bugs in the row store |
| [bugs-stream.md](bugs-stream.md) | Bugs in the protocol state and the stream |
