# The catalog side of table groups, and `prepare`

**Problem.** Most write transactions touch a row together with its children, and many children have only their parent's
id. A shard has to know a child's shard key from the child alone: a lookup of the parent while decoding fails after a
cascade has deleted it.

## Keeping a derived shard key

| Option | Verdict |
|---|---|
| A composite foreign key with `ON UPDATE CASCADE` | Needs a second unique index on each parent, and fills nothing on an insert |
| A generated column | Cannot read another table |
| **A `BEFORE` trigger that reads the parent** | One index lookup per insert. It overrides any given value, because Rails writes NULL to every column that it knows |

The triggers are ordinary objects of the user's schema. So the shards get them as they get any trigger, they exist before
the metadata schema does, and an abort does not leave a `NOT NULL` column that nothing fills.

**A child can precede its parent**, since Django defers every foreign key. NULL until the commit would give the log a row
without a shard. The row instead gets a provisional key that the fence admits, and is corrected when the parent arrives,
or at the commit if another transaction brought it. The correction runs as a replica, so that no user's trigger sees it.
That also skips the triggers of the next level, so each function updates all the tables below its own.

**A race, found by an independent test.** A child's `FOR KEY SHARE` waited for a parent's new shard key, and then returned
the old version, because the server did not count that column as a key. A second lookup would cost every insert, and not
help above read committed. Instead the rare change writes the parent again under `FOR UPDATE`. A parent whose snapshot
lacks a child cannot be helped: the first cutover corrects such rows, and refuses such changes from then on.

**The backfill** goes through block ranges with `SKIP LOCKED`: it needs no index, and never waits for the application.
It stores no progress. A repeated run reads the filled part again, which is cheap beside writing it.

## One shard key per foreign key

A deferred trigger checks it from the first cutover on. It is always deferred, because an application may change a
parent's key before its children's. The scan of the old rows follows the triggers' creation, so no row escapes both.

The independent test found two ways around the trigger: a correction, which runs as a replica, and a parent that is
deleted and inserted again under a deferred key. The scan at first ran within the handoff's minute, and for each `status`,
so a large table could never have been cut over. It now precedes the handoff, for as long as the operator waits.

## Triggers where shards are schemas

The proxy qualifies table names and sets no `search_path`, so a shared trigger function would write the total table.

| Option | Verdict |
|---|---|
| A `search_path` per shard in each session | Plans every prepared statement again at each switch, and misses qualified names |
| Rewrite every name in the body | Cannot tell a table from an alias, a CTE or a column |
| **A copy per shard, with its own `search_path` and with the qualified names rewritten** | Also replaces the refusal of such functions for one table |

## Locks

The application locks a group's tables in any order, so a transaction that needs two exclusive locks rarely gets them
under load. On the source, each table's replica identity, triggers and sequence limit has a transaction of its own.

## Wrong guesses

With 20 tables and 64 schemas in one database, on 3 cores of a busy machine:

- A digest of the other tables' catalog rows spares the watch for DDL a comparison per table. It was first kept per
  session. Pooled sessions serve many shards, and rarely had it: 128 ms for a call without it, and 14 ms with it. It is now stored.
- 1,216 concurrent index builds waited for each other's snapshots and for the waiters of the installation's lock, about
  1 s each for tables of a few pages. A plain build took 4 ms, so a sink's small table gets one.
- Every shard ended its load under that lock, and the waiters timed out. A phase that changes only its own schema now
  shares it. The gain of this change was not measured.
- Rehearsing all 64 shards in `check` repeats one result, so a database rehearses one.

## A schema that we did not write

`db/structure.sql` of getlago/lago-api, at 6ed8493970, has 185 tables. From `invoices`, `check` proposed 166 co-located
and 2 reference tables, named 18 unique indexes as the only loss, and asked for one `NOT NULL`. `prepare` completed three
tables. With 1,704 generated rows, 2 shards and no load, it passed the copy, cutover, verify and rollback. On 3 cores that
lost half their time to the host, the stall was 557 ms, but `start`, the copy and `cutover` each took over 2 minutes. The
first cutover ran out of the handoff's minute, which now grows with the tables and the shards.

Under a load of Rails-like transactions through the proxy, the same schema passed `start`, the copy and a canary's cutover, with a
stall of 216 ms and no client error. That cutover took 209 s on 3 such cores, and the run ended there. Each table's rules
listed all 491 foreign keys twice, so `list_foreign_keys()` now takes a table. The gain of that was not measured.

Six of its tables passed the whole cycle under that load, with 2 shards and 21,000 rows: a canary, the cutover, verify and the
rollback. The 777 transactions had no error and matched the clients' model, and the longest stall was 226 ms. The keys to the
other tables were relaxed. A first attempt with five tables was rightly refused, because a trigger of `fees` writes the sixth.

## The time of `start`

Every shard was rehearsed, and then installed, under one lock of its database. One shard's installation costs about 0.25 s of
CPU, mostly for the script of its metadata. A database now rehearses one shard. A shard that lacks no shared type or
function takes the lock in shared mode, in one of up to 12 lanes, which bound the server's lock table.

| 64 schemas in one database, 10 or 11 cores, three runs | Before | After |
|---|---|---|
| 1 table | 18 to 28 s | 9 to 10 s |
| 20 tables | 33 s, 38 s, and one run that timed out | 36 to 40 s |

The two changes were not timed apart. A group already had the single rehearsal, and gained nothing. The probable cause is that
the estimate of its locks counted every property of a column, and so allowed few lanes. It now counts only objects, and
has not been timed since.

With 20 tables and 64 shards on starved cores the copy never ended. The suspected cause was that reading a store's definitions
outlasted the callers' deadlines, and each interruption closed the session with its plans. One load now serves all callers, and continues without them.

## Writes as a replica

A loader under `session_replication_role = replica` fires neither the foreign keys nor the triggers of `prepare`. It could give a
child a parent of another account after the first cutover's scan. The existing trigger cannot check a derived key, because it may
fire before the commit's correction. A second one fires only for such sessions, and checks every key.
