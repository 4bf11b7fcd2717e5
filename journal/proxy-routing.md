# Routing in the proxy

The pooler refused every statement once a shard was cut over. R25 and R26 ask for the answer of one server, through
handoffs that the application does not notice. Figures are from three cores of a machine with a load average near 70, so
they show only rough ratios.

## A layer before the pooler

| File | Job | I/O |
|---|---|---|
| `unit.go`, `subject.go` | Collect one statement's messages, and find its plan and values | Only to describe a parameter |
| `destination.go`, `transaction.go` | R25's table, and the transaction's log and binding | None |
| `router.go`, `control.go`, `lookup.go` | Drive one statement | Yes |
| `parts.go`, `attempt.go`, `sending.go` | Change connections, and send so that a unit can be sent again | Yes |

A unit passes through the pooler's own handlers, so prepared statements, resets and probes exist once. Before `start` the
layer is off.

| Option | Verdict |
|---|---|
| Route inside each handler | A `Parse` precedes the values that choose its side, and a resend would have to undo each handler |
| Resend from the server connection's goroutine | Saves one wake-up, but two goroutines would then drive a session. Not built |
| The session's goroutine waits for each statement that can be resent | Chosen. A pipeline pays a round trip per statement, except for keyed ones on its bound side |

## Transactions

Only one connection has writes, so any other can be rolled back, and replaced by running the log of `BEGIN`, `SET` and
savepoints. Keeping every connection until the end was simpler, but holds side-check locks and pool slots for mere reads.
A connection with a cursor, a portal, an advisory lock or a notification does stay, and commits after the one with the writes.

A plan cannot show every write, and rolling back a hidden one would lose it silently. So after opaque code the proxy asks
for `pg_current_xact_id_if_assigned()` before it leaves that side. Settings that such code changes are read back into the log.

## The side check

It is `check_key` by shard number, because a hint has no key, and it is prepared once per shard. Tables are qualified in the
text, so no `search_path` changes and no plan is dropped. On a connection with state it runs in a savepoint.

| Directly on a shard, 8 clients, one run | Point reads/s |
|---|---|
| No check | 43,000 |
| The check in the same round trip | 34,200 |
| The same without its `set_config` | 34,600 |

A write that is a transaction of its own therefore leaves the check to the fence's statement trigger. I did not measure that
apart. The epoch is compared once per connection and shard, since a restore ends every connection.

While the source owns every shard, a read takes no lock, or a long report would block the cutover. It needs the shared read
of the ownership instead, so `OwnershipGuard` and `fence.LeaseDuration` stay. Only the refusal is gone.

A shard's connection skips the reset between sessions with equal settings, except for `DISCARD SEQUENCES`. The reset's
`RESET ALL` would also remove the fence's proof, and make the next check run its queries.

| One core for the proxy, prepared point reads, 16 clients | Proxy's CPU µs per transaction |
|---|---|
| Before `start`, proxy saturated | 32 |
| After `start` | 43 |
| Cut over, 8 shards, servers saturated and proxy half idle | 52 to 89 |

System calls are 61% of the last profile, and routing about 15%. The target of 48 µs at saturation is unmeasured.

## Lookups

| Option | Verdict |
|---|---|
| Put the row's existence in the side check | One round trip, but a miss aborts a bound transaction |
| Run the statement, and take a row as proof | Chosen where the planner shows that a row is proof (`IsDirect`) |
| Ask for the key first | Chosen for the rest: aggregates, children and lists |

Hints come from the bound shard, a lossy cache of 8 MB, the sequence ranges and the session's last shard, and then from the
total table. A miss is confirmed by R26.

## DDL

Handing the text to `migrate` would run it as tablesplit's role, and apart from the ORM's record of the migration. An
allow-list of syntax cannot see a rewrite. So the client's own transaction runs it, and the proxy compares the catalog before
and after (`definition.sql`). `migrate` without a file cannot see a `REVOKE`, so that is refused after a cutover.

## Wrong guesses

- After an `Execute` without `Sync`, PostgreSQL 18 does not commit a `Query` with one command. The side check left such
  writes open, which the random test found. They get a second, hidden command.
- I first ran every `Query` with several statements as an extended batch. `DECLARE`, `LOCK` and syntax errors differ there,
  so one that the source can run stays whole.
- A refused `PREPARE TRANSACTION` left its connection by `Sync`, which committed the implicit transaction.
- With `BEGIN` delayed, pgbench's synchronous `Parse` kept the pool's overflow connection, and waited for itself.
- Servers with one password have different SCRAM salts. The proxy compares the verifiers, and otherwise asks for the password.
- A change of the shard key fails its foreign key before the fence's trigger runs.
- Tests with other applications found that a routine's `SET LOCAL` and a role's defaults did not reach the shards.
- A sequence makes `id` unique only until a client gives a value. Such an insert now pays R26's wait and a lookup. A row
  with a generated shard key goes to the shard of its unique value's hash, where one index decides between concurrent inserts.
- A policy can hide a parent and not its children, so a miss of the parent is confirmed in the child.

[One answer from several servers](proxy-consistency.md) continues with unique values, reference tables and deadlocks.
