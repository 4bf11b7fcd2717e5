# `COMMIT PREPARED` returned before the shards had its reference row

- **Found by:** A model that tested the proxy's clients.
- **Symptom:** An insert that referred to the new row got 23503.
- **Cause:** Only the session's own writes made a commit wait, and any session can send `COMMIT PREPARED`.
- **Fix:** It counts as a change of a reference table if some transaction has a write lock on one.
- **Cost:** A read of `pg_locks` for each `COMMIT PREPARED`, in a split with reference tables.
- **Test:** `go test ./test/proxy -run CommitsApply/PREPARED`.
