# A node exited on a full disk

- **Found by:** a sweep of random faults; see [the fourth check](../fourth-check.md).
- **Symptom:** In `random-full-disk` 6081 a shard node exited without a message. Its disk had filled while the stores
  were opening.
- **Cause:** If `pebble.Open` fails at its last write, it closes its caches and leaves its compaction scheduler running.
  A compaction that is due then panics, and the node waited out its first second before it replaced itself. A test
  reproduces that panic. It is inferred that the seed had the same one.
- **Fix:** No compaction is granted until `Open` has returned, and the delay between restarts is spent in the new
  process. A node that waits for space first deletes the index segments that no manifest lists. The nodes of a temporary
  cluster write stderr to a pipe, so that a limit on file sizes hides no message.
- **Verdict:** Fixed, by inference.
- **Tests:** `TestDatabaseThatFailsToOpenOnAFullDiskStartsNoCompaction`, `TestNodeOnAFullDisk`,
  `TestExitOnAFullDiskIsReportedWithItsCause`.
- **Cost:** None.
