# A row API write had another version in the sinks

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Fixed within a budget of positions. Beyond it the positions still differ, and
  [a write no longer shows its own](../opaque-etags.md).
- **Trigger:** The write commits after a plain SQL transaction of thousands of rows is in the WAL, and before that is
  visible.
- **Symptom:** The sinks have the right value under a higher version. By reading, `If-Match` with the returned version
  then gets 412 after a handoff.
- **Cause:** The write's marker left positions only for the transactions that its snapshot showed as ended.
- **Fix:** It also leaves them for the WAL since the oldest open transaction began. `pg_locks` excludes those that have
  not written to the table. Each marker has to leave these positions again, about 2^40 of the log's 2^48 for one
  transaction of 1 GB and a minute, so they come from a token bucket. A jump covers the bucket too.
- **Measured:** Eight row API writers beside back-to-back inserts, for 10 s on 3 cores, one run each:

  | Rows per transaction | Displaced writes before | After | Positions used after |
  |---|---|---|---|
  | 3,000 | 8 of 6,467 | 0 of 6,391 | 19 million |
  | 20,000 | 41 of 2,241 | 0 of 6,271 | 44 million |
  | 200,000 | 8 of 2,618 | 0 of 6,045 | 299 million |

  The old code used 15 to 18 million. Its runs shared the cores with other work.
- **Test:** `TestWriteBesideALargeCommitKeepsItsVersionInTheLog`, `TestTransactionOfAnotherTableGetsFewPositions`.
- **Cost:** While a transaction is open across markers, one more row update per marker, and one read of `pg_locks` per
  MiB of WAL. Spending the whole refill would use up a log in 4 years. A server start uses 2^35 more positions.
- **Left:** The bucket runs low under one writer that stays open for minutes beside a busy row API:
  `TestWriteWithoutPositionBudgetFollowsALargeCommitInTheLog`. No marker can leave room for rows that are written after it,
  so over 2,048 of those that commit while the write stalls before its own commit also displace it.
- **Failed attempt:** A marker of the row API took the table's `SHARE` lock, so that no plain SQL change could be open at the
  marker or commit before it. Beside one open transaction that had inserted another row, a write that took 3 ms then failed
  after 2 s with a lock timeout. Any exact position needs such an exclusion or the reader, because the number of changes
  that precede a commit is known only after it.
- **Rejected**, by reasoning: Keeping the declared version in a later record lets a chunk with a version in between
  overwrite the write. Waiting for the reader's position makes writes depend on a splitter. Numbering the large
  transaction after the marker is sound, because its locks keep their rows apart, but the reader would have to spool
  every transaction until a later marker shows it as visible.
