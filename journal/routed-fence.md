# The fence asks for a route, and reads no SQL text

## Problem

After a partial cutover the source has the moved shards' rows with the stream's lag, so a write there can miss a row. The
fence tried to let safe statements pass: 151 lines of PL/pgSQL tokenized `current_query()` and looked for an equality on a
key. Reviews kept finding statements that it passed wrongly: a conditional `INSERT`, an insert-only `MERGE`, a join with a
table of the same name, and a row named by an id that a moved shard also has. It also cost about 450 µs a statement.
[The earlier attempts](bugs/recorded-1.8-spanning-statement.md) show that each refinement left such a case.

## Choice

A transaction is admitted either for one shard, by `check_key`, or for all of the table's shards. An unrouted statement
asks for all, once, before it runs. The check has no other input, so `COPY`, cascades, rules and functions need no case.

- "All shards" is one more shard number, with its own advisory lock and its own proof in the session. A handoff of some
  shards takes that lock first. So the source needs no row trigger call while it owns every shard, and an unrouted writer
  never takes a drain lock after a row lock. That removed the fallback to a full drain after a failed one.
- A routed transaction keeps its row trigger, which compares the key's text. Without it, a wrong route would lose a write.
  It also lets a handoff of one shard ignore the routed transactions of the others.
- The source has three triggers instead of six, and none that fires before a row.

The price: during a canary, an application must route every write to the source. The documented single statement now gets
`TS004` there, and is repeated through the router, as the documents already told it to.

## Options

| Option | Result |
|---|---|
| Switch the triggers by DDL at each handoff | A prototype kept 0.93 of the rate while open. Rejected: the switch waits for `VACUUM`, and a closed trigger does not expire when its process dies, so the 2 s bound is lost |
| Admit routed transactions for all shards while the source owns them | Not built. It would save their row trigger, but a canary would then wait for every open transaction |
| One PL/pgSQL expression for the whole statement check | 13.8 instead of 14.5 µs in the loop below. Not worth a second way to recognize tablesplit's sessions |
| Keep the check after the statement too | Not needed. The drain lock is held from before the statement, and the same call examines its snapshot |

## Measurements

CPU µs of the backend per single-row `UPDATE`, from `pgbench -M prepared -t 10000` with one client and asynchronous commit.
The table had 20,000 rows and 8 shards, and tablesplit's nodes were paused. Old and new alternated three times on 4 cores
of a busy AMD EPYC machine, so only large differences count. The same table without triggers took 52 to 69.

| State | Unrouted, before | After | With a pipelined `check_key`, before | After |
|---|---|---|---|---|
| Source, one shard moved | 520, 538, 485 | refused | 106, 139, 104 | 97, 103, 95 |
| Source, owns every shard | 110, 115, 234 | 94, 76, 84 | 97, 98, 91 | 118, 103, 110 |
| Shard | 86, 81, 69 | 74, 71, 74 | 88, 70, 223 | 77, 96, 89 |

A routed write gains nothing, and may lose a few µs to the row trigger's `WHEN`. An unrouted one keeps about 0.65 of the bare
rate on an open source, and 0.8 on a shard. That misses the prototype's 0.93 and 0.87. The parts, as the best of nine
loops of 4,000 transactions inside the server, where caches stay warm:

| Triggers | µs |
|---|---|
| None | 8.0 |
| An empty statement trigger | 8.6 |
| With only the two advisory locks | 9.2 |
| With only the comparison of the token | 9.7 |
| With only the test for a route and for tablesplit's session | 10.0 |
| The whole statement trigger | 12.0 |
| And the row trigger, whose `WHEN` is false | 14.5 |

So a row trigger that never fires costs 2.5 µs a statement, because the server parses its `WHEN` each time. Only DDL
could remove it. Before the first cutover the source has no trigger at all.

## Upgrade

Dropping a trigger needs the table's strongest lock, which a dump can delay for hours. So the new functions keep the names
that the old triggers call, and work after a statement as well as before it. The rules change with the functions, and
`upgrade_fence()` replaces the triggers when it gets the lock.

## Wrong guesses

- The check of the old row before an update seemed to serve only unrouted statements. Without it, a routed update that
  took a row from a moved shard waited 5 s for the stream in the conflict trigger. That trigger now checks both rows' shards.
