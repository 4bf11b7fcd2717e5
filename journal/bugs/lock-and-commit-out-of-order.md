# An advisory lock ended before its commit was visible, or after its reply

- **Found by:** Models that tested the proxy with faults and concurrent sessions.
- **Symptom:** A client that disconnected during its `COMMIT` lost its session lock first, and an update was lost
  (`client-disconnect-releases-lock-before-commit`). A function that locked and then read missed the last holder's commit
  (`read-after-lock-misses-commit`), as would a procedure across a cutover. The reply to `COMMIT` preceded the end of the transaction's
  locks in 24 of 300 rounds.
- **Cause:** The session waited for a commit only if the source had a part in it, and forwarded its reply at once. The wait for the
  total tables preceded the whole statement.
- **Fix:** A session under a lock waits for its commit, and holds the reply until every part has ended. While a routine that locks and
  reads is running, each holder waits for the total tables before it releases a lock. See [the design](../proxy-commits.md).
- **Cost:** Two round trips to the source before the reply to such a commit.
- **Test:** `go test ./test/proxy -run 'CommitsApply/lock'`.
