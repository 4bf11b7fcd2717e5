# Table groups: the data path (R24)

## The problem
In a Django and a Rails freight application about 85% of the write transactions wrote a shipment together with its
children. The data path knew one table: one schema, one binding, and a decoder that dropped its slot at another relation.
The catalog side (`check`, `prepare`, constraints and fences) is not the subject here.

## How a key names its table
`split/*` and `change.State` compare keys as bytes, and never look into one. One key space for all tables therefore leaves
ranges, floors, digests and repairs as they are.

| Option | Why not |
|---|---|
| A split for each table | A slot, a cursor and a handoff for each, and no transaction stays whole |
| A table field in records, rows, chunks and ranges | Changes the stored formats of the built-in store, which has one table |
| A table number in front of every key | The row API, the clients and both search indexes would have to add and strip it, also in range bounds |
| **A prefix that no key of the main table has** | Chosen. The main table's keys, values and index are the same as without a group |

An integer or a UUID can be any bytes, so there is no free first byte. The prefix is the main table's highest key, all
`0xff`, which no other of its keys continues. A text or boolean column ends it after one byte. `bytea` has no highest
value, so the prefix is then all zeros and the members sort first. For a key of two integers, a member's key is 18 bytes
longer.

The index keeps a state for the whole key space, and simply gets no row outside `Target.Keys`. Wrapping its sink would
have filled its queue with rows to discard, and hidden its optional interfaces.

## The columns of a member
They come from each store's catalog, sorted by name, so `cluster.yaml` and the controller know nothing of them. The main
table's encoding survives a migration because the controller numbers its columns. A member has no such numbers.

| Option | Outcome |
|---|---|
| A migration history for each member in the controller | Every node would carry the schema of every table, and each DDL would need its consensus |
| The source's `attnum` | A shard needs the source to learn it, and a restored dump renumbers |
| A name in front of each field | Pays in every row for a rare event |
| Repair every sink after a migration | The heartbeat halts the stream before it has decoded the last old rows, so a migration under load would often cost a pass over all tables |
| **A hash of the columns in front of the value** | Chosen. Four bytes. A sink refuses a row with other columns as a gap, and the stream reads it from the log again |

The decoder fills a column that an old change lacks from `attmissingval`, as the table does for its old rows. A rewrite of
the table clears that value, so the decoder also reads the migration's record of it.

A held row is past the cursor, so the stream cannot read it again. The first version retried it for ever after a migration.
Its shard is now repaired. Converting it would need the old columns, which are gone if the user has altered the table first.

## Cost by the tables touched
A batch, a chunk or a read locks and checks only its own tables. Consecutive small tables share a range, because a range
costs a transaction in every shard. The API nodes bind only the main table: 300 of them would otherwise read 20 tables from
each of 64 catalogs. The log has one format for all tables, so one column that needs text makes all of them use it.

These are CPU µs per row, of the splitters and both servers, with 8 shards as schemas on 3 cores of a busy shared machine.
The 20 tables have the columns of the one. Each row of the table is one pair of consecutive runs, and the same run varied
by more than half between pairs, so only the ratios mean something.

| | 1 table | 20 tables | |
|---|---|---|---|
| Copy and verify 3 million rows | 30.2 | 35.0 | +16% |
| The same, again | 41.5 | 50.3 | +21% |
| The same with 1 million rows, before the changes below | 34.9 | 51.9 | +49% |
| Stream 9,500 inserts a second into 4 of the tables | 141.8 | 162.5 | +15% |
| The same into all 20 tables | 87.8 | 126.4 | +44% |

The copy's excess is fixed: creating, describing and indexing each table on each shard. A copy of 20,000 rows cost 21 CPU
seconds more, which is most of the second pair's 26. The stream pays about 0.2 ms for each table that a batch touches, mostly to
start a `MERGE`. The aim of 20% is therefore missed when a batch has only a few rows for each of many tables.

The profile led to three changes, whose gains were not timed apart, and together were within the noise:

- A batch checks the definitions of its tables in one statement, at 27 µs a table.
- Only the first `Relation` message of a session checks for alterations. Each table had repeated the check of all tables.
- Fewer shards share a sink pool, so that a session keeps plans for about 128 tables, and not for 64 times 20.

### With 64 shards
The first runs of `scripts/measure-group.sh` cost about twice as much per row with 20 tables as with one, and most of them
timed out after the first cutover. Two conclusions from them were wrong:

- "A longer interval between batches gains only 3 to 7%", so it was reverted. Those runs timed the 12 s just after the copy,
  with 5 s of warm-up, on a host that withheld 5 to 15% of the CPU. The runs below show about 38%.
- "The polls of each table are the excess." By `pg_stat_statements` they are the smaller part. `find_alteration()` and
  `widen_replica_identity()` run once a minute for each of 64 shards, and the logs already share one poll per database.

The statements of 20 s of streaming into 32 shards of 20 tables, by their elapsed time on 3 busy cores:

| Statement | Calls | ms | Change |
|---|---|---|---|
| `MERGE`, for 40,000 rows | 32,825 | 6,767 | A longer interval |
| The definition check of a batch's tables | 5,538 | 3,785 | The same |
| The sizes for `status` | 208 | 1,789 | The background sample omits them, and a shard keeps them a second for each table |
| Describing each table, to save its sequences once a minute | 2,415 | 1,719 | Skipped for a shard that was never the write side |
| The two polls above | 60 | 2,123 | None |

In the splitters' profile of the set-up and the copy, 13% went into tokenizing definitions that have no qualified name.

These are three runs of 14ffe96e and of the changes, alternately, with the command in [the manual](../docs/postgresql-groups.md#cost).
Three clusters shared the VM, on 11, 11 and 10 cores. The new commit also had other work of that day, and another neighbor,
so one table's figures moved too. The host withheld a quarter of the CPU in the first new run, and 5% in the first old one.

| CPU µs per row | 1 table, old | 20 tables, old | 1 table, new | 20 tables, new | The same with `maxBatchDelay` 0, on 10 cores |
|---|---|---|---|---|---|
| Stream, beyond the application's | 214, 234, 245 | 342, 285, 301 | 152, 154, 134 | 212, 198, 204 | 319, 340, 326 |
| Stream, with it | 371, 366, 394 | 499, 427, 459 | 311, 296, 290 | 358, 342, 358 | 469, 483, 492 |
| Reverse stream, with it | 488, 484, 539 | | 421, 399, 413 | 545, 504 | |
| Copy and verify 1.1 million rows | 85, 57, 61 | 146, 127, 132 | 109, 50, 52 | 112, 95, 78 | 110, 98, 100 |

A missing figure is a run that reached its limit of 150 s first. The 78 is too low: the script's sum for the shards' server
was 32 s, and 55 to 64 s in the five other runs of that code. The interval is the whole gain in the stream, which still costs
29 to 52% more than one table's, or 15 to 24% with the application's share. The other three changes were not timed apart.
Together they lower the splitters' CPU in the copy from 45 to 52 s to 29 to 38 s.

With 6 million rows the copy costs 8, 15 and 14% more than one table's, or 24 to 31% with `start` included. Those runs and the
idle ones have only the new commit. An idle group costs about 0.08 cores more than one table, and both miss the 0.3 cores and the
4 connections per database, 45 s after the copy.

Not tried: the definition check is 40% of what a table adds to a batch. A function that claims to be `IMMUTABLE`, with the table
as a constant, would run only when the server invalidates the plan. It would need a statement per table, after that table's lock.

### The timeouts after a cutover
The shards' server was saturated by the application's inserts, at 2 to 7 ms each. `perf` showed 32% of it in
`PlanCacheRelCallback`. PL/pgSQL compiles a trigger function for each table, so a backend that serves every table of every shard
has thousands of cached plans. It scans them all at each invalidation, and autovacuum's `ANALYZE` sends one for each table.

The proxy's pool has an affinity for shards, but two things defeated it. Under a backlog, the only idle connection is the one
that the client has just released. And a session whose sequence values may exist on the source reserved its connection to the
shards too, and then got it for any shard. The first attempt fixed only the former, and changed nothing.

Where a database has more shards than one connection should serve (128 tables, and at least 4 shards), the pool now grows
instead, and reserves nothing. These are single runs of 300 transactions/s on 32 shards of 20 tables, on 3 busy cores, from 20
to 40 s after a restart of the proxy:

| | Pairs of a backend and a shard | Transactions, of about 6,000 | Mean latency |
|---|---|---|---|
| Before | 840 or more | 2,459 | 10 s |
| The limit alone, in two runs | 998 in the first | 5,949 and 5,832 | 1.5 and 0.4 s |
| The limit, also for a reserved connection | | 2,152 | 7 s |
| **The limit, and no reservation** | 295 | 6,186 | 24 ms |

The second row had no fewer pairs than the first, so its difference is noise, or the minute in which autovacuum ran.
A split of one table still reserves its connections to the shards.

## Checking a group in `bench`
| Option | Outcome |
|---|---|
| A history and a model for each table | Five times the checker, and no check across tables |
| A digest of the account's rows in each transaction | Serializes an account's writes, and reads all its rows in each |
| **Children that follow from their shipment's row** | Chosen. The existing history judges that row, and one SQL query compares a snapshot's tables |

R20 exempts a sink under repair, and a repair can begin and end between two calls of `status`. The checker therefore reads the
store's state in the same snapshot. A write checks its own row counts, because a later put or delete would hide a lost child.

`workloads/postgresql-group.yaml` has no valid run at its full size, because each run had too short a limit. On 10 cores, three
runs were still copying after 148 s. On 32 cores, with 118 s, one was at 96% of the copy with a lag of 8.5 s, while the host withheld
2% of the CPU. One had cut over all shards. One completed every step and checked 551,034 operations and 2,175,373 rows, with no anomaly
in the history, and was ended before its report. The copy took 34 s, 49 s and over 85 s, and that spread is unexplained.
With 20,000 rows, 16 shards, 80 writes/s and six faults, a run on 3 busy cores was valid, with the time bounds ignored.

## Reference tables
| Option | Outcome |
|---|---|
| A pseudo-shard in `change.State` | Every `Shards[0]`, and every slice that is indexed by shard, in four packages |
| A copy of each change for each shard | A shard that is the write side takes no record of the total log, and verify would repair the source from it |
| A change table with triggers, polled outside the stream | No order with the children: a sink shows a shipment before its carrier, or after the carrier's delete |
| **Records for every sink of the total log, ordered by its cursor alone** | Chosen. They commit with the rest of their transaction, in any epoch |

Such a table has no versions, chunks or floor. A `Join` of the total log replaces the whole copy in the transaction that
moves the cursor, from a snapshot that shows at least that position. "The cursor has passed X" thus always means "the copy
is current through X", which is all that the proxy and `wait` have to ask. The price is a size limit, as the rows pass through
memory, and a replay: the snapshot may be newer than the cursor. If a replayed row then violates a unique constraint, the sink
copies the tables again.

The total log used to be idle once the source owned no shard, and its head was then taken for exact. With a reference
table it never is.

The first end-to-end run found a shipment without its carrier in a combined copy. The guess had been that one log orders
everything, but a copy gets a cut-over shard's rows from that shard's log. Its batches now wait until the copy's cursor in
the total log has reached the shard's. That wait needs a timeout: after a rollback the total log waits for that very batch's
`Release`, and the source may be down. The first version then simply went on, and the orphan returned on an overloaded machine.
The copy now takes the reference rows from the shard instead.

After the source had lost commits, the first `Join` silently deleted the lost rows, even those in use on a write side. A
rollback then left orphans, and the sequence gave their parent's id to an unrelated row.

| Option | Outcome |
|---|---|
| Only save them in `lost_write` | The orphans and the reused id remain |
| Keep the rows in use | The source still lacks them at a rollback, and `verify --repair` deletes them |
| Only stop the `Join` | Every failover needs an operator, and the id is reused meanwhile |
| **Insert them into the source again** | Chosen. The source refuses a delete from a referenced table during a cutover, so a row that only a write side has is a lost insert. Other differences are saved, and the `Join` stops if an orphan would remain |

`verify` compares these tables in the task whose range has their first key. Without versions, a difference counts once the
source has kept one value through eight reads, between which the sink had another. A repair writes a row only if the sink
still has the wrong value, and compares it afresh.
