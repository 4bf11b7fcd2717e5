# A paused splitter delayed a release past 2 s

- **Found by:** a model that checked client histories on PostgreSQL.
- **Symptom:** Neither side took writes for up to 2.8 s.
- **Cause:** Its open transaction locked the shard's state until the idle timeout of 2 s.
- **Fix:** While a release or a handoff step waits, it ends a session that has the state's lock and has waited 500 ms
  for its process.
- **Test:** `TestReleaseIsDeliveredPastAPausedProcess`.
- **Cost:** A starved process can lose a transaction during a handoff, and repeats it.
- **Rejected:** A shorter idle timeout on fenced shards needs a statement in each of a stream's transactions, and misses
  a pause within a pipeline.
- **Not reproduced:** One write took 3.2 s on a saturated machine. In 12 later cutovers at a load average near 100, the
  longest took 1.5 s. An untested explanation: each session of the paused process that queues for the lock gets its own
  500 ms.
