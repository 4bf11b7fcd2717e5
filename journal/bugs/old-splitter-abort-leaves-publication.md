# An `abort` by the previous release left a publication for good

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The splitters of a partitioned table were upgraded and returned to the previous release, which then ran `abort`.
  `META_logged` stayed in every database, also after the upgrade and another `abort`. No row was affected.
- **Cause:** The previous release does not know that publication, and this one skipped a store without metadata.
- **Fix:** `abort` drops the publications of such a store too. The previous release's own `abort` still leaves it. Creating it
  only at cluster version 3 would let a partition become unlogged during the upgrade.
- **Test:** `TestAbortDropsThePublicationThatAnEarlierReleaseHasLeft`.
- **Cost:** None.
