# Whole transactions (R20)

## The problem
After a cutover, reports keep reading the total table. Beside transactions of 200 rows that keep a sum, 35% of the sums
read there were wrong, with no fault. The decoder dropped the commit boundaries, and five places cut the stream
elsewhere: the page size, the page interval, the queue's blocks, the stop at an epoch that has not begun, and the TOAST
lookup, which dropped an update whose row had changed again.

All figures here are from a busy shared machine (4 of 32 cores, a load average of 30 to 75), and are only indicative.

## Boundaries
A record has its transaction's commit LSN, and a page says whether it may end inside one. Neither is in the stored
encoding, so the built-in store's formats are unchanged, and its records count as one transaction each.

| Option | Why not |
|---|---|
| An end flag on the last record | A queue has only one sink's records, so the flag usually goes to another queue. A jump can also follow a record before the decoder knows that it was the last |
| Only pages end at commits | A page of 4 MB is larger than a batch, so every backlog would look like a large transaction |
| The position before the transaction as its id | It is unknown for the first transaction of a replay |
| **The commit LSN, and "partial" on the page** | Chosen. A queue starts a block at a transaction that will probably not fit, so most blocks are boundaries |

A jump's page is always partial. A tail that starts at a jump cannot know whether the jump splits a transaction, and it
does when the server restarts while one is being decoded.

## A transaction that is larger than a batch
Only the last option was built.

| Option | Outcome |
|---|---|
| Keep it in the spool until its commit | The spool limits its size. A shard's reader has a 64th of 4 GiB |
| A temporary file on the splitter | The splitter's disk limits it, and the lag is decoding plus applying |
| A staging table in the sink, merged at the commit | The simplest failures: no lock is held between parts. But each row is written twice, the lag is again a sum, and every reset, join and stop has to clean the table |
| The same, filled by pgoutput's `streaming` | Hides the decoding, which is not the bottleneck: the first `MERGE` starts 0.7 to 0.9 s after the commit of 0.6 to 10 million rows. A position exists only at the commit, so each staged row would need a second pass |
| **Stream it into one open transaction of the sink** | Chosen. The uncommitted rows are the staging, applying overlaps decoding, and a crash needs no cleanup |

The price is that a failure after the first part needs the log again, and the slot's rewind delays the other sinks. So
replays back off up to a minute, a part's timeout starts at 30 s, and the first part is retried in place, where lasting
errors such as a missing column show. While it waits for the reader, the sink sends a statement every 200 ms, so the
limits on stalled sessions did not change. It gives up once the log has failed for 2 s. Large transactions take at most
half of a store's pool.

A savepoint for each part would spare the replay after a violation, but from the 65th on the user's snapshots overflow.
The sink instead remembers that this transaction needs conflict resolution. It then holds the conflicting rows of each
part, and stores them before the commit. That plan has every conflicting key in memory, as the retry of held rows has.

At first a full queue overflowed as usual, and each refill decoded the transaction from its start: quadratic time. The
tail now waits inside a transaction for a sink that took a batch in the last 5 s.

| One `INSERT` | On the source | Lag | The splitter's peak RSS (61 MB before) |
|---|---|---|---|
| 2 million rows | 7.7 s | 26 s | 787 MB |
| 10 million rows | 45 s | 141 s | 848 MB |

## The lag bound is missed
R20 allows twice the transaction's duration. An update of 600,000 rows took 3.3 s and lagged 9.8 s before this change,
and 2.8 s and 10.4 s, or 4.7 s and 12.6 s, after it. The guess was that the idle CPUs came from waiting between batches.
In fact the sink's one backend is busy for 87% of the lag: 57% in `MERGE`, 27% in the upsert of `row_version`, and it
waits 9% for the reader's encoding. `MERGE` alone is about 1.5 times the source's statement. So the bound needs a sink
without a version for each row, and encoding that overlaps the statement. Streaming into a staging table would not help.

## TOAST values
| Option | Outcome |
|---|---|
| Always `REPLICA IDENTITY FULL` | Costs the source 17%, needs the table's lock, and a publication with a column list forbids it |
| Merge all transactions up to the lookup | With several hot rows each lookup extends the group, and it never ends |
| **Send the update without those columns** | Chosen. A complete sink has the previous row. Others skip it as before, because a later record has the whole row |

An update of the key has no previous row in the sink, so only there are transactions merged. The group lasts until the log
has a whole row or a delete of each new key. The first version ended it early in two cases, and a sink then had neither
key:

- **At a handoff record.** A sink must commit a `Release` before the next epoch, so a group cannot span one, and the
  sinks are now repaired. A `Fence` or an `Abort` stays in the group.
- **In a replay from within the group,** because the changes before a tail's start had no lookup. A key change now has
  one. It cannot tell what the previous tail delivered, so it may merge, or repair, without need. A transaction's id can
  therefore differ between replays, and a queue continues its open transaction with a page's first record, whatever its id.

## The plan of a sink's lookup (R21)
For a partition that was empty at its last `ANALYZE`, an index on `(account, status)` costs the same as the key
`(account, id)`, and the cached plan read the whole account for each row: 37 s of lag for 100,000 rows.

| Option | Outcome |
|---|---|
| Plan each batch again | Statistics that say "one row per account" still tie, and so does an empty table |
| `INSERT ... ON CONFLICT` | Has no plan, but serves neither deletes, nor a deferrable key, nor a key without the shard key |
| **`ORDER BY` the key, then the tuple's id** | Chosen. With sorts disabled only the key's index has that order. Two forms of it cost 9.8 and 10.2 µs of CPU for an update instead of 8.8 (means of 4 alternating runs) |

Equalities make the order redundant, so the first column has `= ANY(ARRAY[x])` and the last one two bounds. Four
attempts failed:

- A `MERGE` that only deletes became an inner join, which read the target by the wrong index first. It now has an
  `INSERT` action that never applies.
- A row comparison was right on 18, but on 17 it ends the scan only by its first column: 1,935 buffers for 5 keys
  instead of 20. The test counted scans and not blocks, so it had passed on 16 too.
- The same lookup outside a sink's transaction chose an incremental sort over `(account)`, even with fresh statistics.
  The row API and repairs therefore still match by equality, and still depend on the statistics.
- The conditions assumed that each type has an array type, and operators named `>=` and `<=`. With an array in the key,
  or `hstore` (`#>=#`), the statement could not be prepared, and the stream stopped. The bounds now come from the type's
  operator class, and an array has bounds or a plain equality instead of `ANY`.

## For several tables, and one slot for each database
- **Several tables.** Nothing in `change` or `stream` looks into a key, so a table number in front of it changes neither.
  A sink's transaction is already a sequence of steps (`storeStreamedRows`): group a step's rows by that number, and use
  each table's binding. Sinks run as replicas, so foreign keys impose no order. `KeptColumns` indexes the record's own table.
- **One slot for many logs** is [a decision of its own](one-slot-per-database.md).
- **Reads that wait for the total table** can compare cursors, because a cursor never lies within the sink's part of a
  transaction.
