# A saturated OpenSearch lags, and commands time out

- **Found by:** earlier runs; see [OpenSearch](opensearch.md) and [the independent check](independent-check.md). This
  covers the recorded entries 3.3 and 2.15.
- **Verdict:** The lag is reproduced and open. No fix was attempted.
- **Run:** `check/postgresql-opensearch.yaml` with seed 93003, no faults and a step timeout of 90 s, once, with every
  process on three cores of a busy machine. The index lagged by 69 s at 2,000 writes/s, and the copy stayed at 50%. The
  history had no anomaly. The run ended before its `rebuild` and `verify`, so 2.15 itself was not reached.
- **Suspected causes:** A batch that takes over 5 s is sent again, but the timeout then doubles, and the next batch
  starts with twice the last duration. So that is not repeated for each batch. One refresh for each log's batch remains:
  a single commit for all logs was not built.
- **Test:** `TestOverloadedRunsFailAsExpected`, which CI does not run.
