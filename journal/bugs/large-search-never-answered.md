# A search with a large result took gigabytes and was never answered

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 1,000 hits of 400 KB took 2 GiB on each search node, and ended in 503 after 10 s.
- **Cause:** Nothing limited the bytes of a result. Its frame exceeded the limit, the caller closed the connection, and
  the router tried the next replica.
- **Fix:** Hits and facet values are counted while they are collected, and 64 MiB of either gives 413. The RPC server
  answers any oversized result with `TooLarge`.
- **Test:** `TestSearchOfLargeRowsIsAnsweredOrRefusedAsTooLarge`,
  `TestOversizedResultIsRefusedWithoutClosingTheConnection`.
- **Cost:** A page of 64 to 256 MiB now needs a lower `limit`.
