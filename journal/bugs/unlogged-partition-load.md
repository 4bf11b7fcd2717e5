# Rows loaded into a temporarily unlogged partition reached no sink

- **Found by:** a model that tested PostgreSQL's capture.
- **Symptom:** `SET UNLOGGED; COPY; SET LOGGED` in one transaction, and then a cutover, lost the rows.
- **Cause:** The check polled `relpersistence`. The publication names only the root, so the server allowed the command
  on a partition.
- **Fix:** The publication `META_logged`, which publishes nothing, names every partition, and the server then refuses
  `SET UNLOGGED`. A partition whose file is not its first when it is added costs a repair, and refuses a fence until
  then.
- **Test:** `TestUnloggedPeriodOfAPartitionLosesNoRows`. `TestVacuumFullOfAPartitionCostsNoRepair` guards against the
  simpler fix.
- **Cost:** `SET UNLOGGED` fails on a partition during a split, as it did on a plain table. Each table has one more
  publication.

Rejected: a repair after any change of a partition's file. The catalog cannot tell `SET LOGGED` from `VACUUM FULL` or
`TRUNCATE`, so maintenance would cost a repair, and a truncation would reach the sinks without the promised halt. Adding
the partitions to the main publication would keep publishing one that was detached.
- **Review:** A model that reviewed the fix found that a rewritten partition of another owner, which cannot be added to the
  publication, stopped the stream for good. Each of its rewrites now costs a repair:
  `TestRewriteOfAPartitionThatAnotherRoleOwnsCostsARepair`.
