# The repair after lost commits destroyed the last copy of acknowledged rows on PostgreSQL

- **Verdict:** The rows are now kept. They still leave the table until the operator writes them again.
- **Found by:** the design; see [the built-in store](recorded-1.18-restored-write-side.md).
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
- **Not saved at first:** [held rows, and the writes of an epoch that both servers have lost](postgresql-discards-unsaved-writes.md).

## Why no safe fix is left

After the loss, the write side and the sink differ, and there are four ways on. The first two are above. The others were
rejected by reasoning, without code.

| Way | Result |
|---|---|
| Repair the sink, and save what it loses | The present behavior: `TestKnownBugLostCommitLeavesTheTables` |
| The sink takes the shard | It loses the commits that only the restored server has |
| Close the shard until the operator decides | No row is saved that is not saved now, and each asynchronous failover becomes an outage. Before the first cutover the source has no fence to close |
| Write the saved rows to the write side | Transactions reach a sink row by row and without their other tables, so this applies parts of transactions. It can overwrite writes that the source has taken since, and it repeats the very delete that a point-in-time restore was to undo |
