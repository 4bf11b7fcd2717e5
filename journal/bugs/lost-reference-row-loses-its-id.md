# A new reference row took the id of a lost one

- **Found by:** a model that tested the operator's tools (restored-reference-row-gets-wrong-parent, lost-rollback-reissues-reference-id).
- **Symptom:** After a restore of the source, a carrier returned in an unrelated region, or a shipment belonged to another carrier.
- **Cause:** Only tables that a co-located one refers to directly were guarded and restored. And a shard that had just taken its write
  side back after a lost rollback did not count as one.
- **Fix:** The guard covers each table that is reachable by foreign keys, and a lost row returns with the rows that it needs. Other rows of
  those tables do not, because the source may have deleted them. The confirmation uses the adopted epoch.
- **Cost:** Inserts into those tables also wait for the confirmation after a restart.
- **Test:** `TestLostReferenceRowsReturnWithTheirParents`.
