# `check_key` failed in a read-only transaction

- **Found by:** a model that tested PostgreSQL's handoffs.
- **Symptom:** Error 25006 above read committed.
- **Cause:** `check_shard` detected an outdated snapshot with `FOR KEY SHARE`. Passing an expired fence also set a
  sequence, at any level.
- **Fix:** It compares the row's `ctid` with `currtid2`, which reads the last committed version without a lock. A
  read-only transaction leaves the sequence alone.
- **Test:** `TestReadOnlyTransactionIsRouted`.
- **Cost:** None.
- **Rejected:** The row's `xmax`, which the report suggested, also names a transaction that only locked the row, and
  would then refuse every snapshot.
