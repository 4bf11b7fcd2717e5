# A first query without tables did not fix the snapshot

- **Found by:** A model that tested the proxy's routing (`repeatable-read-snapshot-starts-late`).
- **Symptom:** After `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT statement_timestamp()`, a read saw a later commit.
- **Cause:** That query's part was rolled back when the next statement chose a side.
- **Fix:** Such a query takes a snapshot in every database with a write side, and in the source after a wait for the total tables.
  `SET TRANSACTION SNAPSHOT` binds the transaction to the source.
- **Cost:** That wait, and two round trips and a connection for each database, for those transactions only.
- **Not fixed:** A first `set_config` with constants takes no snapshot, and a session under `SET ROLE` takes only the source's. See [the design](../proxy-commits.md).
- **Test:** `go test ./test/proxy -run CommitsApply/snapshot`.
