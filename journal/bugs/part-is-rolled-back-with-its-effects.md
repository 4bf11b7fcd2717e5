# The proxy rolled back a part of a transaction that it then acknowledged

- **Found by:** Models that tested the proxy's routing and its clients.
- **Symptom:** A write by `WHERE CURRENT OF` on a second shard was lost (`cursor-update-lost-at-commit`), as were a function's `NOTIFY`
  (`notify-in-function-is-lost`) and its cursor (`refcursor-is-closed-by-keyed-read`). A large object's descriptor named another object
  (`large-object-descriptor-names-other-object`), and JDBC could read no `Blob` (`jdbc-blob-read-fails-after-cutover`). An exported
  snapshot ended at a keyed read.
- **Cause:** A part stayed only for the effects that the planner lists, and errors in the commit of other parts were discarded.
- **Fix:** A part stays once it has reached a routine, or a built-in function that depends on its server. Each part but the bound one is
  asked for writes before it ends, and one that has any fails the transaction. If the commit of another part fails, the session ends
  with `08007`. A `FunctionCall` for a large object is planned like its `SELECT`.
- **Cost:** One more query in the round trip that leaves a side. A part that stays takes up to two round trips at the commit.
- **Test:** `go test ./test/proxy -run 'CommitsApply/(cursor|planner|routine|large_object|exported)'`.
