# A second split used the types that the first had left

- **Found by:** a model that tested the end of a split.
- **Symptom:** A shard accepted an enum value that the source had renamed, which stopped the stream and the rollback.
- **Cause:** `abort` dropped only the table, and a surplus enum value was no difference.
- **Fix:** `abort` drops the objects that tablesplit created, unless something depends on one. A surplus value refuses
  the cutover.
- **Test:** `TestSecondSplitDoesNotUseTheTypesOfTheFirst`.
- **Cost:** None.
