# A replay after DROP COLUMN could skip rows

- **Found by:** a model that read the code of PostgreSQL's capture.
- **Symptom:** With a deferrable primary key, a large transaction that a sink had got in part was replayed in another
  order.
- **Cause:** `NetChanges` reorders a transaction above 8 MiB, and the rows are smaller without the column.
- **Fix:** Such a migration drops the slot, so the sinks are repaired. Another threshold would have the same fault
  across an upgrade.
- **Test:** `TestTransactionIsNotReplayedInAnotherOrderAfterAColumnIsDropped`.
- **Cost:** One repair, for those tables only.
