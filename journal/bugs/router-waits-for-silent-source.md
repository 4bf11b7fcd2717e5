# The routers waited for a silent side that was not the write side

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** After a cutover the source stopped responding. The Go router used its whole timeout, and the Node.js
  router never returned.
- **Cause:** The other side was tried only after an error.
- **Fix:** After 0.5 s without a response, each router also runs the side check on the other side, and goes there if it
  passes.
- **Test:** `TestRouterLeavesASilentSide` and `TestRoutersReportRollbacksAndLeaveASilentSource`, which both hang without
  the fix; `TestRouterWaitsForASlowWriteSide`.
- **Cost:** A timer for each transaction, and in Python a thread.

Rejected: a timeout for the check. It cannot tell a silent side from a write side whose pool is busy.

A later test through PgBouncer, which accepts a batch for a server that is down, showed that a new router's first
`RunBatch` still timed out. A batch now checks the side by itself unless its shard was used in the last minute
(`TestFirstBatchIsNotSentToAnUncheckedSide`).

A model that reviewed the fix found that it lost acknowledged writes in Python: with one connection for both sides, the
probe's `ROLLBACK TO SAVEPOINT` undid the body. Attempts now lock their connection, and one that gets it after the side
is decided sends nothing (`test_probe_sends_nothing_on_the_connection_of_another_attempt`).

Left: `RunBatch` still waits for its context if it has sent the batch to the silent side, because the batch may have
committed.
