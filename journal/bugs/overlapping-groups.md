# Two clusters had one table in their groups

- **Found by:** a model that tested the operator's tools (overlapping-groups-have-two-write-sides, shared-reference-table-loses-its-guard).
- **Symptom:** Both clusters acknowledged writes of one row. With a shared reference table, a referenced row could be deleted.
- **Cause:** The claim covers only the main table, and each cluster took the other's triggers for its own.
- **Fix:** `check`, `prepare`, the installation and `cutover` refuse a table, or a partition or parent of it, that has the publication or a
  trigger of another metadata schema. The installation checks under the database's installation lock. Both scripts end at that refusal.
- **Rejected:** A guard per cluster would allow a shared reference table, but a migration or a write through one proxy reaches or awaits
  only that cluster's shards. Calling the other schema's `list_tables()` would run code that any role with `CREATE` can supply.
- **Cost:** One catalog query in each of those steps. Clusters that already overlap keep running, and can roll back and abort.
- **Test:** `TestTableIsInOneGroupAtATime`.
