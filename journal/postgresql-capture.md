# Capture from the WAL alone

## The problem
The first design (postgresql.md) advanced a sequence and upserted a version for each changed row, in deferred triggers. A source kept 0.34 of its rate of
single-row updates and wrote 2.1 times the WAL; a slot alone keeps 0.93. The same parts caused defects: a restarted source refused writes while tablesplit was down,
a prepared transaction held the commit lock through a restart, and each failed slot creation skipped 2^34 positions until the table refused writes.

The constraints were that positions fit OpenSearch's 48 bits and rise per record, that a fence and a row API write get theirs without a reader,
and that a running split keeps its cursors. postgresql-speed.md has the timings, and what they changed.

## Positions
Only the last option was built.

| Option | Why not |
|---|---|
| Commit LSN plus an index | A year at 60 MB/s takes 46 bits, which leaves 17 for a transaction's rows even in 63 |
| A transaction's rows share a position | The reader's queues resume by position, so a transaction larger than memory and spool would start again for ever |
| 2^31 positions per marker | Needs 62 bits, and so a new guard in OpenSearch |
| Markers that leave room for all WAL since the slot's `restart_lsn` | Exact, but 2^28 positions per marker at peak |
| Only the reader assigns positions | A fence, a head and a row API version would need a live reader |
| **Markers estimate the room, and the reader has the last word** | Chosen |

The first design rejected markers by LSN because a large transaction overshoots the next one. Two things repair that. A marker remembers the open transactions,
and pays for the WAL since the start of those that have ended. And nothing that needs a safe bound uses the estimate: a snapshot asks the reader with a probe,
and a fence that was overshot counts as expired. The marker format did not change, so one decoder reads both releases' WAL.

The head of an idle log has to stay still, or every `GetState` (10 a second from the resolver) would send a batch to every sink. Without a trigger SQL cannot tell
that the table is idle, so it probes first. That costs two small commits per call on an idle source.

## Logged but not visible
`pg_stat_activity` cannot prove that a transaction is not committing, and waiting for every open transaction would stall the copy behind a long one.
The reader knows each decoded transaction's id, so it compares them with a snapshot. A new slot waits once for the table's writers, because it cannot see commits from before its start.

## Lost commits
A restored source without triggers takes writes before any jump can be logged, and counting would give them the lost positions. So the reader reserves
each page in the source first, and the jump is a row that starts at the last reserved position instead of a message in the WAL.
Positions now grow with the WAL, so a fixed jump would not cover an old backup. It grows with the time since the last marker.

## TOAST
| Option | Outcome |
|---|---|
| Send partial rows | Every sink, the coalescer and rows that are not copied yet would need a merge |
| Always read the value from the table | A hot row is always superseded by then, so its sinks starve, or show a value from the future |
| **`FULL` only once the TOAST table has data, and the read for the seconds before** | Chosen. A table with any TOAST data still pays for `FULL` (0.83 of the rate, by earlier measurements) |

## Versions
An opaque ETag for all rows would have ended the order that the history checker and clients use. Instead an entry counts only if it has the row's `xmin`,
and any other row's version is a hash of its contents, below the log's first position. The entries of the first release needed no migration.
A patch must not carry such a low version: it could replace a streamed one, and let an older patch through.

## Statements that match no row
No row trigger fires for them. A statement trigger knows no shard, so after a partial cutover it can only refuse, unless the transaction has named its key.
Refusing every unrouted statement would also catch one that spans shards and matches some of its rows, but would break each client of the released recipe. It is not done.
The trigger function is `STABLE` to read the ownership in the statement's snapshot: a fresh read accepts a statement that began before a rollback.

## The reader as a standby
The reader reported a write position of MaxInt64 to stop a keepalive per commit, and `ANY 1 (*)` counted it. A true position is no better. The server ignores a sender
whose flush position is 0, so that is the resting status. MaxInt64 would be safe beside it by the same rule, and may be worth measuring for the keepalives.

## Confirmation without the other server
A restarted owner must not wait for another database server, and the search index can lag behind a release. So the controller records each epoch before its fence.
lost-commits.md rejected that because a record after the release can be missing; one before it cannot, except for a rollback without the controller, which is recorded late.

## Upgrade
Converting at the first bind would stop the old gateways. The first step implements the new SQL functions with the old triggers, so Go has one code path,
and the second drops the triggers at cluster version 2.
