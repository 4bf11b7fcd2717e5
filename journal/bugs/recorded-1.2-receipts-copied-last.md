# A recovery could choose a table with all rows and no receipts

- **Found by:** the simulation; see [forced recovery](../forced-recovery.md).
- **Symptom:** The repeat of a saved write was applied again.
- **Cause:** A gap deletes the receipts of a sink, and they were copied beside the rows. The rows could be complete
  first.
- **Fix:** No range of a shard is filled while it needs receipts. So a table with all rows has them.
- **Verdict:** Fixed.
- **Test:** `TestRowsAreNotCompleteBeforeTheReceipts`.
- **Cost:** A pass starts its rows after the receipts instead of beside them.
