# The final check on PostgreSQL

A model that wrote none of the product checked a table group through the proxy, with its own load generator and checker,
which are not in the repository. No acknowledged write was lost. The last run had no wrong row, and one wrong error.

## Method

Three PostgreSQL 18 servers with SCRAM and a role that is no superuser, 11 nodes and the clients shared 3 cores with other
jobs. The data was on tmpfs. The group had six tables and a reference table, among them a partitioned one, and a child and a
grandchild without the shard key. 16 or 32 clients on two proxies sent requests without a pause, about 200 to 350
transactions and reads a second.

A run goes through `prepare`, the copy, a canary, three full cutovers, partial and full rollbacks, `migrate`, DDL through the
proxy and `finish`. About every 8 s a node or a server is killed, restarted, paused or cut off, or loses half of its sessions.
Each transaction increments its account's counter and inserts a ledger row, so the checker can replay the order of the commits.

| Promise | Check |
|---|---|
| An acknowledged write is saved once, and a refused one not at all | Each outcome against the ledger, and the final tables against the model |
| It reaches every copy | The total table equals the union of the shards |
| The proxy answers like one server | Row counts, and reads by key, by id, across shards and under `REPEATABLE READ`, against the states that real time allows |
| A sink shows whole transactions, and never goes backward | Direct reads of the total table and three shards |
| Generated and explicit unique values, and advisory locks, hold across shards | Clients compete for one value, and for one lock |
| A reference table is current on every shard | Joins against earlier commits and reads |
| A handoff only delays a statement | No constraint error, `TS001`, `TS004` or `TS005` that the statement does not deserve |

The checker reported each of 11 alterations of a correct record. It does not cover the index's answers, the row API, a power
loss, a standby, or the time bounds, which saturated cores miss.

## Runs

| Commit | Shards | Operations | Faults | Anomalies |
|---|---|---|---|---|
| 14ffe96e, with the load paused for migrations | 8 | 53,394; 103,885; 136,669 | 0; 38; 75 | 10, 19 and 26 old reference rows |
| Two merges of the fixes in progress | 8 | 59,227; 107,692 | 0; 38 | None |
| e935551b | 16 | 194,742 | 86 | One wrong error code. The run ended early: a cutover failed 25 times between faults |
| a1db6c59, the last code | 8 | 116,265 | 52 | One wrong error. The longest request took 17 s, during a migration |

## Finds

| Find | State |
|---|---|
| [A migration deadlocked](bugs/migration-waits-for-waiting-transaction.md) with a transaction that wrote on a shard and then missed a row by id | Fixed, except for a cycle through an advisory lock |
| A join returned an old reference row after a read had returned the new one, with healthy streams | Fixed for 14 of 16 ways to write. Open for a procedure's own `COMMIT`, and for `COPY ... TO` |
| That fix made every write on a shard wait for the streams while a reference write was open: 136 writes in 4 s instead of 9,899 | Fixed |
| During a canary, an upsert of an existing id waited for unrelated inserts on the source | Fixed, by its author's test |
| Two writers of explicit ids waited for each other for 60 s | One now gets `40P01` after a second |
| A proxy is killed during a commit, whose [locks end first](bugs/commit-outlasts-advisory-lock.md). With a commit of 4 s, two shards stored one unique value | Open |
| [`verify` waits for a marker](bugs/verify-waits-for-marker.md) when it finds differences under load | Open |
| [A fence's error reaches the client as `TS005`](bugs/fence-error-becomes-refusal.md) | Open |

Concurrent bulk and single inserts of explicit ids, with cancels, savepoints and handoffs, stored 88,000 rows and no duplicate.
The README's example and the set-up page worked as written, also with TLS to the proxy and to the servers.
