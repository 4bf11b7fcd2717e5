# The repair after lost commits destroyed the last copy of acknowledged rows on PostgreSQL

- **Verdict:** The rows are now kept. They still leave the table until the operator writes them again.
- **Found by:** the design; see [the built-in store](bug-recorded-1.18-restored-write-side.md).
- **Symptom:** After a restore or an asynchronous failover of a write side, the sinks were repaired to match it.
- **Fix:** The write side's log jumps over the positions that it has lost. Before a repair or the stream changes a row or
  tombstone with such a position, each PostgreSQL sink saves it in `META.lost_write`, and `status` reports that.
- **Tests:** `backend/postgres/lostwrite_test.go`.
- **Cost:** One more round trip for each patch and batch while a shard is repaired after a loss.
- **Gaps of the first fix,** which a model that reviewed it found: a source from before `start` had no jump, a collected
  tombstone left no trace of its delete, and JSON did not keep every value exact.
- **Failed attempt:** The built-in store's rule, that a complete sink with a lost cursor takes the shard. A position is
  reserved when a commit is decoded, so a lagging sink can have a lost cursor and still lack commits that the restored
  server has. With a standby that had all of 20,000 inserts, the total table took over and the repair left 1,386.
  Neither table contains the other in general, and only the application can merge them.
- **Not saved:** held rows, and the writes of an epoch that both servers have lost.
