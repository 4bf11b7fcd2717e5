# A valid write failed behind a slow stream

- **Found by:** seed 3 of `test/generated`, on two cores.
- **Symptom:** After a partial cutover, a write of a value that a shard had released got `TS002` after 5 s.
- **Cause:** The wait for the replicated row had a fixed timeout, which could not tell a stopped stream from a slow one. On
  saturated cores, with a deferrable constraint, one batch took over 1 s, and rows that fitted stayed held for up to 6 s.
- **Fix:** A splitter advances a sequence when an awaited checkpoint rises, and when it retries a held row that fits. The
  5 s count from that sequence's last change, up to 30 s in all. A stopped stream still fails the write after 5 s.
- **Test:** `TestConflictWaitContinuesWhileTheSplitterMakesProgress`, for a held row. `test/generated` refuses `TS002` again.
- **Cost:** Such a writer can keep its locks, and so prevent a handoff of its shard, for 30 s instead of 5 s.
- **Left:** The stream is no faster. Before the fix, three concurrent runs of the test on two cores also failed in `verify`
  and `rollback`, which this does not address.
- **Failed attempt:** Accepting the error in the test, which only hid it.
