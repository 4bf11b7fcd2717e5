# A replica rejoined with data that its group had given up

- **Found by:** a model that tested upgrades, membership and restores.
- **Symptom:** Linearizable reads returned 404 for acknowledged rows, and 200 for rows that a restore had removed.
- **Cause, fix and cost:** See [the restored group](old-disk-overwrites-restored-group.md), which another model
  found independently.
- **Test:** `TestDiskOfAnAbandonedHistoryIsReplaced`.
