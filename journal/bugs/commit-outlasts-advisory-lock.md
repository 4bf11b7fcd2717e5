# A shard committed after the source had lost the transaction's advisory lock

- **Symptom:** The source restarted, or a backend was terminated. Another session took the lock, and the first still
  committed on its shard. The same held for session locks, and for the proxy's own locks on unique values.
- **Cause:** A parked connection read nothing until its next use, which came after the shard's commit. A statement without
  `BEGIN` also committed in its own round trip, however long it had waited for a row.
- **Fix:** The end of a parked connection ends the session, and cancels its running statement. A commit on a shard follows
  a round trip to the backend with the locks, because a pending notification or a silent host hides that end. Under a
  lock, a statement without `BEGIN` is committed by a separate `Sync`.
- **Found on the way:** A Query that runs in the extended protocol left its text as the server's unnamed statement, which
  a later Bind could run. The random sessions found that once `EXECUTE` took this path.
- **Test:** `go test ./test/proxy -run DifferentSides/advisory`.
- **Cost:** One round trip to the source per commit under a lock, and one more to the shard without `BEGIN`.

## Not fixed

The lock can still end between that round trip and the shard's commit record. That is the duration of a `COMMIT`, or of a
pause of the proxy. A proxy that is killed during a `COMMIT` releases the lock in the same way.

| Attempt or option | Result |
|---|---|
| Confirm the lock before the `COMMIT` | Kept. The `COMMIT` can then wait in a deferred check for any time |
| Cancel the `COMMIT` when the lock ends | Kept. It needs a running proxy, and the test "known bug: a paused proxy's commit outlasts its advisory lock" still commits |
| Repeat the lock on the shard | Not built. The next holder would wait only on that shard, and not in a read across shards |
| Each new holder waits for the commits in progress on all shards | Not built. Every advisory lock would cost a query per database, and fail while one is down |
