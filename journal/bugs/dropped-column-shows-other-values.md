# A column showed other values while it was dropped

**Found by** a model that checked recorded histories.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| On PostgreSQL, 191 of 1,032 reads of a shard had the column's default instead of the written value | A record that lacks an added column gets its default, which is right only before the column existed. The reader noticed the drop at its next heartbeat | It checks the definition at each change of the logged columns, and halts there | `TestSinkKeepsTheValueOfAColumnUntilItDropsIt` |
| Hits of a filter on the column showed it as null | `node/dropped_columns.go` cleared the cell, but did not mark it absent | It marks it | `TestColumnThatIsDroppedDuringARequestIsAbsentFromItsReply` |

After the fixes, the same scripts saw no other value in 1,112 reads and in 929 hits and reads.
