# A log that was rewound without a restart was not repaired

- **Found by:** a model that listed the open faults in the journal.
- **Verdict:** Fixed.
- **Symptom:** Sinks kept changes that the server had lost. A machine that is reverted to a snapshot with its memory
  keeps the incarnation, so the log does not jump.
- **Cause:** Nothing compared the cursor of a sink that has a log with the head, and new markers soon pass it.
- **Fix:** `CheckCursor` restarts the log above a cursor that exceeds its last position. The decoder drops the slot if a
  marker skips a cursor, since no sink can have got a skipped position. One such cursor repairs every sink.
- **Failed attempt:** Checking only the start of a tail. The tail starts at the head if that is below the cursors.
- **Second fix:** The first missed cursors whose positions new changes had taken. Each reader now records the highest
  position that it hands out, under its term, which every cursor already has. The record of an earlier term never rises
  again, so a higher cursor is from a lost history, however late its sink connects. A reader that outlives the revert
  compares the record with its own memory.
- **Wrong guesses:** That a cursor would need a checksum of its history. And that one reserved position, read at a
  reader's start, would do: a deposed reader can still deliver pages after that.
- **Test:** `TestRewoundLogCostsRepair` has its original scenario again, and two that do not depend on timing.
  `TestLostCommitsAreRepairedIfNewChangesTakeTheirPositions` shows the second fix. Both fake the revert; no machine was reverted.
- **Cost:** A binary search per marker, and an asynchronous commit per page, at most about 10 a second for each log.
