# The first cutover passed an open `SELECT ... FOR UPDATE`

- **Found by:** A model that tested the proxy's routing.
- **Symptom:** Another session changed the locked row, and the holder got `TS005`.
- **Cause:** Before the fence exists, no statement made a side check. The fence's installation waits for writers, but not for row locks.
- **Fix:** From `start` on, a locking read makes the side check. A stronger lock for the installation would still miss the locks that a
  proxy takes within its lease.
- **Cost:** One more query in the round trip of a locking read, before the first cutover.
- **Test:** `go test ./test/proxy -run CommitsApply/first_cutover`.
