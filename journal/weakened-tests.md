# Tests that the bug fixes had weakened

A model that wrote none of the fixes read the 30 test files that had lost lines, and found three weaker. Each got the
change that it proposed.

| Test | Had lost | Restored by |
|---|---|---|
| `test/generated`, migrations | The product's steps under `array_nulls = off` | Resetting the settings at the script's end |
| `test/generated`, `check` and `cutover` | Settings other than the defaults | Giving every database the source's |
| Simulated recoveries | The restart of cluster version 2 | `TestSchedulesWithRestartsOfVersion2` |

The last test's first seeds had bit 31 set by mistake, which adds the operator's commands to the forced recoveries. No
test ran that combination. Seed 6442450947 and others failed with "the log of shard/0 is held after the abort", and
that seed fails in the same way on d7954b1. See [its causes](bugs/restore-during-command.md).

## The changes after f9125fb

A model that wrote none of the changes read the diff of every test, workload and checker that lost or changed lines.
It found no loosened limit, timing, workload or seed. Each restored assertion passed three times.

| Tests | Verdict |
|---|---|
| `test/httpcheck` | Weaker: it took an opaque ETag from the built-in store, and parsed it with the product's code. Restored: its own parser requires each store's form |
| `bench`'s checker | Weaker: it took an opaque ETag from the built-in store. Restored. Its conditions carry no validator, so only `httpcheck` sends whole ETags under load |
| Both, on PostgreSQL | Each reported a lost, a stale and a resurrected row that were planted in the client package, and passed without them |
| `test/runbook`, repeated writes in `test/compatibility` | As strict about the write. They accept either form of version, which `httpcheck` now checks. Read, not run |
| A restored or failed-over source refuses writes | Weaker: `TS004` shows only that some shard is closed. Restored with a write that is routed to the moved shard |
| The fence before the constraints | Weaker: after a partial cutover no statement reached a row. Restored for an insert that conflicts with a moved row. A misrouted write that violates a `CHECK` gets 23514, as on f9125fb |
| The fence's SQL parser, the full drain, the normalizer of definitions | Went with their mechanisms. `routing_test.go` and `expression_test.go` keep the promises |
| Other tests that now call `check_key` | As strict for the new rule. A handoff now waits for the unrouted transactions of every shard, which has its own test |
| `test/generated` | As strict. It repeats a handoff only after a refusal that did not exist, and a stream that stays down fails it at the same timeout |
| `test/compatibility`, a restore from before the upgrade | Weaker: any error of its read passed, and readiness was unchecked. Restored both |
| `test/compatibility`, the rest | As strict for the upgrades that remain. No test has row API load during an upgrade on PostgreSQL, which now stops all nodes |
| The gates of versions 1 and 2, the simulation's `checkVersion` | Went with the gates. The stream's gate of version 4 had no test, and now has one. The simulation does not check version 4 |
| Four deleted scripts of fixed bugs | Each passes on the current binary. Their replacements are deterministic, and the two for a dropped column have no concurrent readers |
| The deleted scripts of a restored source and of an upgrade during a dump | Not fixed: now a documented limit and an upgrade step. Tests check the saved rows, and that SQL continues |
| Expected failures that became ordinary tests | As strict, except that a renamed function parameter was tested only after a cutover. Restored before it |
| Moved files, new signatures and fields | No assertion lost |

Another such model read the later changes.

| Tests | Verdict |
|---|---|
| `bench`'s verify after an upgrade | Weaker: with a planted loss of a verify that followed the rise of the cluster version, the run was valid. Restored. The branch passes in an upgrade from f9125fb, and a planted second loss or difference fails the run |
| Repeated handoffs in `test/proxy` and `test/operator` | Weaker: both patterns also matched a handoff that had fenced and aborted. Restored |
| The expected failure of an import during an upgrade | Went with mixed versions on PostgreSQL. That an import needs a description had no test, and now has one |
| The proxy's terminated backend | As strict. It now waits until the backend is idle, which is the case that it asserts. Read, not run |
| New tests of key changes, key types, held rows, combined copies and the proxy's reset | No assertion lost. Read, not run |

## The changes after 0a39f14

A model that wrote none of the changes read the diff of every changed test, workload, checker rule and CI step. No rate,
skew, bound, timeout or seed was loosened.

| Tests | Verdict |
|---|---|
| `random-sql` | Weaker: it had moved from shard databases to schemas, with fewer connections to the shards. Restored: SQL fault workloads run in both layouts, with the former pool sizes |
| `TestDeferrableCheckOrdersConcurrentLogs` | Its delay moved to a table that only some batches write, and it would have passed without the delay. It now asserts that the trigger ran |
| `postgresql-sql.yaml` | The same rows, rates, skew, indexes, steps and bounds, now through the proxy. `postgresql-routed.yaml` keeps the stale routes, but with 200 direct connections instead of 64 behind PgBouncer, so its figures do not compare with earlier ones |
| The checker's side check | As strict for every client that existed: a routed write always names its side. Through the proxy, a write on the wrong side shows only as a lost write or a stale read |
| Lag through the proxy | The bound is on the maximum, and as strict. A third of the samples are of the write side, which lowers the reported percentiles |
| `test/proxy`, `test/httpcheck` | Now on schemas. The proxy's routing test has both layouts, and `test/operator` keeps databases. Reads after a cutover must now be current, where a refusal passed |
| The run-queue pause, the refusal of a function that is bound to the source's schema | Went with their mechanisms. `TestBulkWorkWaitsForACoreOfTheBudget` and a read of the shard keep the promises |
| The slow follower's expected failure | Became a test of its replacement. Without a spare node the backlog still has no bound |
| `.ci/run` | The same packages, passes and check for skipped tests |
| Collected version entries, leases, pools, new signatures and fields | No assertion lost |
| Later changes through fa11b8d2: the catch-up past a halted log, the ActiveRecord application | Stricter: two more statements, and fewer ignored columns. Read, not run |

`random-sql` passed twice in each layout. `random-proxy`, which only the long set runs, passed on schemas. On databases
it failed once with no anomaly: a rollback was refused for lag for 107 s, while two clusters shared two cores of an
overloaded machine. It passed alone. That the overload was the only cause is an inference.
