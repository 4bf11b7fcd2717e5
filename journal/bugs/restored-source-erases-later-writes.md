# The repair after a restore of the source destroyed the last copy of later writes

- **Found by:** the design; see [restored write sides](recorded-1.18-restored-write-side.md).
- **Verdict:** The rows are now kept. They still leave the table until the operator writes them again, so the script
  stays in `test/knownbugs`.
- **Cause:** Before the first cutover, or with both tables restored, no other table can take the shard. The sinks were
  repaired to match the restored one.
- **Fix:** A sink whose cursor is lost rejoins the write side's log only after the splitter has synced its rows and
  tombstones with lost positions to a file. A repair waits until the sink has passed the write side's snapshot, so none
  starts before that. An accepted loss skips the scan.
- **Missed at first:** A model that reviewed the fix restored a shard while the index was ahead of the total table. That
  table took the shard, and no cursor in its log was lost. The index is now also scanned before it applies the record of a
  takeover (`TestWritesThatOnlyTheIndexHasAreSavedAtATakeover`), but not if that record is truncated first.
- **Rejected:** Holding the repair until the operator accepts the loss. The released steps for a restore have no such
  command, and `wait --until ready` has to pass after them.
- **Tests:** `TestLaterWritesAreSavedBeforeARestoredSourceRevertsThem`, `TestWritesOfAnEpochThatBothTablesLostAreSaved`.
- **Cost:** After such a restore, each sink's stream waits for one scan of the sink, and for a writable splitter's disk.
- **Not saved:** collected tombstones, OpenSearch's and the combined copies' rows, and anything before cluster version 3.
