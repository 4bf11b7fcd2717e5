# A second forced recovery revived an earlier acceptance of loss

- **Found by:** a model that reviewed [the fix of restored write sides](recorded-1.18-restored-write-side.md).
- **Symptom:** Finish a split. With the source nodes down, run `cluster recover --accept-data-loss` on the shards, and back
  them up. Start the source nodes, and repeat that recovery. Write 20 rows, and restore the backup. The total table lost all 20.
- **Cause:** The other table remembered only the random ID of the last acceptance. Only a finished shard was checked
  against it, although any table can be backed up while it waits for its comparison.
- **Fix:** An acceptance is a log position, and the other table keeps the highest one that was used. An acceptance at or
  below that is void if a restart has followed it, unless the other table has received nothing from after it. That
  exception covers a crash between the two commits of a comparison.
- **Tests:** `TestSecondRecoveryDoesNotRenewTheAcceptanceInABackup` and
  `TestBackupOfAnUnconfirmedTableDoesNotRenewItsAcceptance` fail without the fix.
- **Cost:** Positions do not order the acceptances of different histories. After a restore to before an earlier
  acceptance, a new one can be forgotten if the group restarts before its comparison. No write is discarded then.
- **Wrong guesses:** The script's set-up failed in CI, which was blamed on a survivor that was still starting, and then on
  another bug. The script assumes three shard nodes. On 32 cores `cluster up` starts six, so its survivor lacked a shard.
