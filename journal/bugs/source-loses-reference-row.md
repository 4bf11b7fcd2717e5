# A reference row that the source had lost left the write sides (fixed, with a gap)

- **Found by:** a restore of the source from a backup that preceded a carrier's insert, after the cutover.
- **Symptom:** The shards deleted the carrier and saved nothing. `verify` and `rollback` passed with orphans, and the next
  carrier got its id.
- **Cause:** A `Join` of the total log replaced the reference tables without looking for a jump.
- **Fix:** See [table groups](../table-groups.md#reference-tables).
- **Test:** `TestWriteSidesRestoreTheReferenceRowsThatTheSourceHasLost`, `TestWriteSideKeepsAReferencedRowThatTheSourceRejects`.
- **Open:** If the application takes the lost id before a splitter has restored the row, the new row looks like an update,
  and gets the children. The lost row is then only saved in `lost_write`, which `status` reports.
