# A log that was rewound without a restart was not repaired

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Fixed, except for a cursor that equals a position of the new history.
- **Symptom:** Sinks kept changes that the server had lost. A machine that is reverted to a snapshot with its memory
  keeps the incarnation, so the log does not jump.
- **Cause:** Nothing compared the cursor of a sink that has a log with the head, and new markers soon pass it.
- **Fix:** `CheckCursor` restarts the log above a cursor that exceeds its last position. The decoder drops the slot if a
  marker skips a cursor, since no sink can have got a skipped position. One such cursor repairs every sink.
- **Failed attempt:** Checking only the start of a tail. The tail starts at the head if that is below the cursors.
- **Left:** If new plain SQL changes take exactly the positions of all cursors, only `verify` finds the difference. To
  tell those apart a cursor would need a checksum of its history, in every sink's format.
- **Test:** `TestRewoundLogCostsRepair` has its original scenario again, and two that do not depend on timing.
- **Cost:** A binary search per marker.
