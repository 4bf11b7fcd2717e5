# A stream that stopped in a batch failed every OpenSearch search

- **Found by:** a model that tested the search index.
- **Symptom:** Searches timed out for as long as the stream stayed paused or its splitter dead.
- **Cause:** A read waited for announced rows to commit, which only the stream could do. The ceilings also survived an
  `abort`.
- **Fix:** After 2 s a read writes the marker and waits for the global checkpoint to pass it. A new index resets the
  ceilings. One case still waits: a committed chunk's row can lose to an uncommitted one that a failover then takes
  back, so the index lacks a row that it claims to have. `record.OverlapTerm` identifies that case, in which no exact
  answer exists.
- **Test:** `TestReadsContinueWhileABatchStaysUnfinished`, and `TestAbsenceAfterAFailoverWaitsForTheUnfinishedBatch` for
  the exception.
- **Cost:** Four more requests for each read while a batch is unfinished. It needs cluster version 3.
