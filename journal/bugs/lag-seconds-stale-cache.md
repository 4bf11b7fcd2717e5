# Concurrent searches reported a lag of 0

- **Found by:** a model that tested the search index.
- **Symptom:** With the index paused for 10 s, seven of eight concurrent searches had `lag_seconds: 0`.
- **Cause:** Callers used the cache, whatever its age, while one refreshed it or after the refresh failed. The lag was
  also read after the search.
- **Fix:** The lag is read before the search, callers share a refresh and wait for it, and an outdated answer counts
  with its age.
- **Test:** `TestSearchDoesNotUnderstateTheLag`.
- **Cost:** Once a second, all of a client's new searches wait for one request, at most 250 ms.
