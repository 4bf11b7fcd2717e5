# The fourth independent check

A model that wrote none of the product listed the promises of the requirements and the docs, and checked them with new
workloads, new seeds and a new checker. Round 1 ran on one shared machine while the code still changed. Round 2 ran on
separate machines, and was repeated after the last fixes. [The first three checks](independent-check.md) came before deltas, restores in
rounds, admission, migrations and verification behind the copy.

## Method

| Name below | What it is |
|---|---|
| Sweep | `bench` on the eight workloads of `scripts/random-faults.sh` |
| Deltas | `bench` on `delta-restores.yaml`, `delta-power-loss.yaml` and `upgrade-after-cutover.yaml` in `workloads/check` |
| Hosts | `bench --config` on `workloads/check/capped-faults.yaml`, at 40,000 writes/s |
| Runbook | `go run ./test/runbook`, which imports nothing of the product |

`test/runbook` performs 17 procedures in a seeded order: restarts, damaged files, old disks, long absences, drains,
forced recoveries of each kind of group, truncated logs, rebuilds, `abort` and `migrate`. It then runs `finish` and
four more. It can begin on 16ef26f and upgrade after a partial cutover. Each of its 16 HTTP clients is the only writer
of its keys, so it knows the one right response to a write and every state that a copy may show, column by column.
It therefore does not check contention for a key, which `bench` and `test/httpcheck` do. It failed as it should with
the `fence` mutation, at a write, and with `tombstones`, at the first verification.

A small run never fills the Raft log's 2 GiB, so it would not reach a restore from summaries or in several rounds.
About half of the Deltas and Runbook runs used a *scaled* build, with these defaults of `replication.Options`:
`SegmentBytes` 256 KiB, `FlushLogBytes` and `MaxLagBytes` 1 MiB, `RetainLogBytes` 2 MiB, `RestoreRoundDuration` 50 ms.

## Round 1

| Runs | Valid | Faults | Checked operations |
|---|---|---|---|
| Runbook | 38 of 39, with 223 procedures | 405 | 3.0 million |
| Deltas, and six older workloads on the scaled build | 21 of 21 | 232 | 3.2 million |
| `test/httpcheck -store postgresql` | 1 of 1 | 15 | 0.1 million |

Two more Runbook runs ended at mistakes of the new checker. All three anomalies were in migrations, which no history
checker had crossed with repeated requests. The first Runbook run found the first; the others came from probing around it.

| Symptom | Cause | Fix | Test, which fails without the fix |
|---|---|---|---|
| The repeat of a saved write got 400, "not applied", once a column that it named was dropped. So did a `PUT` with `If-Match: *` once any column was added | The request's fingerprint hashed its encoding in the current schema | The gateway and the Go client hash an encoding that no migration changes. Before any migration it equals that of 16ef26f | `gateway.TestRepeatAfterMigrationReturnsTheFirstResult` |
| Drop `b` and add `b` while a gateway is paused or down. It then answers 201 to a write of `b`, and `b` reads as null | It stored the value in the dropped column. A Go client that connected earlier has the same outdated schema | `migrate` refuses a dropped column's name, as it already did on PostgreSQL | `operator.TestMigrationRefusesTheNameOfADroppedColumn` |
| Such a gateway answers 400 for an added column after `migrate` has returned | It trusted its own schema | It asks the controller before it refuses a column, and answers 503 if it cannot | `gateway.TestUnknownColumnIsInvalidOnlyInTheCurrentSchema` |

For the second, a store could instead have refused writes to a dropped column. That would break the clients that
may keep sending one.

## Round 2, on ad1536c

The small runs shared 25 virtual machines of 8 cores, five at a time. Hosts had ten such machines and four for the
clients, 6 million rows, and 2.5 GiB of memory for the 3.5 to 4.4 GB on each source host. Some machines lost a seventh
or more of their CPU time to other guests. *Valid* ignores the time bounds. No run had an anomaly.

| Runs | Valid | Faults | Checked operations |
|---|---|---|---|
| Sweep, seeds 4001 to 4100 | 799 of 800 | 9,400 | 46.9 million |
| `test/generated`, seeds 4001 to 4200 | 198 of 200 | | |
| `test/damage`, seeds 1080 to 1179 | 99 of 100 | 100 | |
| Deltas | 49 of 50 | 541 | 13.7 million |
| Runbook | 25 of 25, with 367 procedures | 560 | 3.6 million |
| `test/httpcheck`, half without faults | 10 of 10 | 59 | 2.3 million |
| Hosts, one without faults | 3 of 3 | 12 | 36.2 million |

| Failure | Cause | State |
|---|---|---|
| Damage seed 1104: a node found a bad block 0.1 s after all three had restarted, and never rebuilt itself | Inferred from the logs: one peer had heard from it and was behind the other, which had not. Each of the three waited for another | Fixed: a peer counts as intact if the other has all that it lacks. `integrity.TestRebuildStartsOnly*` fails without that. The race did not recur in 91 repeats on the old code, so the fix is not confirmed on processes |
| Generated seeds 4177 and 4185: the user's DDL on a partition failed with a deadlock, as in 2 of 76 repeats | `pg_partition_tree` locks the partitions, and the query then waits for their table | Changing only the two queries that the logs named left 3 failures in 90. e0a49e9 also changes the other periodic ones |
| `random-power-loss`, seed 4059: after a total power loss, connections timed out until the load stopped, 150 s later | Unknown. The load average was 137, and in that workload every link passes through a proxy in the `bench` process | Open |
| `delta-restores`, seed 51015: the copy was at 8% after 180 s | Inferred: at a load average of 130 the sinks kept falling behind the 2 MiB log. The copy ended once the load stopped | Open |

| Hosts | Time bounds |
|---|---|
| No fault | Longest write 0.53 s, and 0.18 s in a handoff. Largest lag 0.41 s. **Write p99 rose from 47 ms to 334 ms until ready** |
| The source's leader is killed; a source, shard or index disk is lost; a zone is cut off; one host loses power | No write over 2 s, and no lag over 5 s. A source replica restored 2.8 GB in three rounds and 20 s |
| All source hosts and three workers lose power for 5 s | Writes took over 2 s for 13 s |
| All hosts lose power for 6 s | Writes took over 2 s for 27 s, and the run did not serve 50,893 |
| A rollback 4 s after all splitters restarted, and 28 s after a source host did | **Writes took over 2 s for 20 s.** Reads slowed too, and no leader of the source changed. A one-way partition of a follower began 12 s into it. The cause is unknown; the other rollbacks without a power loss had no such stall |

## The repeat, on 1dc5385

No run had an anomaly. Five Deltas runs and two of `httpcheck` had not ended on the slowest machines, and are left out.
Some seeds ran on two machines, and count as failed if either run did.

| Runs | Valid | Faults | Checked operations |
|---|---|---|---|
| Sweep, seeds 6001 to 6100 | 797 of 800 | 9,424 | 46.2 million |
| `test/generated`, seeds 6001 to 6200; seed 4185 again | 199 of 200; 150 of 150 | | |
| `test/damage`, seeds 1296 to 1395 | 100 of 100 | 100 | |
| Deltas | 45 of 45 | 494 | 13.8 million |
| Runbook | 25 of 25, with 320 procedures | 538 | 3.0 million |
| `test/httpcheck` | 8 of 8 | 55 | 1.9 million |
| Hosts | 1 of 1 | 4 | 10.1 million |

In Hosts, writes took over 2 s only after six hosts lost power, for 17 s. Write p99 rose from 68 ms to 118 ms until
ready. Seeds 4059 and 51015 each passed once on a less loaded machine, which does not explain their failures.

These failures are open.

| Failure | What is known |
|---|---|
| `random-recover`, seed 6090: after a forced recovery of the total table, `verify` got no answer from the survivor for 90 s, and a cutover timed out | Writes continued, with a longest stall of 3.1 s, and a later verify passed. Three further clusters ran on that machine. The seed passed on another |
| `random-full-disk`, seed 6081: a shard node exited when its disk filled | It could not write its log. 1,294 further attempts with stderr on a pipe had no exit |
| `random-upgrade`, seed 6064: a node that was restored from a backup lacked two sstables, and exited | That is documented for damage during an upgrade. The guess is that `bench` copied the files before the process had stopped. The seed passed on another machine |
| Generated seed 6111: `migrate` failed with `invalid input syntax for ISBN number: "NULL"` | By reading, the test's mistake: its default is an array with `NULL`, in a database where it has set `array_nulls = off` |

## Promises

*Runs* means Sweep, Deltas and Hosts.

| Promise | Source | Evidence |
|---|---|---|
| An acknowledged write is fsynced on a majority | Promise 1 | Runs with simulated and real power losses |
| It reaches its shard, the index and the total table with its final value, also as a delta | Promise 1, storage | Runs compare every replica with the model. Runbook compares three exports |
| A repeat returns the first result for 5 minutes | HTTP API, client | Runs, up to 4 s later; Runbook, up to 280 s later. **Was false** across migrations |
| 4xx and 503 mean "not applied"; conditions follow the row | HTTP API | Runs; Runbook; `httpcheck`. **Was false** for the same reason |
| Write-side reads are linearizable | Guarantees | Runs; Runbook; `httpcheck` |
| No sink goes backward or revives a row, and an incomplete one says so | Promise 2, R5 | The same, with reads and searches during copies, repairs and rebuilds |
| Lag is at most 5 s with healthy nodes | Promise 3 | Hosts: 0.41 s. `httpcheck`: 0.13 s |
| A key has one write side | Promise 4 | Runs; Runbook; `random-sql` with outdated routes |
| A handoff holds writes for at most 2 s | Promise 4 | Hosts without faults: 0.18 s. `httpcheck`: 0.21 s. See the rollback above |
| p99 during copy and verify stays within twice the baseline and 50 ms | Requirements, R16 | **Missed** in every Hosts run |
| A late chunk reverts nothing | Requirements | Sweep and Deltas, with a `tombstone_age` of 1 s |
| A truncated log costs a repair | R8 | `random-repair`; Deltas; Runbook. The share of rows that is fetched again was not checked |
| Streams do not echo, and stop | R6 | Runs |
| An empty or old disk catches up before it answers, in resumable rounds | R12, R17 | Runs; Runbook, which interrupts the catch-up |
| A forced recovery loses only the announced writes | R13 | `random-recover`; Runbook, also after `finish` |
| Commands can be repeated, and complete by themselves | R14 | `random-commands`; Runbook |
| A damaged file or a full disk causes no wrong answer, and the node recovers by itself | R15 | `test/damage`; `random-full-disk`; Runbook. The recovery **was false** for one damaged file and one full disk |
| Verification raises no false alarm, and finds differences | Copy and verify | Runs; Runbook after each procedure; one run with the `tombstones` mutation |
| Search totals, hits and facets are exact | Search | Runs; Runbook |
| 16ef26f upgrades one node at a time under load | R19 | `random-upgrade`; Deltas; Runbook |
| `migrate` loses no value, and HTTP sees new columns at once | Migrations | Runbook; `test/generated`. **Was false** on a gateway that missed one |
| After `finish`, restarted shards serve without the source, and `rollback` is refused | Runbook | Every Runbook run |
| `rollback` works without the controller; a dead node can be drained and removed | Runbook | Runbook |
| The same on PostgreSQL with plain SQL, and no table violates its constraints | PostgreSQL, R18 | `random-sql`; `test/generated`; one `httpcheck` run |

This check did not cover OpenSearch, PostgreSQL's failovers or its full write rate, the soak, import, tokens and
limits, clock skew, the lag of other sinks while one is paused, or the speed targets.
