# A group that had moved could not start again on empty disks

- **Found by:** a model that tested recovery.
- **Symptom:** After all members of `search/0` lost their disks, no command brought it back, and `abort` never
  completed.
- **Cause:** Only `initial_groups` and other replicas created a replica, and a forced recovery needed a survivor.
- **Fix:** If every node of the role answers that it has no replica, `cluster recover --accept-data-loss` creates an
  empty one on a member and forces a new history from it.
- **Test:** `TestMovedGroupWithoutReplicasIsUnreadyUntilItIsRecovered`.
- **Cost:** None.
