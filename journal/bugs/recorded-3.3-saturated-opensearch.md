# A saturated OpenSearch lags, and commands time out

- **Found by:** earlier runs; see [OpenSearch](../opensearch.md) and [the independent check](../independent-check.md). This
  covers the recorded entries 3.3 and 2.15.
- **Verdict:** The lag is reproduced and open. The repeated writes that added to the load are fixed.
- **Run:** `check/postgresql-opensearch.yaml` with seed 93003, no faults and a step timeout of 90 s, once, with every
  process on three cores of a busy machine. The index lagged by 69 s at 2,000 writes/s, and the copy stayed at 50%. The
  history had no anomaly. The run ended before its `rebuild` and `verify`, so 2.15 itself was not reached.
- **Amplification:** OpenSearch completes a write whose client has left. The stream sent a batch again after 5 s, or twice
  the last batch's time. The library sent any request again after 10 s, so a bulk request or a deletion of tombstones that
  needed longer ran several times and never succeeded.
- **Fix:** Such a request now waits for up to 2 minutes, while its node answers a health request every 10 s
  (`backend/opensearch/attempt.go`). The stream's timeout for OpenSearch starts at 30 s.
- **Rejected:** Letting a repeat join the request in flight. Its sequence numbers can precede a marker that was committed
  since, which would be taken for a restored index.
- **Left:** One refresh for each log's batch: a single commit for all logs was not built. The copy and `verify` keep their
  own timeouts, which grow after each expiry.
- **Test:** `TestLongWriteIsAbandonedOnlyOnASilentNode`, `TestBatchIsNotRepeatedWithinTheTimeoutOfItsSink`. The lag:
  `TestOverloadedRunsFailAsExpected`, which CI does not run.
- **Cost:** The stream's error for a silent or rejecting OpenSearch reaches `status` after 10 to 30 s instead of 5 s. The
  lag shows as before.
  A model that reviewed the fix found that a response which a proxy loses on an open connection now delays the index for
  the stream's timeout, instead of about 6 s. That timeout was therefore lowered from 2 minutes.
- **Attempt:** A write was repeated once `_tasks` no longer listed it. Its own tests were run, but it was not
  tested enough to be merged.
