# A store that was ahead of every Raft log skipped its restart command

- **Found by:** a model that tested recovery.
- **Symptom:** The source nodes were restored from copies that had been made file by file. The total table served as the
  write side with old rows, and the shards were repaired to match.
- **Cause:** The group appended new entries at indexes that the stores had applied already, so the stores skipped them.
  The first was the restart command.
- **Fix:** Such a replica reports the index of its state in its probes, and recovering members wait for it
  (`truncated_log.go`). It follows if another log has its entries, is erased if a majority of intact logs lacks them,
  and otherwise moves the start of its log to that index. [The guard](empty-source-hosts-erase-shards.md) covers the
  outcome as well.
- **Failed attempt:** At first each replica decided alone. Two with older states then formed a majority of logs, and the
  latest state was erased. The test showed it once under load. They now decide in descending order of their states.
- **Missed at first:** A model that reviewed the fix found a hang. A replica with the state and without the entries told
  a restoring one to ask again, and waited for that restore (`TestEntryThatOnlyTheStateHasCountsAsTruncated`).
- **Test:** `TestStatesAheadOfEveryLogSkipNoNewEntry`.
- **Cost:** One more round of probes after a crash during a snapshot. The report is not tied to a cluster version,
  because a backup may have an earlier one. A recovering node of an earlier release reads it as a log that it cannot
  match, and withholds its vote.
