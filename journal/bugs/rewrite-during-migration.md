# The shards could miss a new column's value

- **Found by:** a model that read the code of PostgreSQL's capture.
- **Symptom:** After `VACUUM FULL` on the source between a migration's first two steps, the shards' rows had NULL. A
  `box` default was cut at its first comma.
- **Cause:** The value was read from `attmissingval`, which a rewrite clears, through a cast to `text[]`.
- **Fix:** The migration's transaction records it, from `array_to_string`.
- **Test:** `TestShardsGetTheValueOfANewColumnAfterTheSourceWasRewritten`.
- **Cost:** One metadata table.
