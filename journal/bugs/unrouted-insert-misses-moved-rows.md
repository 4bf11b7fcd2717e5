# An unrouted conditional insert misses a moved shard's row (open)

**Found by** a model that tested the clients. After a partial cutover, while the total table lags, an insert-only `MERGE`,
`INSERT … WHERE NOT EXISTS` and an upsert from a `SELECT` succeed, and skip the moved shard's row.

**Cause.** `check_statement` accepts any insert that wrote a row. It also ignores a condition's schema, so an `UPDATE` that joins a
table of the same name passes. No fix was attempted.

**Test:** `unrouted-insert-misses-moved-rows.py` in `test/knownbugs`.
