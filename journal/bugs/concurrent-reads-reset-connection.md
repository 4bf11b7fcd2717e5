# A burst of large reads closed a healthy connection

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** 626 to 895 of 1,000 concurrent reads of a 1 MB row failed, and small writes took up to 4 s.
- **Cause:** A connection with 64 MiB of queued frames was closed as if its peer had stopped reading. The retries filled
  the next one.
- **Fix:** Requests and results over 4 KiB wait for a window of 8 MiB, and smaller frames pass them.
- **Test:** `TestBurstOfLargeResultsKeepsItsConnection`, `TestBurstOfRequestsKeepsItsConnection`.
- **Cost:** A semaphore operation for each large frame.
