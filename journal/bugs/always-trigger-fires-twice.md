# A trigger with ENABLE ALWAYS fired again for replicated rows

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** `migrate` added the trigger after `start`. After a rollback every updated row had a counter of 2 instead
  of 1.
- **Cause:** The table was checked only by `check` and at the installation.
- **Fix:** `tableCheck` also runs in each migration, and on both sides before each handoff. A sink's transaction fails
  while its table has such a trigger or rule, so one that exists only for a while changes no row either. A new write
  side is also refused if its fence or publication was altered, and `resume_stream()` repairs a sink that was without
  its fence.
- **Test:** `TestTriggerThatFiresForReplicatedRowsStopsHandoffsAndTheStream`,
  `TestMigrationIsRefusedIfTheCopiesWouldDiffer`, `TestSinkWithoutItsFenceIsRepairedBeforeItBecomesTheWriteSide`.
- **Cost:** One more catalog query in each transaction of a sink, and a few per table before a handoff, outside its
  fence.
