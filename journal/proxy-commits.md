# One path for every statement, and a commit that its servers confirm

Models that tested the proxy found about 30 ways in which it acknowledged a commit of which it had dropped or repeated a part,
or read too early after a lock. They had four causes:

- A text of several statements, and an `Execute` apart from its `Bind`, had their own, shorter paths.
- A part of a transaction was rolled back unless the proxy knew of an effect there.
- A row count of 0 counted as proof that a guess had done nothing.
- Nothing ordered the end of an advisory lock on the source after the commit on a shard.

The invariants are above `transaction`, `textRun`, `portal` and `replyFilter`. The costs below are counted round trips, unless they
have a unit.

## Texts of several statements

| Option | Result |
|---|---|
| Run a text whole on the source where that is safe, and otherwise as one batch | The old design. Each condition for "safe" had missed a case, and a batch is no transaction block for `LOCK` and `DECLARE`, nor can it contain `COPY` |
| One `Query` per statement, inside a `BEGIN` and `COMMIT` of the proxy | Chosen. `COPY` and `ParameterStatus` work as they are, and a side check gets a savepoint. A text of n statements takes n + 1 round trips instead of 1, from `start` on |

A `COMMIT` or `SAVEPOINT` inside an implicit block needs the server's warning or error. The proxy ends its own block first, and
then sends that command outside a transaction, where the server answers in the same words.

| Syntax check | Result |
|---|---|
| A `Parse` of the whole text | It fails for valid texts too, which aborts the transaction and logs an error for each |
| The planner's parser | It has one version's grammar, and does not look into literals |
| PL/pgSQL's `EXECUTE` of `SELECT 1 / 0;` and the text, on the proxy's own connection | Chosen. It parses everything, runs only the division, and logs nothing. It is skipped if the planner has parsed each statement and none follows a commit |

## Which part has written

| Option | Result |
|---|---|
| Make every part but one `READ ONLY` | A part cannot become writable again, and the side of the first write is not known in advance |
| Ask for the transaction id | The old test. `nextval`, `txid_current` and a rolled-back write also assign one |
| Ask for the id, and then for a lock that a write takes | Chosen. `pg_locks` is read only if there is an id. A part with an id and no such lock is committed with the rest |

A part that is about to be rolled back gets the same test as an assertion, in the round trip of its `ROLLBACK`. If it fails, so does
every further statement and the commit.

A wrong guess of mine: a rolled-back write followed by a write of no row has both the id and the lock. The protocol checker found
that false refusal in 2,847 batches. Such a part is now replaced before the second write.

## Guesses

A savepoint around each guess would cost every write by `id` a second round trip for its commit, and would not undo a trigger's
`nextval` or notices. So a statement that can reach a routine is never a guess: its row is looked up first, which is one more
round trip for those tables only.

## A read after a lock, inside one routine

The wait for the total tables precedes the statement, and so the lock.

| Option | Result |
|---|---|
| Refuse such routines | It would also refuse each routine with a lock and dynamic SQL |
| Every holder waits for the total tables before it releases a lock | Every lock would depend on the streams |
| A holder waits only while such a routine is announced | Chosen. One round trip per commit on a shard under a lock |

If the streams stop for all of `wait_timeout` during that wait, the holder gives up, and the routine can read the old row.

## The snapshot of a first query without tables

Binding the transaction to the source would refuse its later writes on a shard, which worked. So every database takes a snapshot,
and all but one are released once the transaction has its side. A first `set_config` with constants still takes none: it begins
every transaction of an application with row-level security, which would then wait for the streams and for every database.

My first version broke the random sessions: one had set a role that only the source has, and the replay of that setting on a shard
ended it. A session with such a setting now takes only the source's snapshot, and a database that rejects the session is left out.

## Measured

One client on 4 cores of a busy 32-core VM, with PostgreSQL 18 and 4 shards on the same cores. Each cell has the range of three medians,
in ms, from alternating runs. The new commit also has that day's other fixes of the proxy.

| | d8dd9733 | Afterwards |
|---|---|---|
| An update by key | 0.25 to 0.43 | 0.29 to 0.47 |
| `BEGIN`, an advisory lock, that update, `COMMIT` | 1.5 to 2.2 | 3.0 to 5.4 |
| A text of three `SELECT` statements without tables | 0.07 to 0.23 | 0.64 to 0.96 |
| A text of 5,000 inserts into an unsplit table | 96 to 141 | 873 to 1,128 |

Six clients incremented one counter under an advisory lock for 25 s, by a routine, a session lock and a text, through 14 and 16
handoffs. d8dd9733 lost 784 of 4,763 acknowledged increments, and the new commit none of 3,269.
