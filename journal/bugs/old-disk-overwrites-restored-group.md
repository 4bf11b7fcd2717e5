# One old disk replaced the history of a restored group

- **Found by:** a model that tested recovery.
- **Symptom:** A group was restored from a backup, and one node later got a newer backup. It was ready, led again, and
  undid acknowledged writes. With a higher term the group hung instead.
- **Cause:** A restored group reuses the terms and indexes of the history that it gives up, so Raft's log matching
  accepted the other log.
- **Fix:** A leader with doubt commits a membership entry with a random branch before its restart command
  (`divergence.go`). Memberships are in every probe and snapshot, and keep the last 32 branches. A recovering replica
  whose log contradicts a committed branch is erased if the other history has a replica that kept running, or else more
  replicas, or else the later branch. The others treat its replies as those of an empty disk.
- **Missed at first:** A model that reviewed the fix restored a group to before a forced recovery, and gave one node its
  later disk during an outage. All three waited. A branch from after that recovery now counts like a running replica
  (`TestDiskOfAnAbandonedForcedRecoveryIsReplacedAfterAnOutage`).
- **Tests:** `TestDiskOfAnAbandonedHistoryIsReplaced`. `TestReplicaThatMissedARestartKeepsItsState` checks that a disk
  which is only old is not erased.
- **Cost:** Cluster version 3, one more entry per restart of a majority, and about 20 bytes per branch in a membership.
  A disk that is over 32 such restarts old is restored in full.
