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

## The time of the `COMMIT` itself

The lock could still end between that round trip and the shard's commit record, as when the proxy is killed or paused.

| Attempt or option | Result |
|---|---|
| Confirm the lock before the `COMMIT` | Kept. The `COMMIT` can then wait in a deferred check for any time |
| Cancel the `COMMIT` when the lock ends | Kept. It needs a running proxy |
| Repeat the lock on the shard for the whole transaction | Not built. After a `pg_advisory_unlock` inside the transaction, the next holder would wait for its end |
| The `COMMIT` holds a lock with a hash of each key on its shard, and a new holder waits for that lock in each database that it reads | The fix. A keyed read asks only its own database. A read across shards asks all, on which it depends anyway |

- **Cost:** A shared read of `pg_locks` on the source after each change of a session's locks, and a round trip to each database
  that it then uses. One more round trip to the shard per commit.
- **Test:** `go test ./test/proxy -run DifferentSides/next_holder`.
- **Found on the way:** A writer of over 500 explicit unique values locks their table instead, so it shared no key with a writer of
  few. That one now counts its table's lock as shared.
