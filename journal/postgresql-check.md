# Independent check of the PostgreSQL and OpenSearch back ends

A model that had written none of the product made this check. It wrote the first version of `test/rehearsal` from the docs, before it read the back end.

## The rehearsal

A Python application behind PgBouncer keeps a ledger of its acknowledged writes to a table that is partitioned by month. The table has an identity key,
foreign keys in and out, a unique constraint, an enum, `jsonb`, arrays and an update trigger. tablesplit's role is no superuser, and the servers' time zone is not UTC.
`check`, the copy, the canary, the rollback, the cutover and `finish` worked at the first attempt. Nearly every fault was in `migrate`.

| Fault | Cause and fix |
|---|---|
| **Wrong values.** After a cutover, `ADD rating DEFAULT 5, ALTER rating SET DEFAULT 7` on the source: rows that arrived before `migrate` had 7 there and 5 on their shard. `DEFAULT now()` did the same | Only the altered table's reader waited. Now each write of replicated rows checks the columns under its table lock |
| After `DROP COLUMN` on a table with an array, every stream to PostgreSQL stopped for good | A syntax error in the statement for rows in text format. The operator test dropped its only array in the same migration. The generated tables now get migrations too |
| In one run of four, a shard's stream stopped for good after a migration with an enum value and a column | `find_alteration` recorded the new value together with the columns that it had read before the migration. It is now a compare-and-set |
| `ADD ... timestamptz DEFAULT now()` was refused as malformed | Describing the table reset the session's text settings. Another `DateStyle` could have changed a value instead |
| A `NOT VALID` constraint that was added after a cutover did not reach the shards | Only a cutover created those |
| A new sequence default stopped a migration halfway, and with it the rollback | It is now refused before anything changes. Dividing a new sequence would be the better answer |
| After the source was retired, routers still tried it | They now accept no source. The docs also did not name the Python and Node.js routers |
| With a stopped reader, `status` advised `verify` | It now points at the problem |
| A generated table's `ATTACH PARTITION` was the victim of a deadlock | Listing the partitions locked each one before its parent. It now locks the table first. The first guess, a wait for a detached partition while setting its replica identity, was bounded too, but the deadlock came back |
| `DEFAULT 'infinity'` and a default beyond the year 9999 were refused | Infinity is accepted now. The others are still refused |

Variants of the rehearsal, run by hand, left the shards equal to the source: sixteen kinds of DDL after a cutover, a user's own migration tool during the copy and the canary,
removing a month, `pg_dump` and its restore, `abort` after a rollback, and dropping the metadata schema after `retire`. Widening a `varchar` is refused.

## New partitions under a deferrable primary key

Such a partition has no replica identity, so PostgreSQL refused the application's updates until a splitter set one.

| Option | Result |
|---|---|
| An event trigger | Needs a superuser |
| Publish only the known partitions | A row that moves to the new partition vanishes from the sinks until the repair |
| Publish inserts for the whole table, and updates and deletes for the partitions that have an identity | Chosen. A partition that is written before it is published costs a repair, and no fence commits until then |

## Failovers on separate machines

`workloads/check/postgresql-hosts.yaml`: 200,000 rows, 8 shards, 100 SQL clients and 1,000 writes/s, with PostgreSQL 18.6.
The source and the shards each have a primary and a synchronous standby from `scripts/postgresql-server.sh`. Three 2-core VMs run the nodes, and one the clients.
A power loss discards the VM's unsynced writes. After a failover the old primary becomes the new standby, from a base backup.

| Second | Fault |
|---|---|
| 18 | Power loss of the source, during the copy |
| 58, 95 | Power loss and failover of the shards, then of the source |
| 125, 145 | Power loss of the shards' primary, then a kill of the source's |
| 162, 180 | The source is cut off from the nodes, then one node host from all others and the servers, for 8 s each |
| 200 | Both primaries are cut off from their standbys, lose power a second later, and fail over |
| 250 | The shards are cut off from nodes and clients for 8 s |
| 280 | Power loss of every server and node host |
| 320 | Kill of the shards' primary |

| Run | Servers | Result |
|---|---|---|
| 1 | 2 cores | Abandoned. The source did not start after its power loss, and `bench`'s clients connected to standbys. It showed a product fault: the error of a log that gets no records was never cleared, so `status` reported a growing lag until the next handoff |
| 2 | 2 cores | Not valid, 0 anomalies in 364,000 operations. The source again stayed down until its failover, and the copy ended after its 180 s limit. The first guess, an unreaped process, was wrong: the script had not synced `postgresql.conf` |
| 3 | 2 cores | Not valid, 0 anomalies in 301,000 operations and in the final contents. A rollback was refused for 96 s across four faults, after which `bench` gave up, because it did not know of them; hence `external_faults`. After the shards' failover, writes stopped for about 25 s and connections to the new primary timed out. The likely cause, not proved, is its two cores, which also ran the base backup |
| 4 | 8 cores | Did not begin: the previous run's nodes had already started a split on the new servers |
| 5 | 8 cores | **Valid, without the time bounds.** 0 anomalies in 1,059,093 operations and 2,163,357 stored rows, over 14 rounds of cutovers and rollbacks, with 267 writes of unknown outcome and 32 rejoins. The faults fell in the copy and the first five rounds. PostgreSQL did not start after the first power loss, and its log was lost, so the source was down until its failover. Every later restart worked |

Not covered: a pooler in front of the failing servers, 64 shards, and the full write rate.

## OpenSearch

The conda-forge package has no security plugin. `TestSplitAndMigrationsOnOpenSearchWithTLSAndAPassword` runs real nodes through a proxy that ends TLS and checks the password.
It passed at once, with a new search mode and a new indexed column under load.

`internal/opensearch/rate_test.go` ran on one 8-core AMD EPYC VM, against one OpenSearch 3.5 node with an 8 GB heap on another. The VMs' speed varied between runs.
Bare bulk indexing of plain documents took 157,000 and then 183,000 writes/s, so the aim is 137,000. **It is missed:** lag stays within 5 s at 75,000 writes/s before a cutover, and only up to 40,000 to 60,000 after one.

The roofline is below the aim. Bare bulk indexing of tablesplit's own documents takes 131,000 writes/s, because they store each value twice and index every type as a keyword.
That is 61 µs of the server's CPU for a document. Through one log a write costs about 73 µs, and through 64 logs about 100 µs, because each log's batch makes a segment that has to be merged.

Lag in seconds, as median / maximum, with 75,000 writes/s offered for 15 s. Before the cutover the generator reached only 57,000 to 75,000.

| Design | Before the cutover | After it |
|---|---|---|
| One request and one refresh per batch (kept) | 0.6 / 1.8, 0.8 / 2.1, 0.7 / 2.0, 1.0 / 2.6 | 4.6 / 7.4, 4.0 / 8.1, 4.6 / 7.5, 6.9 / 10.3 |
| Parallel requests, and a refresh aligned to the wall clock | 1.5 / 2.8 | 4.9 / 8.1 |
| The same, with two short requests in flight, and queued state updates that reuse their predecessor's record | 2.0 / 3.4 | 5.1 / 8.3 |
| The same, with half the period | 1.4 / 2.5 | 6.5 / 11.5 |
| A timed refresh and `wait_for` instead (commit 5039fcd) | 2.0 / 3.9, 1.7 / 3.7 | 2.2 / 5.4, 2.6 / 5.2 |
| That without the reuse | 1.8 / 4.3, 2.4 / 4.4, 2.8 / 6.2 | 3.7 / 8.1, 2.6 / 5.2, 9.8 / 20.0 |

Aligned refreshes did not merge, because the other writers kept adding documents between them. Near the limit, a batch that takes over 5 s times out and is sent again, which adds load.

With 60,000 writes/s, the kept design's maximum lag was 1.8, 2.0, 1.9 and 4.5 s before the cutover, and 5.0, 5.5, 11.6 and 21.9 s after it. With 40,000, in one run right after the worst of those, it was 1.6 and 4.99 s.
The reuse of the record alone gave 5.1 and 6.9 s after the cutover with 60,000, alternating with the last three of those runs. A third run, beside other load on the server, is left out. It may be a gain, but the drift was as large.

Reaching the aim needs a smaller document with numeric fields, which is a new format, and one commit for all of a partition's logs. Neither was built.
