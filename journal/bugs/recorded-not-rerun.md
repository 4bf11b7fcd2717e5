# Recorded faults that were not rerun

Models found these in earlier runs and reviews. Each is **open**: it was not run again, and no fix was attempted.

| Entry | Fault | Recorded in |
|---|---|---|
| 3.8 | Writes stopped for 25 s after a failover of PostgreSQL shards | [postgresql-check](../postgresql-check.md) |
| 3.9 | The bound on p99 during the copy is missed. One [run for another entry](recorded-2.13-copy-starves.md) missed it too | [admission](../admission.md) |
| 3.11 | The load of one client machine collapses after a cutover | [independent-check](../independent-check.md) |
| 3.12 | Lag of 10 s and a slow verify on nine hosts, in the first release | [scaling](../scaling.md) |
| 3.13 | No cutover or rollback was run at 1.2 billion rows | [full-size](../full-size.md) |
| 5.5 | The sweeps ignore the time bounds | [second-review](../second-review.md) |
| 5.6 | Under `-race`, tests with a fake clock run on one thread | `harness/bubble/race.go` |
| 5.7 | In-process clusters ignore silence on intact links | [intermittent-tests](../intermittent-tests.md) |
| 5.8 | A test accepts 6% of a core for bulk work under a backlog | [second-review](../second-review.md) |
| 5.10 | Three unexplained failures: a proposal error, a slow failover and a hung test | [replication-cpu](../replication-cpu.md), [failover](../failover.md), [client-poller](../client-poller.md) |
| 5.11 | Gaps in coverage, such as PostgreSQL 17 | [fourth-check](../fourth-check.md) |
