# A transaction of one shard key got `TS005` after `nextval` or `ROLLBACK TO`

- **Found by:** Models that tested the proxy with ORMs and during handoffs.
- **Symptom:** Every 33rd transaction that drew its id by `nextval` was refused (`nextval-fails-every-33rd-transaction`), as was one
  whose write on the old side had been rolled back (`rolled-back-savepoint-binds-old-side`).
- **Cause:** A transaction id counted as a write.
- **Fix:** It counts only beside a lock that a write takes. After a `ROLLBACK TO` of a savepoint that may have followed a write, the
  server is asked again.
- **Second find:** A model that tested this fix still got 7 refusals in 32 handoffs (`undone-write-then-handoff-is-refused`). The source
  describes every statement, and the `Parse` of a write takes the same lock. The tables of such a statement no longer count there.
- **Cost:** A read of `pg_locks` where a part has an id.
- **Test:** `go test ./test/proxy -run 'CommitsApply/(transaction_id|ROLLBACK_TO)'`.
