# The copy's progress was false

- **Found by:** a model that used the status page.
- **Symptom:** 28% at three quarters of the rows; 0% for a paused copy after a restart; 70,703 rows copied of 40,285;
  and an error that stayed after its cause had gone.
- **Cause:** Progress counted ranges of equal bytes, which only a running pass computed. The row count and the last
  error lasted as long as the coordinator or the copy.
- **Fix:** A whole pass over a built-in table counts rows. A paused coordinator computes the ranges, the count restarts
  with each copy, and an error clears after 10 s of progress. On PostgreSQL, and after a coordinator's restart, the
  fraction is still that of the ranges, and the earlier rows are an estimate.
- **Test:** `TestProgressOfUnevenRowsAPausedCopyAndARebuild`, `TestErrorClearsOnceTheCopyAdvances`.
- **Cost:** None.

A model that tested the fix got 99% at half of a growing table. The row counts at the pass's start and now only bound
the fraction of the ranges (`TestFractionOfAGrowingTableStaysThatOfTheRanges`).
