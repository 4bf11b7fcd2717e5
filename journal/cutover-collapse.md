# Why the PostgreSQL cycle collapses at 10,000 writes/s

The cause is narrowed down, and not fixed.

## Problem

`workloads/postgresql-sql.yaml` with 1 million rows and 10,000 writes/s leaves over 100,000 writes unserved. Its 64 shards
are databases on two servers, and its clients go through PgBouncer.

```sh
tablesplit bench --store postgresql --workload FILE --report report.json
```

Runs alternated on a 32-core AMD EPYC VM. None had an anomaly, and none was valid.

| Commit | Unserved writes | Longest write, s | Largest lag, s |
|---|---|---|---|
| f9125fb | 977,503 (its host was overloaded); 129,211; 149,735 | 20.0; 11.4; 11.5 | 44.8; 1.1; 0.8 |
| 24e79df, with whole transactions and the routed fence | 133,479; 186,401; 108,116 | 19.0; 11.8; 11.2 | 0.8; 1.3; 0.9 |

So neither change helps or hurts measurably. Lag stays near 1 s while writes take over 10 s: the streams are not what collapses.

## What the processes do

A sampler read `/proc` every 5 or 6 s. These are the usual ranges, in cores, of the runs whose host was quiet. The last two
rows are from a second set of runs with 400,000 rows.

| | Before the cutover | From the cutover on |
|---|---|---|
| The source's sessions | 5 to 7 | 2 to 4.5 |
| The shards' sessions | 3 to 6 | 5 to 11 |
| WAL senders | 0.3 | 0.1 to 1.3 |
| PgBouncer | 0.9 | 2 to 3.9 |
| tablesplit's nodes | 3.5 to 4.5 | 2.3 to 4 |
| The load generator | 2.3 | 3 to 4.6 |
| Accepted TCP connections a second | 0 to 115 | 150 to 1,200 |
| New sessions of the shards a second | 0 to 5 | 6 to 100 |

The machine uses about 20 of its 32 cores throughout, and hardly a session waits for a lock or for the disk. What changes is
the rate of new connections. It jumps at the cutover, and does not fall again, not even after the rollback.

## Guesses

| Guess | Test | Result |
|---|---|---|
| The fence's parsing of SQL text | R22 removed it | Wrong: no change |
| 64 WAL senders decode the same WAL | The sampler | Not the main cause: 1.3 cores at most. It misses processes that end between two samples |
| PgBouncer's one thread derives a SCRAM key for each server login | The servers with MD5 passwords, alternately, 400,000 rows | Real, but not sufficient. Its user time falls from up to 2 cores to 0.2. Unserved writes were 702,815 (overloaded host), 77,472 and 96,498 with SCRAM, and 303,015, 68,048 and 330,068 (overloaded host) with MD5 |

## What remains

The best-supported guess is that the clients' reconnections sustain the overload. After the cutover the clients need
connections to 64 databases at once, and each new backend loads its catalog and compiles the triggers. A request that times
out can cost its connection, which then costs another login. One run with MD5 collapsed in this way during the copy, before any
cutover, so any stall can start it. Who closes those connections has not been traced: the generator's pools, PgBouncer's
cancel requests and tablesplit's own pools all count in that figure.

If the guess is right, shards as schemas and a pool per server remove the cause, because a handoff then needs no new
connection. That is the next measurement.
