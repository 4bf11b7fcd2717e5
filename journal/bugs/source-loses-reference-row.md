# A reference row that the source had lost left the write sides

- **Found by:** a restore of the source from a backup that preceded a carrier's insert, after the cutover.
- **Symptom:** The shards deleted the carrier and saved nothing. `verify` and `rollback` passed with orphans, and the next
  carrier got its id.
- **Cause:** A `Join` of the total log replaced the reference tables without looking for a jump.
- **Fix:** See [table groups](../table-groups.md#reference-tables).
- **Test:** `TestWriteSidesRestoreTheReferenceRowsThatTheSourceHasLost`, `TestWriteSideKeepsAReferencedRowThatTheSourceRejects`.
- **Gap of that fix:** The application could take the lost id before the `Join`. The new row then looked like an update, and
  got the children. Now the source's confirmation restores the rows, and until then a statement trigger refuses inserts into
  a referenced table: `TestNewReferenceRowDoesNotTakeTheKeyOfALostOne`.
- **Rejected**, by reasoning: Only advancing the sequences misses `max(id) + 1`. A row trigger runs after the default has
  drawn its value. Refusing writes until the `Join` would refuse the very write that resolves a rejected row.
- **Cost:** If the source restarts while a cut-over shard is down, those inserts wait for that shard.
- **Two more gaps**, found by an independent test: A `NOT VALID` foreign key did not count, so nothing was restored. And a
  failed restoration, which is certain if the backup precedes a migration of the table, allowed inserts again. It must not
  stop the confirmation, which that migration needs, so a flag now refuses them until the shard's `Join`:
  `TestReferenceInsertsStayRefusedAfterAFailedRestoration`.
  The first version let a node that failed late set the flag after that `Join`. It is now set only for an unconfirmed shard.
