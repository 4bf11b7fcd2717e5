# Other bounds that count rows or encoded bytes

- **Found by:** a model that tested the built-in store, by reading, and the model that fixed
  [the lost writes](replay-of-wide-row-updates-loses-writes.md) and then read the other buffers. None was seen on running nodes,
  except the restore.

| Symptom and cause | Fix | Test |
|---|---|---|
| The change log counted each block as 128 KiB, so rows of 16 MiB could keep gigabytes in memory | It counts bytes, also in its backlog | `TestMemoryOfWideRecordsIsBoundedInBytes` |
| A restore fetched 7.9 GB for a table of 400 MB, because it fetched a hot key once per summary | A round fetches a key once | `TestRestoreFetchesAHotKeyOncePerRound` |
| Each update added its whole row to the mean row size, which `check`, the throttle and the hints use | An update moves the mean by the row's growth | `TestUpdatesOfAWideRowDoNotRaiseTheEstimatedSize` |
| A wide row among narrow ones counted as 64 KiB of a range | Its sample stores its size | `TestRangesCountWideRowsByTheirSize` |
| The repair after a gap read such a range under a constant timeout of 10 s, for ever | The timeout triples after each attempt that exceeds it | `TestGapIsRepairedIfEachComparisonExceedsTheFirstTimeout` |
| A repair that had met narrow rows read 8,192 at once, whatever their size | A read ends at 32 MiB, and is repeated with fewer keys | `TestRepairReadsFewerRowsIfTheyAreTooLarge` |
| A wide default of an added column multiplies the cells of a memtable's block in the index | Such a block is not built, and its rows are searched one by one | `TestBlockOfWideDefaultsIsNotBuilt` |
| Lengths and offsets in the logs, snapshots and segments were narrowed to 32 bits unchecked. Other limits keep each far below that | They panic instead of wrapping | `TestToUint32PanicsInsteadOfWrapping` |

**Not fixed:**

- Samples from an earlier release or from a restored range have no size until their row is replaced. `verify` gives up on a range
  that takes over 90 s to read.
- Repeated whole-row puts of one wide row still raise the mean, because a put does not read the old row's size.
- Each shard's log and spool keep at least 1 MiB, so they exceed a `log_limit` or `spool_limit` below 1 MiB per shard.
- A chunk counts its rows as of its snapshot, and the stream counts no insert or delete in a range that is not copied yet. A change
  between the two is therefore missing from the row count. That would explain a count that is 15 too high after `rebuild total`,
  and was not confirmed.
