# The cost of a PostgreSQL sink's batch (R2, R21, R23)

## The problem
A sink took 117 µs of server CPU per write at 20,000 writes/s, and a prototype 30 to 38. With 64 shards and a batch every
100 ms, a batch has about 60 rows, so its fixed cost matters as much as its rows'. A batch was 4 round trips and 19
statements, and wrote a row of `row_version` for each row of the table.

## Figures
`go test -run '^$' -bench 'Apply$' -benchtime 60000x ./internal/backend/postgres`, and `-bench Overhead -benchtime 6000x`.
They are from 3 cores of a shared AMD EPYC machine with a load average of 30 to 70, and vary by a fifth between runs.
Each is the CPU time of the server's session plus that of the client, in µs.

| Per row, in two runs | Batch of 60 | 600 | 6,000 |
|---|---|---|---|
| Before | 90 to 94 + 25 | 53 + 6 | 48 to 50 + 5 |
| One version per batch | 83 to 84 + 25 | 41 to 42 + 6 | 36 to 37 + 4 |
| And the predicted state, with fewer checks | 70 to 73 + 18 | 37 to 40 + 5 | 35 to 37 + 4 |

| Per batch of one row | No snapshot | The first 6,000 batches of a snapshot | The next 6,000 |
|---|---|---|---|
| Before | 1,741 + 833 | 2,055 + 810 | 2,971 + 847 |
| After | 1,078 + 505 | 967 + 444 | 914 + 442 |

The three builds ran at the same time, each with its server on one core. The table has 100,000 rows and four indexes,
and most updates change an indexed column.

## One version per batch
Six things read a streamed row's entry: a chunk's guard, a patch's guard, a sink's read and export, the saving of lost
writes, the check of an attached partition, and the total table's key directory. Verify ignores a PostgreSQL table's
versions, and the index is copied from the write side.

| Option | Outcome |
|---|---|
| Raise the floor with each batch | Every patch of `verify --repair` would be below it under load. Lost writes could not be told from other differences |
| Show the checkpoint as every row's version | Ordered, but a copied row loses the ETag that passes in `If-Match`, and no two reads agree |
| Show only ETags for plain SQL rows | R23 allows it, but the docs promise a rising version, and a test holds them to it |
| A row per batch with its keys' hashes | Exact, but 12 bytes a write have to be kept as long as any backup of the write side |
| **A row per batch with its transaction id** | Chosen. The table already stores which transaction wrote each row. The result is an upper bound, which all readers can use, and it survives thinning to a row per minute |

What still has entries: tombstones, the row API's writes, any row before its shard is copied or while it is repaired,
combined copies, partitioned tables, and a total table whose key does not sort by bytes.

A row that had an entry keeps an empty one. Deleting it would let an ETag of the row API pass again after plain SQL has
restored the contents. That costs an index probe per row.

The bound is coarser than an entry. A kept write can be saved as a lost one if it shares a batch, or later a minute,
with one and has changed since. After 2^32 transactions an old row can appear to be recent, with the same effect.

Wrong guesses:
- The first version forgot that an export of a sink shows versions. It now adds a field to its `COPY`.
- It also forgot the key directory, whose comment said that every other write leaves an entry. After a rollback, a scan of
  the total table missed the rows that a shard had inserted. No test covered that; one does now.
- A restored dump keeps the listed ids and gives its rows new ones. Ignoring those batches would have saved no lost write
  when all databases are restored from dumps, so their highest version bounds every restored row.

## Round trips and checks
The sink predicts its state from its last commit, and sends the lock, the writes and the checks as one pipeline. The
commit follows if the locked row is the predicted one. Otherwise the batch takes the old path.

A single round trip needs the server to raise an error at a wrong prediction. Another process raises each shard's floor
about once a minute, so the user's server log would fill with errors, and each check would exist in SQL and in Go.
It was not built.

Six catalog queries became one for each written table. The check for an unknown column follows from the binding's
fingerprint. The writes are counted only for a minute after a user's trigger has been seen. The held rows are looked at
only if there are any. In the total table the sink sets `is_admitted`, which spares each row a call of the fence's trigger.
Doing that unconditionally also let the nested writes of a user's trigger past the fence, which a test caught.

What remains of a batch of 60, in µs of `log_min_duration_statement`: the catalog query 260, the state's lock and write
230, the batch's row 105, the settings and the message 65, and the commit. The profile is flat, and mostly the
executor's start. The catalog query could be folded at plan time, so that only an invalidation repeats it, but a change
of a partition or a domain does not invalidate the table's plans.

## A long snapshot
Each batch leaves a dead version of its shard's state row, and every lookup by shard visited them all.

| Option | Outcome |
|---|---|
| Remember the row's `ctid` | Helps only the writer. `status` and the row API read the row too |
| A counter in the key | Every update adds an index entry |
| **A period of 4 s in the key, read in descending order** | Chosen. A lookup passes at most 40 versions, and 39 of 40 updates stay heap-only |

The first benchmark showed no growth: the garbage collector had closed the connection that held the snapshot.

## A bulk transaction
The sink now sends a part and reads and encodes the next while the server writes. Its session is then always in `MERGE`.
Per updated row of the 600,000-row case, in µs of CPU, from three runs of 100,000 rows:

| Statement | µs |
|---|---|
| The source's `UPDATE` | 6.8 to 10.3 |
| `MERGE` through the seek and the tuple's id | 11.0 to 13.3 |
| `INSERT ... ON CONFLICT` | 11.0 to 11.9 |
| `MERGE` on the key, whose plan depends on the statistics (R21) | 9.1 to 10.5 |

So the statement stays. **R20's bound is still missed on this machine:** the update took 4.8 to 5.7 s, and
the lag was 11.7 to 13.3 s, or 2.3 times as long, against 2.7 to 3.7 before. In one run the source used 5.3 s of CPU. The
sink began after 0.6 s, used 8.6 s, and waited 2.5 s for a core, and an idle machine is at the bound.
These are the seconds on the source and of lag, from alternating runs on an idle 32-core AMD EPYC VM:

| Commit | Runs | Within twice the duration |
|---|---|---|
| f9125fb | 5.3, 12.6; 3.5, 10.6; 4.8, 11.9 | 0 of 3 |
| b31851f | 3.7, 7.0; 3.7, 7.6; 6.3, 10.6 | 2 of 3 |

What is left is to start before the commit, with pgoutput's `streaming`, or to use the last statement where `EXPLAIN`
shows the primary key.

## Reference tables
A Join copies them as of a later position, so a replayed change can conflict with a row that it precedes. Deleting that
row would be right then, but would lose it silently on a shard with a unique index that the source has just dropped. The
sink instead copies the tables again in the batch's transaction, which fails visibly in the second case.
