# A statement by `id` ran its triggers twice, or on the wrong shard

- **Found by:** A model that tested the proxy's routing.
- **Symptom:** A soft-delete trigger refunded twice (`delete-by-id-runs-trigger-twice`), and a statement trigger fired for each guessed
  shard (`statement-trigger-fires-for-each-guess`). `EXPLAIN ANALYZE EXECUTE` wrote nothing (`explain-execute-skips-write`). A miss left
  its named portal behind (`named-portal-by-id-already-exists`).
- **Cause:** A row count of 0 counted as proof of no effect, and any row as proof of the right shard.
- **Fix:** `canGuess` excludes a statement that can reach a routine, uses a sequence, has a named portal, or is SQL's `EXECUTE`. Its
  row is looked up first, and it runs once.
- **Cost:** One more round trip for those statements, which includes each write by `id` to a table with a trigger.
- **Test:** `go test ./test/proxy -run 'CommitsApply/(trigger|EXPLAIN|named_portal)'`.
