# A restored finished shard served old rows while the total table was down

- **Found by:** the design; see [restored write sides](recorded-1.18-restored-write-side.md).
- **Symptom:** A write-side read returned the backup's row, although the total table had the later one.
- **Cause:** Without that table, the shard compared only its epoch with what other nodes knew.
- **Fix:** Nodes also report the last change that the total table has received. The shard's reader has it in memory, and
  the total table's leader records it in the controller every 30 s. A shard that lacks that change waits for the total
  table or for `cluster recover --accept-data-loss`. A plain restart lacks nothing, and is not delayed.
- **Missed at first:** A model that reviewed the fix found that a backup's used acceptance opened the shard. An acceptance
  now covers only the change that was known when it was given, and the log jumps above that.
- **Rejected:** The index's cursor. The index cannot take the shard, so a restore would stop for a command although no
  table has later rows.
- **Tests:** `TestRestoredFinishedShardWaitsForTheTotalTableWithItsLaterWrites`,
  `TestFinishedShardWaitsOnlyForALostChangeOfTheTotalTable`.
- **Cost:** One commit of the controller per 30 s while a finished split takes writes.
- **Open:** A backup from after the controller's last record, if the reader has restarted too. Closing that gap would put
  a commit of the controller before each batch, and streams have to continue without it. The script in `test/knownbugs`
  now restarts the splitters, and shows this case.
- **Failed attempt:** Before it served, the shard also passed the index's checkpoint to `CheckTotalChange`. The script's
  shards then waited. But with the source gone for good, a restored shard answered 503 until `--accept-data-loss`, after which
  the repair erased the later write, which only the index had. Without the change that write is saved in `lost-writes/`.
  With the search nodes stopped too, the script still read the old row.
- **No complete fix:** With the source and the index down, the running nodes cannot distinguish this restore from a plain
  restart at the time of the backup, which has to serve. Only a record elsewhere of each write could, and a finished shard
  has to take writes with no other node running.
