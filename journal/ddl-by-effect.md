# DDL commits on every write side, or on none

## Problem

The proxy recognized DDL by the names in its text, checked it against a list of its own (`definition.sql`, 41 lines),
committed it, and then asked for a migration. That ran the real checks, whose refusal could only keep the change from the
shards. DDL also ran on the total table while that lagged the shards. Models that tested the proxy and `migrate` showed
both in 23 scripts.

## Running the checks of `migrate` in the client's transaction

They are Go code that makes dozens of catalog queries through a `*pgx.Conn`. The transaction belongs to a pooled
connection with the client's role.

| Option | Result |
|---|---|
| Extend the proxy's list | Rejected. Two lists had already diverged in both directions: one refused a unique index that the other accepted |
| Rewrite the checks as one SQL function | Rejected. The walk of the dependencies and the mapping of types are in Go |
| Replay the statements on tablesplit's connection | Rejected. It runs them with another role, and waits for the client's own lock |
| A `SECURITY DEFINER` function that runs any query, behind a secret | Rejected. A logged parameter would give away tablesplit's role |
| Lend the connection to pgx inside a savepoint (`tunnel.go`) | Chosen. The three metadata tables that the checks read hold only what the catalog shows anyway, and are now public |

Wrong guess: I took the checks for independent of the role. Two asked whether `current_user` owns the table and bypasses
row security, and so refused all DDL beside a `FORCE ROW LEVEL SECURITY`. They now take tablesplit's role as a parameter.

## Recognizing DDL

Event triggers need a superuser. Instead the session asks, before the commit, whether its backend has written to any
catalog (`pg_stat_get_xact_tuples_*`). Only then does it compute two digests, of the group's tables and of what they
use, and compare them with what another session sees. The definition from before the change is read on tablesplit's
connection and cached by those digests, because deparsing waits for the client's lock.

The text still decides which transactions get that query: those with DDL, a `DO` block, or a routine with dynamic SQL.

- The first digest joined `pg_proc` with itself, and made `CREATE TEMP TABLE` take 46 ms instead of 5. Without that join, and with
  generic plans, it takes 10 to 15.
- Waiting only 250 ms for the cached definition refused dynamic DDL on a busy machine. The seeded test found that.
- The first version asked 16 shards at a time. With 64 shards the proxy opened about 40 connections, and exhausted the
  server's. It now uses one for each database.

## Committing

The session sends `COMMIT AND CHAIN` itself, waits for the migration, and lets the client's `COMMIT` end an empty
transaction. The old hook in the relay of replies ran for any idle connection, also a shard's during a rollback, and did
not run if the client was gone. A row in `migration_request` precedes the commit, so the coordinator starts the migration
if the proxy dies. It is written on tablesplit's connection with the client's transaction id. Writing it in that
transaction would have needed a function with which any role could start migrations.

## Seeing every write

| Option | Result |
|---|---|
| Only wait for the total table before the statement | Misses the writes between that wait and the shard's alteration |
| `LOCK ... IN SHARE MODE` on the shards | The queued writers get in before the splitter's `ALTER TABLE` |
| Hold the drain lock | Its waiters hold `ROW EXCLUSIVE`, for which that `ALTER TABLE` waits |
| Validate each new constraint on the shards before the commit | Does nothing for reads, or for a constraint on a new column |
| An expiring row that makes the fence raise `TS002` | Chosen. The proxy and the gateway hold such a statement already. The shard's alteration deletes the row in its own transaction |

A file first runs without a pause, and is rolled back and repeated with one if its locks or its constraints show the need.
A client's transaction cannot be repeated, and its lock stops the streams. So it pauses at its first statement that locks
a table, and resumes at the commit unless the effect needs more.

A model that reviewed this saw that `BEGIN; CREATE INDEX` then stopped every table's reads and writes for the whole build.
A pause of only one table's writes would have to fail statements in the middle of their transactions, where the proxy
cannot hold them. So a pause that nothing is known to need ends after a statement or an idle time of 3 s. A constraint or
a read after that gets `TS002` if a write of a locked table is in flight.

## Cost

One run of each, on 4 cores of a shared machine that also ran both servers, with 4 clients that update through the
proxy. The figure is the longest update during the DDL, in seconds. With 8 shards it is the worse of two statements.

| DDL | 8 shards, d8dd9733 | 8 shards, now | 64 shards, d8dd9733 | 64 shards, now |
|---|---|---|---|---|
| `ADD COLUMN` alone, through the proxy | 0.16 | 0.16 | 1.09 | 0.62 |
| The same between `BEGIN` and `COMMIT` | 0.11 | 0.61 | 0.46 | 0.65 |
| `ADD CHECK` through the proxy | 0.08 | 1.30 | 0.34 | 3.66 |
| `ADD CHECK` in a file | 0.09 | 1.01 | 0.29 | 4.67 |

The 8-shard figures predate the caching of a shard's objects during its alteration. With 64 shards the last row took 5.9 and
8.5 s without it. A statement on the source that reaches dynamic SQL costs one more round trip. Keyed statements cost
nothing more, except one lookup when a session first checks a shard.

## Left open

- A procedure or a dynamic `DO` block that commits by itself cannot be rolled back. If its change is one that the split
  cannot follow, the session ends with `08007`. Refusing every such call would refuse pg_partman's maintenance.
- Dynamic DDL that hides its table, and adds a constraint or is followed by a read, pauses only after it has its lock. It
  gets `TS002` if a write of that table is in flight.
- Reads across shards still wait from the source's change of a column until the nodes have the new schema. A long query
  that begins on a write side in that time still stops the streams. Neither was attempted.
