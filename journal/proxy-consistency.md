# One answer from several servers

A test of the proxy against an unsplit database found answers that one server would not give. All come from state that
PostgreSQL keeps per server or per connection: an index, a lock table, a transaction's start time, a row's `xmin`. Times
are from three cores of an overloaded machine.

## Unique values

R25 excuses only a constraint that the operator has relaxed. A key with a generated column is not relaxed, because the
shards' sequences have disjoint ranges. An explicit value bypasses the sequence, so the proxy has to enforce that key. The
earlier check, a lookup in the total table, missed uncommitted rows, rows that the role could not read, inserts on the
source during a partial cutover, `UPDATE`, `MERGE` and computed values.

| Option | Verdict |
|---|---|
| Look on every shard | Still misses uncommitted rows |
| Insert the value into a table of locks on the source, and roll that back | No limit on the count, but it gives the source part a transaction id, by which the router recognizes a hidden write |
| A fixed set of lock buckets | Bounded, but two bulk inserts would deadlock on unrelated values |
| An advisory lock per value on the source, then R26's wait, then a lookup by tablesplit's role | Chosen. Above 500 values a transaction [locks the table's values as a whole](bugs/bulk-writers-deadlock.md) |

The lookup tells the client no more than a unique violation does, and runs only for a role that may write the table.

A computed value cannot be locked. For a generated key it is refused. For a relaxed key it is refused only under
`ON CONFLICT`, whose purpose is to see the other row. `lower`, `upper`, `btrim` and `md5` of a constant are evaluated on the
server first: doing that in Go would be wrong under a Turkish locale.

A value such as `max(id) + 1` is in no row yet, but another shard's sequence issues it next. Refusing the whole unissued part
of other shards' ranges would refuse some inserts of every application with random ids.
Advancing that sequence would exhaust its range for the same applications. So only the next 2^32 values of a
sequence that is in use are refused.

[Explicit ids](bugs/explicit-id-repeats.md) continues with uncommitted generated values, named shard keys, and what remains.

## Hidden parents

A foreign key's check ignores row-level security, but the lookup of a new child's parent ran as the client. It missed, so the
insert went to any shard and failed with 23503.

| Option | Verdict |
|---|---|
| Try the insert on each shard | A deferred key fails only at the commit, and each try runs the triggers |
| Every lookup by tablesplit's role | `TS005` in a bound transaction would show any client that a hidden row exists |
| After a miss, by tablesplit's role, if the client may insert the child and a policy applies to the parent | Chosen. It tells no more than the key's own check, and a hit costs nothing |

## Functions that the shards lack

A keyed write that calls a user's `IMMUTABLE` function is refused, and `queries` names it. The cause is not the volatility:
a shard gets only the functions that the group's definition uses. Evaluating the call on the source works only for constant
arguments, and would change the client's text. Copying every function would make each one's DDL a migration of the group. So
the refusal stays, and the manual now lists it.

## Reference tables

After `wait_timeout`, a commit that a shard had not received was acknowledged with a warning, and only the committing proxy
held back its reads.

| Option | Verdict |
|---|---|
| Each proxy renews a lease on "the shards' references are current" | Every join with a reference table fails while the source or a splitter is down, although nothing has changed |
| The committing proxy sets a flag that the others poll | Useless to a proxy that cannot reach the flag |
| No acknowledgement until every shard has the commit | Chosen, and it removes the proxy's own flag. The check before the write makes the wait rare |

Until the acknowledgement, a reader could still see the new row on the source and then the old one on a shard. I had thought
that this needs a stopped stream. A model that checked histories found it in 10 of about 1,000 joins on healthy nodes.

| Option | Verdict |
|---|---|
| A read on the source waits until the shards have what it saw | Misses a join on one shard after a join on another |
| Each join asks the source | Fails while the source or a splitter is down, although nothing has changed |
| A session remembers what it has read | An application's pool uses several sessions and proxies |
| The writer holds a lock on each shard until it has the change | The lock ends with a killed proxy, while the stream is still behind |
| The writer advances a sequence on each shards' database before it commits, and readers compare that with a version that they have confirmed | Chosen. It is durable and needs no cleanup, and it replaces the comparison of incarnations |

A reader's comparison holds for 0.1 s, which the writer waits out. So a busy proxy reads the sequence 20 times a second per
database, and no statement gets a further query. An idle proxy's first join takes one more round trip. A statement without
`BEGIN` is committed by a separate `Sync`, so that the sequence advances while the writer holds its table lock: that lock is
how a reader knows that the version is not final.

I first made every write on a shard wait too, for its foreign keys. One client's keyed updates in 4 s, from one run each on
overloaded cores, fell from 6,692 to 1,815 beside a loop of reference writes, from 9,899 to 136 beside an open one, and from
8,786 to 1 with the splitters paused as well. So only statements that read a reference table wait, also through a trigger or
a policy. [Some cases remain](bugs/old-reference-row-before-acknowledgement.md).

I expected a deadlock in which the stream waits for a foreign key's lock on the changed row, and its holder for the stream.
Two tests could not produce it, with a unique and with an identity column: a shard's copy has a plain index for the first.

## Advisory locks

[A lost advisory lock](bugs/commit-outlasts-advisory-lock.md) has the fix, and the case that remains.

## `now()`, `xmin` and `currval`

Nothing sets a transaction's start time. Rewriting `now()` to the first side's value would leave defaults and triggers with
the second's, so one row could get two values. Refusing every second use would break `WHERE expires > now()` before a write,
where a later start changes nothing that a client can prove. So only a *returned* start time binds: its connection stays in
the transaction, and another side may neither return nor store its own.

A system column is read only on the write side. A handoff still changes `xmin` and `ctid`, as `VACUUM FULL` does `ctid`.

A parent's id from `currval` or `lastval` routes to the shard of the session's last insert into the parent. Evaluating it
first would need the connection to stay through the lookup.

## Deadlocks

| Option | Verdict |
|---|---|
| A timeout on any wait of a session with two connections | Fails sessions that only wait for a slow one |
| Take advisory locks on the bound shard | They would not exclude other shards' sessions |
| Join the servers' `pg_blocking_pids` with each proxy's list of sessions that wait on one of several connections | Chosen. It queries only while such a wait has lasted 0.4 s |

## Notifications

A trigger's `NOTIFY` on a shard was already relayed, but was lost while the proxy's own listening connection was down. The
listening sessions now end when that connection is back, so that they reconnect without a second gap.

## Sequelize's `findOrCreate`

It wraps an `INSERT` in a temporary function. Planning any temporary function's body would need a parser of PL/pgSQL. The
planner instead recognizes a text that creates, calls and drops such a function, and routes it by the `INSERT`.

## Restores

A later test restored the source from before the cutover, and promoted a lagging standby of the shards. It found three faults.

| Fault | Cause | Fix |
|---|---|---|
| A proxy that started without the controllers wrote to the restored source, and lost 98 of 98 writes | It took the empty controller state for "no handoff yet" | It asks the shards. A file on the proxy's disk would fail for a new proxy, and refusing outright would stop a plain pooler |
| Reads across shards returned the restored rows | R26's wait took the list of cut-over shards from the source itself, which had none | The wait gets the proxy's epochs. It is repeated on a connection that is younger than it, which a test checks with a read that is queued for a pool of one connection |
| A promoted shard served an old reference row for up to 3.6 s | Nothing compared its cursor with the source | The first join or write on each connection compares the server's incarnation, and waits for the stream after a change. A wait per connection would fail joins whenever the pool grows while a splitter is down. I first covered only statements that name a reference table, and missed triggers, foreign keys and policies |

## Reads during a migration: not fixed

A new or dropped column stops a table's streams from the source's commit until every write side has it, and the streams
have restarted with the new schema. Reads across shards wait that long: 7.3 s of a migration of 9.9 s, with 4 shards on the
overloaded cores. `scripts/time-proxy-migration.sh` measures it. The servers' statement log showed about 3.4 s for checking the
source and reading its definition, 2.1 s for altering the shards, and the rest for the restart. Each shard takes a few
hundred round trips, and the shards of one database took turns under one lock.

They now share that lock unless they change a common object, the definition is read once, and unchanged tables are skipped.
That removes the serial part that grew with the shard count. I have no time from an idle machine for it, and the wait remains.

Removing the wait needs streams that accept both schemas. A sink refuses a column that the schema lacks, because streamed
rows would get its present default, and a shard's reader refuses it too. Confirming a lookup's miss on every shard would help
only lookups. That is done only [where the wait would deadlock](bugs/migration-waits-for-waiting-transaction.md).
